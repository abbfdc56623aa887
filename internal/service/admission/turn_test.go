package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

func TestALargeRequestThatRunsOnMakesWayOnlyForAnotherIdentity(t *testing.T) {
	for _, size := range []int{9 << 20, workspace.MaxRequestBytes - 1<<20} { // the one holds the turn, and the other the room to arrive in
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			slow := r.arrive("mallory")
			defer slow.Close()
			request := zeros(slow, size, size, 0)
			if err := slow.Receive(request); err != nil {
				t.Fatal(err)
			}
			go func() { <-slow.ctx.Done(); slow.Close() }()
			if time.Sleep(10 * time.Minute); slow.ctx.Err() != nil {
				t.Fatal("it was cut off though nobody was waiting")
			}
			for began := time.Now(); ; time.Sleep(time.Second) {
				next := r.arrive("alice")
				err := next.Receive(zeros(next, 12<<20, 12<<20, 0))
				if next.Close(); time.Since(began) > 10*time.Second {
					t.Fatalf("behind a request of %d MiB, another identity waited %v, and got %v", size>>20, time.Since(began), err)
				} else if err == nil {
					break
				}
			}
			if !r.named("mallory long-turn") {
				t.Error("the holder was not named")
			}
		})
	}
}

func TestAGateThatWasFilledOnAQuietNodeStillLetsOthersIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		enter := func(identity string, weight int) error {
			_, err := r.bulk.enter(r.as(identity), ticket{identity: identity, weight: weight, patience: time.Second})
			return err
		}
		if enter("mallory", r.bulk.capacity) != nil || enter("mallory", 1) == nil {
			t.Fatal("the gate is not full")
		}
		if err := enter("alice", r.bulk.capacity/2); err != nil {
			t.Error(err)
		}
		if enter("bob", 1) == nil {
			t.Error("the gate has no bound")
		}
	})
}

func TestTheTurnOfARequestGrowsWithItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first, second := r.arrive("alice"), r.arrive("bob")
		defer second.Close()
		if err := first.Receive(zeros(first, 200<<20, 200<<20, 0)); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Minute, func() { // about as long as it takes to store at a busy node's share of CPU
			if first.ctx.Err() != nil {
				t.Error("it was cut off")
			}
			first.Close()
		})
		if err := second.Receive(zeros(second, 12<<20, 12<<20, 0)); err != nil {
			t.Error(err)
		}
	})
}
