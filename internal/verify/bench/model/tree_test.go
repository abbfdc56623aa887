package model

import (
	"fmt"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

// The conflict table is tested where it is used: in the ideal store, and against a cluster.

func TestChurnLeavesNothingBehind(t *testing.T) {
	tree := NewTree()
	for i := range 100 {
		tx := tree.Begin(tree.Now())
		tx.Write("kept", int64(i), 0, nil)
		tx.Write(workspace.Path(fmt.Sprintf("%d/sub/file", i)), 0, 0, nil)
		tx.Remove(workspace.Path(fmt.Sprint(i - 1)))
		tx.Commit(workspace.TxnID{}, tree.Now()+1)

		tree.Forget(tree.Now() - 1)
		if e, _ := tree.Begin(tree.Now() - 1).Read("kept"); i > 0 && e.Size != int64(i-1) {
			t.Fatalf("after commit %d the snapshot at the floor has %+v", i, e)
		}
	}
	tree.Forget(tree.Now())
	if nodes, versions := len(tree.nodes), len(tree.nodes["kept"].versions); nodes != 5 || versions != 1 {
		t.Errorf("%d nodes and %d versions of one file remain, want 5 and 1", nodes, versions)
	}
}

func TestPlantRefusesWhatIsNotATree(t *testing.T) {
	for _, second := range []workspace.Path{"a/b", "a", "a/b/c/d"} {
		tree := NewTree()
		if err := tree.Plant("a/b", 0, 0, nil); err != nil {
			t.Fatal(err)
		}
		if tree.Plant(second, 0, 0, nil) == nil {
			t.Errorf("planted the files a/b and %s", second)
		}
	}
}
