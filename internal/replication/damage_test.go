package replication

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// A failing register cannot read what a command needs, until it is mended.
type failing struct {
	register
	mended atomic.Bool
}

func (f *failing) Apply(b *pebble.Batch, index uint64, command []byte) (any, error) {
	if !f.mended.Load() {
		return nil, ErrUnreadable
	}
	return f.register.Apply(b, index, command)
}

func TestAReplicaThatCannotApplyStillMakesAMajority(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		damaged := r.write("a", "one")
		sound, away := damaged.others()
		away.stop()
		machine, g := new(failing), damaged.group("a")
		g.setState(g.Descriptor(), machine)

		if leader := r.write("a", "two"); leader != sound {
			r.Errorf("node %d answered", leader.id)
		}
		if got, err := damaged.read("a"); err == nil || !g.Damaged() {
			r.Errorf("the damaged replica read %q, %v; it knows of its damage: %v", got, err, g.Damaged())
		}
		r.write("a", "three")
		machine.mended.Store(true)
		damaged.expect("a", "three")
	})
}

func TestAReplicaThatCannotLoadStillMakesAMajority(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		damaged := r.write("a", "one")
		sound, away := damaged.others()
		sound.stop()
		r.write("a", "two") // so only the damaged one can be elected
		away.stop()
		damaged.stop()
		damaged.loadErr = ErrUnreadable
		damaged.start()
		sound.start()
		sound.expect("a", "two")
		if leader := r.write("a", "three"); leader != sound || !damaged.group("a").Damaged() {
			r.Errorf("node %d answered; the other knows of its damage: %v", leader.id, damaged.group("a").Damaged())
		}
	})
}
