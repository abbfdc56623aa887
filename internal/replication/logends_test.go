package replication

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// putBackTwo copies A and B, restarts both, runs meanwhile, and gives both their copies.
func (r *rig) putBackTwo(rebooted int, meanwhile func(a, b, c *machine)) (a, b, c *machine) {
	a, b, c, oldB := r.pastEverywhere()
	oldA := a.image()
	for _, m := range []*machine{a, b} { // so that C can tell that the copies are old
		m.stop()
		m.start()
		r.write("a", "past")
	}
	time.Sleep(time.Second)
	meanwhile(a, b, c)
	time.Sleep(time.Second)
	a.stop()
	b.stop()
	a.disk, b.disk = oldA, oldB
	for _, m := range []*machine{a, b}[:rebooted] {
		m.memory = vfs.NewMem()
	}
	a.start()
	b.start()
	c.isolated.Store(false)
	return a, b, c
}

func (r *rig) presentEverywhere(_, _, _ *machine) {
	r.write("a", "present")
	for _, m := range r.nodes[1:] {
		m.expect("a", "present")
	}
}

func TestTwoOldDisksCatchUpWithTheThird(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig) func(a, b, c *machine){
		"all took part": func(r *rig) func(a, b, c *machine) { return r.presentEverywhere },
		"one was down": func(r *rig) func(a, b, c *machine) {
			return func(_, b, _ *machine) { b.stop(); r.write("a", "present") }
		},
		"the shard has split": func(r *rig) func(a, b, c *machine) {
			return func(a, b, c *machine) {
				r.onLeader("a", func(ctx context.Context, g *Group) error { return g.Split(ctx, "a5", 2) })
				r.write("a7", "")
				r.presentEverywhere(a, b, c)
			}
		},
		"it has been idle since a restart": func(r *rig) func(a, b, c *machine) {
			return func(a, b, c *machine) {
				r.presentEverywhere(a, b, c)
				b.stop()
				b.start()
			}
		},
	} {
		for rebooted := range 2 {
			t.Run(fmt.Sprintf("%s, %d rebooted", name, rebooted), func(t *testing.T) {
				withRig(t, 3, oneShard, func(r *rig) {
					r.putBackTwo(rebooted, meanwhile(r))
					for _, m := range r.nodes[1:] {
						m.expect("a", "present")
						m.expect("a7", "")
					}
				})
			})
		}
	}
}

func TestTwoOldDisksThatCommittedWithoutTheThirdStopTheShard(t *testing.T) {
	for rebooted := range 3 {
		withRig(t, 3, oneShard, func(r *rig) {
			var another *vfs.MemFS
			a, b, c := r.putBackTwo(rebooted, func(_, b, c *machine) {
				another = b.image()
				c.isolated.Store(true)
				r.write("a", "present")
			})
			r.refuses("a", a, b, c)
			b.stop()
			b.disk = another // its last run acknowledged nothing, which must not pass for having lost nothing
			b.start()
			r.refuses("a", a, b, c)
		})
	}
}

// What B's first machine saw of its log is no bound on what it acknowledged on the second.
func TestALogsEndIsNotBelievedAfterARunElsewhere(t *testing.T) {
	for name, startsAtHome := range map[string]bool{"put back at once": false, "put back after a run at home": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, oneShard, func(r *rig) {
				a, b, c, old := r.pastEverywhere()
				r.write("a", "past")
				b.expect("a", "past")
				b.stop()
				home, homeMemory := b.image(), b.memory
				b.reboot()
				b.expect("a", "past")
				c.stop()
				r.write("a", "present")
				a.stop()
				r.declareLost(a.id)
				b.stop()
				b.disk, b.memory = home, homeMemory
				c.start()
				if startsAtHome {
					b.start()
					r.refuses("a", b, c)
					b.stop()
				}
				b.disk = old
				b.start()
				r.refuses("a", b, c)
			})
		})
	}
}

// B's directory is known to be old before it comes home, so no peer has news of the runs that its first machine missed.
func TestALogsEndIsNotBelievedIfTheStoreHasRunSince(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c, _ := r.pastEverywhere()
		r.write("a", "past")
		b.expect("a", "past")
		b.stop()
		homeMemory := b.memory
		b.reboot()
		b.expect("a", "past")
		old := b.image()
		b.stop()
		b.start()
		b.expect("a", "past")
		time.Sleep(time.Second)
		c.stop()
		r.write("a", "present")
		a.stop()
		r.declareLost(a.id)
		b.stop()
		b.disk = old
		b.start()
		c.start()
		r.refuses("a", b, c)
		b.stop()
		b.memory = homeMemory
		b.start()
		r.refuses("a", b, c)
	})
}

// C has every commit, but holds just what it would had it been cut off while A and B made more.
func TestTwoOldDisksOnRebootedMachinesCatchUpWithTheThird(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		_, b, c := r.putBackTwo(2, r.presentEverywhere)
		time.Sleep(time.Minute)
		got, err := c.read("a")
		if err != nil {
			err = fmt.Errorf("the shard is still stopped: %w", err)
		} else if got != "present" {
			r.Errorf("C read %q", got)
		}
		knownbug.Expect(r.T, "two-old-disks-stop-a-shard-beside-a-sound-third", err, "still stopped")
		b.ConfirmNewest()
		for _, m := range r.nodes[1:] {
			m.expect("a", "present")
		}
	})
}
