package backup_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/backup"
	"github.com/kestrel-works/mews/workspace"
)

func mustRefuse(t *testing.T, c *client.Client, dir, name string, kind workspace.ErrorKind, words string) {
	t.Helper()
	if _, err := backup.Restore(t.Context(), c, dir, name, io.Discard); !errors.Is(err, kind) || !strings.Contains(err.Error(), words) {
		t.Fatalf("restore: %v; want an error of kind %q with %q", err, kind, words)
	}
}

func TestEveryKindOfEntryComesBack(t *testing.T) {
	t.Parallel()
	c, dir := start(t).Client(), filepath.Join(t.TempDir(), "made", "as", "needed")
	empty := take(t, c, dir)
	change(t, c, func(tx *client.Txn) error {
		for i := range 600 { // for several pages
			must(t, tx.WriteFile(fmt.Sprintf("many/%d/%d", i%7, i), fmt.Append(nil, i%300), 0o644))
		}
		for _, name := range []string{"caf\xe9", "new\nline", "\xff\xfe/\x01", ".git/config", "many-more/x", strings.Repeat("n", 255)} {
			must(t, tx.WriteFile(name, []byte(name), 0o644))
		}
		return errors.Join(
			tx.WriteFile("run", []byte("#!"), 0o755), tx.WriteFile("empty", nil, 0o644), tx.MkdirAll("hollow/inside"),
			tx.Symlink("../../caf\xe9", "link"), tx.Symlink("#!", "link with a file's hash"),
			tx.WriteFile("large", bytes.Repeat(noise(1, workspace.MaxChunkBytes/2), 5), 0o755),
			tx.WriteFile("large log", noise(2, 100_000), 0o644), tx.WriteFile("log", noise(3, 60_000), 0o644),
		)
	})
	change(t, c, func(tx *client.Txn) error {
		return errors.Join(tx.Append("large log", []byte("more")), tx.Append("log", noise(4, 60_000)))
	})
	sum := take(t, c, dir)

	target := start(t).Client()
	mustRestore(t, target, dir, empty.Name, tree{})
	mustRestore(t, target, dir, "", treeOf(t, c, sum.Snapshot))
	mustRefuse(t, target, dir, "", workspace.NotEmpty, "not empty")
	mustRefuse(t, target, dir, "yesterday", workspace.NotExist, "no backup named")
}

func TestAFileOverTheLimitIsNamedAndAllElseIsRestored(t *testing.T) {
	t.Parallel()
	for _, huge := range []string{"first", "middle/050", "the/last"} {
		c, dir := start(t).Client(), t.TempDir()
		fill(t, c, 100)
		change(t, c, func(tx *client.Txn) error { return tx.WriteFile(huge, []byte("x"), 0o644) })
		want := treeOf(t, c, take(t, c, dir).Snapshot)
		delete(want, huge)
		must(t, backup.Resize(t.Context(), dir, huge, workspace.MaxFileBytes+1))

		target := start(t).Client()
		var said strings.Builder
		if _, err := backup.Restore(t.Context(), target, dir, "", &said); !errors.Is(err, workspace.Incomplete) || !strings.Contains(said.String(), huge) {
			t.Errorf("the restore ended with %v, and said %q of %s", err, said.String(), huge)
		}
		if got := treeOf(t, target, now(t, target)); !maps.Equal(got, want) {
			t.Fatalf("without %s, restored %d entries, want %d", huge, len(got), len(want))
		}
	}
}

func TestAnInterruptedRestoreFinishes(t *testing.T) {
	t.Parallel()
	c, dir := start(t).Client(), t.TempDir()
	older := take(t, c, dir)
	size := fill(t, c, 90) // more than one commit holds
	sum := take(t, c, dir)

	cluster := start(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := backup.Restore(ctx, tapped(t, cluster, func(_, sent int64) {
		if sent > size/2 {
			interrupt()
		}
	}), dir, "", io.Discard)
	if err == nil {
		t.Fatal("it was not interrupted")
	}

	target := cluster.Client()
	mustRefuse(t, target, dir, older.Name, workspace.NotEmpty, "part of backup "+sum.Name)
	if _, err := backup.Take(t.Context(), target, t.TempDir(), io.Discard); err == nil || !strings.Contains(err.Error(), "part of backup "+sum.Name) {
		t.Errorf("a backup of half a tree said %v", err)
	}
	change(t, target, func(tx *client.Txn) error { return tx.WriteFile("stray", nil, 0o644) })
	mustRefuse(t, target, dir, "", workspace.NotEmpty, `"stray"`)
	change(t, target, func(tx *client.Txn) error { return tx.Remove("stray") })
	mustRestore(t, target, dir, "", treeOf(t, c, sum.Snapshot))
}

func TestAFileThatIsOnlyNamedLikeTheMarkerIsBackedUp(t *testing.T) {
	t.Parallel()
	c, dir := start(t).Client(), t.TempDir()
	change(t, c, func(tx *client.Txn) error { return tx.WriteFile(".mews-restoring-notes", []byte("an agent's"), 0o644) })
	mustRestore(t, start(t).Client(), dir, "", treeOf(t, c, take(t, c, dir).Snapshot))
}

func TestARestoreThatWakesAfterAnotherHasFinishedWritesNothing(t *testing.T) {
	t.Parallel()
	c, dir := start(t).Client(), t.TempDir()
	fill(t, c, 2)
	sum := take(t, c, dir)

	cluster := start(t)
	target := cluster.Client()
	suspended, wake, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	defer close(wake)
	woken := false
	sleeper := tapped(t, cluster, func(_, _ int64) {
		if !woken && target.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
			_, err := tx.Lstat(".mews-restoring-" + sum.Name)
			return err
		}) == nil {
			close(suspended)
			<-wake
			woken = true
		}
	})
	go func() { _, err := backup.Restore(t.Context(), sleeper, dir, "", io.Discard); ended <- err }()
	select {
	case <-suspended:
	case err := <-ended:
		t.Fatalf("it was never suspended: %v", err)
	}
	mustRestore(t, target, dir, "", treeOf(t, c, sum.Snapshot))
	change(t, target, func(tx *client.Txn) error {
		return errors.Join(tx.WriteFile("middle/000", []byte("an agent's work"), 0o644), tx.Remove("middle/001"))
	})
	want := treeOf(t, target, now(t, target))
	wake <- struct{}{}
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "another run") || strings.Contains(err.Error(), "incomplete") {
		t.Errorf("it said %v", err)
	}
	if got := treeOf(t, target, now(t, target)); !maps.Equal(got, want) {
		t.Errorf("the tree was %v, and is now %v", want, got)
	}
}

func TestDamageIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	t.Parallel()
	c, target, dir := start(t).Client(), start(t).Client(), t.TempDir()
	large := make([]byte, workspace.MaxChunkBytes+1)
	change(t, c, func(tx *client.Txn) error { return tx.WriteFile("large", large[1:], 0o644) })
	older := take(t, c, dir)
	change(t, c, func(tx *client.Txn) error { return tx.WriteFile("large", large, 0o644) }) // a new list, of an old chunk and a new
	sum := take(t, c, dir)
	must(t, os.Remove(filepath.Join(dir, "manifests", older.Name)))
	want := treeOf(t, c, sum.Snapshot)

	files := filesIn(t, dir)
	if len(files) != 4 {
		t.Fatalf("want latest, a manifest and two packs, and found %q", files)
	}
	for _, path := range files {
		good, err := os.ReadFile(path)
		must(t, err)
		for i := range good {
			flipped := slices.Clone(good)
			flipped[i] ^= 1 << (i % 8)
			for _, bad := range [][]byte{flipped, good[:i]} {
				must(t, os.WriteFile(path, bad, 0o600))
				if _, err := backup.Verify(t.Context(), dir, ""); !errors.Is(err, workspace.Corrupt) {
					t.Fatalf("with damage at byte %d of %s: %v", i, path, err)
				}
			}
		}
		for _, bad := range [][]byte{append([]byte{^good[0]}, good[1:]...), append(slices.Clone(good), 0)} {
			must(t, os.WriteFile(path, bad, 0o600))
			mustRefuse(t, target, dir, "", workspace.Corrupt, path)
		}
		must(t, os.Remove(path))
		mustRefuse(t, target, dir, "", workspace.Corrupt, path+" is missing")
		must(t, os.WriteFile(path, good, 0o600))
	}
	if got := treeOf(t, target, now(t, target)); len(got) > 0 {
		t.Fatalf("refused restores left %v", got)
	}

	// Whichever file is ruined, the next backup is whole.
	for i := range files {
		ruined := filepath.Join(t.TempDir(), "copy")
		must(t, os.CopyFS(ruined, os.DirFS(dir)))
		must(t, os.Truncate(filesIn(t, ruined)[i], 10))
		take(t, c, ruined)
		_, err := backup.Verify(t.Context(), ruined, "")
		must(t, err)
	}
	mustRestore(t, target, dir, "", want)
}

// The table and every blob are as they were, so only the pack's name can tell.
func TestAPackWithAByteTooManyIsRefused(t *testing.T) {
	t.Parallel()
	c, dir := start(t).Client(), t.TempDir()
	fill(t, c, 1)
	take(t, c, dir)
	path := filesIn(t, filepath.Join(dir, "packs"))[0]
	good, err := os.ReadFile(path)
	must(t, err)
	end := len(good) - 4
	table := end - int(binary.BigEndian.Uint32(good[end:]))
	must(t, os.WriteFile(path, slices.Insert(good, table, 0), 0o600))
	if _, err := backup.Verify(t.Context(), dir, ""); !errors.Is(err, workspace.Corrupt) {
		t.Errorf("verify: %v", err)
	}
	mustRefuse(t, start(t).Client(), dir, "", workspace.Corrupt, path)
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	t.Parallel()
	c, dir := start(t).Client(), t.TempDir()
	take(t, c, dir)
	future := []byte("mews backup 2\nwhatever")
	sum := workspace.HashOf(future)
	for _, path := range slices.Backward(filesIn(t, dir)) { // the manifest, and then latest too
		must(t, os.WriteFile(path, append(future, sum[:]...), 0o600))
		mustRefuse(t, c, dir, "", workspace.Invalid, path+` is in format "2"`)
	}
	if _, err := backup.Take(t.Context(), c, dir, io.Discard); !errors.Is(err, workspace.Invalid) {
		t.Errorf("a backup into it returned %v", err)
	}
}

func filesIn(t *testing.T, dir string) (paths []string) {
	must(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}
