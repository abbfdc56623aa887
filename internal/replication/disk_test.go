package replication

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A watched register notes the applied index that the store has on either side of its batch.
type watched struct {
	register
	g                    *Group
	index, before, after uint64
}

func (w *watched) Apply(b *pebble.Batch, index uint64, command []byte) (any, error) {
	w.index, w.before = index, w.stored()
	defer func() { w.after = w.stored() }()
	return w.register.Apply(b, index, command)
}

func (w *watched) stored() uint64 {
	progress := new(replpb.Progress)
	_, _ = statepb.Load(w.g.host.DB, keys.Group(w.g.id, keys.Progress), progress)
	return progress.Applied
}

// If it were stored earlier a crash could skip the command, and if later, repeat it.
func TestTheAppliedIndexIsInTheDatasBatch(t *testing.T) {
	withRig(t, 1, oneShard, func(r *rig) {
		w := &watched{g: r.write("a", "one").group("a")}
		w.g.setState(w.g.Descriptor(), w)
		r.write("a", "two")
		if w.before != w.index-1 || w.after != w.index {
			r.Errorf("the batch of entry %d took the applied index from %d to %d", w.index, w.before, w.after)
		}
	})
}

// Its followers can still commit, so nothing in Raft would depose it. But it could apply nothing.
func TestALeaderWhoseDiskStallsIsReplaced(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		stalled := r.write("a", "one")
		stalled.syncTime.Store(int64(30 * time.Second))
		start := time.Now()
		r.write("a", "two") // the stall begins after this one's sync
		if leader := r.write("a", "three"); leader == stalled || time.Since(start) > 10*time.Second {
			r.Errorf("node %d stalled, and node %d answered after %v of virtual time", stalled.id, leader.id, time.Since(start))
		}
		stalled.syncTime.Store(0)
		stalled.expect("a", "three")
	})
}
