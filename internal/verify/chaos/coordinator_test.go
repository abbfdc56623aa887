package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/internal/verify/workload"
	"github.com/kestrel-works/mews/workspace"
)

// In these, a coordinator dies at one step of a commit of 200 files on 8 shards,
// beside 500 readers. Its client reaches no other node, so nobody sends the commit
// again: the readers and the next writer must deal with its intents themselves.
const wideFiles, wideShards, readers = 200, 8, 500

var roles = []string{"only-coordinates", "also-leads"}

func TestACoordinatorDiesAtEachStep(t *testing.T) {
	t.Parallel()
	for _, role := range roles {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			s := newWideStage(t, role, 4*time.Second)
			for _, step := range commit.Steps {
				s.killAt(step)
			}
		})
	}
}

// BenchmarkCoordinatorDeath reports the worst of all its iterations. "calm" is the
// slowest read just before the commit, to tell the machine's noise from the fault's.
func BenchmarkCoordinatorDeath(b *testing.B) {
	for _, role := range roles {
		b.Run(role, func(b *testing.B) {
			s := newWideStage(b, role, 200*time.Millisecond)
			for _, step := range commit.Steps {
				b.Run(string(step), func(b *testing.B) {
					var worst waits
					for s.TB = b; b.Loop(); {
						w := s.killAt(step)
						worst = waits{max(worst.calm, w.calm), max(worst.read, w.read), max(worst.write, w.write)}
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(worst.calm.Milliseconds()), "calm-ms")
					b.ReportMetric(float64(worst.read.Milliseconds()), "read-ms")
					b.ReportMetric(float64(worst.write.Milliseconds()), "writer-ms")
				})
			}
		})
	}
}

// waits are the longest for a snapshot or a read, and from the death until a writer's commit.
type waits struct{ calm, read, write time.Duration }

type wideStage struct {
	*stage
	bystander *member       // drained, so it holds no replica; nil if the coordinator is to be a leader
	rest      time.Duration // a reader's longest, between snapshots
	readers   *client.Client
}

func wideFile(i int) string { return fmt.Sprintf("wide%d/f%d", i%wideShards, i) }

func newWideStage(t testing.TB, role string, rest time.Duration) *wideStage {
	var cuts []string
	for i := range wideShards {
		cuts = append(cuts, fmt.Sprint("wide", i))
	}
	s := &wideStage{stage: newStage(t, cuts...), rest: rest}
	if role == roles[0] {
		s.ok(s.grow(s.ctx))
		s.bystander = s.members[len(s.members)-1]
		s.ok(s.admin.Drain(s.ctx, s.bystander.Name, true))
		// The steward may have started a move before it heard of that.
		for s.awaitWhole(); drained(s.ctx, s.admin, s.bystander) != nil; {
			s.awaitWhole()
		}
	}
	s.readers = s.dial(s.members...)
	s.ok(s.admin.Transact(s.ctx, func(_ context.Context, tx *client.Txn) error { return writeAll(tx) }))
	return s
}

// writeAll signs every file with the transaction's ID. Each write looks its file
// up, so one after another they would measure 200 round trips.
func writeAll(tx *client.Txn) error {
	var writes errgroup.Group
	for i := range wideFiles {
		writes.Go(func() error { return tx.WriteFile(wideFile(i), []byte(tx.ID().String()), 0o644) })
	}
	return writes.Wait()
}

// coordinator is the bystander, or else the node that leads most of the files' shards.
func (s *wideStage) coordinator() *member {
	status, err := s.admin.Status(s.ctx)
	s.ok(err)
	leads := map[string]int{}
	for _, shard := range status.Shards {
		if s.bystander != nil && slices.Contains(shard.Replicas, s.bystander.Name) {
			s.Fatalf("the bystander has a replica of %s", shard.Start)
		}
		if strings.HasPrefix(shard.Start, "tree /wide") {
			leads[shard.Leader]++
		}
	}
	if s.bystander != nil {
		return s.bystander
	}
	return slices.MaxFunc(s.members, func(a, b *member) int { return leads[a.Name] - leads[b.Name] })
}

