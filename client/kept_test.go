package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A kept is a transaction on disk. Each Txn that it hands out has its own file
// descriptor and lock, so it stands for a process.
type kept struct {
	client *client.Client
	dir    string
	id     workspace.TxnID
}

func keep(t *testing.T, c *client.Client) kept {
	dir := filepath.Join(t.TempDir(), "state")
	tx, err := c.BeginIn(t.Context(), dir)
	check(t, err)
	check(t, tx.Close())
	return kept{c, dir, tx.ID()}
}

func (k kept) resume(t *testing.T) *client.Txn {
	t.Helper()
	tx, err := k.client.Resume(t.Context(), k.dir, k.id)
	check(t, err)
	t.Cleanup(func() { tx.Close() })
	return tx
}

func (k kept) run(t *testing.T, steps ...string) {
	t.Helper()
	for _, step := range steps {
		_, err := perform(k.resume(t), step)
		check(t, err)
	}
}

func (k kept) file() string { return filepath.Join(k.dir, k.id.String()+".txn") }

func (k kept) bytes(t *testing.T) []byte {
	data, err := os.ReadFile(k.file())
	check(t, err)
	return data
}

func TestKept(t *testing.T) {
	t.Parallel()
	_, c := start(t)

	t.Run("commits what every process staged", func(t *testing.T) {
		plant(t, c, "a/x=1", "a/old")
		k := keep(t, c)
		early, late := k.resume(t), k.resume(t)
		k.run(t, "put a/\xff 2", "mv a b", "rm b/old", "ln c/link ../b/x", "chmod+x b/x")
		if at := commit(t, early); commit(t, late) != at {
			t.Error("two processes were told different timestamps")
		}
		wantTree(t, begin(t, c), "b/ b/x*=1 b/\xff=2 c/ c/link->../b/x")

		wantError(t, late.Mkdir("lost"), workspace.Invalid, "has ended")
		_, err := c.Resume(t.Context(), k.dir, k.id)
		wantError(t, err, workspace.NotExist, k.id.String())
	})

	t.Run("loses nothing between concurrent processes", func(t *testing.T) {
		files := numbered("a/%02d", 24)
		plant(t, c, files...)
		k := keep(t, c)
		var group errgroup.Group
		for _, name := range files {
			reader, writer := k.resume(t), k.resume(t)
			group.Go(func() error { _, err := reader.ReadFile(name); return err })
			group.Go(func() error { return writer.WriteFile("b/"+name, nil, 0o644) })
		}
		check(t, group.Wait())

		plant(t, c)
		wantAbort(t, k.resume(t), strings.Join(files, " "))
		tx := k.resume(t)
		if n := len(tx.Changes()); n != len(files)+2 {
			t.Errorf("%d changes are left after the abort, want %d files and 2 directories", n, len(files))
		}
		wantError(t, tx.Mkdir("more"), workspace.Invalid, "no more changes")
		check(t, tx.Discard())
		if left, _ := os.ReadDir(k.dir); len(left) > 0 {
			t.Errorf("Discard left %v", left)
		}
	})

	t.Run("survives a torn tail", func(t *testing.T) {
		plant(t, c)
		k := keep(t, c)
		k.run(t, "put kept 1")
		whole := len(k.bytes(t))
		k.run(t, "put torn 2")
		full := k.bytes(t)
		full = full[:len(full)-sealBytes] // which is written only once the frame is on disk
		for cut := whole; cut < len(full); cut += 5 {
			for _, zeros := range []int{0, len(full) - cut} {
				check(t, os.WriteFile(k.file(), slices.Concat(full[:cut], make([]byte, zeros)), 0o600))
				k.run(t, "put next 3")
				wantTree(t, k.resume(t), "kept=1 next=3")
			}
		}
	})

	t.Run("refuses damage before the tail", func(t *testing.T) {
		plant(t, c, "a/x=1")
		k := keep(t, c)
		k.run(t, "read a/x")
		whole := len(k.bytes(t))
		k.run(t, "put b/y 2")
		full := k.bytes(t)
		for i := range whole {
			damaged := slices.Clone(full)
			damaged[i] ^= 0x40
			check(t, os.WriteFile(k.file(), damaged, 0o600))
			_, err := c.Resume(t.Context(), k.dir, k.id)
			wantError(t, err, workspace.Corrupt, k.file())
		}
	})
}

