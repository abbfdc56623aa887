package client

import (
	"context"
	"path/filepath"
	"testing"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/journal"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// earOnly gives tx an ear, and leaves the listening to the test.
func earOnly(tx *Txn) *Txn {
	tx.ear = &ear{open: tx.ctx, suspicion: make(chan struct{}, 1)}
	return tx
}

// A mount looks at the journal more often than the listener does, and must not keep the news to itself.
func TestAnotherProcessesReadIsSuspectWhoeverFindsIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "txn")
	theirs, err := journal.Create(path, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer theirs.Close()
	tx := earOnly(new(Client).newTxn(t.Context(), workspace.TxnID{}, 1, 0))
	if tx.journal, _, err = journal.Open(path); err != nil {
		t.Fatal(err)
	}
	defer tx.journal.Close()
	if err := theirs.Append(txn.Edit{Reads: []txn.Read{txn.ReadOf("f", txn.Whole)}}); err != nil {
		t.Fatal(err)
	}
	if tx.Proxy().Foreign(); len(tx.ear.suspicion) == 0 {
		t.Error("the read raised no suspicion")
	}
}

// A slowChecker finds a conflict for each read, and lets something happen before it answers.
type slowChecker struct {
	api.MewsClient
	meanwhile func()
}

func (s slowChecker) Check(_ context.Context, req *api.CheckRequest, _ ...grpc.CallOption) (*api.CheckResponse, error) {
	s.meanwhile()
	var conflicts []workspace.Conflict
	for _, o := range req.Reads {
		conflicts = append(conflicts, workspace.Conflict{Path: decodePath(o.Path), By: workspace.TxnID{1}, At: 2})
	}
	return &api.CheckResponse{Conflicts: api.FromConflicts(conflicts)}, nil
}

func TestNoNoticeComesForWhatWasTakenBackDuringItsCheck(t *testing.T) {
	c, err := Dial([]string{"unused:1"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, takeBack := range []bool{false, true} {
		tx := earOnly(c.newTxn(t.Context(), workspace.TxnID{}, 1, 0))
		tx.apply(txn.Edit{Reads: []txn.Read{txn.ReadOf("f", txn.Tentative)}})
		c.nodes[0].mews = slowChecker{meanwhile: func() {
			if takeBack {
				_ = tx.Proxy().Withdraw("f")
			}
		}}
		conflicts, err := tx.newConflicts(t.Context())
		if again := len(tx.ear.suspicion) > 0; err != nil || again != takeBack || (len(conflicts) == 0) != takeBack {
			t.Errorf("taken back: %v; got %v (%v), and checks again: %v", takeBack, conflicts, err, again)
		}
	}
}
