package sim_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/internal/verify/sim"
)

var (
	seeds    = flag.String("seeds", "1-6", "the seeds to run, such as 7 or 1-5000 or 3,10-20")
	times    = flag.Int("times", 1, "how often to run each seed")
	jobs     = flag.Int("jobs", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	evidence = flag.String("evidence", "", "run the one seed in this process, and write its history and log to this directory")
)

// TestSeeds gives each seed a process, so that a panic or a hang costs only that
// seed, and so that no pool hands one bubble's channels to another.
func TestSeeds(t *testing.T) {
	list, err := parseSeeds(*seeds)
	if err != nil {
		t.Fatalf("-seeds: %v", err)
	}
	if *evidence != "" {
		simulate(t, list[0], *evidence)
		return
	}
	var group errgroup.Group
	var ran, failed atomic.Int64
	var total tally
	group.SetLimit(*jobs)
	for _, seed := range slices.Repeat(list, *times) {
		group.Go(func() error {
			if ran.Add(1); !spawn(t, seed, &total) {
				failed.Add(1)
			}
			return nil
		})
	}
	_ = group.Wait()
	t.Logf("%d of %d runs failed", failed.Load(), ran.Load())
	// Each seed demands collection. But one may have all its cuts abandoned, or a newcomer that is given nothing.
	if splits, moves := total.splits.Load(), total.moves.Load(); len(list) >= 6 && min(splits, moves) < ran.Load()-failed.Load() {
		t.Errorf("only %d splits and %d moves: the runs prove too little", splits, moves)
	}
	if renewals := total.renewals.Load(); len(list) >= 6 && renewals < ran.Load()-failed.Load() {
		t.Errorf("only %d snapshots were renewed: the runs prove too little", renewals)
	}
}

type tally struct{ splits, moves, renewals atomic.Int64 }

const reshaped = "%d splits, %d moves, %d renewals"

// spawn keeps the evidence of a seed that fails.
func spawn(t *testing.T, seed uint64, total *tally) (passed bool) {
	dir, err := os.MkdirTemp("", fmt.Sprintf("mews-seed-%d-", seed))
	if err != nil {
		t.Error(err)
		return false
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0],
		"-test.run=^TestSeeds$", "-test.v", fmt.Sprint("-seeds=", seed), "-evidence="+dir)
	// With several threads in one bubble, the race detector itself can crash.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	out, err := cmd.CombinedOutput()
	if err == nil {
		_, summary, _ := strings.Cut(string(out), "passed: ")
		summary, _, _ = strings.Cut(summary, "\n")
		var splits, moves, renewals int64
		_, _ = fmt.Sscanf(summary, reshaped, &splits, &moves, &renewals) // or they stay zero, which TestSeeds notices
		total.splits.Add(splits)
		total.moves.Add(moves)
		total.renewals.Add(renewals)
		t.Logf("seed %d: %s, %.1f CPU seconds", seed, summary, (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds())
		return os.RemoveAll(dir) == nil
	}
	const shown = 12 << 10
	_ = os.WriteFile(filepath.Join(dir, "output"), out, 0o600) // the start of it is shown anyway
	t.Errorf("seed %d failed (%v)\n%v\n%s\nits history, log and output are in %s\nto try it again: go test ./internal/verify/sim -seeds %d -times 20",
		seed, err, sim.NewPlan(seed), out[:min(len(out), shown)], dir, seed)
	return false
}

func simulate(t *testing.T, seed uint64, dir string) {
	create := func(name string) *os.File {
		f, err := os.Create(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.Close() })
		return f
	}
	record, log := create("history.jsonl"), create("log")
	debug.SetTraceback("all")
	watched(t, time.Second, costliest, func(why string) { panic(why) }, func(t *testing.T) {
		began := time.Now()
		report, err := sim.Run(sim.NewPlan(seed), record, log)
		if err != nil {
			t.Fatal(err)
		}
		t.Logf("passed: "+reshaped+", %d calls, %d unanswered, %d commits, %d aborts, %d expired, %d forgotten, %v, link gap %.2fs, %.0f virtual seconds",
			report.Splits, report.Moves, report.Remedies["renew"], report.Events, report.Unanswered, report.Commits, report.Aborts, report.Expired, report.Forgotten, report.Remedies,
			report.LinkGap.Seconds(), time.Since(began).Seconds())
	})
}

func parseSeeds(ranges string) (list []uint64, err error) {
	for r := range strings.SplitSeq(ranges, ",") {
		from, to, isRange := strings.Cut(r, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.ParseUint(from, 10, 32)
		last, err2 := strconv.ParseUint(to, 10, 32)
		if err1 != nil || err2 != nil || last < first {
			return nil, fmt.Errorf("%q is not a seed, or a range such as 1-5000", r)
		}
		for seed := first; seed <= last; seed++ {
			list = append(list, seed)
		}
	}
	return list, nil
}

func TestASeedFixesItsPlan(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(1000) {
		plan := sim.NewPlan(seed).String()
		if again := sim.NewPlan(seed).String(); again != plan {
			t.Fatalf("two plans for one seed:\n%s\n%s", plan, again)
		}
		_, drawn, _ := strings.Cut(plan, ":")
		if seen[drawn] {
			t.Fatalf("another seed has the same plan:\n%s", plan)
		}
		seen[drawn] = true
	}
}
