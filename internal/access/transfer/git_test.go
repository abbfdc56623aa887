package transfer_test

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/workspace"
)

// A disk is a local directory, in which the real git is the judge.
type disk struct {
	t   *testing.T
	dir string
}

func newDisk(t *testing.T) disk { return disk{t, t.TempDir()} }

// newRepo returns a work tree on main, with one commit of what script makes.
func newRepo(t *testing.T, script string) disk {
	d := newDisk(t)
	d.sh("git init -q -b main\n" + script + "\ngit add -A; git commit -qm first")
	return d
}

func (d disk) sh(script string) string {
	d.t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir, cmd.Env = d.dir, append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1", "XDG_CONFIG_HOME="+d.dir,
		"GIT_AUTHOR_NAME=t", "GIT_AUTHOR_EMAIL=t@t", "GIT_COMMITTER_NAME=t", "GIT_COMMITTER_EMAIL=t@t")
	out, err := cmd.CombinedOutput()
	if err != nil {
		d.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return strings.TrimSpace(string(out))
}

func (d disk) expect(script, want string) {
	d.t.Helper()
	if got := d.sh(script); got != want {
		d.t.Fatalf("%s:\n%s\nwant:\n%s", script, got, want)
	}
}

func (d disk) fsck() {
	d.t.Helper()
	d.expect("git fsck --strict --full", "")
}

func (d disk) write(name string, data []byte) {
	must(d.t, os.MkdirAll(filepath.Dir(filepath.Join(d.dir, name)), 0o777))
	must(d.t, os.WriteFile(filepath.Join(d.dir, name), data, 0o666))
}

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func commit(t *testing.T, c *client.Client, message string, fn func(tx *client.Txn) error) *client.Txn {
	t.Helper()
	tx, err := c.Begin(t.Context())
	must(t, err)
	must(t, fn(tx))
	_, err = tx.Commit(message)
	must(t, err)
	return tx
}

func put(t *testing.T, c *client.Client, name, text string) {
	t.Helper()
	commit(t, c, text, func(tx *client.Txn) error { return tx.WriteFile(name, []byte(text), 0o644) })
}

// export is one run of a mirror.
func export(t *testing.T, c *client.Client, from workspace.Path, dir, branch string) (transfer.GitSummary, error) {
	m, err := transfer.OpenMirror(c, from, dir, branch, transfer.Options{})
	if err != nil {
		return transfer.GitSummary{}, err
	}
	defer m.Close()
	return m.Export(t.Context())
}

func mustExport(t *testing.T, c *client.Client, from workspace.Path, dir string, commits int64) transfer.GitSummary {
	t.Helper()
	sum, err := export(t, c, from, dir, "")
	if err != nil || sum.Commits != commits {
		t.Fatalf("export: %+v (%v), want %d commits", sum, err, commits)
	}
	return sum
}

func mustRefuse(t *testing.T, c *client.Client, from workspace.Path, dir, branch, why string) {
	t.Helper()
	if sum, err := export(t, c, from, dir, branch); err == nil || !strings.Contains(err.Error(), why) {
		t.Fatalf("export: %+v (%v), want an error with %q", sum, err, why)
	}
}
