package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// A Score says what a store cost a fleet. The cluster and the ideal store are scored by the same code.
type Score struct {
	Landed     int `json:"landed"`
	Aborts     int `json:"aborts"`
	Retries    int `json:"retries"`    // aborts that cost no thinking: see [Retry]
	Unfinished int `json:"unfinished"` // tasks under way at the end

	// LostTime is 1 - (think time of the attempts that landed / all agents' wall time).
	// An agent's clock stops when it runs out of tasks. Thinking that was still open at
	// the end is neither lost nor landed, and is left out; that task's earlier attempts
	// and all of its waiting are lost.
	LostTime float64 `json:"lost_time"`
	// LostTimeAtMost counts that open thinking as lost too. The two meet in a long run.
	LostTimeAtMost float64 `json:"lost_time_at_most"`

	Classes map[string]ClassScore `json:"classes"`
}

// A ClassScore is about one class of task. Stretch is time to land / think time, and an
// unfinished task counts with its age. A task that never thinks has no stretch.
type ClassScore struct {
	Landed     int     `json:"landed"`
	Aborts     int     `json:"aborts"`
	Retries    int     `json:"retries"`
	Unfinished int     `json:"unfinished"`
	LostTime   float64 `json:"lost_time"` // of the time spent on this class
	StretchP50 float64 `json:"stretch_p50"`
	StretchP99 float64 `json:"stretch_p99"`
	StretchMax float64 `json:"stretch_max"`
}

// A scorer adds up a Score. It is not safe for concurrent use.
type scorer struct {
	classes map[string]*classScorer
}

// A budget is where agents' time went: into thinking that landed, thinking still open, and the rest of wall.
type budget struct{ wall, landed, open time.Duration }

func (b budget) lost() float64 { return share(b.wall-b.open-b.landed, b.wall-b.open) }

type classScorer struct {
	ClassScore
	budget
	stretch *hdrhistogram.Histogram // in thousandths
}

func (s *scorer) class(name string) *classScorer {
	if s.classes == nil {
		s.classes = map[string]*classScorer{}
	}
	if s.classes[name] == nil {
		s.classes[name] = &classScorer{stretch: hdrhistogram.New(1, 1e12, 3)}
	}
	return s.classes[name]
}

func (s *scorer) abort(class string) { s.class(class).Aborts++ }

// land counts a task that needed think and took age.
func (s *scorer) land(class string, think, age time.Duration) {
	s.class(class).landed += think
	s.end(class, think, age).Landed++
}

// cutOff counts a task that the run's end caught with some thinking open.
func (s *scorer) cutOff(class string, think, age, open time.Duration) {
	s.class(class).open += min(open, age)
	s.end(class, think, age).Unfinished++
}

func (s *scorer) end(class string, think, age time.Duration) *classScorer {
	c := s.class(class)
	c.wall += age
	if think > 0 {
		record(c.stretch, int64(1000*float64(age)/float64(think)))
	}
	return c
}

func (s *scorer) score() Score {
	total, all := Score{Classes: map[string]ClassScore{}}, budget{}
	for name, c := range s.classes {
		c.LostTime, all = c.lost(), budget{all.wall + c.wall, all.landed + c.landed, all.open + c.open}
		c.StretchP50, c.StretchP99, c.StretchMax = thousandths(c.stretch, 50), thousandths(c.stretch, 99), thousandths(c.stretch, 100)
		total.Classes[name] = c.ClassScore
		total.Landed += c.Landed
		total.Aborts += c.Aborts
		total.Retries += c.Retries
		total.Unfinished += c.Unfinished
	}
	total.LostTime, total.LostTimeAtMost = all.lost(), share(all.wall-all.landed, all.wall)
	return total
}

func share[N time.Duration | float64](part, whole N) float64 {
	if whole <= 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

func record(h *hdrhistogram.Histogram, n int64) {
	_ = h.RecordValue(min(max(n, 0), h.HighestTrackableValue())) // it fails only out of range
}

func thousandths(h *hdrhistogram.Histogram, percentile float64) float64 {
	return float64(h.ValueAtQuantile(percentile)) / 1000
}
