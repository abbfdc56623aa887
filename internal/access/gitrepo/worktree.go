package gitrepo

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// checkedOut reports whether the work tree that was opened is on the branch. If another is,
// or a rebase is going to set the branch, it cannot be moved.
func (b *Branch) checkedOut() (bool, error) {
	r := b.repo
	config, err := r.newStore().Config()
	if err != nil {
		return false, err
	}
	var owners []string // the directories that have a work tree's HEAD
	if !config.Core.IsBare {
		owners = append(owners, r.Dir)
	}
	linked, _ := os.ReadDir(filepath.Join(r.Dir, "worktrees")) // most repositories have none
	for _, d := range linked {
		owners = append(owners, filepath.Join(r.Dir, "worktrees", d.Name()))
	}
	here := false
	for _, own := range owners {
		holds := func(file string) bool {
			return strings.TrimPrefix(line(filepath.Join(own, file)), "ref: ") == b.ref.String()
		}
		switch {
		case holds("rebase-merge/head-name") || holds("rebase-apply/head-name"):
			return false, fmt.Errorf("branch %s is being rebased; finish that first", b.Name)
		case holds("HEAD") && (own != r.own || r.workTree == ""):
			return false, fmt.Errorf("branch %s is checked out in %s; export to that directory, or to another branch",
				b.Name, filepath.Dir(follow(filepath.Join(own, "gitdir"), "", own)))
		case holds("HEAD"):
			here = true
		}
	}
	return here, nil
}

// fastForward leaves a work tree to git, which alone knows its filters, sparse patterns and
// locks, and which changes nothing if that would overwrite a file that is not committed.
// Neither a context nor the terminal interrupts it, since half a checkout is worse than a wait.
// It runs no hooks or file monitor: they may be kept in the work tree, and so be whatever an agent wrote.
func (b *Branch) fastForward(from, to Hash) error {
	if err := b.expect(from); err != nil {
		return err
	}
	if from.IsZero() {
		if err := b.repo.checkClear(to); err != nil {
			return err
		}
	}
	cmd := exec.Command("git", "-C", b.repo.workTree, "-c", "core.hooksPath="+os.DevNull, "-c", "core.fsmonitor=",
		"merge", "--quiet", "--ff-only", "--no-squash", "--no-autostash", "--no-overwrite-ignore", to.String())
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { // a hook's, which would point git elsewhere
		name, _, _ := strings.Cut(v, "=")
		return name == "GIT_DIR" || name == "GIT_WORK_TREE" || name == "GIT_INDEX_FILE"
	})
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("branch %s is checked out in %s, and git could not bring that up to date; clear the way, or export to another branch (%w)\n%s",
			b.Name, b.repo.workTree, err, bytes.TrimSpace(out))
	}
	return b.expect(to)
}

// checkClear guards a first checkout, in which git would overwrite ignored files whatever it is told.
func (r *Repo) checkClear(commit Hash) error {
	tree, err := r.TreeOf(commit)
	if err != nil {
		return err
	}
	entries, err := r.Entries(tree)
	for _, e := range entries {
		if name := filepath.Join(r.workTree, e.Name); exists(name) {
			return fmt.Errorf("%s is not committed, and is in the way; commit it, move it, or export to another branch", name)
		}
	}
	return err
}
