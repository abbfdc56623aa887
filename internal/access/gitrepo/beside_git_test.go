package gitrepo

import (
	"fmt"
	"io"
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

func TestAMoveLeavesAloneABranchThatAPersonHasJustSwitchedTo(t *testing.T) {
	dir, bin := t.TempDir(), t.TempDir()
	shell(t, dir, "git init -qb main; echo 1 > f; git add f; git commit -qm one; git checkout -qb next; echo 2 > f; git commit -qam two; git checkout -q main")
	shell(t, dir, "echo staged > g; git add g; echo later > g")
	repo, err := Open(dir)
	must(t, err)
	from, err := repo.Head()
	must(t, err)
	to, err := repo.Resolve("next")
	must(t, err)
	git, err := exec.LookPath("git")
	must(t, err)
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *--ff-only*) %[1]q -C %[2]q checkout -qb feature;; esac\nexec %[1]q \"$@\"\n", git, dir)
	must(t, os.WriteFile(filepath.Join(bin, "git"), []byte(script), 0o755))
	t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
	branch, err := repo.Claim("main")
	must(t, err)
	defer branch.Close()
	must(t, branch.Move(from, to))
	if got := shell(t, dir, "git show main:f feature:f; cat f; git status --short; git show :g || true"); got != "2\n1\n1\nAM g\nstaged" {
		t.Errorf("main, feature, the work tree and the index have %q", got)
	}
}
