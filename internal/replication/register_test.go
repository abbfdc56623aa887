package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// Only A has shared a shard with B's second run, and C has been down since before that.
func TestOtherMembersCatchAMachineThatWasPutBackWithItsMemory(t *testing.T) {
	withRig(t, 6, oneShard, func(r *rig) {
		r.registrarsInUse = true
		a, b, c, _ := r.pastEverywhere()
		time.Sleep(time.Second)
		c.stop()
		b.stop()
		revert := b.snapshot()
		b.start()
		r.write("a", "present")
		a.stop()
		for _, m := range r.nodes[4:] {
			m.stop()
		}
		revert()
		c.start()
		r.refuses("a", b, c)
		if awaits := b.group("a").Awaits(); !slices.Contains(awaits, 4) || slices.Contains(awaits, c.id) {
			r.Errorf("B says that it awaits %v", awaits)
		}
		for _, m := range r.nodes[4:] {
			m.start()
		}
		r.refuses("a", b, c)

		a.start()
		b.expect("a", "present")
	})
}

// putBackBesideItsNeighbour leaves A's zone down. The two majorities of B's registrars share only its neighbour, which has forgotten too.
func (r *rig) putBackBesideItsNeighbour(forget func(neighbour *machine, old *vfs.MemFS, revert func())) (a, b, c *machine) {
	r.registrarsInUse = true
	a, b, c, _ = r.pastEverywhere()
	time.Sleep(time.Second)
	neighbour := func(m *machine) *machine { return r.nodes[m.id+3] }
	for _, m := range []*machine{c, neighbour(c), b, neighbour(b)} {
		m.stop()
	}
	revert, old, revertNeighbour := b.snapshot(), neighbour(b).image(), neighbour(b).snapshot()
	b.start()
	neighbour(b).start()
	r.write("a", "present")
	for _, m := range []*machine{a, neighbour(a), b} {
		m.stop()
	}
	forget(neighbour(b), old, revertNeighbour)
	revert()
	c.start()
	neighbour(c).start()
	return a, b, c
}

func TestARegistrarThatMayHaveForgottenDoesNotCount(t *testing.T) {
	for name, forget := range map[string]func(m *machine, old *vfs.MemFS, _ func()){
		"emptied":               func(m *machine, _ *vfs.MemFS, _ func()) { m.rebootOn(vfs.NewCrashableMem()) },
		"emptied and restarted": func(m *machine, _ *vfs.MemFS, _ func()) { m.rebootOn(vfs.NewCrashableMem()); m.stop(); m.start() },
		"put back and rebooted": func(m *machine, old *vfs.MemFS, _ func()) { m.rebootOn(old) },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 6, oneShard, func(r *rig) {
				a, b, c := r.putBackBesideItsNeighbour(forget)
				c.must(c.staleRead())
				b.stop()
				b.start() // it has now heard of the neighbour's new epoch
				c.must(c.staleRead())

				a.start()
				r.nodes[a.id+3].start()
				b.expect("a", "present")
			})
		})
	}
}

func TestAMachinePutBackWithItsMemoryBesideARegistrarThatHasForgotten(t *testing.T) {
	withRig(t, 6, oneShard, func(r *rig) {
		_, _, c := r.putBackBesideItsNeighbour(func(_ *machine, _ *vfs.MemFS, revert func()) { revert() })
		knownbug.Expect(r.T, "a-machine-put-back-with-its-memory-vouches-for-itself", c.staleRead(), `read "past"`)
	})
}

// B has run since its neighbour was emptied, so the neighbour knows of every later run.
func TestARestartCountsARegistrarThatWasEmptiedBefore(t *testing.T) {
	withRig(t, 6, oneShard, func(r *rig) {
		r.registrarsInUse = true
		a, b, _, _ := r.pastEverywhere()
		time.Sleep(time.Second)
		r.nodes[b.id+3].rebootOn(vfs.NewCrashableMem())
		time.Sleep(time.Minute)
		for _, m := range []*machine{a, r.nodes[a.id+3], b} {
			m.stop()
		}
		b.start()
		b.expect("a", "past")
	})
}

func TestARestartGoesOnOnceEveryRebootedRegistrarHasAnswered(t *testing.T) {
	withRig(t, 6, oneShard, func(r *rig) {
		r.registrarsInUse = true
		_, b, _, _ := r.pastEverywhere()
		time.Sleep(time.Second)
		b.stop()
		for _, m := range r.nodes[1:] {
			if m != b {
				m.reboot()
			}
		}
		b.start()
		b.expect("a", "past")
	})
}

