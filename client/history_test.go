package client_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// made commits some steps, which are separated by semicolons.
func made(t *testing.T, c *client.Client, steps string) client.Commit {
	t.Helper()
	tx := begin(t, c)
	for step := range strings.SplitSeq(steps, "; ") {
		_, err := perform(tx, step)
		check(t, err)
	}
	commit(t, tx)
	shown, err := c.Show(t.Context(), tx.ID())
	check(t, err)
	return shown
}

func TestHistory(t *testing.T) {
	t.Parallel()
	_, c := start(t)

	t.Run("is the log backwards, across pages and shards", func(t *testing.T) {
		for i := range 32 { // one shard fills a page long before the others
			made(t, c, fmt.Sprintf([]string{"put a/b/%d 1", "put a/b/%[1]d 1; put a/sub/%[1]d 1", "put a/b/%[1]d 1; put c/%[1]d 1", "put a/%d 1"}[i%4], i))
		}
		for _, dir := range []string{".", "a", "c", "a/b/4"} {
			var want, got []string
			for commit, err := range c.Log(t.Context(), dir, 0, begin(t, c).Snapshot()) {
				check(t, err)
				want = append(want, fmt.Sprint(commit))
			}
			for commit, err := range c.History(t.Context(), dir) {
				check(t, err)
				got = append(got, fmt.Sprint(commit))
			}
			if slices.Reverse(got); len(got) == 0 || !slices.Equal(got, want) {
				t.Errorf("the history of %s is\n%q\nbut its log is\n%q", dir, got, want)
			}
		}
	})

	const tree = "a/ a/sub/ a/sub/y=2 a/x=1 b/ b/z=3 l->a"
	for _, test := range []struct{ mistake, later, conflicts, want string }{
		{mistake: "mv a c"},
		{mistake: "mv a t; mv b a; mv t b"},
		{mistake: "mv a/x b/z; chmod+x a/sub/y"},
		{mistake: "rm-r a; put a 1; rm b/z; put b/z/deep/f 1"},
		{mistake: "rm-r a; put a/x 5"},
		{mistake: "rm-r a; mkdir a; put a/sub/w 5"},
		{mistake: "mv a t; mv b a; put a/sub/w 5"},
		{mistake: "rm l; ln l b; rm a/x; ln a/x sub"},
		{mistake: "append a/x 2; append a/log 1; swap b/z 3 4"},
		{mistake: "put a/x 2", later: "put b/z 4", want: "a/ a/sub/ a/sub/y=2 a/x=1 b/ b/z=4 l->a"},
		{mistake: "put c/d/e 1", later: "put c/d/f 2", want: "a/ a/sub/ a/sub/y=2 a/x=1 b/ b/z=3 c/ c/d/ c/d/f=2 l->a"},
		{mistake: "put a/x 2; put b/z 2", later: "chmod+x a/x", conflicts: "a/x"},
		{mistake: "rm a/x", later: "put a/x 5", conflicts: "a/x"},
		{mistake: "rm a/x", later: "mv a c", conflicts: "a"},
		{mistake: "rm a/x; put a/x/f 1", later: "put a/x/g 1", conflicts: "a/x/g"},
		{mistake: "mv a c", later: "put c/sub/new 1", conflicts: "c/sub/new"},
		{mistake: "rm a/x; put a/x/d/f 1", later: "put a/x/d/g 1", conflicts: "a/x/d/g"},
		{mistake: "mv a t; mv b a; mv t b", later: "put a/new 1", conflicts: "a/new"},
	} {
		t.Run("reverts "+test.mistake+" after "+test.later, func(t *testing.T) {
			plant(t, c, strings.Fields(tree)...)
			mistake := made(t, c, test.mistake)
			if test.later != "" {
				made(t, c, test.later)
			}
			tx := begin(t, c)
			conflicts, err := tx.Revert(mistake)
			check(t, err)
			if conflictPaths(conflicts) != test.conflicts || len(conflicts) > 0 && len(tx.Changes()) > 0 {
				t.Fatalf("got the conflicts %v and the changes %v, want conflicts on %q", conflicts, tx.Changes(), test.conflicts)
			} else if len(conflicts) == 0 {
				commit(t, tx)
				wantTree(t, begin(t, c), cmp.Or(test.want, tree))
			}
		})
	}

	t.Run("a revert is validated, and spares the transaction's own work", func(t *testing.T) {
		plant(t, c, "a/x=1")
		mistake := made(t, c, "put a/x 2")
		busy, tx := begin(t, c), begin(t, c)
		check(t, busy.WriteFile("a/x", []byte("mine"), 0o644))
		_, err := busy.Revert(mistake)
		wantError(t, err, workspace.Invalid, "a/x", "this transaction has changed it")
		_, err = tx.Revert(client.Commit{At: mistake.At, Changes: mistake.Changes, Partial: true})
		wantError(t, err, workspace.Denied)
		_, err = tx.Revert(mistake)
		check(t, err)
		made(t, c, "put a/x 3")
		wantAbort(t, tx, "a/x")
	})

	t.Run("a revert that meets an open conflict stages nothing", func(t *testing.T) {
		plant(t, c, "a/x=1")
		tx := begin(t, c)
		_, err := tx.Lstat("b")
		wantError(t, err, workspace.NotExist)
		theirs := made(t, c, "put b/new 1")
		tx, _, err = tx.Retry()
		check(t, err)
		_, err = tx.Revert(theirs)
		wantError(t, err, workspace.Conflicted)
		if staged := tx.Changes(); len(staged) > 0 {
			t.Errorf("it has staged %v", staged)
		}
	})
}

func TestHistoryEndsAtTheRetentionTime(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{RetentionMs: 3000}}).Client()
		var id workspace.TxnID
		check(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { id = tx.ID(); return tx.Mkdir("a") }))
		var err error
		for tick := time.Tick(100 * time.Millisecond); err == nil; <-tick {
			_, err = c.Landed(t.Context(), id)
		}
		wantError(t, err, workspace.Expired, "keeps history for only 3s")
		for commit, err := range c.History(t.Context(), ".") {
			t.Errorf("the history still has %v (%v)", commit, err)
		}
	})
}
