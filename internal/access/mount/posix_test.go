package mount_test

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// excluded is every test of go-fuse's suite that the mount does not pass, with the reason.
var excluded = map[string]string{
	"Tmpfile":             "there is no O_TMPFILE; programs fall back to a named file",
	"XAttr":               "the tree has no extended attributes",
	"XAttrLarge":          "the tree has no extended attributes",
	"FcntlFlockLocksFile": "it wants a process to be refused its own lock, which POSIX grants; go-fuse leaves it out on a local disk too",
}

// TestPosix runs the suite on paths that are in the transaction, and on ones that stay local.
// Then it commits, and a new snapshot must have just what the mount showed of the first kind.
func TestPosix(t *testing.T) {
	nodetest.NeedFUSE(t)
	c := nodetest.Start(t, nodetest.Options{}).Client()
	for _, name := range slices.Sorted(maps.Keys(posixtest.All)) {
		t.Run(name, func(t *testing.T) {
			if why, ok := excluded[name]; ok {
				t.Skip(why)
			}
			tx, err := c.BeginIn(t.Context(), t.TempDir())
			must(t, err)
			dir := t.TempDir()
			m, err := mount.New(t.Context(), c, tx, dir, mount.Options{
				Scratch: t.TempDir(), Cache: &mount.Cache{Dir: t.TempDir(), Bytes: 1 << 30}, Ignore: []string{"ignored/"},
				Warn: func(err error) { t.Log(err) },
			})
			must(t, err)
			t.Cleanup(func() { mount.Detach(dir) })
			must(t, m.AllowOwnUse())
			for _, kind := range []string{"tracked", "ignored"} {
				must(t, os.MkdirAll(filepath.Join(dir, name, kind), 0o755))
				t.Run(kind, func(t *testing.T) {
					t.Cleanup(func() {
						if t.Skipped() {
							t.Error("it skipped itself, so it belongs among the exclusions")
						}
					})
					posixtest.All[name](t, filepath.Join(dir, name, kind))
				})
			}
			shown := describe(t, os.DirFS(dir), name)
			maps.DeleteFunc(shown, func(p, _ string) bool { return strings.HasPrefix(p, name+"/ignored") })
			must(t, m.Close())
			_, err = tx.Commit(name)
			must(t, err)
			after, err := c.BeginIn(t.Context(), filepath.Join(t.TempDir(), "txn"))
			must(t, err)
			if landed := describe(t, after, name); !maps.Equal(landed, shown) {
				t.Errorf("the mount showed\n%.40q\nbut what landed is\n%.40q", shown, landed)
			}
		})
	}
}

// describe is all that the tree keeps of each entry under dir.
func describe(t *testing.T, tree fs.FS, dir string) map[string]string {
	found := map[string]string{}
	must(t, fs.WalkDir(tree, dir, func(name string, d fs.DirEntry, err error) error {
		must(t, err)
		info, err := d.Info()
		must(t, err)
		text, data := "", []byte(nil)
		if d.Type() == fs.ModeSymlink {
			text, err = fs.ReadLink(tree, name)
		} else if !d.IsDir() {
			data, err = fs.ReadFile(tree, name)
			text = (info.Mode() & 0o100).String()
		}
		found[name] = d.Type().String() + text + string(data)
		return err
	}))
	return found
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
