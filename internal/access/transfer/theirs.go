package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/api"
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
	began            workspace.Timestamp
	listed           bool // see [note]
}

// A lastExport is a commit whose files came from mews, but for the clashes and what the origin of that time had left out.
type lastExport struct {
	commit  gitrepo.Hash
	clashes []string
}

// findImport takes the origin from the imported history, or else from the last snapshot.
func (r *replay) findImport(tx *client.Txn) (err error) {
	if r.head.commit.IsZero() { // there is nothing to undo
		return nil
	}
	history, err := imported.Open(tx, r.from)
	none := []workspace.ErrorKind{workspace.NotExist, workspace.NotDir, workspace.Corrupt, workspace.Invalid}
	switch {
	case err != nil && !slices.ContainsFunc(none, func(kind workspace.ErrorKind) bool { return errors.Is(err, kind) }):
		return err
	case err == nil && r.repo.Has(history.Tip):
		r.came = origin{commit: history.Tip, leftOut: history.LeftOut.List(), removed: history.Removed.List(), began: history.Began}
	case !r.repo.Has(r.came.commit):
		if r.came = (origin{}); err == nil {
			r.lacked = history.Tip
		}
	}
	r.came.tree, err = r.repo.TreeOf(r.came.commit)
	return err
}

func (o origin) hasLeftOut(p string) bool {
	for ; p != "."; p = path.Dir(p) {
		if _, found := slices.BinarySearch(o.leftOut, p); found {
			return true
		}
	}
	return false
}

// ownEarlierExports finds the files that the last export had from mews, and a later import has left out.
// Not if the directory was removed and imported afresh: then the branch keeps all that this import left out.
func (r *replay) ownEarlierExports(earlier origin) error {
	last := r.lastExport
	if len(r.came.leftOut) == 0 || !earlier.listed || r.came.began != earlier.began || !r.repo.Has(last.commit) {
		return nil
	}
	tree, err := r.repo.TreeOf(last.commit)
	if err != nil {
		return err
	}
	slices.Sort(last.clashes)
	defer func() { r.savedOwned = mergeOwned(r.savedOwned, r.owned) }()
	return r.repo.Compare([]gitrepo.Hash{tree}, func(t []gitrepo.Hash) bool { return t[0].IsZero() }, func(p string, e []object.TreeEntry) error {
		if _, clashes := slices.BinarySearch(last.clashes, p); !clashes && e[0].Mode.IsFile() && r.came.hasLeftOut(p) && !earlier.hasLeftOut(p) {
			r.owned = mergeOwned(r.owned, map[string]string{api.Escape(p): e[0].Hash.String()})
		}
		return nil
	})
}

// mergeOwned adds to a map, which it makes if need be, the blobs of another.
func mergeOwned(owned, more map[string]string) map[string]string {
	if owned == nil {
		owned = map[string]string{}
	}
	for p, blobs := range more {
		for blob := range strings.FieldsSeq(blobs) {
			if !strings.Contains(owned[p], blob) {
				owned[p] = strings.TrimSpace(owned[p] + " " + blob)
			}
		}
	}
	return owned
}

// startBranch starts a new branch from a commit whose files mews has had, so that merging it undoes nothing that has been committed
// since. That is the imported one, or else the last that was exported to HEAD's branch, unless HEAD has a later export.
func (r *replay) startBranch(ctx context.Context, tx *client.Txn) error {
	start := r.came.commit
	if start.IsZero() {
		start = r.exportedToHead()
	}
	exports, err := r.earlierExports()
	if err != nil {
		return err
	} else if start, err = r.lastMerged(ctx, tx, start, exports); err != nil {
		return err
	} else if err := r.findUnmerged(ctx, tx, start, exports); err != nil {
		return err
	}
	if r.fromHead = start.IsZero(); !r.fromHead {
		r.head.commit = start
		r.headTree, err = r.repo.TreeOf(start)
		r.baseTree = r.headTree
	}
	return err
}

// exportedToHead is the commit at which exports of this directory left HEAD's branch, if HEAD still descends from it and all its files were from mews.
func (r *replay) exportedToHead() gitrepo.Hash {
	var n note
	if json.Unmarshal(r.repo.HeadNote(), &n) != nil || n.Cluster != r.cluster || n.Path != api.Escape(r.from) || len(n.LeftOut)+len(n.Clashes) > 0 {
		return gitrepo.Hash{}
	} else if last := n.exported(r.head.commit).commit; r.repo.IsAncestor(last, r.head.commit) {
		return last
	}
	return gitrepo.Hash{}
}

// refuseNewBranch is for one that would start from HEAD, and change its files.
func (r *replay) refuseNewBranch(files string) error {
	why, remedy := "the tree has no imported history", ""
	if !r.lacked.IsZero() {
		why, remedy = fmt.Sprintf("the repository lacks the imported commit %s", r.lacked), "fetch that commit (in a shallow clone, git fetch --unshallow), or "
	}
	return fmt.Errorf("export to branch %s: it would start from HEAD, since %s, so merging it would undo whatever people have committed in %s; "+
		"%sgive --overwrite, and read the branch's diff before you merge it", r.branch.Name, why, files, remedy)
}

