package gitrepo

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLargeBlobsAreStreamedLooseWholeOrAsDeltas(t *testing.T) {
	dir, noise := t.TempDir(), make([]byte, largeBytes+2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	files := map[string][]byte{"a": noise, "b": noise[1000:]}
	for name, data := range files {
		must(t, os.WriteFile(filepath.Join(dir, name), data, 0o666))
	}
	for _, script := range []string{
		"git init -q; git add a b; git -c user.name=t -c user.email=t@t commit -qm first",
		"git gc -q; git verify-pack -s .git/objects/pack/*.idx | grep 'chain length = 1'",
	} {
		cmd := exec.Command("sh", "-ec", script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", script, err, out)
		}
		repo, err := Open(dir)
		must(t, err)
		commit, err := repo.Resolve("HEAD")
		if err != nil {
			t.Fatal(err)
		}
		tree, err := repo.TreeOf(commit)
		must(t, err)
		entries, err := repo.Entries(tree)
		if len(entries) != len(files) {
			t.Fatalf("the tree has %v (%v)", entries, err)
		}
		for _, e := range entries {
			size, err := repo.Size(e.Hash)
			must(t, err)
			r, err := repo.OpenBlob(e.Hash, size)
			must(t, err)
			if data, err := io.ReadAll(r); err != nil || !bytes.Equal(data, files[e.Name]) {
				t.Errorf("after %q, %s reads as %d other bytes (%v)", script, e.Name, len(data), err)
			}
			must(t, r.Close())
		}
	}
}
