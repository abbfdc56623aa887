package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// Git merges what a branch has changed since its start. So a new branch starts from the newest commit in HEAD's history whose files mews
// has had. From a later one, the merge would undo people's work. From an earlier one, it would miss that agents have taken back their own.

// An earlierExport is a place in the note of any branch, even a deleted one.
type earlierExport struct {
	place
	note *note
}

// earlierExports returns those of this directory and this import, the latest first.
func (r *replay) earlierExports() (exports []earlierExport, _ error) {
	texts, err := r.repo.Notes()
	for _, text := range texts {
		var n note
		if json.Unmarshal(text, &n) != nil || n.Cluster != r.cluster || n.Path != api.Escape(r.from) || !r.came.covers(n) {
			continue
		}
		for commit, through := range n.Places {
			if through != 0 {
				exports = append(exports, earlierExport{place{plumbing.NewHash(commit), through}, &n})
			}
		}
	}
	slices.SortFunc(exports, func(a, b earlierExport) int { return cmp.Compare(b.through, a.through) })
	return exports, err
}

// covers reports whether a snapshot with this origin keeps all that the note's branch has and mews never had.
func (o origin) covers(n note) bool {
	if o.commit.IsZero() {
		return len(n.LeftOut)+len(n.Clashes) == 0
	}
	return n.Began == o.began && !slices.ContainsFunc(n.LeftOut, func(p string) bool { return !o.hasLeftOut(api.Unescape(p)) })
}

// lastMerged returns the newest commit in HEAD's history that an export has made since start, or else start.
// It takes over what that export owned.
func (r *replay) lastMerged(ctx context.Context, tx *client.Txn, start gitrepo.Hash, exports []earlierExport) (gitrepo.Hash, error) {
	madeBy := map[gitrepo.Hash]int{}
	for i, e := range exports {
		for commit := range r.repo.Written(e.commit) {
			if _, seen := madeBy[commit]; seen || commit == start {
				break
			}
			madeBy[commit] = i
		}
	}
	if len(madeBy) == 0 {
		return start, nil
	}
	merged := r.repo.Nearest(r.head.commit, func(commit gitrepo.Hash) bool { _, ok := madeBy[commit]; return ok || commit == start })
	merged = slices.DeleteFunc(merged, func(commit gitrepo.Hash) bool { return commit == start })
	slices.SortFunc(merged, func(a, b gitrepo.Hash) int { return madeBy[a] - madeBy[b] })
	for _, commit := range merged {
		if !start.IsZero() && !r.repo.IsAncestor(start, commit) {
			continue
		}
		e := exports[madeBy[commit]]
		if lost, err := r.mayHaveLost(ctx, tx, start, e); err != nil {
			return start, err
		} else if !lost {
			start = commit
			maps.Copy(r.owned, e.note.Owned)
		}
	}
	return start, nil
}

func (r *replay) findUnmerged(ctx context.Context, tx *client.Txn, start gitrepo.Hash, exports []earlierExport) error {
	if len(exports) == 0 || exports[0].commit == start || !r.repo.IsAncestor(start, exports[0].commit) {
		return nil
	}
	lost, err := r.mayHaveLost(ctx, tx, start, exports[0])
	if !lost {
		r.unmerged = exports[0].commit
	}
	return err
}

