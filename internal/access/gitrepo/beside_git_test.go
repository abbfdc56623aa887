package gitrepo

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// shell runs a script in a directory, with none of this machine's settings for git.
func shell(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1",
		"GIT_AUTHOR_NAME=t", "GIT_AUTHOR_EMAIL=t@t", "GIT_COMMITTER_NAME=t", "GIT_COMMITTER_EMAIL=t@t")
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return strings.TrimSpace(string(out))
}

func TestGitMayPackObjectsBeforeTheyAreFlushed(t *testing.T) {
	dir := t.TempDir()
	repo, err := OpenOrCreate(dir)
	must(t, err)
	w := repo.NewWriter()
	blob, err := w.StreamBlob(1, func(to io.Writer) error { _, err := io.WriteString(to, "x"); return err })
	must(t, err)
	shell(t, dir, fmt.Sprintf("echo %s | git pack-objects -q .git/objects/pack/pack; git prune-packed", blob))
	must(t, w.Flush())
}

func TestGitMayRemoveADirectoryBeforeAnObjectIsPutInIt(t *testing.T) {
	dir := t.TempDir()
	repo, err := OpenOrCreate(dir)
	must(t, err)
	w, removals := repo.NewWriter(), 3
	w.mkdir = func(name string, mode fs.FileMode) error {
		if err := os.MkdirAll(name, mode); err != nil || removals == 0 {
			return err
		}
		removals--
		return os.Remove(name)
	}
	blob := w.Blob([]byte("x"))
	must(t, w.Flush())
	if got := shell(t, dir, "git cat-file blob "+blob.String()); got != "x" || removals > 0 {
		t.Errorf("the blob holds %q, with %d removals to come", got, removals)
	}
}

func TestAMoveLeavesAloneABranchThatAPersonHasJustSwitchedTo(t *testing.T) {
	dir := moveBesideASwitch(t, "echo staged > g; git add g; echo later > g", "checkout -qb feature")
	if got := shell(t, dir, "git show main:f feature:f; cat f; git status --short; git show :g || true"); got != "2\n1\n1\nAM g\nstaged" {
		t.Errorf("main, feature, the work tree and the index have %q", got)
	}
}

func TestAMoveBesideASwitchKeepsAStagedFileThatEqualsItsOwn(t *testing.T) {
	for onDisk, status := range map[string]string{"2": "M  f", "later": "MM f"} {
		t.Run(onDisk, func(t *testing.T) {
			dir := moveBesideASwitch(t, "echo 2 > f; git add f; echo "+onDisk+" > f", "checkout -qb feature")
			if got := shell(t, dir, "git show main:f feature:f :f; cat f; git status --short"); got != "2\n1\n2\n"+onDisk+"\n"+status {
				t.Errorf("main, feature, the index and the work tree have %q", got)
			}
		})
	}
}

func TestAMoveLeavesAloneAnOrphanThatAPersonHasJustSwitchedTo(t *testing.T) {
	for name, work := range map[string]string{"with no ORIG_HEAD": "rm -f .git/ORIG_HEAD", "with an old one": "git update-ref ORIG_HEAD HEAD"} {
		t.Run(name, func(t *testing.T) {
			dir := moveBesideASwitch(t, work, "switch -q --orphan feature")
			if got := shell(t, dir, "git show main:f; git branch --show-current; git branch --list feature; git status --short; cat f"); got != "2\nfeature\nA  f\n1" {
				t.Errorf("main, the branches and the work tree have %q", got)
			}
		})
	}
}

// moveBesideASwitch moves main to a commit that changes f from 1 to 2 and adds h. A person has done some work, and switches branch just before git's merge.
func moveBesideASwitch(t *testing.T, work, switches string) (dir string) {
	dir, bin := t.TempDir(), t.TempDir()
	shell(t, dir, "git init -qb main; echo 1 > f; git add f; git commit -qm one; git checkout -qb next; echo 2 | tee f > h; git add .; git commit -qm two; git checkout -q main")
	shell(t, dir, work)
	repo, err := Open(dir)
	must(t, err)
	from, err := repo.Head()
	must(t, err)
	to, err := repo.Resolve("next")
	must(t, err)
	git, err := exec.LookPath("git")
	must(t, err)
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *--ff-only*) %[1]q -C %[2]q %[3]s;; esac\nexec %[1]q \"$@\"\n", git, dir, switches)
	must(t, os.WriteFile(filepath.Join(bin, "git"), []byte(script), 0o755))
	t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
	branch, err := repo.Claim("main")
	must(t, err)
	defer branch.Close()
	must(t, branch.Move(from, to))
	return dir
}
