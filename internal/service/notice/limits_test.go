package notice

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

// A testHub is a hub that remembers who has met which limit.
type testHub struct {
	*Hub
	limited map[string]bool
}

func newTestHub() *testHub {
	h := &testHub{NewHub(), map[string]bool{}}
	h.Limited = func(identity, limit string) { h.limited[identity+" "+limit] = true }
	return h
}

func ago(d time.Duration) workspace.Timestamp {
	return workspace.Timestamp(time.Now().Add(-d).UnixMicro())
}

func file(i int) workspace.Path { return workspace.Path(fmt.Sprint("f", i)) }

// holdOf is a firm hold on the first so many files, by a new transaction.
func (h *testHub) holdOf(identity string, age workspace.Timestamp, files int) *peerpb.Hold {
	txn := workspace.NewTxnID(ago(0))
	hold := &peerpb.Hold{Txn: txn[:], Identity: identity, Age: uint64(age)}
	for i := range files {
		hold.Topics = append(hold.Topics, h.Key.topic(entry, file(i)))
	}
	return hold
}

func (h *testHub) send(holds ...*peerpb.Hold) {
	h.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: &peerpb.Exchange{Holds: holds}}})
}

func (h *testHub) lose(age workspace.Timestamp, times int) {
	for range times {
		txn := workspace.NewTxnID(age)
		h.Serve(&peerpb.Request{Op: &peerpb.Request_Loss{Loss: &peerpb.Loss{Txn: txn[:], Age: uint64(age)}}})
	}
}

func (h *testHub) waits(identity string, txn workspace.TxnID, age workspace.Timestamp, p workspace.Path) bool {
	y := &peerpb.Yield{Txn: txn[:], Identity: identity, Age: uint64(age), Edited: [][]byte{[]byte(p)}}
	return h.Serve(&peerpb.Request{Op: &peerpb.Request_Yield{Yield: y}}).Holder != nil
}

func TestAnIdentityDelaysFewOfTheCommitsOfOthers(t *testing.T) {
	const seconds, rate = 60, 100
	for name, c := range map[string]struct {
		writer      string
		trusted     bool
		least, most int
	}{
		"of others":          {"bob", false, int(ordinaryRule.commits), seconds * rate / 400},
		"but any of its own": {"mallory", false, seconds * rate, seconds * rate},
		"or any if trusted":  {"bob", true, seconds * rate, seconds * rate},
	} {
		synctest.Test(t, func(t *testing.T) {
			h, age, delayed := newTestHub(), ago(time.Hour), 0
			for range seconds {
				hold := h.holdOf("mallory", age, rate) // under a new ID each time
				hold.Trusted = c.trusted
				h.send(hold)
				for i := range rate {
					h.waits("mallory", workspace.NewTxnID(ago(0)), ago(0), "elsewhere") // its own commits earn it nothing
					if h.waits(c.writer, workspace.NewTxnID(ago(0)), ago(0), file(i)) {
						delayed++
					}
				}
				time.Sleep(time.Second)
			}
			if named := h.limited["mallory "+limitCommits]; delayed < c.least || delayed > c.most || named != (c.most < seconds*rate) {
				t.Errorf("%s: it delayed %d, want %d to %d; it is named: %v", name, delayed, c.least, c.most, named)
			}
		})
	}
}

func TestHowLongAnIdentityHoldsUpAnother(t *testing.T) {
	for name, c := range map[string]struct {
		losses int
		// going is how long the task that waits has been going.
		going, least, most time.Duration
	}{
		"if it only claims a third attempt, as if on its second": {1, time.Minute, 30 * time.Second, 30 * time.Second},
		"if the other is patient, until its time is spent":       {1, 50 * time.Minute, time.Minute, 200 * time.Second},
		"if it has lost twice, for little more than one hold":    {2, time.Minute, 20 * time.Minute, 30 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			h, age, start, young := newTestHub(), ago(time.Hour), time.Now(), ago(c.going)
			h.lose(age, c.losses)
			for waiting := true; waiting && time.Since(start) < 2*c.most; {
				h.send(h.holdOf("mallory", age, 1)) // under a new ID each time
				for i := range byte(4) {
					waiting = h.waits("bob", workspace.TxnID{15: i}, young, file(0)) && waiting
				}
				if waiting {
					time.Sleep(time.Second)
				}
			}
			if got := time.Since(start); got < c.least || got > c.most {
				t.Errorf("%s: four commits waited for %v", name, got)
			}
		})
	}
}

func TestAnIdentityReservesOnlySoManyPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, age := newTestHub(), ago(time.Hour)
		var holds []*peerpb.Hold
		for range 10 {
			holds = append(holds, h.holdOf("mallory", age, mostPerHolder))
			h.send(holds...)
			time.Sleep(2 * time.Second)
		}
		if held := h.reservations.held; held != mostPerIdentity || !h.limited["mallory "+limitPaths] {
			t.Errorf("it holds %d, and the limits met are %v", held, h.limited)
		}
		h.send(h.holdOf("ann", age, 10))
		if time.Sleep(2 * lease); h.limited["ann "+limitPaths] {
			t.Error("another identity is refused")
		}
		if h.send(); h.reservations.held != 0 || h.limits.quotas["mallory"].held != 0 {
			t.Errorf("%d are left behind", h.reservations.held)
		}
	})
}

func TestAnAgeCountsForNothingOnceItsTaskHasLanded(t *testing.T) {
	h, old := newTestHub(), ago(time.Hour)
	h.send(h.holdOf("ann", ago(time.Minute), 1))
	if h.waits("mallory", workspace.NewTxnID(ago(0)), old, file(0)) {
		t.Error("the older task waits")
	}
	h.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: &peerpb.Exchange{Landings: []*peerpb.Landing{{Age: uint64(old)}}}}})
	if !h.waits("mallory", workspace.NewTxnID(ago(0)), old, file(0)) {
		t.Error("it goes first again")
	}
	h.send(h.holdOf("mallory", old, 2))
	if h.waits("ann", workspace.NewTxnID(ago(0)), ago(time.Minute), file(1)) {
		t.Error("it holds up a task that began before its transaction")
	}
}

func TestAReleasedIdentityCannotReserveUnderANewID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHub()
		h.Serve(&peerpb.Request{Op: &peerpb.Request_Release{Release: &api.ReleaseRequest{Identity: "mallory", BarMs: uint64(time.Hour.Milliseconds())}}})
		for _, want := range []bool{false, false, true} {
			h.send(h.holdOf("mallory", ago(time.Hour), 1))
			if got := h.waits("bob", workspace.NewTxnID(ago(0)), ago(0), file(0)); got != want {
				t.Errorf("at %v, it reserves: %v", time.Now(), got)
			}
			time.Sleep(45 * time.Minute)
		}
	})
}
