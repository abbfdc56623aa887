package replication

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// tryMove gives the leader of "a" some seconds to move the shard, and reports whether it did.
func (r *rig) tryMove(nodes ...statepb.NodeID) (moved bool) {
	for began := time.Now(); !moved && time.Since(began) < 10*time.Second; time.Sleep(tickInterval) {
		r.onLeader("a", func(ctx context.Context, g *Group) error {
			moved = g.Move(ctx, nodes) == nil
			return nil
		})
	}
	return moved
}

// pastEverywhere writes "past" to the first three nodes, and returns them with a copy of the second's disk.
func (r *rig) pastEverywhere() (a, b, c *machine, old *vfs.MemFS) {
	a = r.write("a", "past")
	b, c = a.others()
	b.expect("a", "past")
	c.expect("a", "past")
	return a, b, c, b.image()
}

func (m *machine) rebootOn(disk *vfs.MemFS) {
	m.stop()
	m.disk, m.memory = disk, vfs.NewMem()
	m.start()
}

// Otherwise that voter and one old disk would be a majority of the old voters, with only the one that left to say so.
func TestNoVoterIsAddedBehindTheBackOfOneThatStays(t *testing.T) {
	withRig(t, 4, oneShard, func(r *rig) {
		a, b, c, _ := r.pastEverywhere()
		c.stop()
		if r.tryMove(b.id, c.id, 4) || r.tryMove(a.id, b.id, c.id, 4) {
			r.Fatal("the shard has a voter of which C has never heard")
		}
		c.start()
		if !r.tryMove(b.id, c.id, 4) {
			r.Fatal("the shard does not move, though all its voters are up")
		}
		c.stop()
		if !r.tryMove(b.id, a.id, 4) {
			r.Fatal("a voter that is down is not replaced")
		}
	})
}

// C knows of the learner, but not that it has taken A's place.
func TestAnOldDiskAsksTheLearnerIfAVoterIsGone(t *testing.T) {
	for name, erase := range map[string]func(a *machine){
		"emptied":       func(a *machine) { a.rebootOn(vfs.NewCrashableMem()) },
		"declared lost": func(a *machine) { a.stop(); a.declareLost(a.id) },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 4, oneShard, func(r *rig) {
				a, b, c, old := r.pastEverywhere()
				promoted := false
				r.lose(func(_, to statepb.NodeID, m *raftpb.Message) bool {
					for _, e := range m.GetEntries() {
						change := new(raftpb.ConfChangeV2)
						if to == c.id && e.GetType() == raftpb.EntryConfChangeV2 && proto.Unmarshal(e.Data, change) == nil {
							promoted = promoted || change.GetTransition() == raftpb.ConfChangeTransitionJointImplicit
						}
					}
					return to == c.id && promoted
				})
				if !r.tryMove(a.id, b.id, c.id, 4) {
					r.Fatal("the shard has not grown")
				}
				r.write("a", "present")
				c.stop()
				r.nodes[4].stop()
				r.nodes[4].unheardOf.Store(true)
				b.stop()
				erase(a)
				r.losing.Store(nil)
				b.rebootOn(old)
				c.start()
				r.refuses("a", b, c)

				r.nodes[4].start()
				b.expect("a", "present")
			})
		})
	}
}

// C was replaced while it was down, and then A was. Only A's map knows, for its disk has been emptied.
func TestAnEmptiedVoterTellsAnOldDiskWhereTheShardWent(t *testing.T) {
	withRig(t, 5, oneShard, func(r *rig) {
		a, b, c, old := r.pastEverywhere()
		c.stop()
		if !r.tryMove(a.id, b.id, 4) || !r.tryMove(b.id, 4, 5) {
			r.Fatal("the shard has not moved")
		}
		r.write("a", "present")
		a.rebootOn(vfs.NewCrashableMem())
		a.ownMap.Store(b.group("a").Descriptor())
		a.takesNoCalls.Store(true)
		for _, m := range r.nodes[4:] {
			m.stop()
			m.unheardOf.Store(true)
		}
		b.rebootOn(old)
		c.start()
		r.refuses("a", b, c)

		r.nodes[4].start()
		r.nodes[5].start()
		b.expect("a", "present")
	})
}

// The same, but A is gone, and the news is only in the map of a node that B has to think of asking.
func TestAnOldDiskAsksAroundBeforeItDoesWithoutAVoter(t *testing.T) {
	withRig(t, 5, oneShard, func(r *rig) {
		a, b, c, old := r.pastEverywhere()
		c.stop()
		if !r.tryMove(a.id, b.id, 4) || !r.tryMove(b.id, 4, 5) {
			r.Fatal("the shard has not moved")
		}
		r.write("a", "present")
		a.stop()
		r.declareLost(a.id)
		r.nodes[4].ownMap.Store(b.group("a").Descriptor())
		r.nodes[4].isolated.Store(true)
		r.nodes[5].isolated.Store(true)
		b.rebootOn(old)
		c.start()
		r.refuses("a", b, c)

		r.nodes[4].isolated.Store(false)
		r.nodes[5].isolated.Store(false)
		b.expect("a", "present")
	})
}

