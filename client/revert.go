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
// It stages all the paths or none, even if it fails or its process is killed.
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

	steps  []func(*txn.Plan) error // to be staged as one
	inline int                     // the bytes of content that they hold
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
			err = r.replace(u.now, u.before)
		}
	}
	for _, u := range undos {
		if err == nil && u.Kind == workspace.None {
			err = r.replace(u.now, u.before)
		}
	}
	if err != nil || len(r.steps) == 0 {
		return err
	}
	return r.tx.change("revert", ".", func(pl *txn.Plan, _ workspace.Path) error { return pl.Sequence(r.steps) })
}

// mayChange refuses a conflict that is open since a retry, even under a directory whose removal is all that will be staged.
func (r *reversal) mayChange(undos []*undo) error {
	for _, u := range undos {
		if err := r.tx.draft.MayChange(u.Path); err != nil {
			return err
		}
	}
	return nil
}

// replace adds the steps that put it in the place of old.
func (r *reversal) replace(old, it item) error {
	p, was, kind := it.path, kindOf(old.entry), kindOf(it.entry)
	if was != workspace.None && (was != workspace.File || kind != workspace.File) {
		r.addStep(p, func(pl *txn.Plan) error { return pl.Remove(p, false) })
	}
	switch kind {
	case workspace.Dir:
		r.addStep(p, func(pl *txn.Plan) error { return pl.Mkdir(p) })
	case workspace.Symlink:
		link := Change{Path: p, Op: Symlink, Kind: workspace.Symlink, Content: cloneContent(it.content)}
		r.addStep(p, func(pl *txn.Plan) error { return pl.Put(link, false) })
	case workspace.File:
		if err := r.tx.spareAll(it.content.GetChunks()); err != nil {
			return failed("revert", p, err)
		}
		file, err := r.tx.newPut(p, cloneContent(it.content), fileInfo{p, it.entry}.Mode(), r.inline)
		if err != nil {
			return failed("revert", p, err)
		}
		r.inline += len(file.Content.GetData())
		r.addStep(p, func(pl *txn.Plan) error { return pl.Put(file, false) })
	}
	return nil
}

func (r *reversal) addStep(p workspace.Path, step func(*txn.Plan) error) {
	r.steps = append(r.steps, func(pl *txn.Plan) error { return failed("revert", p, step(pl)) })
}
