package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/internal/verify/bench"
)

// The other agents must keep this share of their rate, and their commit p99 may grow by this factor.
const leastRate, mostSlowdown = 0.9, 2.0

// offeredRate is the commits a second that the fleet makes if nothing holds it up. A baseline well below it would hide harm.
func offeredRate() float64 { return float64(*agents) / 4 }

// A span is a window of time, in seconds since 1970.
type span struct{ from, to float64 }

func timed(run func()) span {
	now := func() float64 { return float64(time.Now().UnixMilli()) / 1000 }
	from := now()
	run()
	return span{from, now()}
}

// A service is what the fleet got over some windows.
type service struct {
	commits   int
	rate, p99 float64 // commits a second, and milliseconds
}

// measure counts each second of the timeline whose middle is in one of the spans.
func measure(timeline []bench.Second, spans ...span) (s service) {
	var times [][2]int64
	var seconds, calls int64
	for _, second := range timeline {
		if middle := second.Unix - 0.5; slices.ContainsFunc(spans, func(w span) bool { return w.from <= middle && middle < w.to }) {
			seconds, s.commits, times = seconds+1, s.commits+second.Commits, append(times, second.CommitTimes...)
		}
	}
	s.rate = float64(s.commits) / float64(max(seconds, 1))
	slices.SortFunc(times, func(a, b [2]int64) int { return cmp.Compare(b[0], a[0]) })
	for _, bar := range times {
		calls += bar[1]
	}
	slower := calls / 100
	for _, bar := range times {
		if slower -= bar[1]; slower < 0 {
			s.p99 = float64(bar[0]) / 1000
			break
		}
	}
	return s
}

func (s service) keepsRate(usual service) bool {
	return s.commits > 0 && s.rate >= leastRate*usual.rate
}
func (s service) keepsP99(usual service) bool { return s.p99 <= mostSlowdown*usual.p99 }

// baseline leaves out a later quiet window that would itself fail against the first.
// Harm that outlasts the abuse would otherwise lower the standard that the abuse is judged by.
func baseline(timeline []bench.Second, quiet []span) service {
	first := measure(timeline, quiet[0])
	return measure(timeline, slices.DeleteFunc(slices.Clone(quiet), func(w span) bool {
		s := measure(timeline, w)
		return !s.keepsRate(first) || !s.keepsP99(first)
	})...)
}

type result struct {
	abuse
	quiet, abused                       service
	quietCores, abusedCores, afterCores float64
	fleet                               bench.Report
	peakMiB, deaths                     int
	inLog, inMetrics                    bool
	replies                             []string
	checkErr                            error
}

func (r *result) failures() (why []string) {
	note := func(failed bool, what string) {
		if failed {
			why = append(why, what)
		}
	}
	note(r.quiet.rate < leastRate*offeredRate(), "the machine is too busy for a baseline")
	note(!r.abused.keepsRate(r.quiet), "rate")
	note(!r.abused.keepsP99(r.quiet), "p99")
	note(r.fleet.Err() != nil, "wrong answers")
	note(r.deaths > 0, "deaths")
	note(!r.withinLimits && (!r.inLog || !r.inMetrics), "not named")
	note(r.checkErr != nil, fmt.Sprint(r.checkErr))
	return why
}

const row = "%-15s %-20s %-24s %-6v %-7v %-9v %-7v %-14s %-12s %s"

var heading = fmt.Sprintf(row, "abuse", "commits/s", "commit p99 ms", "wrong", "errors", "peak MiB", "deaths", "cores busy", "log/metrics", "verdict")

// String is one row under the heading, and then the replies that the abuser got.
func (r *result) String() string {
	verdict := "pass"
	if why := r.failures(); len(why) > 0 {
		verdict = "FAIL: " + strings.Join(why, ", ")
	}
	named := map[bool]string{true: "yes", false: "no"}
	return strings.Join(append([]string{fmt.Sprintf(row, r.name,
		fmt.Sprintf("%.0f -> %.0f (%.0f%%)", r.quiet.rate, r.abused.rate, 100*r.abused.rate/r.quiet.rate),
		fmt.Sprintf("%.1f -> %.1f (%.1fx)", r.quiet.p99, r.abused.p99, r.abused.p99/r.quiet.p99),
		r.fleet.WrongAnswers+r.fleet.FalseConflicts, r.fleet.Errors, r.peakMiB, r.deaths,
		fmt.Sprintf("%.1f/%.1f/%.1f", r.quietCores, r.abusedCores, r.afterCores),
		named[r.inLog]+"/"+named[r.inMetrics], verdict,
	)}, r.replies...), "\n    ")
}