func (s *wideStage) killAt(step commit.Step) (w waits) {
	crowd := s.startReaders()
	defer crowd.stop()
	s.awaitWhole()
	victim := s.coordinator()
	w.calm = crowd.lap()

	doomed, restart := s.orphan(victim, step)
	defer restart()
	died := time.Now()
	var replaced string // what the next writer found
	s.ok(s.admin.Transact(s.ctx, func(_ context.Context, tx *client.Txn) error {
		found, err := tx.ReadFile(wideFile(0))
		replaced = string(found)
		return errors.Join(err, writeAll(tx))
	}))
	w.write = time.Since(died)
	outcome, err := s.admin.Outcome(s.ctx, doomed)
	s.ok(err)
	crowd.stop()
	w.read = crowd.lap()

	switch id := doomed.String(); {
	case outcome.Committed != (replaced == id), crowd.seen[id] && !outcome.Committed:
		s.Errorf("%s: the outcome of %s is %+v, but the next writer found %s, and readers %v", step, id, outcome, replaced, crowd.seen)
	case step != commit.Decided && outcome.Committed != (step == commit.PartResolved): // a decision may go either way
		s.Errorf("%s: the outcome is %+v", step, outcome)
	}
	return w
}

// orphan returns once the coordinator has died at the step. It stays dead until restart.
func (s *wideStage) orphan(victim *member, step commit.Step) (_ workspace.TxnID, restart func()) {
	ctx, hangUp := context.WithCancel(s.ctx)
	defer hangUp()
	tx, err := s.dial(victim).Begin(ctx)
	s.ok(err)
	s.ok(writeAll(tx))
	lift := s.impose(on(victim, func(c *conditions) { c.CrashAt, c.CrashIn = step, tx.ID() }))
	var committing sync.WaitGroup
	committing.Go(func() { _, _ = tx.Commit("") }) // killAt asks for the outcome
	for end, _ := s.Ended(victim.index); end == nil; end, _ = s.Ended(victim.index) {
		if !workload.Sleep(s.ctx, time.Millisecond) {
			s.Fatalf("%v never reached the step %s", victim, step)
		}
	}
	return tx.ID(), func() { committing.Wait(); lift() }
}

// A crowd of readers takes fresh snapshots, and reads two shards in each.
type crowd struct {
	stop func() // lets the reads under way finish

	mu      sync.Mutex
	slowest time.Duration
	seen    map[string]bool
}

func (s *wideStage) startReaders() *crowd {
	resting, halt := context.WithCancel(s.ctx)
	var reading sync.WaitGroup
	c := &crowd{seen: map[string]bool{}, stop: func() { halt(); reading.Wait() }}
	for range readers {
		reading.Go(func() {
			for workload.Sleep(resting, rand.N(s.rest)) {
				if err := c.read(s.ctx, s.readers); err != nil {
					s.Error(err)
					halt()
				}
			}
		})
	}
	return c
}

func (c *crowd) read(ctx context.Context, cl *client.Client) error {
	t0 := time.Now()
	tx, err := cl.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Close()
	i, t1 := rand.N(wideFiles), time.Now()
	first, err1 := tx.ReadFile(wideFile(i))
	t2 := time.Now()
	second, err2 := tx.ReadFile(wideFile((i + 1 + rand.N(wideShards-1)) % wideFiles))
	slowest := max(t1.Sub(t0), t2.Sub(t1), time.Since(t2))
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	if string(first) != string(second) {
		return fmt.Errorf("snapshot %v has part of a commit: one file from %s, another from %s", tx.Snapshot(), first, second)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slowest, c.seen[string(first)] = max(c.slowest, slowest), true
	return nil
}

// lap is the slowest call since the last lap.
func (c *crowd) lap() (slowest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slowest, c.slowest = c.slowest, 0
	return slowest
}
