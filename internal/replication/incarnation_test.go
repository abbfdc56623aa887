package replication

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// snapshot copies a machine's disk and memory. The function that it returns starts the node on them.
func (m *machine) snapshot() (revert func()) {
	disk, memory := m.image(), vfs.NewMem()
	_, err := vfs.Clone(m.memory, memory, "witness", "witness")
	m.must(err)
	return func() {
		m.stop()
		m.disk, m.memory = disk, memory
		m.start()
	}
}

// runElsewhere moves a node to another machine, and leaves the first as it was.
func (m *machine) runElsewhere() (returnHome func()) {
	m.stop()
	returnHome = m.snapshot()
	m.reboot()
	m.expect("a", "past")
	return returnHome
}

func TestADirectoryThatHasRunElsewhereIsNotVouchedForAtHome(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c, _ := r.pastEverywhere()
		returnHome := b.runElsewhere()
		c.stop()
		r.write("a", "present")
		a.stop()
		returnHome()
		for range 5 { // which must not make it look the later of the two
			b.stop()
			b.start()
		}
		c.start()
		r.refuses("a", b, c)

		a.start()
		b.expect("a", "present")
		c.expect("a", "present")
	})
}

func TestAVoterThatNeverMetTheCopyKnowsOfIt(t *testing.T) {
	withRig(t, 4, oneShard, func(r *rig) {
		a, b, c, _ := r.pastEverywhere()
		d := r.nodes[4]
		returnHome := b.runElsewhere()
		b.firewalled.Store(true)
		d.firewalled.Store(true)
		r.moveTo(a.id, b.id, d.id)
		r.write("a", "past") // so that D knows on disk that it votes
		d.expect("a", "past")
		c.stop()
		d.stop()
		r.write("a", "present")
		a.stop()
		b.firewalled.Store(false)
		d.firewalled.Store(false)
		returnHome()
		d.start()
		r.refuses("a", b, d)
	})
}

// After a reboot the machine cannot tell that the disk is old, but C has seen a later run.
func TestAPeerShowsARebootedDiskToBeOld(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c, old := r.pastEverywhere()
		b.stop()
		b.start()
		time.Sleep(5 * time.Second)
		c.stop()
		r.write("a", "present")
		a.stop()
		r.declareLost(a.id)
		b.rebootOn(old)
		c.start()
		r.refuses("a", b, c)
	})
}

func TestAPeerCatchesAMachineThatWasPutBackWithItsMemory(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c, _ := r.pastEverywhere()
		b.stop()
		revert := b.snapshot()
		b.start()
		time.Sleep(5 * time.Second)
		c.stop()
		r.write("a", "present")
		a.stop()
		revert()
		c.start()
		r.refuses("a", b, c)

		a.start()
		b.expect("a", "present")
	})
}

func TestALeaderThatCountsOnForgottenEntriesDoesNotCrashTheNode(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		_, b, _, _ := r.pastEverywhere()
		time.Sleep(time.Second)
		revert := b.snapshot()
		r.write("a", "present")
		b.expect("a", "present")
		revert()
		b.expect("a", "present")
	})
}

// revertUnseen puts B back, memory and all, to a time since which C has heard nothing. Only A could tell, and is down.
func (r *rig) revertUnseen(alwaysAsk bool) (stale error) {
	a, b, c, _ := r.pastEverywhere()
	b.alwaysAsk = alwaysAsk
	time.Sleep(time.Second)
	c.stop()
	revert := b.snapshot()
	r.write("a", "present")
	a.stop()
	revert()
	c.start()
	if err := c.staleRead(); err != nil {
		return err
	}
	a.start()
	c.expect("a", "present")
	return nil
}

func TestANodeThatAlwaysAsksSurvivesBeingPutBackWithItsMemory(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) { r.nodes[1].must(r.revertUnseen(true)) })
}

func TestAMachinePutBackWithItsMemoryBesideAPeerThatSawNothing(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		knownbug.Expect(r.T, "a-machine-put-back-with-its-memory-vouches-for-itself", r.revertUnseen(false), `read "past"`)
	})
}

func TestRestartsDoNotHideThatAMachineWasPutBack(t *testing.T) {
	for _, restarts := range []int{1, 5} {
		withRig(t, 3, oneShard, func(r *rig) {
			a, b, c, _ := r.pastEverywhere()
			b.stop()
			revert := b.snapshot()
			b.start()
			time.Sleep(5 * time.Second)
			c.stop()
			r.write("a", "present")
			a.stop()
			revert()
			for range restarts {
				b.stop()
				b.start()
			}
			c.start()
			r.refuses("a", b, c)

			a.start()
			b.expect("a", "present")
		})
	}
}

// C knows only of a run that is long past, which is no reason to doubt B while A is down.
func TestAPeerThatHasMissedSomeRestartsCastsNoDoubt(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c, _ := r.pastEverywhere()
		c.stop()
		for range mostAccounted + 5 {
			b.stop()
			b.start()
		}
		r.write("a", "present")
		a.stop()
		c.start()
		b.expect("a", "present")
	})
}
