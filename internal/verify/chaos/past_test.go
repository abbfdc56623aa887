package chaos

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
)

// A and B commit while C is down. Then A is cut off, and B comes back without that
// commit. B and C are a majority, and agree with each other on a past that is false.
func TestAMajorityThatHasForgottenNeverAnswersFromThePast(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*stage, *member){
		"old disk":           func(s *stage, b *member) { s.restoreDisk(b) },
		"old disk, rebooted": func(s *stage, b *member) { s.restoreDisk(b); s.forget(b) },
		"empty disk":         func(s *stage, b *member) { s.ok(os.RemoveAll(b.Dir)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			a, b, c := s.members[0], s.members[1], s.members[2]
			s.put("past")
			s.copyDisk(b)
			s.awaitWhole()

			upC := s.down(c)
			forgotten := s.put("present")
			witnesses := []*witness{s.witness(b, forgotten), s.witness(c, forgotten)}

			upB := s.down(b)
			heal := s.impose(sever([]*member{a}, []*member{b, c}, silent))
			befall(s, b)
			upB()
			upC()
			s.ok(s.AwaitHealthy(s.ctx, b.index))
			s.ok(s.AwaitHealthy(s.ctx, c.index))
			// Long enough for several elections. They may refuse, but not be wrong.
			stranded, cancel := context.WithTimeout(s.ctx, 8*time.Second)
			defer cancel()
			var asking sync.WaitGroup
			for _, w := range witnesses {
				asking.Go(func() { w.examine(stranded) })
			}
			asking.Wait()

			heal()
			s.awaitWhole()
			for _, w := range witnesses {
				if refusals := w.examine(s.ctx); refusals > 0 {
					t.Errorf("with A back, %v still refuses %d questions", w.node, refusals)
				}
			}
			// Only if B and C have both caught up can they do without A.
			defer s.down(a)()
			if refusals := witnesses[0].examine(s.ctx); refusals > 0 {
				t.Errorf("B and C did not catch up: %d questions refused", refusals)
			}
			s.put("future")
		})
	}
}

func (s *stage) put(content string) (landed *client.Txn) {
	s.Helper()
	s.ok(s.admin.Transact(s.ctx, func(_ context.Context, tx *client.Txn) error {
		landed = tx
		return tx.WriteFile("file", []byte(content), 0o644)
	}))
	return landed
}

// A witness asks one node about the commit that wrote "present".
type witness struct {
	*stage
	node   *member
	client *client.Client
	commit *client.Txn
	state  string // of a transaction that began after the commit, and has read nothing
	open   *client.Txn
}

func (s *stage) witness(node *member, commit *client.Txn) *witness {
	w := &witness{stage: s, node: node, client: s.dial(node), commit: commit, state: s.TempDir()}
	var err error
	w.open, err = s.admin.BeginIn(s.ctx, w.state)
	s.ok(err)
	s.ok(w.open.Close())
	return w
}

// examine fails the test for a wrong answer, and counts the questions that got none before ctx ended.
func (w *witness) examine(ctx context.Context) (refusals int32) {
	var asking sync.WaitGroup
	var refused atomic.Int32
	for question, ask := range map[string]func() (right bool, err error){
		"a new snapshot":   func() (bool, error) { return readsPresent(w.client.Begin(ctx)) },
		"an open snapshot": func() (bool, error) { return readsPresent(w.client.Resume(ctx, w.state, w.open.ID())) },
		"the outcome": func() (bool, error) {
			outcome, err := w.client.Outcome(ctx, w.commit.ID())
			return outcome.Committed, err
		},
	} {
		asking.Go(func() {
			var right bool
			err := persist(ctx, func() (err error) { right, err = ask(); return err })
			if err != nil && ctx.Err() != nil {
				refused.Add(1)
			} else if err != nil || !right {
				w.Errorf("asked for %s, %v answered from the past (error: %v)", question, w.node, err)
			}
		})
	}
	asking.Wait()
	return refused.Load()
}

func readsPresent(tx *client.Txn, err error) (bool, error) {
	if err != nil {
		return false, err
	}
	defer tx.Close()
	content, err := tx.ReadFile("file")
	return string(content) == "present", err
}