// The spare's registrars are the other three. One is dead, and one has been rebooted while the spare was stopped.
func TestASpareNodeWaitsForADeadRegistrar(t *testing.T) {
	withRig(t, 4, oneShard, func(r *rig) {
		r.registrarsInUse = true
		r.pastEverywhere()
		dead, rebooted, spare := r.nodes[1], r.nodes[2], r.nodes[4]
		spare.must(spare.learnIncarnations(rebooted.incarnations.latestOf(rebooted.id)))
		time.Sleep(time.Second) // until it has stored that
		spare.must(spare.DB.Flush())
		spare.stop()
		rebooted.reboot()
		rebooted.expect("a", "past")
		dead.stop()
		spare.start()
		time.Sleep(time.Minute)
		var waits error
		if spare.registering() {
			waits = fmt.Errorf("the spare still awaits %v", spare.AwaitedRegistrars())
		}
		knownbug.Expect(r.T, "a-spare-node-waits-for-a-dead-registrar", waits, "awaits [1]")

		r.declareLost(dead.id)
		r.eventually("the spare has registered", func() bool { return !spare.registering() })
	})
}

func TestARestartDoesNotWaitForAZoneThatIsDown(t *testing.T) {
	for nodes := 3; nodes <= 12; nodes++ {
		withRig(t, nodes, oneShard, func(r *rig) {
			r.registrarsInUse = true
			a, b, c, _ := r.pastEverywhere()
			for _, m := range r.nodes[1:] {
				m.stop()
			}
			for _, m := range r.nodes[1:] {
				if m.Zone(m.id) != m.Zone(a.id) {
					m.start()
				}
			}
			b.expect("a", "past")
			c.expect("a", "past")
		})
	}
}

// The operations guide promises that for two nodes or more in each of three zones. Seven are three, two and two.
func TestEveryNodeOfSixOrMoreHasRegistrars(t *testing.T) {
	for nodes := 6; nodes <= 12; nodes++ {
		withRig(t, nodes, oneShard, func(r *rig) {
			r.registrarsInUse = true
			for _, m := range r.nodes[1:] {
				if len(m.registrars()) == 0 {
					r.Errorf("node %d of %d has none", m.id, nodes)
				}
			}
		})
	}
}

func TestARestartDoesNotWaitForMembersThatAreLost(t *testing.T) {
	withRig(t, 6, oneShard, func(r *rig) {
		r.registrarsInUse = true
		_, b, _, _ := r.pastEverywhere()
		for _, m := range r.nodes[4:] {
			m.stop()
		}
		b.stop()
		b.start()
		r.refuses("a", b)
		r.declareLost(4)
		r.declareLost(5)
		b.expect("a", "past")
	})
}

// A zone is down, and B hears only after its start that others of its registrars are lost.
func TestARestartDoesNotWaitForAZoneOnceARegistrarIsLost(t *testing.T) {
	for _, nodes := range []int{6, 12} {
		withRig(t, nodes, oneShard, func(r *rig) {
			r.registrarsInUse = true
			a, b, c, _ := r.pastEverywhere()
			b.stop()
			var dead []*machine
			for _, m := range r.nodes[1:] {
				if m.Zone(m.id) == m.Zone(a.id) {
					m.stop()
				} else if m.Zone(m.id) == m.Zone(c.id) && m != c {
					m.stop()
					dead = append(dead, m)
				}
			}
			if nodes > 6 {
				r.nodes[b.id+3].stop()
				dead = append(dead, r.nodes[b.id+3])
			}
			b.start()
			r.refuses("a", b)
			for _, m := range dead {
				r.declareLost(m.id)
			}
			b.expect("a", "past")
		})
	}
}

// Three nodes have joined while B was stopped. Three of the five that its disk names are away, and could register another run from that disk.
func TestNewMembersDoNotStandInForTheRegistrarsThatTheDiskNames(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig, a, b *machine){
		"it is restarted":      func(_ *rig, _, b *machine) { b.stop(); b.start() },
		"one is declared lost": func(r *rig, a, _ *machine) { r.nodes[a.id+3].stop(); r.declareLost(a.id + 3) },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 9, oneShard, func(r *rig) {
				r.registrarsInUse = true
				a, b, c, _ := r.pastEverywhere()
				for _, m := range []*machine{b, c, r.nodes[b.id+3], r.nodes[c.id+3]} {
					m.stop()
				}
				b.unknown.Store(3)
				b.start()
				b.unknown.Store(0)
				meanwhile(r, a, b)
				r.refuses("a", a, b)

				c.start()
				b.expect("a", "past")
				time.Sleep(time.Second)
				c.stop()
				b.stop()
				b.start() // and now the new ones count
				b.expect("a", "past")
			})
		})
	}
}
