package mcp_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// outlast returns once the cluster has let go of the present on both shards.
func (w *world) outlast(letExpire func()) {
	now, err := w.other.Begin(w.Context())
	w.check(err)
	letExpire()
	for _, name := range []string{"a/any", "z/any"} {
		for err = nil; !errors.Is(err, workspace.Expired); time.Sleep(50 * time.Millisecond) {
			_, err = now.Stat(name)
		}
	}
}

func TestModelsThatOutlastTheirSnapshots(t *testing.T) {
	t.Parallel()
	cluster, letExpire := nodetest.StartExpiring(t, 2*time.Second, twoShards)
	w := newWorldOn(t, cluster, "idle=1", "read=1", "listed/x=1", "found/x=old", "old/x=1", "old/y=1")
	idle, doomed := w.connect(), w.connect()
	idle.does("begin")
	idle.does("edit_file", "path", "idle", "edits", edits("1", "2"))
	doomed.does("begin")
	doomed.does("read_text_file", "path", "read")
	doomed.does("list_directory", "path", "listed")
	doomed.does("grep", "pattern", "old", "path", "found")
	doomed.does("move_file", "source", "old", "destination", "new")
	doomed.does("write_file", "path", "mine", "content", "kept")
	w.put("read=theirs", "listed/added=", "found/y=older")
	w.change(func(tx *client.Txn) error { return tx.Remove("old/y") })
	w.outlast(letExpire)

	idle.does("commit")
	w.holds("idle", "2")

	doomed.fails("read_text_file", "path", "idle").says("has expired", "call retry")
	doomed.fails("commit").says("NOT COMMITTED", "call retry")
	doomed.does("retry").says("read read again", "list listed again", "search found again", "to see what became of old")
	doomed.fails("commit").says("NOT COMMITTED")
	doomed.does("retry", "show", true).says("+theirs", "listed/added", "found/y:older", "  old/x\n", "make your change to new again").omits("old/y")
	doomed.does("move_file", "source", "old", "destination", "new")
	doomed.does("commit")
	w.holds("mine", "kept")
	w.holds("new/x", "1")
}
