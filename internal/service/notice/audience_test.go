package notice

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

// None of the swaps is disturbed, so whoever is told to check is one for whom the relay stopped comparing.
func TestComparingSwapsWithLandingsTakesBoundedEffort(t *testing.T) {
	const listeners, swapsEach = 100, 400
	b, modest := newBench(t), workspace.NewTxnID(snapshot+1)
	other := b.newSession(t.Context(), anyone("bob"))
	listen := func(s *session, txn workspace.TxnID, swaps int) {
		in := patches("board", swap(strings.Repeat("a", 1000)))
		in.Txn, in.Snapshot, in.Changes = txn.String(), snapshot, slices.Repeat(in.Changes, swaps)
		if err := s.note(in); err != nil {
			t.Fatal(err)
		}
	}
	for range listeners {
		listen(b.session, workspace.NewTxnID(snapshot), swapsEach)
	}
	listen(other, modest, 3)
	b.exchange()
	landed := swap("b")
	landed.List[0].New = []byte("c")
	b.Announce(snapshot+2, 0, []Edit{{Path: "board", Patches: landed}})
	if !b.exchange() {
		t.Errorf("all %d swaps of one identity were compared, with the lock held", listeners*swapsEach)
	}
	if len(other.takeUntold().Txns) > 0 {
		t.Error("another identity got a false alarm")
	}
}
