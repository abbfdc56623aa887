package client_test

import (
	"os"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// catchUpWith returns once c has issued a later timestamp than any of the other's so far.
func catchUpWith(t *testing.T, c, other *client.Client) {
	for now := begin(t, other).Snapshot(); begin(t, c).Snapshot() <= now; {
	}
}

func TestATransactionBelongsToItsCluster(t *testing.T) {
	t.Parallel()
	_, home := start(t)
	_, other := start(t)
	plant(t, home, "count=10", "same=1")
	plant(t, other, "count=99", "same=1")
	catchUpWith(t, home, other)
	stray := func(t *testing.T, k kept) *client.Txn {
		catchUpWith(t, other, home)
		return kept{other, k.dir, k.id}.resume(t)
	}

	t.Run("no other answers for it", func(t *testing.T) {
		k := keep(t, home)
		k.run(t, "read count", "put next 11")
		tx := stray(t, k)
		for range 30 { // enough for reads to get a connection of their own
			wantFile(t, begin(t, other), "same", "1")
			for _, step := range []string{"read same", "ls .", "grep 1 ."} {
				_, err := perform(tx, step)
				wantError(t, err, workspace.Expired, "began on cluster") // which a mount takes for no answer
			}
		}
		for _, step := range []string{"advance", "commit"} {
			_, err := perform(tx, step)
			wantError(t, err, workspace.Invalid, "began on cluster")
		}
		commit(t, k.resume(t))
		wantTree(t, begin(t, other), "count=99 same=1")
	})

	t.Run("no other says that it has aborted", func(t *testing.T) {
		k := keep(t, home)
		k.run(t, "append log once")
		unheard := k.file() + ".saved"
		check(t, os.Link(k.file(), unheard))
		commit(t, k.resume(t))
		dropLastEdit(t, unheard)
		check(t, os.Rename(unheard, k.file()))
		_, _, err := stray(t, k).Retry()
		wantError(t, err, workspace.Invalid, "began on cluster")
	})

	t.Run("a retry carries it over by content", func(t *testing.T) {
		k := keep(t, home)
		k.run(t, "read count", "read same", "put count 11", "put work mine")
		tx := stray(t, k)
		_, err := tx.Commit("")
		wantError(t, err, workspace.Invalid, "began on cluster")
		tx = retry(t, tx, "count")
		take(tx, "given content count", "put count 100")
		commit(t, tx)
		wantTree(t, begin(t, other), "count=100 same=1 work=mine")
	})

	t.Run("even after an abort", func(t *testing.T) {
		k := keep(t, home)
		k.run(t, "put more mine")
		_, err := home.Outcome(t.Context(), k.id)
		check(t, err)
		_, err = k.resume(t).Commit("")
		wantError(t, err, workspace.Fenced)
		commit(t, retry(t, stray(t, k), ""))
		wantFile(t, begin(t, other), "more", "mine")
	})
}
