package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/kestrel-works/mews/internal/verify/bench/ledger"
	"github.com/kestrel-works/mews/workspace"
)

// A Report is what a run measured.
type Report struct {
	Root    workspace.Path `json:"root"`
	Agents  int            `json:"agents"`
	Speedup float64        `json:"speedup"`
	Seconds float64        `json:"seconds"`
	Without []Aid          `json:"without,omitempty"`

	Score
	Causes
	ledger.Findings
	// Ideal is the ideal store's score. It is empty if no task thought, for then that store takes no time at all.
	Ideal         Score   `json:"ideal"`
	IdealLostTime float64 `json:"ideal_lost_time"`

	// Errors counts attempts lost to anything but a conflict, and Refusals the calls turned away for overload, retried or not.
	Errors     int    `json:"errors"`
	Refusals   int    `json:"refusals"`
	FirstError string `json:"first_error,omitempty"`

	TasksPerSecond   float64 `json:"tasks_per_s"`
	CommitsPerSecond float64 `json:"commits_per_s"`
	ReadsPerSecond   float64 `json:"reads_per_s"`

	ReadP99    float64            `json:"read_p99_ms"`
	ReadP999   float64            `json:"read_p999_ms"`
	ReadMax    float64            `json:"read_max_ms"`
	CommitP99  float64            `json:"commit_p99_ms"`
	CommitP999 float64            `json:"commit_p999_ms"`
	CommitMax  float64            `json:"commit_max_ms"`
	Latency    map[string]Latency `json:"latency"`

	ServerCPU     float64 `json:"server_cpu_ms_per_task"`
	ClientCPU     float64 `json:"client_cpu_ms_per_task"`
	NodesMeasured int     `json:"nodes_measured"` // those that ServerCPU covers
}

// A Latency sums up one kind of call, in milliseconds.
type Latency struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

var callNames = [callKinds]string{"begin", "read", "large_read", "list", "peek", "commit", "large_commit", "commit_wait", "commit_less_wait"}

func (r *run) report(elapsed time.Duration, findings ledger.Findings, cpu cpuUse) Report {
	counts, read, commit := r.meter.progress(), r.meter.latency(reads), r.meter.latency(commits)
	perSecond := func(n int) float64 { return share(float64(n), elapsed.Seconds()) }
	msPerTask := func(seconds float64) float64 { return share(1000*seconds, float64(counts.Landed)) }
	report := Report{
		Root: r.root, Agents: r.Trace.Agents(), Speedup: r.Speedup, Seconds: elapsed.Seconds(), Without: r.Without,
		Score: r.meter.scorer.score(), Causes: r.causes.summary(), Findings: findings, Errors: counts.Errors, Refusals: r.refusals(),
		TasksPerSecond: perSecond(counts.Landed), CommitsPerSecond: perSecond(counts.Commits), ReadsPerSecond: perSecond(counts.Reads),
		ReadP99: read.P99, ReadP999: read.P999, ReadMax: read.Max,
		CommitP99: commit.P99, CommitP999: commit.P999, CommitMax: commit.Max, Latency: map[string]Latency{},
		ServerCPU: msPerTask(cpu.servers()), ClientCPU: msPerTask(cpu.client), NodesMeasured: len(cpu.nodes),
	}
	for kind, name := range callNames {
		report.Latency[name] = r.meter.latency(callKind(kind))
	}
	if err := r.meter.firstError; err != nil {
		report.FirstError = err.Error()
	}
	return report
}

// Err says how the cluster broke its promises during the run. It is nil if it kept them.
func (r Report) Err() error {
	if r.WrongAnswers == 0 && r.FalseConflicts == 0 {
		return nil
	}
	return fmt.Errorf("the cluster gave %d wrong answers and named %d false conflicts, among them:\n  %s",
		r.WrongAnswers, r.FalseConflicts, strings.Join(r.Examples, "\n  "))
}

// String lays the report out for a person.
func (r Report) String() string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	row := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }

	row("landed\t%d tasks by %d agents in %.1fs, with %d aborts (%d of which cost no thinking), %d errors and %d refusals",
		r.Landed, r.Agents, r.Seconds, r.Aborts, r.Retries, r.Errors, r.Refusals)
	if r.Ideal.Classes != nil {
		row("lost time\t%.1f%%; the ideal store loses %.1f%%", 100*r.LostTime, 100*r.IdealLostTime)
	}
	row("each second\t%.1f commits, %.0f reads", r.CommitsPerSecond, r.ReadsPerSecond)
	row("CPU a task\t%.1f ms on %d nodes, %.1f ms in the client", r.ServerCPU, r.NodesMeasured, r.ClientCPU)
	row("checked\t%d wrong answers, %d false conflicts, %d attempts unchecked", r.WrongAnswers, r.FalseConflicts, r.Unchecked)
	for _, p := range r.worstPaths(3) {
		row("aborts over\t%s: %d", p, r.ByPath[p])
	}
	if r.FirstError != "" {
		row("first error\t%s", r.FirstError)
	}

	row("\ncall\tcount\tp50 ms\tp99 ms\tp99.9 ms\tmax ms")
	for _, name := range callNames {
		if l := r.Latency[name]; l.Count > 0 {
			row("%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f", name, l.Count, l.P50, l.P99, l.P999, l.Max)
		}
	}
	if r.Ideal.Classes != nil {
		row("\nclass\tlanded\taborts\tunfinished\tlost\tstretch p99\tideal p99")
		for _, name := range slices.Sorted(maps.Keys(r.Classes)) {
			c := r.Classes[name]
			row("%s\t%d\t%d\t%d\t%.1f%%\t%.2f\t%.2f", name, c.Landed, c.Aborts, c.Unfinished, 100*c.LostTime, c.StretchP99, r.Ideal.Classes[name].StretchP99)
		}
	}
	w.Flush()
	return strings.TrimSuffix(b.String(), "\n")
}
