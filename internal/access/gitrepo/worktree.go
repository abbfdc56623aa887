package gitrepo

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/object"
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
func (b *Branch) fastForward(from, to Hash) error {
	if err := b.expect(from); err != nil {
		return err
	}
	if from.IsZero() {
		if err := b.repo.checkClear(to); err != nil {
			return err
		}
	}
	c, err := b.beginCheckout(from, to)
	if err != nil {
		return err
	}
	defer c.record.Close()
	failed := c.merge()
	if c.cutShort { // the record stays, as after a crash
		return fmt.Errorf("git stopped while it wrote %s; export again, which mends that (%w)", b.repo.workTree, failed)
	}
	switched, err := c.undoIfSwitched()
	if err := cmp.Or(c.end(), err); err != nil {
		return err
	} else if switched {
		return b.moveRef(from, to)
	} else if failed != nil {
		return fmt.Errorf("branch %s is checked out in %s, and git could not bring that up to date; clear the way, or export to another branch (%w)",
			b.Name, b.repo.workTree, failed)
	}
	return b.expect(to)
}

// undoIfSwitched reports whether a person left the branch before the merge. Git then merged into whatever HEAD named, which is put back.
func (c *checkout) undoIfSwitched() (bool, error) {
	tip, tipErr := c.Tip()
	head, headErr := c.repo.Head()
	here, err := c.checkedOut()
	if err = cmp.Or(tipErr, headErr, err); err != nil || here || tip != c.from {
		return false, err
	} else if head != c.to || c.from.IsZero() {
		return true, nil
	}
	was, move := c.headBeforeMerge(), []string{"-d", "HEAD"}
	if was.IsZero() {
		was = c.from // whose files "git checkout --orphan" leaves staged
	} else {
		move = []string{"HEAD", was.String()}
	}
	tree, err := c.treeBeforeMerge(was)
	if err != nil {
		return true, err
	}
	// Every kind of git reset would unstage the person's own work too.
	if err := c.write(nil, "read-tree", "-m", "-u", c.to.String(), tree.String()); err != nil {
		return true, err
	}
	_, err = c.git(nil, slices.Concat([]string{"update-ref", "-m", "mews export: undo a merge into the wrong branch"}, move, []string{c.to.String()})...)
	return true, err
}

// headBeforeMerge is zero for a branch that had no commit. Git then leaves ORIG_HEAD as it was, and only HEAD's log tells.
func (c *checkout) headBeforeMerge() Hash {
	log := line(filepath.Join(c.repo.own, "logs", "HEAD"))
	if strings.HasPrefix(log[strings.LastIndexByte(log, '\n')+1:], fmt.Sprint(Hash{}, " ", c.to)) {
		return Hash{}
	}
	return plumbing.NewHash(line(filepath.Join(c.repo.own, "ORIG_HEAD")))
}

// treeBeforeMerge is that of the old head, with the files that the merge had no need to write: the person had staged those very versions.
func (c *checkout) treeBeforeMerge(head Hash) (Hash, error) {
	after, stampsErr := c.stamps()
	base, err := c.repo.TreeOf(head)
	if err = cmp.Or(stampsErr, err); err != nil {
		return Hash{}, err
	}
	w := c.repo.NewWriter()
	tree := w.Edit(base)
	if err := c.eachChange(func(p string, _, now object.TreeEntry) error {
		if stamp, isThere := after[p]; isThere && stamp == c.before[p] && now.Mode.IsFile() {
			return tree.Set(p, now.Mode, now.Hash)
		}
		return nil
	}); err != nil {
		return Hash{}, err
	}
	h, err := tree.Write()
	return h, cmp.Or(err, w.Flush())
}

// UserAttributes is the text of the attribute file that git's settings name, or else of the user's own. Most have neither.
func (r *Repo) UserAttributes() string {
	out, _ := exec.Command("git", "--git-dir", r.own, "config", "--path", "--get", "core.attributesFile").Output()
	name := strings.TrimSuffix(string(out), "\n")
	if name == "" {
		name = filepath.Join(cmp.Or(os.Getenv("XDG_CONFIG_HOME"), os.Getenv("HOME")+"/.config"), "git", "attributes")
	} else if !filepath.IsAbs(name) {
		name = filepath.Join(cmp.Or(r.workTree, r.Dir), name)
	}
	text, _ := os.ReadFile(name)
	return string(text)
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
