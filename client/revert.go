package client

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// Revert stages what puts each of a commit's paths back as it was just before that commit.
// It reads them first, so [Txn.Commit] validates a revert as it does any other work.
//
// It never merges. If a path is no longer as the commit left it, even by an append, it stages nothing
// and returns the later commits as conflicts. What counts is the content, so commits can be reverted
// one after another, the newest first. A directory that the commit made stays if it has gained other
// entries, unless it took the place of something, or the commit renamed a directory: that would leave them stranded.
//
// After an error some paths may be staged, so call it again or discard the transaction.
func (t *Txn) Revert(commit Commit) ([]workspace.Conflict, error) {
	if commit.Partial {
		return nil, workspace.Errorf(workspace.Denied, "%s also changed paths that this token may not read; use one that covers all of it", commit.Txn).During("revert")
	} else if t.Snapshot() < commit.At {
		return nil, workspace.Errorf(workspace.Invalid, "this transaction began before %s committed; advance it first", commit.Txn).During("revert")
	}
	r := newReversal(t, commit)
	if err := r.survey(); err != nil {
		return nil, err
	}
	if conflicts, err := r.obstacles(); err != nil || len(conflicts) > 0 {
		return conflicts, failed("revert", workspace.Root, err)
	}
	return nil, r.stage()
}

// A reversal is one call of Revert.
type reversal struct {
	tx     *Txn
	commit Commit
	undos  []*undo // each after those above it
	byPath map[workspace.Path]*undo
}

// An undo is what it takes to put one path back.
type undo struct {
	Changed
	before, after, now item
	inside             []workspace.Path // what is now in it, if it is a directory that the commit made
	gained             []workspace.Path // what others have put there, however deep
	orphaned           bool             // the directory that it was deleted from is gone
}

func newReversal(t *Txn, commit Commit) *reversal {
	r := &reversal{tx: t, commit: commit, byPath: map[workspace.Path]*undo{}}
	for _, change := range commit.Changes {
		u := &undo{Changed: change}
		r.undos, r.byPath[u.Path] = append(r.undos, u), u
	}
	slices.SortFunc(r.undos, func(a, b *undo) int { return cmp.Compare(a.Path, b.Path) })
	return r
}

// survey does all the reading.
func (r *reversal) survey() error {
	const atOnce = 16
	group, ctx := errgroup.WithContext(r.tx.ctx)
	group.SetLimit(atOnce)
	before, after := r.tx.client.At(ctx, r.commit.At-1), r.tx.client.At(ctx, r.commit.At)
	for _, u := range r.undos {
		group.Go(func() (err error) {
			if u.before, err = before.readIfAny(u.Path, true); err == nil {
				u.after, err = after.readIfAny(u.Path, false)
			}
			if err == nil {
				err = r.lookAround(u)
			}
			return failed("revert", u.Path, err)
		})
	}
	return group.Wait()
}

// lookAround reads what the transaction now has at u's path, in it and above it.
func (r *reversal) lookAround(u *undo) (err error) {
	if u.now, err = r.tx.readIfAny(u.Path, false); err != nil {
		return err
	}
	switch now := kindOf(u.now.entry); {
	case now == workspace.None && r.byPath[u.Path.Parent()] == nil:
		parent, err := r.tx.readIfAny(u.Path.Parent(), false)
		u.orphaned = kindOf(parent.entry) != workspace.Dir
		return err
	case now == workspace.Dir && u.Kind == workspace.Dir:
		entries, err := r.tx.ReadDir(u.Path.String())
		u.inside = mapped(entries, func(e fs.DirEntry) workspace.Path { return u.Path.Join(e.Name()) })
		return err
	}
	return nil
}

func (t *Txn) readIfAny(p workspace.Path, withContent bool) (item, error) {
	it, err := t.read(p, withContent)
	if errors.Is(err, workspace.NotExist) {
		return item{path: p}, nil
	}
	return it, err
}