// startSnapshot begins the tree with what the branch has and mews never had: submodules, and the files that the import left out.
func (r *replay) startSnapshot(ctx context.Context, tx *client.Txn) error {
	came := r.came
	if r.saved.commit.IsZero() && !r.head.commit.IsZero() {
		if err := r.startBranch(ctx, tx); err != nil {
			return err
		}
	}
	r.tree, r.replaced = r.objects.Edit(gitrepo.Hash{}), r.objects.Edit(r.headTree)
	clear(r.clashes)
	clear(r.attributes)
	clear(r.filters)
	owned := r.owned
	r.owned = map[string]string{}
	return r.repo.Compare([]gitrepo.Hash{r.baseTree, came.tree}, func(t []gitrepo.Hash) bool { return t[0].IsZero() }, func(p string, e []object.TreeEntry) error {
		branch, then := e[0], e[1]
		if branch.Mode == filemode.Submodule || branch.Mode.IsFile() && then.Mode.IsFile() && came.hasLeftOut(p) && !strings.Contains(owned[api.Escape(p)], branch.Hash.String()) {
			return r.tree.Set(p, branch.Mode, branch.Hash)
		}
		return nil
	})
}

// own records that the branch is to have a file from mews, if a later snapshot might take that for one which was never imported.
func (r *replay) own(name string, blob gitrepo.Hash) {
	if r.came.hasLeftOut(name) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.owned[api.Escape(name)] = blob.String()
	}
}

// spares leaves a file out if it would replace something of the branch that mews never had, and so nobody there has seen.
// That is whatever is in the way of a new file. The path is then a clash: no later edit or removal there reaches
// the branch either, until mews has the very file that the branch has, or the user asks to overwrite it.
// So is a path that needs a filter.
func (r *replay) spares(file object.TreeEntry, data []byte, isNew bool) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if skips, err := r.wouldSkipFilter(file, data); err != nil {
		return false, err
	} else if skips {
		r.clashes[file.Name] = true
		r.leaveOut(file.Name, errFiltered)
		return true, nil
	} else if !isNew && !r.clashes[file.Name] {
		return false, nil
	}
	theirs, err := r.tree.InTheWay(file.Name)
	if err != nil || theirs.Name == "" || theirs == file || r.opts.Overwrite {
		delete(r.clashes, file.Name)
		return false, err
	}
	r.clashes[file.Name] = true
	r.leaveOut(file.Name, fmt.Errorf("it would replace the branch's %q, which was never imported; give --overwrite if it should", theirs.Name))
	return true, nil
}

// checkOldImport refuses a first export that would remove an imported file, if the history is from a version that may not have said what it left out.
func (r *replay) checkOldImport() error {
	came := r.came
	if !r.first || r.opts.Overwrite || came.commit.IsZero() || came.began != 0 || len(came.leftOut) > 0 {
		return nil
	}
	next, err := r.storeTree()
	if err != nil {
		return err
	}
	return r.repo.Compare([]gitrepo.Hash{r.baseTree, came.tree, next}, func(t []gitrepo.Hash) bool { return t[0].IsZero() || t[0] == t[2] }, func(p string, e []object.TreeEntry) error {
		if !e[0].Mode.IsFile() || !e[1].Mode.IsFile() || e[2].Mode.IsFile() {
			return nil
		}
		return fmt.Errorf("export to branch %s: it would remove files such as %q, and the older mews that imported the tree did not record whether it had left them out, "+
			"as it would outside a sparse checkout; if it left out nothing, give --overwrite, and otherwise copy those files into the tree first", r.branch.Name, p)
	})
}

// checkUndoes refuses a first export that would change a file which the branch does not have as it was imported,
// bring back one that only an earlier import had, or change one that some export has changed since: this cluster may
// be from a backup that is older than that. After a put-back it refuses any change, since the branch may have
// come back to what was imported by a commit that the cluster has lost. So it does if the branch's place is unconfirmed,
// but for a file that the cluster shows to have had at that place.
func (r *replay) checkUndoes(ctx context.Context) error {
	came := r.came
	if !r.first && !r.unconfirmed || r.saved.commit.IsZero() && !r.fromHead || r.opts.Overwrite {
		return nil
	}
	next, err := r.storeTree()
	if err != nil {
		return err
	}
	var undone []string
	trustsImport := !r.putBack && !r.unconfirmed
	excepted := came.removed
	if trustsImport && r.head.commit != came.commit {
		exported, whole, err := imported.Exported(ctx, r.repo, came.commit, r.head.commit)
		if err != nil {
			return err
		}
		excepted, trustsImport = slices.Sorted(slices.Values(append(exported, came.removed...))), whole
	}
	settled := func(t []gitrepo.Hash) bool {
		return t[0] == t[2] || trustsImport && t[0] == t[1] && len(excepted) == 0
	}
	err = r.repo.Compare([]gitrepo.Hash{r.baseTree, came.tree, next}, settled, func(p string, e []object.TreeEntry) error {
		if _, isExcepted := slices.BinarySearch(excepted, p); e[0] == e[2] || trustsImport && e[0] == e[1] && !isExcepted {
			return nil
		}
		if r.mayDiffer != nil && r.mayDiffer(p) {
			return nil
		}
		had, err := r.hadAtPlace(ctx, p, e[0])
		if !had {
			undone = append(undone, p)
		}
		return err
	})
	if err != nil || len(undone) == 0 {
		return err
	}
	files := someFiles(undone)
	if r.fromHead {
		return r.refuseNewBranch(files)
	} else if r.mayDiffer != nil && r.expired {
		return r.refuseUncompared(files)
	} else if r.mayDiffer != nil {
		return r.refuse(fmt.Errorf("that may undo commits which the cluster lost when a node was confirmed or declared lost, in %s", files))
	} else if r.unconfirmed {
		return r.refuse(fmt.Errorf("that would change %s, and only the last export's identity or an admin can tell that the cluster has not been put back since", files))
	} else if r.putBack {
		return r.refuse(fmt.Errorf("that may undo commits which the cluster lost when it was put back, in %s", files))
	}
	return r.refuse(fmt.Errorf("that would undo what it holds, and mews did not import, in %s", files))
}