// sealBytes is the size of the frame that follows each sync of a journal.
const sealBytes = 15

func TestDamageToTheLastChangeIsNotTakenForATornWrite(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	k := keep(t, c)
	k.run(t, "put first 1")
	from := len(k.bytes(t))
	k.run(t, "put last 2")
	full := k.bytes(t)
	for i := from; i < len(full); i++ {
		damaged := slices.Clone(full)
		damaged[i] ^= 1
		check(t, os.WriteFile(k.file(), damaged, 0o600))
		if tx, err := c.Resume(t.Context(), k.dir, k.id); i < len(full)-sealBytes {
			wantError(t, err, workspace.Corrupt, k.file())
		} else {
			check(t, err)
			wantTree(t, tx, "first=1 last=2")
			check(t, tx.Close())
		}
	}
}

// After a power cut, later pages of a file may be on disk where earlier ones are not.
func TestAHoleAfterTheLastSyncLeavesWhatWasSynced(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	k := keep(t, c)
	tx := k.resume(t)
	attachment, err := tx.Proxy().Attach()
	check(t, err)
	check(t, errors.Join(tx.WriteFile("synced", []byte("1"), 0o644), tx.Proxy().Sync()))
	from := len(k.bytes(t))
	take(tx, "put lost 2", "put later 3")
	attachment.Close()
	full := k.bytes(t)
	clear(full[from : from+30])
	check(t, os.WriteFile(k.file(), full, 0o600))
	wantTree(t, k.resume(t), "synced=1")
}

func TestSpareCopiesAreSynced(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	k := keep(t, c)
	check(t, k.resume(t).WriteFile("large", large(), 0o644))
	copies, err := filepath.Glob(filepath.Join(k.dir, "*.chunks", "*"))
	if check(t, err); len(copies) != 2 {
		t.Fatalf("the copies are %v", copies)
	}
	for _, path := range append(copies, filepath.Dir(copies[0]), k.dir) {
		if !client.WasSynced(path) {
			t.Errorf("a power cut could lose %s", path)
		}
	}
}

func TestTheOldIDOfARetriedTransactionNamesTheNewOne(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	dir := t.TempDir()
	tx, err := c.BeginIn(t.Context(), dir)
	check(t, err)
	first := tx.ID()
	for range 2 {
		tx, _, err = tx.Retry()
		check(t, err)
	}
	if _, err := c.Resume(t.Context(), dir, first); err == nil || !strings.Contains(err.Error(), tx.ID().String()) {
		t.Errorf("resuming the first: %v", err)
	}
	commit(t, tx)
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("after the commit, these are left: %v", left)
	}
}

func TestARetryThatDiesAfterItsLinkLeavesTheWorkInOnePlace(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	for _, successorFirst := range []bool{false, true} {
		plant(t, c, "log=0")
		k := keep(t, c)
		k.run(t, "append log 1")
		before := k.bytes(t)
		next, _, err := k.resume(t).Retry()
		check(t, err)
		link := strings.TrimSuffix(k.file(), ".txn") + ".next"
		check(t, errors.Join(os.WriteFile(k.file(), before, 0o600), os.Rename(link, link+".later")))
		open := k.resume(t) // a process that has had it open since before the retry
		check(t, os.Rename(link+".later", link))

		if successorFirst {
			commit(t, next)
		}
		wantError(t, open.Mkdir("lost"), workspace.Invalid, "has ended")
		_, err = c.Resume(t.Context(), k.dir, k.id)
		wantError(t, err, workspace.NotExist, next.ID().String())
		commit(t, next)
		wantTree(t, begin(t, c), "log=01")
	}
}
