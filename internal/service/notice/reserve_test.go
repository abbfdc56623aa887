package notice

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

// waitsFor has a task of some age try to change a reserved file each second, and says how long it was held up.
// Meanwhile the holder, which is an hour old, renews its reservation for as long as it lives.
func waitsFor(hold *peerpb.Hold, lives, age time.Duration) time.Duration {
	ago := func(d time.Duration) uint64 { return uint64(time.Now().Add(-d).UnixMicro()) }
	hub, start, holder, writer := NewHub(), time.Now(), workspace.NewTxnID(1), workspace.NewTxnID(2)
	hold.Txn, hold.Age, hold.Topics = holder[:], ago(time.Hour), []topic{hub.Key.topic(entry, "a")}
	yield := &peerpb.Yield{Txn: writer[:], Age: ago(age), Edited: [][]byte{[]byte("a")}}
	for ; ; time.Sleep(time.Second) {
		if time.Since(start) <= lives {
			hub.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: &peerpb.Exchange{Holds: []*peerpb.Hold{hold}}}})
		}
		if hub.Serve(&peerpb.Request{Op: &peerpb.Request_Yield{Yield: yield}}).Holder == nil {
			return time.Since(start)
		}
	}
}

func TestHowLongAReservationHoldsAWriterUp(t *testing.T) {
	const always = 24 * time.Hour
	for name, c := range map[string]struct {
		tentative        bool
		lives, age, want time.Duration
	}{
		"an older writer, not at all":                {false, always, 2 * time.Hour, 0},
		"a younger one, until the lease has run out": {false, time.Minute, time.Second, time.Minute + lease + time.Second},
		"but not for ever":                           {false, always, time.Second, longestHold},
		"if tentative, for half the writer's age":    {true, always, time.Minute, 30 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := waitsFor(&peerpb.Hold{Tentative: c.tentative}, c.lives, c.age); got != c.want {
				t.Errorf("%s: it waited for %v, not %v", name, got, c.want)
			}
		})
	}
}

// A scene is a hub with a holder of the first file, which is an hour old, and writers that keep asking.
type scene struct {
	*testHub
	hold    *peerpb.Hold
	writers []workspace.TxnID
}

// pass lets a second go by, and says how many of the writers are still waiting.
func (s *scene) pass() int {
	time.Sleep(time.Second)
	s.send(s.hold)
	s.writers = slices.DeleteFunc(s.writers, func(txn workspace.TxnID) bool { return !s.waits("ann", txn, txn.Birth(), file(0)) })
	return len(s.writers)
}

func (s *scene) addWriter() { s.writers = append(s.writers, workspace.NewTxnID(ago(10*time.Minute))) }

func newScene() *scene {
	h := newTestHub()
	h.lose(ago(time.Hour), 2)
	return &scene{testHub: h, hold: h.holdOf("ann", ago(time.Hour), 1)}
}

func TestAFirmHolderKeepsAFileThatManyWantOnlyNowAndThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene()
		for second := range 15 * 60 {
			if second%30 == 0 {
				s.addWriter()
			}
			if waiting := s.pass(); waiting != second/30+1 {
				t.Fatalf("after %d s, %d writers are waiting", second, waiting)
			}
		}
		for range longestQueue + 1 {
			s.addWriter()
		}
		seconds := 0
		for s.pass() > 0 {
			seconds++
		}
		if seconds != 10 {
			t.Errorf("a crowd is held up for %d s, and not for one turn", seconds)
		}
	})
}

func TestAHotFileIsHeldForAFewShortTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, held := newScene(), []int{}
		age := workspace.Timestamp(s.hold.Age)
		for range mostTurns + 2 {
			landings := slices.Repeat([]*peerpb.Landing{{Topics: s.hold.Topics}}, hotRate)
			s.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: &peerpb.Exchange{Landings: landings}}})
			s.hold = s.holdOf("ann", age, 1)
			for range 2 * longestQueue {
				s.addWriter()
			}
			seconds := 0
			for s.pass() == 2*longestQueue {
				seconds++
			}
			held = append(held, seconds)
			time.Sleep(windowEvery)
		}
		if !slices.Equal(held, []int{10, 10, 10, 0, 0}) {
			t.Errorf("its attempts held the writers up for %v seconds", held)
		}
	})
}

func TestATurnOutlastsALostAttemptAndEndsWhenTheTaskLands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene()
		announce := func(landings ...*peerpb.Landing) {
			s.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: &peerpb.Exchange{Landings: landings}}})
		}
		announce(slices.Repeat([]*peerpb.Landing{{Topics: s.hold.Topics}}, hotRate)...)
		s.send(s.hold)
		s.hold.Release = true
		if s.addWriter(); s.pass() != 1 {
			t.Error("the turn has ended with its transaction")
		}
		if announce(&peerpb.Landing{Age: s.hold.Age}); s.pass() != 0 {
			t.Error("the turn has outlasted its task")
		}
	})
}

func TestATasksAgeIsToldByClusterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const behind = 8 * time.Hour // after a night's outage
		h, txn := newTestHub(), workspace.NewTxnID(ago(behind+10*time.Second))
		hold, began := h.holdOf("ann", ago(2*behind), 1), time.Now()
		for hold.Tentative = true; ; time.Sleep(time.Second) {
			h.send(hold)
			y := &peerpb.Yield{Txn: txn[:], Identity: "ann", Age: uint64(txn.Birth()), Now: uint64(ago(behind)), Edited: [][]byte{[]byte(file(0))}}
			if h.Serve(&peerpb.Request{Op: &peerpb.Request_Yield{Yield: y}}).Holder == nil {
				break
			}
		}
		if waited := time.Since(began); waited != 5*time.Second {
			t.Errorf("a task of ten seconds waited for %v", waited)
		}
	})
}

func TestATaskThatListensLateGetsATurnBeforeTheFileIsHot(t *testing.T) {
	for _, c := range []struct{ losses, changes, want int }{{3, 3, 9}, {2, 3, 0}, {3, 2, 0}} {
		synctest.Test(t, func(t *testing.T) {
			s := &scene{testHub: newTestHub()}
			s.lose(ago(time.Hour), c.losses)
			s.hold = s.holdOf("ann", ago(time.Hour), 1)
			landings := slices.Repeat([]*peerpb.Landing{{Topics: s.hold.Topics}}, c.changes)
			s.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: &peerpb.Exchange{Landings: landings}}})
			s.send(s.hold)
			s.hold.Release = true // the file had changed already, so the attempt ends at once
			seconds := 0
			for s.addWriter(); s.pass() > 0; {
				seconds++
			}
			if seconds != c.want {
				t.Errorf("after %d losses and %d changes, a writer is still waiting after %d s, and not %d", c.losses, c.changes, seconds, c.want)
			}
		})
	}
}

func TestTurnsAtABusyFileCostNoneOnceItIsHot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, age := &scene{testHub: newTestHub()}, ago(time.Hour)
		s.lose(age, 3)
		attempt := func(changes int) {
			s.hold = s.holdOf("ann", age, 1)
			landings := slices.Repeat([]*peerpb.Landing{{Topics: s.hold.Topics}}, changes)
			s.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: &peerpb.Exchange{Landings: landings}}})
			s.send(s.hold)
		}
		for range mostTurns {
			time.Sleep(windowEvery)
			attempt(3)
		}
		time.Sleep(2 * turnLength)
		attempt(hotRate)
		if s.addWriter(); s.pass() != 1 {
			t.Error("the task has no turn at the hot file")
		}
	})
}
