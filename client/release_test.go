package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// The one node has both the hub and the client's stream, so only the client can remember.
func TestAReleasedTransactionReservesNothingAfterARestart(t *testing.T) {
	t.Parallel()
	cluster, c := startSingle(t)
	until := func(what string, done func() bool) {
		for end := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal("never: ", what)
			}
		}
	}
	holds := func(tx *client.Txn) bool {
		status, _ := c.Status(t.Context())
		return slices.ContainsFunc(status.GetHolders(), func(h *api.Holder) bool { return h.Txn == tx.ID().String() })
	}
	reserve := func(name string) *client.Txn {
		tx, err := begin(t, c).Restart()
		check(t, err)
		t.Cleanup(func() { _ = tx.Close() })
		tx.Doomed()
		check(t, tx.WriteFile(name, nil, 0o644))
		until("it reserves", func() bool { return holds(tx) })
		return tx
	}
	released, other := reserve("f"), reserve("g")
	_, err := c.Release(t.Context(), &api.ReleaseRequest{Txn: released.ID().String()})
	check(t, err)
	until("its client has heard", released.Released)

	cluster.Restart(0)
	until("the other reserves again", func() bool { return holds(other) })
	if holds(released) {
		t.Error("the released one reserves again too")
	}
}

func TestAReleasedTransactionReservesNothingInANewProcess(t *testing.T) {
	t.Parallel()
	cluster, c := startSingle(t)
	soon := func(done func() bool) bool {
		for end := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(end) {
				return false
			}
		}
		return true
	}
	k := keep(t, c)
	tx, err := k.resume(t).Restart()
	check(t, err)
	holds := func() bool {
		status, _ := c.Status(t.Context())
		return slices.ContainsFunc(status.GetHolders(), func(h *api.Holder) bool { return h.Txn == tx.ID().String() })
	}
	tx.Doomed()
	check(t, tx.WriteFile("f", nil, 0o644))
	if !soon(holds) {
		t.Fatal("it never reserves")
	}
	_, err = c.Release(t.Context(), &api.ReleaseRequest{Txn: tx.ID().String()})
	check(t, err)
	if !soon(tx.Released) {
		t.Fatal("its client never hears of the release")
	}
	check(t, tx.Close())

	cluster.Restart(0)
	kept{dial(t, cluster.Addrs(), client.WithTimeout(5*time.Minute)), k.dir, tx.ID()}.resume(t).Doomed()
	var breach error
	if soon(holds) {
		breach = errors.New("the released transaction reserves again")
	}
	knownbug.Expect(t, "a-released-transaction-reserves-again-after-a-restart", breach, "reserves again")
}