// mayHaveLost reports whether the cluster may have lost commits that an export has added since some commit. A branch that started there would undo them.
// Once the export's snapshot has expired, it goes by the rules for going on with that export's branch.
func (r *replay) mayHaveLost(ctx context.Context, tx *client.Txn, since gitrepo.Hash, e earlierExport) (bool, error) {
	putBack, err := r.wasPutBack(ctx, e.note.Marker)
	denied := errors.Is(err, workspace.Denied)
	if !denied && (putBack || err != nil) {
		return putBack, err
	}
	then := r.newReplay(r.cluster)
	defer then.onDisk.Close()
	defer then.objects.Flush() // only to wait for what is under way
	then.saved, then.unconfirmed, then.withheld = e.place, true, e.note.Withheld
	then.mayDiffer = func(name string) bool {
		return slices.Contains(e.note.Clashes, api.Escape(name)) || r.came.hasLeftOut(name) && e.note.Owned[api.Escape(name)] == ""
	}
	if then.baseTree, err = r.repo.TreeOf(e.commit); err != nil {
		return false, err
	}
	before, err := r.repo.TreeOf(since)
	if err != nil {
		return false, err
	}
	differs := false
	err = r.repo.Compare([]gitrepo.Hash{then.baseTree, before}, func(t []gitrepo.Hash) bool { return differs || t[0] == t[1] }, func(p string, files []object.TreeEntry) error {
		if differs || files[0] == files[1] || files[0].Mode == filemode.Submodule || then.mayDiffer(p) {
			return nil
		}
		had, err := then.hadAtPlace(ctx, p, files[0])
		differs = !had
		return err
	})
	return differs && (!then.expired || denied || recoveriesOf(tx).Confirmed != e.note.Confirmed), err
}

// checkMerge refuses a first export for what a comparison with its start cannot show. It takes a new branch to be for merging into HEAD.
//
// The tree may have a file that git has removed, or a version that git has taken back, from an import of another commit than the one on record.
// And HEAD may have agents' work by a squash or a rebase, of which a merge knows nothing, so that it would not take that work back.
func (r *replay) checkMerge(ctx context.Context) (err error) {
	start, target, isNew := r.came.commit, r.saved.commit, r.saved.commit.IsZero()
	if isNew {
		start = r.head.commit
		if target, err = r.repo.Head(); err != nil {
			return err
		}
	}
	if !r.first || r.opts.Overwrite || r.fromHead || start.IsZero() {
		return nil
	}
	var removed, back, stays []string
	if isNew && start == r.came.commit { // or else some export has been checked for them
		removed = r.came.removed
	}
	var committed, exported map[object.TreeEntry]bool
	if target == start && len(removed) == 0 {
		return nil
	} else if committed, err = imported.Versions(ctx, r.repo, start, target); err == nil && !r.unmerged.IsZero() {
		exported, err = imported.Versions(ctx, r.repo, start, r.unmerged)
	}
	was, errStart := r.repo.TreeOf(start)
	theirs, errTarget := r.repo.TreeOf(target)
	next, errNext := r.storeTree()
	if err := errors.Join(err, errStart, errTarget, errNext); err != nil {
		return err
	}
	err = r.repo.Compare([]gitrepo.Hash{was, theirs, next}, func(t []gitrepo.Hash) bool { return t[1] == t[2] }, func(p string, e []object.TreeEntry) error {
		e[0].Name, e[1].Name, e[2].Name = p, p, p
		switch _, isRemoved := slices.BinarySearch(removed, p); {
		case e[1] == e[2]:
		case e[0] == e[1] && e[2].Mode.IsFile() && (isRemoved || committed[e[2]]):
			back = append(back, p)
		case e[0] == e[2] && exported[e[1]]:
			stays = append(stays, p)
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case len(back) > 0:
		return fmt.Errorf("export to branch %s: it would bring back what git has removed or reverted, and an import may have left in the tree, in %s; "+
			"remove or revert them in mews too, or give --overwrite if they should come back", r.branch.Name, someFiles(back))
	case len(stays) > 0:
		return fmt.Errorf("export to branch %s: HEAD has exported work that git does not know to be merged, as after a squash or a rebase, so merging this branch "+
			"would not take back what agents have since taken back, in %s; put those back in git as commit %s has them, or give --overwrite and do so after the merge",
			r.branch.Name, someFiles(stays), start)
	}
	return nil
}

func someFiles(names []string) string {
	const most = 10
	return fmt.Sprintf("%d files, such as %q", len(names), names[:min(len(names), most)])
}
