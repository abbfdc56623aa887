package transfer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// Each step is done twice: by a transaction, and by a shell in a work tree that never meets
// mews. The commit that comes out of the first must have the tree that git makes of the second.
func TestARepositoryGoesInAndComesOut(t *testing.T) {
	large := noise(2*workspace.MaxChunkBytes + 1000)
	model := newDisk(t)
	model.write("assets/large", large)
	model.sh(`git init -q -b main; mkdir -p src/a/deep src/a-b doc old
		echo one two > src/a/x; echo y > src/a/deep/y; echo sorts > src/a.go; echo oddly > src/a-b/z; : > empty
		echo log > doc/log; echo old > old/f; echo run > run; chmod +x run; ln -s src/a/x link
		git add -A; git commit -qm first; git tag -a v1 -m v1; git gc -q`)
	out := newDisk(t)
	out.sh("git clone -q --bare --no-local " + model.dir + " .")
	first := out.sh("git rev-parse main")

	cluster := nodetest.Start(t, nodetest.Options{Cuts: []string{"repo/lib", "repo/src/a/deep"}})
	c, err := client.Dial(cluster.Addrs(), client.WithAuthor("Ada Agent <ada@example.com>"))
	must(t, err)
	defer c.Close()
	_, err = transfer.ImportRevision(t.Context(), c, out.dir, "v1", "repo", transfer.Options{})
	must(t, err)
	mustExport(t, c, "repo", out.dir, 0)

	write := func(tx *client.Txn, name, text string) error {
		return tx.WriteFile("repo/"+name, []byte(text+"\n"), 0o644)
	}
	odd := []string{"caf\xe9", "new\nline", "tab\tand space", `back\slash"`, "-dash", "日本", ".gitx", "%41", strings.Repeat("n", 255)}
	steps := []struct {
		name, shell string
		do          func(tx *client.Txn) error
	}{
		{"edit", "echo edited > src/a.go", func(tx *client.Txn) error { return write(tx, "src/a.go", "edited") }},
		{"append", "echo more >> doc/log; echo more >> assets/large", func(tx *client.Txn) error {
			return errors.Join(tx.Append("repo/doc/log", []byte("more\n")), tx.Append("repo/assets/large", []byte("more\n")))
		}},
		{"swap", "echo one 2 > src/a/x", func(tx *client.Txn) error { return tx.Swap("repo/src/a/x", []byte("two"), []byte("2")) }},
		{"modes", "chmod -x run; chmod +x empty", func(tx *client.Txn) error {
			return errors.Join(tx.Chmod("repo/run", 0o644), tx.Chmod("repo/empty", 0o755))
		}},
		{"rename a directory", "mkdir lib; mv src/a lib/b; echo new > lib/b/deep/y", func(tx *client.Txn) error {
			return errors.Join(tx.Rename("repo/src/a", "repo/lib/b"), write(tx, "lib/b/deep/y", "new"))
		}},
		{"links", "rm link run; echo file > link; ln -s ../nowhere run", func(tx *client.Txn) error {
			return errors.Join(write(tx, "link", "file"), tx.Remove("repo/run"), tx.Symlink("../nowhere", "repo/run"))
		}},
		{"file for directory", "rm -r doc empty; echo d > doc; mkdir empty; echo e > empty/e", func(tx *client.Txn) error {
			return errors.Join(tx.RemoveAll("repo/doc"), write(tx, "doc", "d"), tx.Remove("repo/empty"), write(tx, "empty/e", "e"))
		}},
		{"trade directories", "mv old t; mv lib old; mv t lib", func(tx *client.Txn) error {
			return errors.Join(tx.Rename("repo/old", "repo/t"), tx.Rename("repo/lib", "repo/old"), tx.Rename("repo/t", "repo/lib"))
		}},
		{"empty a directory", "rm src/a-b/z", func(tx *client.Txn) error { return tx.Remove("repo/src/a-b/z") }},
		{"move out of sight", "rm -r old", func(tx *client.Txn) error { return tx.Rename("repo/old", "elsewhere") }},
		{"large file", "head -c 1500000 assets/large > part", func(tx *client.Txn) error { return tx.WriteFile("repo/part", large[:1_500_000], 0o644) }},
		{"odd names", "for n in '" + strings.Join(odd, "' '") + `'; do echo odd > "./$n"; done`, func(tx *client.Txn) (err error) {
			for _, name := range odd {
				err = errors.Join(err, write(tx, name, "odd"))
			}
			return err
		}},
		{"remove all", "git rm -qrf .", func(tx *client.Txn) error { return tx.RemoveAll("repo") }},
	}
	var want []string
	for i, step := range steps {
		tx := commit(t, c, step.name+"\n\nWhy.", step.do)
		at, err := tx.Commit("") // which only says when it landed
		must(t, err)
		tree := model.sh(step.shell + "; git add -A; git write-tree")
		want = append(want, fmt.Sprintf("%s|Ada Agent|ada@example.com|%d|%s|%s", tree, at.Time().Unix(), step.name, tx.ID()))
		commit(t, c, "nothing that git can see", func(tx *client.Txn) error {
			return errors.Join(tx.MkdirAll(fmt.Sprint("repo/hollow/", i)), tx.WriteFile("repository", []byte(step.name), 0o644))
		})
		if i == 3 {
			mustExport(t, c, "repo", out.dir, 4)
			out.sh("git gc -q")
		}
	}
	mustExport(t, c, "repo", out.dir, int64(len(steps)-4))
	mustExport(t, c, "repo", out.dir, 0)

	out.fsck()
	slices.Reverse(want)
	out.expect("git log --format='%T|%an|%ae|%at|%s|%(trailers:key=Mews-Transaction,valueonly,separator=%x20)' v1..main", strings.Join(want, "\n"))
	out.expect(fmt.Sprint("git rev-parse main~", len(steps)), first)
}
