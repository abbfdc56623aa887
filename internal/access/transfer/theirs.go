package transfer

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// A snapshot replaces a branch's whole tree, but mews answers only for what it has brought in. The imported history says what that was.

// An origin is the commit that was imported. It is zero if there is none, or the repository lacks it.
type origin struct {
	commit, tree     gitrepo.Hash
	leftOut, removed []string
}

func (r *replay) findImport(tx *client.Txn) (o origin, err error) {
	if r.head.commit.IsZero() { // there is nothing to undo
		return o, nil
	}
	history, err := imported.Open(tx, r.from)
	for _, none := range []workspace.ErrorKind{workspace.NotExist, workspace.NotDir, workspace.Corrupt, workspace.Invalid} {
		if errors.Is(err, none) {
			return o, nil
		}
	}
	if err != nil || !r.repo.Has(history.Tip) {
		return o, err
	}
	o.commit, o.leftOut, o.removed = history.Tip, history.LeftOut.List(), history.Removed.List()
	o.tree, err = r.repo.TreeOf(o.commit)
	return o, err
}

func (o origin) hasLeftOut(p string) bool {
	for ; p != "."; p = path.Dir(p) {
		if _, found := slices.BinarySearch(o.leftOut, p); found {
			return true
		}
	}
	return false
}

// startSnapshot begins the tree with what the branch has and mews never had: submodules, and the files that the import left out.
// A new branch starts from the imported commit, so that merging it undoes nothing that has been committed since.
func (r *replay) startSnapshot(came origin) error {
	if r.saved.commit.IsZero() && !r.head.commit.IsZero() && !came.commit.IsZero() {
		r.head.commit, r.headTree, r.baseTree = came.commit, came.tree, came.tree
	}
	r.tree = r.objects.Edit(gitrepo.Hash{})
	return r.repo.Compare([]gitrepo.Hash{r.baseTree, came.tree}, func(t []gitrepo.Hash) bool { return t[0].IsZero() }, func(p string, e []object.TreeEntry) error {
		if branch, then := e[0], e[1]; branch.Mode == filemode.Submodule || branch.Mode.IsFile() && then.Mode.IsFile() && came.hasLeftOut(p) {
			return r.tree.Set(p, branch.Mode, branch.Hash)
		}
		return nil
	})
}

// checkUndoes refuses a first export that would change a file which the branch does not have as it was imported,
// or bring back one that only an earlier import had.
func (r *replay) checkUndoes(came origin) error {
	if !r.first || r.saved.commit.IsZero() || r.opts.Overwrite {
		return nil
	}
	next, err := r.tree.Write()
	if err = errors.Join(err, r.objects.Flush()); err != nil {
		return err
	}
	var undone []string
	settled := func(t []gitrepo.Hash) bool { return t[0] == t[2] || t[0] == t[1] && len(came.removed) == 0 }
	err = r.repo.Compare([]gitrepo.Hash{r.baseTree, came.tree, next}, settled, func(p string, e []object.TreeEntry) error {
		if _, removed := slices.BinarySearch(came.removed, p); e[0] != e[2] && (e[0] != e[1] || removed) {
			undone = append(undone, p)
		}
		return nil
	})
	if err != nil || len(undone) == 0 {
		return err
	}
	const most = 10
	return r.refuse(fmt.Errorf("that would undo what it holds, and mews did not import, in %d files, such as %q", len(undone), undone[:min(len(undone), most)]))
}
