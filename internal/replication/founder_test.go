package replication

import (
	"context"
	"testing"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A's disk goes back to when A was the shard's only voter.
func TestASoleVotersOldDiskDoesNotElectItself(t *testing.T) {
	for name, grown := range map[string][]statepb.NodeID{"the shard has grown": {2, 1, 3}, "the shard has left": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, oneShard, func(r *rig) {
				a, b, c := r.nodes[1], r.nodes[2], r.nodes[3]
				r.onLeader("a", func(ctx context.Context, g *Group) error { return g.Move(ctx, []statepb.NodeID{1}) })
				r.write("a", "past")
				r.write("a", "past") // which syncs that the first is committed
				old := a.image()
				r.onLeader("a", func(ctx context.Context, g *Group) error { return g.Move(ctx, grown) })
				newest := r.write("a", "present").group("a").Descriptor()

				a.stop()
				a.disk = old
				r.unconfirmed.Store(true)
				b.muted.Store(true) // they answer questions, and send no log
				c.muted.Store(true)
				a.start()
				r.refuses("a", a)

				r.published.Store(newest)
				r.unconfirmed.Store(false)
				r.refuses("a", a)

				b.muted.Store(false)
				c.muted.Store(false)
				if !newest.Has(a.group("a").self) {
					r.refuses("a", a)
				}
				for _, id := range grown {
					r.nodes[id].expect("a", "present")
				}
			})
		})
	}
}
