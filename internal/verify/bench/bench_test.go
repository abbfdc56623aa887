package bench

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/internal/verify/bench/workload"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestOnACluster(t *testing.T) {
	c, err := client.Dial(nodetest.Start(t, nodetest.Options{Nodes: 3}).Addrs())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	run := func(ctx context.Context, t *testing.T, opts Options) Report {
		t.Helper()
		report, err := Run(ctx, c, opts)
		if err != nil {
			t.Fatal(err)
		}
		if report.Errors > 0 || report.Unchecked > 0 {
			t.Errorf("a healthy cluster gave:\n%s", report)
		}
		return report
	}

	t.Run("a fleet lands tasks until it is stopped", func(t *testing.T) {
		fleet, err := workload.Fleet(workload.Options{Agents: 8, Files: 600, Sharing: workload.High})
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		report := run(ctx, t, Options{Trace: fleet, Speedup: 1000, Progress: func(p Progress) {
			if p.Landed >= 24 {
				stop()
			}
		}})
		if report.Err() != nil || report.Landed < 24 || report.Unfinished != 8 || report.Ideal.Landed == 0 ||
			report.LostTime <= 0 || report.LostTime >= 1 || report.ReadP99 == 0 || report.CommitP99 == 0 || report.ServerCPU == 0 {
			t.Errorf("%v\n%s", report.Err(), report)
		}
	})

	t.Run("the duration ends a task", func(t *testing.T) {
		report := run(t.Context(), t, Options{Trace: script(t, "a", "think 3600, edit a"), Duration: 50 * time.Millisecond})
		if report.Landed != 0 || report.Unfinished != 1 || report.Ideal.Unfinished != 1 || report.LostTimeAtMost != 1 {
			t.Errorf("got:\n%s", report)
		}
	})

	t.Run("the ledger agrees with the cluster on any steps", func(t *testing.T) {
		const agents, tasks = 4, 100
		report := run(t.Context(), t, Options{Trace: scramble(t, 1, agents, tasks)})
		if report.Err() != nil || report.Landed != agents*tasks {
			t.Errorf("%v\n%s", report.Err(), report)
		}
	})

	t.Run("claims of different rows and appends never abort", func(t *testing.T) {
		tasks := func(row int) string {
			return strings.Repeat(fmt.Sprintf(";claim board %d, think 0.002, claim board %[1]d, append log", row), 100)[1:]
		}
		report := run(t.Context(), t, Options{Trace: script(t, "board", tasks(0), tasks(1))})
		if report.Err() != nil || report.Landed != 200 || report.Aborts != 0 {
			t.Errorf("%v\n%s", report.Err(), report)
		}
	})

	t.Run("the ledger agrees with the cluster on a crowded board", func(t *testing.T) {
		tasks := strings.Repeat(";claim board 0, append log; claim board 1, read board, append board; edit board, claim board 0;"+
			"append log, read log, claim board 2; claim board 0, claim board 0, edit board; claim board 1, rename board b, rename b board", 8)[1:]
		for _, without := range [][]Aid{nil, {Notice, Follow, Reserve, Retry}} {
			report := run(t.Context(), t, Options{Trace: script(t, "board", tasks, tasks, tasks), Without: without})
			if report.Err() != nil || report.Landed != 3*6*8 || report.OnHotFiles == 0 || report.ByPath["board"] == 0 {
				t.Errorf("%v\n%s", report.Err(), report)
			}
		}
	})

	t.Run("a write behind the ledger's back is a wrong answer", func(t *testing.T) {
		tr := &meddled{Trace: script(t, "a", "read a"), meddle: func() error {
			return c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
				return tx.Walk("bench", func(p string, kind workspace.Kind) error {
					if kind != workspace.File || !strings.HasSuffix(p, "/a") {
						return nil
					}
					return tx.WriteFile(p, make([]byte, 256), 0o644)
				})
			})
		}}
		if report := run(t.Context(), t, Options{Trace: tr}); report.WrongAnswers != 1 || report.Err() == nil {
			t.Errorf("got:\n%s", report)
		}
	})
}

// A meddled trace calls meddle before an agent's first task.
type meddled struct {
	trace.Trace
	meddle func() error
}

func (m *meddled) Tasks(agent int) iter.Seq2[trace.Task, error] {
	if err := m.meddle(); err != nil {
		return func(yield func(trace.Task, error) bool) { yield(trace.Task{}, err) }
	}
	return m.Trace.Tasks(agent)
}

// scramble makes agents take every kind of step, at random, on the same few paths.
func scramble(t *testing.T, seed uint64, agents, tasks int) trace.Trace {
	r := rand.New(rand.NewPCG(seed, 0))
	path := func() string {
		return fmt.Sprintf("%c/%c/%c", 'a'+r.IntN(3), 'a'+r.IntN(2), 'a'+r.IntN(2))[:1+2*r.IntN(3)]
	}
	ops := strings.Fields("read stat list walk edit create create create delete rename rename append claim")
	scripts := make([]string, agents)
	for agent := range scripts {
		var list []string
		for range tasks {
			var steps []string
			for range 1 + r.IntN(6) {
				step := []string{ops[r.IntN(len(ops))], path(), path()}
				if step[0] == "claim" {
					step[2] = fmt.Sprint(r.IntN(3))
				}
				steps = append(steps, strings.Join(step, " "))
			}
			list = append(list, strings.Join(steps, ","))
		}
		scripts[agent] = strings.Join(list, ";")
	}
	return script(t, "a/a/a a/b b/a/b", scripts...)
}
