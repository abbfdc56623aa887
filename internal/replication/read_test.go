package replication

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// The network may deliver an answer late, twice, or to a replica's next process.
func TestAnAnswerToAnEarlierReadConfirmsNoLaterOne(t *testing.T) {
	for name, restart := range map[string]bool{"in one process": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, oneShard, func(r *rig) {
				m, _ := r.write("a", "one").others()
				var answers []raft.ReadState
				ask := func() {
					g := m.group("a")
					g.do(func() {
						answers = append(answers, raft.ReadState{Index: g.log.applied, RequestCtx: binary.BigEndian.AppendUint64(nil, g.nextRead().name)})
					})
				}
				m.expect("a", "one")
				for range 50 {
					ask()
					synctest.Wait()
				}
				if restart {
					m.stop()
					m.start()
				}
				m.expect("a", "one")
				m.isolated.Store(true)
				ask() // this one is still in flight when the reader comes
				r.write("a", "two")

				go func() {
					synctest.Wait()
					g := m.group("a")
					g.do(func() {
						for range 2 {
							for _, answer := range answers {
								g.readConfirmed(answer)
							}
						}
					})
				}()
				if got, err := m.read("a"); err == nil {
					r.Errorf("read %q after two was acknowledged", got)
				}
			})
		})
	}
}

// After a power cut a lone voter leads before it has found out again what it had committed.
func TestALoneLeaderAnswersNoReadBeforeItCommitsInItsTerm(t *testing.T) {
	withRig(t, 1, oneShard, func(r *rig) {
		m := r.write("a", "one")
		r.write("a", "two")
		m.reboot()
		m.syncTime.Store(int64(200 * time.Millisecond))
		m.expect("a", "two")
	})
}

// The leader and two learners are three replicas of five, but one voter of three.
func TestLearnersMakeNoQuorum(t *testing.T) {
	for name, restart := range map[string]bool{"as added": false, "as loaded from disk": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 5, oneShard, func(r *rig) {
				for _, m := range r.nodes[4:] {
					r.onLeader("a", func(ctx context.Context, g *Group) error { return g.addLearner(ctx, g.Descriptor(), m.id) })
					r.write("a", "one")
					m.expect("a", "one")
				}
				for _, m := range r.nodes[1:4] {
					if restart {
						m.stop()
						m.start()
					}
				}
				leader := r.write("a", "two")
				a, b := leader.others()
				a.isolated.Store(true)
				b.isolated.Store(true)

				ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
				defer cancel()
				if got, err := leader.read("a"); err == nil {
					r.Errorf("learners confirmed a read of %q", got)
				}
				if _, err := leader.group("a").Propose(ctx, &statepb.PutChunk{Hash: []byte("a")}); err == nil {
					r.Error("learners committed a write")
				}
			})
		})
	}
}