// A and B commit while C is down. Then A is gone, and B's machine can tell that its disk is an old copy.
func TestTwoLostReplicasOfThreeStopTheShard(t *testing.T) {
	for name, erase := range map[string]func(a *machine){
		"emptied":       func(a *machine) { a.rebootOn(vfs.NewCrashableMem()) },
		"declared lost": func(a *machine) { a.stop(); a.declareLost(a.id) },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, oneShard, func(r *rig) {
				a, b, c, old := r.pastEverywhere()
				c.stop()
				r.write("a", "present")
				b.stop()
				erase(a)
				newest := b.disk
				b.disk = old
				b.start()
				c.start()
				r.refuses("a", b, c)
				b.reboot() // which is no way to forget it
				r.refuses("a", b, c)
				if !b.group("a").Stranded() {
					r.Error("B does not say why it waits")
				}

				b.stop()
				b.disk = newest
				b.start()
				r.refuses("a", b, c) // its machine and C have seen the copy run since
				b.ConfirmNewest()
				c.expect("a", "present")
			})
		})
	}
}

// staleRead gives m ten seconds to answer with something other than "present".
func (m *machine) staleRead() error {
	for range 100 {
		if got, err := m.read("a"); err == nil && got != "present" {
			return fmt.Errorf("a node read %q", got)
		}
		time.Sleep(tickInterval)
	}
	return nil
}

// outliveBothPeers replaces C while it is down, and then A, which is lost. B comes back on a copy
// from before all that, and meets only C. The nodes that now have the shard are down.
func (r *rig) outliveBothPeers(unheardOf bool) (b, c *machine) {
	a, b, c, old := r.pastEverywhere()
	c.stop()
	r.moveTo(a.id, b.id, 4)
	for _, m := range []*machine{b, r.nodes[4]} { // until then they need two of the old voters, and only B would be left
		r.eventually("the others know that C has been replaced", func() bool { return m.group("a").Descriptor().Generation == a.group("a").Descriptor().Generation })
	}
	a.stop()
	r.moveTo(b.id, 4, 5)
	r.declareLost(a.id)
	r.write("a", "present")
	for _, m := range r.nodes[4:] {
		m.ownMap.Store(b.group("a").Descriptor())
		m.unheardOf.Store(unheardOf)
		m.stop()
	}
	b.rebootOn(old)
	c.start()
	return b, c
}

func TestAnOldDiskDoesWithoutAVoterOnlyOnceEveryMemberHasAnswered(t *testing.T) {
	withRig(t, 5, oneShard, func(r *rig) {
		b, c := r.outliveBothPeers(false)
		r.refuses("a", b, c)
		if awaits := b.group("a").Awaits(); !slices.Equal(awaits, []statepb.NodeID{4, 5}) {
			r.Errorf("B says that it awaits %v", awaits)
		}
		r.nodes[4].start()
		r.nodes[5].start()
		b.expect("a", "present")
	})
}

func TestAMemberThatIsLostIsNotAskedForItsMap(t *testing.T) {
	withRig(t, 4, oneShard, func(r *rig) {
		a, b, _, _ := r.pastEverywhere()
		a.stop()
		r.nodes[4].stop()
		r.declareLost(a.id)
		b.reboot()
		time.Sleep(5 * time.Second)
		r.declareLost(4)
		b.expect("a", "past")
	})
}

// Both of the new voters joined the cluster after B was copied and C went down. All that those two can see is a reboot and a lost node.
func TestAnOldDiskMeetsOnlyAVoterThatWasReplacedWhileAway(t *testing.T) {
	withRig(t, 5, oneShard, func(r *rig) {
		_, c := r.outliveBothPeers(true)
		knownbug.Expect(r.T, "one-old-disk-loses-a-commit-after-a-former-voter-is-erased", c.staleRead(), `read "past"`)
	})
}

// B's old disk is from before a split, and a snapshot takes it past that. So its replica of the new shard starts out empty.
func TestAReplicaThatMissedASplitIsKnownToBeOldToo(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c, old := r.pastEverywhere()
		r.onLeader("a", func(ctx context.Context, g *Group) error { return g.Split(ctx, "a5", 2) })
		r.write("a7", "past")
		for range 100 {
			r.write("a", "present")
			time.Sleep(tickInterval)
		}
		c.expect("a7", "past")
		c.stop()
		r.write("a7", "present")
		b.stop()
		a.silenced.Store(2)
		b.disk = old
		b.start()
		c.start()
		b.expect("a", "present")
		r.eventually("B has a replica of the new shard", func() bool { return b.group("a7") != nil })
		if b.group("a7").Machine() != nil {
			r.Fatal("B has applied the split")
		}
		a.stop()
		r.declareLost(a.id)
		r.refuses("a7", b, c)
	})
}

