package admission

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/workspace"
)

// A rig is the admission of a node with two cores, on which work takes as much CPU as it takes time.
type rig struct {
	*Control
	t       *testing.T
	limited sync.Map // "identity limit"
}

func newRig(t *testing.T) *rig {
	r, began := &rig{Control: New(), t: t}, time.Now()
	r.CPU = newCPU(2)
	r.CPU.threadTime, r.CPU.processTime = func() time.Duration { return time.Since(began) }, func() time.Duration { return 0 }
	return r
}

func (r *rig) as(identity string) context.Context {
	return account.With(r.t.Context(), identity, func(identity, limit string) { r.limited.Store(identity+" "+limit, true) })
}

func (r *rig) named(pair string) bool { _, ok := r.limited.Load(pair); return ok }

func (r *rig) arrive(identity string) *Hold {
	ctx, cancel := context.WithCancelCause(r.as(identity))
	_, h, err := r.Arrive(ctx, cancel, false)
	if err != nil {
		r.t.Fatalf("%s: %v", identity, err)
	}
	return h
}

// zeros is a request that stalls, until it is cancelled, once so many bytes have been read.
func zeros(h *Hold, size, stallAt, elements int) Request {
	read := 0
	return Request{
		Size: size, Limit: workspace.MaxRequestBytes,
		Read: func(n int) ([]byte, error) {
			if read += n; read > stallAt {
				<-h.ctx.Done()
				return nil, io.ErrUnexpectedEOF
			}
			return piece[:n], nil
		},
		Count: func([]byte) int { return elements }, Decode: func([]byte) error { return nil },
	}
}

var piece = make([]byte, pieceBytes)

func TestIdentitiesThatTakeAllTheyCanLeaveRoomForAnother(t *testing.T) {
	r := newRig(t)
	var holds []*Hold
	for _, identity := range []string{"mallory", "trudy"} {
		h := r.arrive(identity)
		for h.Take(1<<20) == nil {
		}
		if holds = append(holds, h); !r.named(identity + " memory") {
			t.Errorf("%s was refused, but not named", identity)
		}
	}
	if alone := r.memory.held["mallory"]; alone < sharedBytes/2 {
		t.Errorf("an identity with the node to itself got only %d bytes", alone)
	}
	h := r.arrive("alice")
	if err := h.Take(16 << 20); err != nil {
		t.Error(err)
	}
	for _, h := range append(holds, h) {
		h.Close()
		h.Keep(100) // as a stream's reader may, after its handler has returned
	}
	if r.memory.free != sharedBytes || len(r.memory.held) > 0 {
		t.Errorf("left behind: %v", r.memory.held)
	}
}

func TestLargeRequestsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		var decoded atomic.Int32
		var callers sync.WaitGroup
		for _, identity := range []string{"a", "a", "a", "b", "c", "d"} {
			callers.Go(func() {
				h := r.arrive(identity)
				defer h.Close()
				if err := h.Receive(zeros(h, 9<<20, 9<<20, workspace.MaxReads)); err != nil {
					t.Error(err)
				} else if decoded.Add(1) > 1 {
					t.Error("two commits of a million reads are in memory at once")
				}
				time.Sleep(5 * time.Second)
				decoded.Add(-1)
			})
		}
		callers.Wait()
	})
}

func TestASlowSenderMakesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		go func() {
			h := r.arrive("mallory")
			defer h.Close()
			if err := h.Receive(zeros(h, workspace.MaxRequestBytes, workspace.MaxRequestBytes-1, 0)); !errors.Is(err, workspace.Overloaded) {
				t.Errorf("the slow sender got %v", err)
			}
		}()
		send := func(size int) error {
			h := r.arrive("alice")
			defer h.Close()
			defer synctest.Wait()
			return h.Receive(zeros(h, size, size, 0))
		}
		synctest.Wait()
		if err := send(10 << 20); err != nil {
			t.Errorf("beside the stalled request: %v", err)
		}
		time.Sleep(2 * slowUpload)
		if err := send(20 << 20); !errors.Is(err, workspace.Overloaded) {
			t.Errorf("with no room left: %v", err)
		}
		if err := send(20 << 20); err != nil || !r.named("mallory slow-client") {
			t.Errorf("at the next try: %v, or the slow sender is not named", err)
		}
	})
}