func (it item) same(other item) bool {
	a, b := it.entry, other.entry
	return a.GetKind() == b.GetKind() && a.GetExecutable() == b.GetExecutable() && bytes.Equal(a.GetHash(), b.GetHash())
}

// obstacles finds what is in the way. That is a conflict if a commit put it there, and an error if this transaction did.
func (r *reversal) obstacles() ([]workspace.Conflict, error) {
	paths := r.altered()
	if len(paths) == 0 {
		return nil, nil
	}
	if conflicts, err := r.blame(paths); err != nil || len(conflicts) > 0 {
		return conflicts, err
	}
	for _, p := range paths {
		if u := r.byPath[p]; u == nil || !u.now.same(u.before) { // or else an earlier call has staged it
			return nil, workspace.Errorf(workspace.Invalid, "this transaction has changed it since; revert in another").At(p)
		}
	}
	return nil, nil
}

// altered is the paths that are not as the commit left them. It also finds what directories have gained.
func (r *reversal) altered() (paths []workspace.Path) {
	renamesDir := slices.ContainsFunc(r.undos, func(u *undo) bool { return u.Was == workspace.Dir && u.Effect == workspace.Moved })
	for _, u := range slices.Backward(r.undos) {
		if !u.now.same(u.after) {
			paths = append(paths, u.Path)
		} else if u.orphaned {
			paths = append(paths, u.Path.Parent())
		}
		for _, p := range u.inside {
			if child := r.byPath[p]; child != nil {
				u.gained = append(u.gained, child.gained...)
			} else {
				u.gained = append(u.gained, p)
			}
		}
		if u.Was != workspace.None || renamesDir {
			paths = append(paths, u.gained...)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// blame asks what a transaction that had read the paths just after the commit would conflict with.
func (r *reversal) blame(paths []workspace.Path) ([]workspace.Conflict, error) {
	reads := mapped(paths, func(p workspace.Path) *api.Observation { return txn.Subject{Path: p}.Encode() })
	resp, err := r.tx.ask(r.tx.ctx, &api.CommitRequest{Snapshot: uint64(r.commit.At), Reads: reads},
		&api.CheckRequest{Until: uint64(r.tx.Snapshot()), Advancing: true})
	conflicts := api.ToConflicts(resp.GetConflicts())
	for i := range conflicts {
		conflicts[i].Why = workspace.Reverted
	}
	return conflicts, err
}

// stage undoes what is there from the leaves up, and then brings back what is gone from the root down.
func (r *reversal) stage() (err error) {
	undos := slices.DeleteFunc(r.undos, func(u *undo) bool { return len(u.gained) > 0 || u.now.same(u.before) })
	if err := r.tx.locked(func() error { return r.mayChange(undos) }); err != nil {
		return failed("revert", workspace.Root, err)
	}
	for _, u := range slices.Backward(undos) {
		if err == nil && u.Kind != workspace.None {
			err = r.tx.replace(u.now, u.before)
		}
	}
	for _, u := range undos {
		if err == nil && u.Kind == workspace.None {
			err = r.tx.replace(u.now, u.before)
		}
	}
	return err
}

// mayChange refuses before anything is staged, or a conflict that is open since a retry would stop the revert halfway.
func (r *reversal) mayChange(undos []*undo) error {
	for _, u := range undos {
		if err := r.tx.draft.MayChange(u.Path); err != nil {
			return err
		}
	}
	return nil
}

func (t *Txn) replace(old, it item) error {
	name, was, kind := it.path.String(), kindOf(old.entry), kindOf(it.entry)
	if was != workspace.None && (was != workspace.File || kind != workspace.File) {
		if err := t.Remove(name); err != nil {
			return err
		}
	}
	switch kind {
	case workspace.Dir:
		return t.Mkdir(name)
	case workspace.Symlink:
		return t.Symlink(string(it.content.GetData()), name)
	case workspace.File:
		return t.WriteContent(name, it.content, fileInfo{it.path, it.entry}.Mode())
	}
	return nil
}
