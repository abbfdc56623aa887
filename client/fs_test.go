package client_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// TestFiles has the tests of one transaction at a time, which can share a cluster.
func TestFiles(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	for name, test := range map[string]func(*testing.T, *client.Client){
		"fstest":         testFS,
		"links":          testLinks,
		"modes":          testModes,
		"any bytes":      testAnyBytes,
		"large files":    testLargeFiles,
		"long listings":  testLongListings,
		"inline budget":  testInlineBudget,
		"limits":         testLimits,
		"info is a read": testInfoIsARead,
		"refused commit": testRefusedCommit,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

func testFS(t *testing.T, c *client.Client) {
	plant(t, c, "top=hello", "a/empty", "a/x=one", "a/sub/y=two", "a/sub/link->../x", "b/z=three", "c/")
	tx := begin(t, c)
	check(t, fstest.TestFS(tx, "a/sub/y", "top", "a/empty", "a/sub/link", "b/z", "c"))

	for _, step := range []string{"mv a b/a", "put b/a/sub/new four", "rm b/a/empty", "put a/again five", "rm-r c", "ln c top", "chmod+x b/z"} {
		_, err := perform(tx, step)
		check(t, err)
	}
	check(t, fstest.TestFS(tx, "b/a/sub/y", "b/a/sub/new", "b/a/sub/link", "a/again", "c", "b/z"))
}

func testLinks(t *testing.T, c *client.Client) {
	plant(t, c, "a/x=1", "b/dir->../a", "b/chain->../c/link", "c/link->../a/x", "up->../a/x", "abs->/a/x", "loop->loop", "dangling->none")
	tx := begin(t, c)
	wantFile(t, tx, "b/chain", "1")
	if names, err := look(tx, "ls", "b/dir"); names != "x" || err != nil {
		t.Errorf("a link to a directory lists as %q, %v", names, err)
	}
	if info, err := tx.Stat("b/chain"); err != nil || info.Name() != "chain" || !info.Mode().IsRegular() {
		t.Errorf("Stat of a link returned %v, %v", info, err)
	}
	for _, name := range []string{"up", "abs", "dangling", "b/dir/x"} {
		if _, err := tx.ReadFile(name); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("reading %s returned %v, want fs.ErrNotExist", name, err)
		}
	}
	_, err := tx.ReadFile("loop")
	wantError(t, err, workspace.Invalid, "loop", "symbolic links")
}

func testModes(t *testing.T, c *client.Client) {
	plant(t, c, "a/plain=1")
	tx := begin(t, c)
	check(t, tx.WriteFile("a/edited", []byte("1"), 0o755))
	check(t, tx.WriteFile("a/replaced", []byte("1"), 0o755))
	commit(t, tx)

	tx = begin(t, c)
	check(t, tx.WriteFile("a/edited", []byte("2"), 0o644))
	check(t, tx.WriteContent("a/replaced", &api.Content{Data: []byte("2")}, 0o644))
	check(t, tx.Chmod("a/plain", 0o700))
	commit(t, tx)
	wantTree(t, begin(t, c), "a/ a/edited*=2 a/plain*=1 a/replaced=2")
}

func testAnyBytes(t *testing.T, c *client.Client) {
	plant(t, c, "a/\xff\xfe/caf\xe9=1", "b/link->../a/\xff\xfe/caf\xe9", "b/new\nline=2")
	tx := begin(t, c)
	wantFile(t, tx, "b/link", "1")
	wantTree(t, tx, "a/ a/\xff\xfe/ a/\xff\xfe/caf\xe9=1 b/ b/link->../a/\xff\xfe/caf\xe9 b/new\nline=2")

	other := begin(t, c)
	check(t, other.Rename("a/\xff\xfe/caf\xe9", "a/\xff\xfe/\x80"))
	commit(t, other)
	wantAbort(t, tx, "a/\xff\xfe/caf\xe9 a/\xff\xfe/\x80")
}

func testLargeFiles(t *testing.T, c *client.Client) {
	const inline, chunk = workspace.MaxInlineBytes, workspace.MaxChunkBytes
	for i, size := range []int{inline, inline + 1, chunk, 6*chunk + 100} {
		data := noise(byte(i), size)
		tx := begin(t, c)
		w, err := tx.Create("a/large")
		check(t, err)
		for piece := range slices.Chunk(data, 100_001) {
			_, err := w.Write(piece)
			check(t, err)
		}
		check(t, w.Close())
		wantFile(t, tx, "a/large", string(data))
		commit(t, tx)

		f, err := begin(t, c).Open("a/large")
		check(t, err)
		var whole bytes.Buffer
		_, err = io.Copy(&whole, f)
		check(t, err)
		part := make([]byte, size/3)
		_, err = f.(io.ReaderAt).ReadAt(part, int64(size-len(part)))
		check(t, err)
		if !bytes.Equal(whole.Bytes(), data) || !bytes.HasSuffix(data, part) {
			t.Errorf("a file of %d bytes came back changed", size)
		}
	}
}

// The pages of a listing come from one snapshot, whatever lands between them.
func testLongListings(t *testing.T, c *client.Client) {
	files := slices.Concat(numbered("a/%05d", 5000), numbered("a/b/%05d", 1500), numbered("a/sub/%05d", 1500))
	plant(t, c, files...)
	tx := begin(t, c)
	var seen []string
	check(t, tx.Walk("a", func(path string, kind workspace.Kind) error {
		if kind == workspace.File {
			seen = append(seen, path)
		}
		if len(seen) == 1 && kind == workspace.File {
			other := begin(t, c)
			check(t, other.Rename("a/sub", "a/00000-first"))
			commit(t, other)
		}
		return nil
	}))
	if slices.Sort(seen); !slices.Equal(seen, files) {
		t.Errorf("the walk showed %d files, want the %d of the snapshot", len(seen), len(files))
	}
	if entries, err := tx.ReadDir("a"); len(entries) != 5002 || err != nil {
		t.Errorf("ReadDir returned %d names and %v, want 5002", len(entries), err)
	}

	check(t, tx.Rename("a", "b"))
	if n := len(tx.Changes()); n != 2 {
		t.Errorf("renaming a directory staged %d changes, want the move and the removal", n)
	}
}

func testInlineBudget(t *testing.T, c *client.Client) {
	plant(t, c)
	tx := begin(t, c)
	names, data := numbered("a/%03d", 520), bytes.Repeat([]byte("mews"), workspace.MaxInlineBytes/4)
	for _, name := range names {
		check(t, tx.WriteFile(name, data, 0o644))
	}
	held := 0
	for _, change := range tx.Changes() {
		held += len(change.Content.GetData())
	}
	if held != 32<<20 {
		t.Errorf("the transaction holds %d bytes, want 32 MiB", held)
	}
	commit(t, tx) // the budget is only right if a commit that has used it all can land
	wantFile(t, begin(t, c), names[0], string(data))
	wantFile(t, begin(t, c), names[len(names)-1], string(data))
}

func testLimits(t *testing.T, c *client.Client) {
	plant(t, c)
	tx := begin(t, c)
	wantError(t, tx.WriteFile("a/../x", nil, 0), workspace.Invalid, "write", `".."`)
	wantError(t, tx.WriteFile("/a/x", nil, 0), workspace.Invalid, `write the name as "a/x"`)
	wantError(t, tx.Mkdir(strings.Repeat("n", 256)), workspace.TooLarge, "255")
	wantError(t, tx.MkdirAll(strings.Repeat("dir/", 1024)+"x"), workspace.TooLarge, "4096")
	_, err := tx.Commit(strings.Repeat("m", workspace.MaxMessageBytes+1))
	wantError(t, err, workspace.TooLarge, "65536")

	for _, name := range numbered("a/%06d", workspace.MaxChanges-1) { // and one for a itself
		check(t, tx.WriteFile(name, nil, 0o644))
	}
	wantError(t, tx.WriteFile("a/one-more", nil, 0o644), workspace.TooLarge, "100000")
	check(t, tx.WriteFile("a/000000", []byte("again"), 0o644))
	if n := len(tx.Changes()); n != workspace.MaxChanges {
		t.Errorf("%d changes are staged, want %d", n, workspace.MaxChanges)
	}
}

func testRefusedCommit(t *testing.T, c *client.Client) {
	plant(t, c)
	tx, data := begin(t, c), noise(99, 100_000)
	hash := workspace.HashOf(data)
	check(t, tx.WriteContent("a/x", &api.Content{Chunks: []*api.Chunk{{Hash: hash[:], Size: 100_000}}}, 0o644))
	_, err := tx.Commit("")
	wantError(t, err, workspace.MissingChunk, "a/x")

	check(t, tx.WriteFile("a/x", data, 0o644)) // it is still open
	commit(t, tx)
	wantFile(t, begin(t, c), "a/x", string(data))
}

func testInfoIsARead(t *testing.T, c *client.Client) {
	plant(t, c, "a/x=1", "a/y=1")
	tx := begin(t, c)
	entries, err := tx.ReadDir("a")
	check(t, err)
	_, err = entries[0].Info()
	check(t, err)

	other := begin(t, c)
	check(t, other.WriteFile("a/x", []byte("2"), 0o644))
	check(t, other.WriteFile("a/y", []byte("2"), 0o644))
	commit(t, other)
	wantAbort(t, tx, "a/x")
}