func TestHeavyWorkIsHeldToItsShareOnlyWhileOthersWantTheNode(t *testing.T) {
	for _, others := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const lasts, each = time.Minute, 100 * time.Millisecond
			r, end := newRig(t), time.Now().Add(lasts)
			var worked atomic.Int64
			var callers sync.WaitGroup
			work := func(identity string, takes, pause time.Duration) {
				for time.Now().Before(end) {
					r.CPU.Note(identity)
					began := time.Now()
					_, done, err := r.CPU.Start(r.as(identity))
					if err != nil || identity == "alice" && time.Since(began) > 0 {
						t.Errorf("%s waited for %v: %v", identity, time.Since(began), err)
						return
					}
					time.Sleep(takes)
					done()
					worked.Add(int64(takes))
					time.Sleep(pause)
				}
			}
			if others {
				callers.Go(func() { work("alice", freeTime/2, 20*time.Millisecond) })
				time.Sleep(time.Second)
			}
			for range 20 {
				callers.Go(func() { work("mallory", each, 0) })
			}
			callers.Wait()
			cores := float64(worked.Load()) / float64(lasts)
			if others && (cores < 0.2 || cores > 0.33) || !others && cores < 20 || r.named("mallory cpu") != others {
				t.Errorf("with others: %v; it took %.2f cores; it is named: %v", others, cores, r.named("mallory cpu"))
			}
		})
	}
}

func TestMoreConnectionsBuyNoMoreOfAGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(4, 4, 1000, nil)
		ctx, stop := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		for connection := range 2000 {
			callers.Go(func() {
				for ctx.Err() == nil {
					leave, err := g.enter(ctx, ticket{identity: "mallory", client: connection, weight: 1, patience: time.Second})
					if time.Sleep(10 * time.Millisecond); err == nil {
						leave()
					}
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		if leave, err := g.enter(ctx, ticket{identity: "alice", weight: 1, patience: 25 * time.Millisecond}); err != nil {
			t.Error(err)
		} else {
			leave()
		}
		stop()
		callers.Wait()
	})
}

func TestLongWorkRestsAsItGoes(t *testing.T) {
	for _, test := range []struct {
		name        string
		begin       func(*CPU, context.Context) (context.Context, func())
		least, most float64 // cores
	}{
		{"paced", (*CPU).Pace, 0.22, 0.28},
		{"awaited by others", (*CPU).Measure, 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			var worked time.Duration
			r.CPU.threadTime = func() time.Duration { return worked }
			others := func() {
				for range contendedFrom {
					r.CPU.Note("alice")
				}
			}
			others()
			ctx, done := test.begin(r.CPU, r.as("mallory"))
			defer done()
			inner, innerDone := r.CPU.Pace(ctx) // which must not be charged twice
			defer innerDone()
			began := time.Now()
			for ; inner.Err() == nil && worked < 10*time.Second; others() {
				worked += slice
				time.Sleep(slice)
			}
			if cores := float64(worked) / float64(time.Since(began)); cores < test.least || cores > test.most {
				t.Errorf("%s: one piece of work took %.2f cores", test.name, cores)
			}
			if r.CPU.standing("mallory").wait <= 0 && test.least == 1 {
				t.Errorf("%s: it is not in debt", test.name)
			}
		})
	}
}

func TestUploadsAreChargedForWhatTheReplicasDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for range 20 {
			for range contendedFrom {
				r.CPU.Note("alice")
			}
			h := r.arrive("mallory")
			done, err := r.Admit(context.WithValue(h.ctx, holdKey{}, h), &api.PutChunkRequest{Data: piece})
			if err != nil {
				t.Fatal(err)
			}
			done()
			h.Close()
		}
		if !r.named("mallory cpu") {
			t.Error("20 MiB went through at once")
		}
	})
}

func TestAFleetUnderOneNameIsNotSlowedByANewcomer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for range 100 { // in each tenth of a second: 200 cheap calls, and heavy work that is well over an eighth of the cores
			for range 200 {
				r.CPU.Note("fleet")
				r.CPU.Note("mallory")
			}
			r.CPU.charge("fleet", 50*time.Millisecond)
			if wait := r.CPU.standing("fleet").wait; wait > 0 {
				t.Fatalf("it must wait for %v", wait)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestTheLargestCommitLandsInTimeBesideOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes, deadline = 8 * time.Second, 30 * time.Second
		r := newRig(t)
		h, began := r.arrive("alice"), time.Now()
		defer h.Close()
		if err := h.Receive(zeros(h, 9<<20, 9<<20, workspace.MaxReads)); err != nil {
			t.Fatal(err)
		}
		for range 1000 {
			for range contendedFrom {
				r.CPU.Note("fleet")
			}
			r.CPU.spend(h.ctx, takes/1000)
		}
		if took := time.Since(began); took > deadline || took < takes {
			t.Errorf("it took %v", took)
		}
	})
}
