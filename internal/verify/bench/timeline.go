package bench

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// A Second is one line of a run's timeline. It counts what ended in that second.
type Second struct {
	Second int `json:"second"`
	// Unix is when it ended, for lining up with faults and with other runs.
	Unix     float64 `json:"unix"`
	Commits  int     `json:"commits"`
	Reads    int     `json:"reads"`
	Errors   int     `json:"errors"`
	Refusals int     `json:"refusals"`

	ReadP99   float64 `json:"read_p99_ms"`
	CommitMax float64 `json:"commit_max_ms"`
	// Gap is the longest since any agent's commit had landed, at any moment of the second.
	Gap int64 `json:"commit_gap_ms"`
	// Each of these pairs a number of microseconds with how many calls took about that.
	// Percentiles cannot be added up over seconds, but these can.
	ReadTimes   [][2]int64 `json:"read_us"`
	CommitTimes [][2]int64 `json:"commit_us"`
	BeginTimes  [][2]int64 `json:"begin_us"`
	// WaitTimes is how long those of the commits that met a reservation waited for it.
	WaitTimes [][2]int64 `json:"wait_us,omitempty"`
}

// chronicle writes the timeline until the run is over.
func (r *run) chronicle(start time.Time) {
	var last Progress
	for tick, refused := time.Tick(time.Second), 0; ; {
		select {
		case <-tick:
		case <-r.over:
			return
		}
		p, now := r.meter.progress(), time.Now()
		read, commit := r.meter.takeLately(reads), r.meter.takeLately(commits)
		s := Second{
			Second: int(now.Sub(start).Round(time.Second).Seconds()), Unix: float64(now.UnixMilli()) / 1000,
			Commits: p.Commits - last.Commits, Reads: p.Reads - last.Reads, Errors: p.Errors - last.Errors, Refusals: r.refusals() - refused,
			ReadP99: thousandths(read, 99), CommitMax: thousandths(commit, 100), Gap: r.meter.takeGap().Milliseconds(),
			ReadTimes: bars(read), CommitTimes: bars(commit), BeginTimes: bars(r.meter.takeLately(begins)),
			WaitTimes: bars(r.meter.takeLately(waits)),
		}
		last, refused = p, refused+s.Refusals
		if err := json.NewEncoder(r.Timeline).Encode(s); err != nil {
			fmt.Fprintln(r.Log, "the timeline ends here:", err)
			return
		}
	}
}

func bars(h *hdrhistogram.Histogram) (pairs [][2]int64) {
	for _, bar := range h.Distribution() {
		if bar.Count > 0 {
			pairs = append(pairs, [2]int64{bar.To, bar.Count})
		}
	}
	return pairs
}

// takeLately is the calls since it was last asked.
func (m *meter) takeLately(kind callKind) *hdrhistogram.Histogram {
	h := &m.latencies[kind]
	h.Lock()
	defer h.Unlock()
	taken := h.lately
	h.lately = roughHistogram()
	return taken
}

// roughHistogram rounds up by as much as 6%.
func roughHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Hour.Microseconds(), 1)
}

func (m *meter) takeGap() (gap time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noteGap()
	gap, m.longestGap = m.longestGap, 0
	return gap
}

// noteGap is called with m.mu held.
func (m *meter) noteGap() {
	if !m.lastCommit.IsZero() {
		m.longestGap = max(m.longestGap, time.Since(m.lastCommit))
	}
}