// recoveries are the two numbers of [api.Issued].
type recoveries struct {
	All       uint64 `json:"recoveries,omitempty"`
	Confirmed uint64 `json:"confirmations,omitempty"`
}

func recoveriesOf(tx *client.Txn) recoveries {
	return recoveries{tx.Proxy().Recoveries(), tx.Proxy().Confirmations()}
}

// checkNothingLost compares the branch with the whole tree, by a snapshot that it throws away, and where they differ, with the tree at
// the branch's place. It comes before any commit is replayed, since an edit of a file would hide that the file had lost an earlier one.
//
// Once the place has expired, a loss looks like any change. That stops the export only if a node has been confirmed. To lose
// or remove one is ordinary, and costs no commit unless another's disk has been put back unnoticed.
func (r *replay) checkNothingLost(ctx context.Context, now recoveries) error {
	quiet := *r.Mirror
	quiet.opts.LeftOut = func(workspace.Path, error) {}
	trial := quiet.newReplay(r.cluster)
	defer trial.onDisk.Close()
	defer trial.objects.Flush() // only to wait for what is under way
	trial.saved, trial.head, trial.headTree, trial.baseTree = r.head, r.head, r.headTree, r.headTree
	trial.came, trial.owned, trial.withheld, trial.unconfirmed = r.came, maps.Clone(r.owned), r.withheld, true
	trial.mayDiffer = func(name string) bool {
		return r.clashes[name] || r.came.hasLeftOut(name) && r.owned[api.Escape(name)] == ""
	}
	err := trial.snapshot(ctx)
	switch outlasted := errors.Is(err, workspace.Expired); {
	case now.Confirmed == r.recoveries.Confirmed && (outlasted || trial.expired):
		r.recoveries = now
		return workspace.Errorf(workspace.Expired, "the branch's place has expired")
	case outlasted:
		return r.refuseUncompared("the tree")
	case err != nil:
		return err
	}
	r.recoveries = trial.recoveries
	return nil
}

// refuseUncompared is for a confirmation after which the branch's place has expired, so that a loss looks like any change.
func (r *replay) refuseUncompared(changed string) error {
	return r.refuse(fmt.Errorf("a node has been confirmed, and the cluster no longer keeps the commits since the last export, "+
		"so it cannot tell new work from a lost commit in %s", changed))
}

// hadAtPlace reports whether the snapshot of an unconfirmed place is still kept, and has what the branch has at a name.
// For [replay.checkNothingLost], something that exports leave out counts as nothing.
func (r *replay) hadAtPlace(ctx context.Context, name string, branch object.TreeEntry) (bool, error) {
	if !r.unconfirmed || r.expired {
		return false, nil
	}
	e, content, err := r.client.At(ctx, r.saved.through).Content(string(workspace.Path(name).Rebase(workspace.Root, r.from)))
	switch {
	case errors.Is(err, workspace.NotExist), errors.Is(err, workspace.NotDir), errors.Is(err, workspace.IsDir), e.GetKind() == api.Kind_DIR:
		return branch.Hash.IsZero(), nil
	case errors.Is(err, workspace.Expired), errors.Is(err, workspace.Invalid): // the latter if it lies in the cluster's future
		r.expired = errors.Is(err, workspace.Expired)
		return false, nil
	case err != nil:
		return false, err
	case branch.Hash.IsZero() && r.mayDiffer != nil:
		return r.withheld && checkoutHazard(name, e.Kind, content) != nil || !r.bare && tooLongToCheckOut(name, e.Kind, content) != nil, nil
	}
	mode, blob, err := r.store(ctx, e, content, io.Discard)
	if err != nil || mode != branch.Mode || blob == branch.Hash {
		return mode == branch.Mode && blob == branch.Hash, err
	} else if r.atPlace == nil {
		r.atPlace = r.conversionsOf(r.baseTree)
	}
	return r.atPlace.checksOutAs(name, branch, blob)
}
