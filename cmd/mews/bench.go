package main

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/internal/verify/bench"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/internal/verify/bench/workload"
)

// A built-in workload never ends, and fleet's 400 agents do the work of 4,000 at ten times the speed.
const (
	builtInDuration = time.Minute
	builtInSpeedup  = 10
)

type benchFlags struct {
	bench.Options
	scale                         workload.Options
	traceDir, workload, writeInto string
	timeline                      string
	delay                         time.Duration
	plain                         bool
	only                          []string
}

func benchCommand(a *app) *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench (--workload NAME | --trace DIR)",
		Short: "Run a fleet of scripted agents, check every answer, and say how much time they lost",
		Long: `Bench loads a tree into a new directory under bench/, and leaves it there. It then plays
each agent's tasks against the cluster, and the same tasks against an ideal store.
It exits with 1 if the cluster gives a wrong answer or names a false conflict.

The fleet workload commits about 100 times a second, and reads 20,000 files, when
agents times speedup is 4,000. The peer workload never thinks, and goes flat out.`,
		Example: `  mews bench --workload fleet --sharing medium
  mews bench --trace ./monday --speedup 20 --duration 5m --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd, a) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.workload, "workload", "", "play a built-in workload: fleet, monorepo, sweep, peer, board or rewrite")
	flags.StringVar(&f.traceDir, "trace", "", "play the tree.jsonl and tasks.jsonl in this `directory`")
	flags.Float64Var(&f.Speedup, "speedup", 0, "divide think times by this (default 1 for monorepo or a trace, 10 for other workloads)")
	flags.DurationVar(&f.Duration, "duration", 0, "stop after this long (default 1m for a workload, all of a trace)")
	flags.DurationVar(&f.delay, "delay", 0, "load the tree at once, but start the agents no sooner than this")
	// This gives the baseline for the aids against contention. It is off because clients have them: without, fleet lost 36.6% at high
	// sharing, and not 21.3%. Turn it on to measure what they gain. See journal/contention.md.
	flags.BoolVar(&f.plain, "plain", false, "do without notice, follow, reservations and retry")
	flags.StringSliceVar(&f.only, "only", nil, "use only these `aids`, of notice, follow, reserve and retry")
	flags.IntVar(&f.scale.Agents, "agents", 0, "agents in the workload (default 400 for fleet, 4,000 for monorepo, 64 for peer)")
	flags.IntVar(&f.scale.Files, "files", 0, "files in the workload (default 250 an agent for fleet, 500 for monorepo, 100,000 for peer)")
	flags.StringVar((*string)(&f.scale.Sharing), "sharing", "", "how much fleet's agents read each other's work: low (default), medium or high")
	flags.IntVar(&f.scale.Rows, "rows", 0, "rows on the board of board and rewrite (default one for each agent)")
	flags.Uint64Var(&f.scale.Seed, "seed", 0, "choose another workload of the same shape")
	flags.StringVar(&f.writeInto, "write-trace", "", "play nothing, and save the workload as a trace in this `directory`")
	flags.StringVar(&f.timeline, "timeline", "", "write each second's figures to this `file`, as lines of JSON")
	cmd.MarkFlagsMutuallyExclusive("plain", "only")
	cmd.MarkFlagsOneRequired("workload", "trace")
	for _, name := range []string{"workload", "agents", "files", "sharing", "rows", "seed", "write-trace"} {
		cmd.MarkFlagsMutuallyExclusive("trace", name)
	}
	return cmd
}

func (f *benchFlags) run(cmd *cobra.Command, a *app) (err error) {
	if cmd.Flags().Changed("speedup") && !(f.Speedup >= 0.001 && f.Speedup <= 1e6) || f.Duration < 0 {
		return usagef("--speedup must be from 0.001 to 1,000,000, and --duration cannot be negative")
	}
	f.NotBefore = time.Now().Add(f.delay)
	if f.plain || f.only != nil {
		if f.Without, err = bench.AllBut(f.only...); err != nil {
			return usagef("--only: %v", err)
		}
	}
	if f.traceDir == "" {
		if f.Trace, err = f.builtIn(); err != nil {
			return usageError{err}
		}
		if f.workload == "monorepo" {
			f.Speedup = cmp.Or(f.Speedup, 1)
		}
		f.Speedup, f.Duration = cmp.Or(f.Speedup, builtInSpeedup), cmp.Or(f.Duration, builtInDuration)
	}
	if f.writeInto != "" {
		return trace.Write(f.writeInto, f.Trace, time.Duration(float64(f.Duration)*f.Speedup))
	}
	c, err := a.client()
	if err != nil {
		return err
	}
	if f.traceDir != "" {
		dir, err := trace.Open(f.traceDir)
		if err != nil {
			return err
		}
		defer dir.Close()
		f.Trace = dir
	}
	if f.timeline != "" {
		file, err := os.Create(f.timeline)
		if err != nil {
			return err
		}
		defer file.Close()
		f.Timeline = file
	}

	f.Log, f.Progress = exact(a.stderr), benchProgress(a)
	report, err := bench.Run(cmd.Context(), c, f.Options)
	if err != nil {
		return err
	}
	return cmp.Or(a.report(report, "%s", report), report.Err(), cmd.Context().Err())
}

func (f *benchFlags) builtIn() (trace.Trace, error) {
	switch f.workload {
	case "fleet":
		return workload.Fleet(f.scale)
	case "monorepo":
		return workload.Monorepo(f.scale)
	case "board":
		return workload.Board(f.scale)
	case "rewrite":
		return workload.Rewrite(f.scale)
	case "sweep":
		return workload.Sweep(f.scale)
	case "peer":
		return workload.Peer(f.scale)
	}
	return nil, fmt.Errorf("--workload is fleet, monorepo, sweep, peer, board or rewrite, not %q", f.workload)
}

// benchProgress prints a line every few seconds, with the rates since the last.
func benchProgress(a *app) func(bench.Progress) {
	var last bench.Progress
	return func(p bench.Progress) {
		if gap := (p.Elapsed - last.Elapsed).Seconds(); gap > 4.9 {
			a.notef("%5.0fs %6.0f commits/s %7.0f reads/s   %d landed, %d aborts, %d errors, %d wrong", p.Elapsed.Seconds(),
				float64(p.Commits-last.Commits)/gap, float64(p.Reads-last.Reads)/gap, p.Landed, p.Aborts, p.Errors, p.Wrong)
			last = p
		}
	}
}