// B's copy is from the run that C last saw, and B's whole machine has been put back. So nothing shows that it is old.
func TestTwoLostReplicasOfWhichOneLeavesNoTrace(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c, old := r.pastEverywhere()
		c.stop()
		r.write("a", "present")
		a.stop()
		r.declareLost(a.id)
		b.rebootOn(old)
		c.start()
		knownbug.Expect(r.T, "a-shard-with-two-replicas-lost-serves-the-past", c.staleRead(), `read "past"`)
	})
}

func TestADiskThatHasCaughtUpIsNoLongerTakenForOld(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, _, old := r.pastEverywhere()
		r.write("a", "present")
		b.expect("a", "present")
		b.stop()
		b.disk = old
		b.start()
		b.expect("a", "present")
		time.Sleep(time.Second)
		a.stop()
		r.declareLost(a.id)
		b.reboot()
		b.expect("a", "present")
	})
}

// withSystemDisks restarts every node with a disk for its record.
func (r *rig) withSystemDisks() {
	for _, m := range r.nodes[1:] {
		m.stop()
		m.system = vfs.NewCrashableMem()
		m.start()
	}
}

// As when the whole machine is put back, but here only the directory is.
func TestAnOldDirectoryIsKnownToBeOldAfterAReboot(t *testing.T) {
	t.Run("beside a lost voter", func(t *testing.T) {
		withRig(t, 3, oneShard, func(r *rig) {
			r.withSystemDisks()
			a, b, c, old := r.pastEverywhere()
			c.stop()
			r.write("a", "present")
			a.stop()
			r.declareLost(a.id)
			b.rebootOn(old)
			c.start()
			r.refuses("a", b, c)
		})
	})
	t.Run("beside a voter that was replaced while away", func(t *testing.T) {
		withRig(t, 5, oneShard, func(r *rig) {
			r.withSystemDisks()
			b, c := r.outliveBothPeers(true)
			r.refuses("a", b, c)
		})
	})
}

// What the system's disk had not synced goes with the power. The copy of the directory is from the same run.
func TestAnOldDirectoryIsKnownToBeOldAfterAPowerCut(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		r.withSystemDisks()
		a, b, c, old := r.pastEverywhere()
		c.stop()
		r.write("a", "present")
		a.stop()
		r.declareLost(a.id)
		b.stop()
		b.system = b.system.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		b.rebootOn(old)
		c.start()
		r.refuses("a", b, c)
	})
}

// runAlone stops all three, and gives B a run in which it syncs only once.
func runAlone(a, b, c *machine) {
	a.stop()
	c.stop()
	b.stop()
	b.start()
	if b.writer.tally.Syncs != 1 {
		b.Fatalf("it has synced %d times", b.writer.tally.Syncs)
	}
	b.stop()
}

func TestACopyFromARunWithOneSyncIsKnownToBeOld(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c, _ := r.pastEverywhere()
		runAlone(a, b, c)
		old := b.image()
		a.start()
		b.start()
		r.write("a", "present")
		a.stop()
		r.declareLost(a.id)
		b.stop()
		b.disk = old
		b.start()
		c.start()
		r.refuses("a", b, c)
	})
}

func TestACrashBeforeARunsFirstSyncIsCountedCastsNoDoubt(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c, _ := r.pastEverywhere()
		b.stop()
		before := vfs.NewMem()
		_, err := vfs.Clone(b.memory, before, "witness", "witness")
		b.must(err)
		runAlone(a, b, c)
		b.memory = before
		r.declareLost(a.id)
		b.start()
		c.start()
		b.expect("a", "past")
	})
}

// Only the system's disk is put back, to an earlier run. Or it has turned read-only, so that its count stays as it was.
func TestARecordOfAnEarlierRunCastsNoDoubt(t *testing.T) {
	for _, readOnly := range []bool{false, true} {
		withRig(t, 3, oneShard, func(r *rig) {
			r.withSystemDisks()
			a, b, _, _ := r.pastEverywhere()
			b.stop()
			earlier := b.system.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			if readOnly {
				b.system = errorfs.Wrap(b.system, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						return syscall.EROFS
					}
					return nil
				}))
			}
			b.start()
			r.write("a", "present")
			b.expect("a", "present")
			a.stop()
			r.declareLost(a.id)
			b.stop()
			b.system = earlier
			b.reboot()
			b.expect("a", "present")
		})
	}
}

func TestARecordThatLagsAfterAPowerCutCastsNoDoubt(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		r.withSystemDisks()
		a, b, _, _ := r.pastEverywhere()
		synced := vfs.NewMem()
		_, err := vfs.Clone(b.system, synced, "record", "record")
		b.must(err)
		r.write("a", "present")
		b.expect("a", "present")
		a.stop()
		r.declareLost(a.id)
		b.stop()
		b.system = synced
		b.reboot()
		b.expect("a", "present")
	})
}
