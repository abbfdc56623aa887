package mcp

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/workspace"
)

// A change may rest on any file that the client has read. If one has changed since, and no open transaction
// answers for it, the next change is refused and names it. Only the model can tell whether that matters, so it is told once.

// changing is inTxn for a tool that changes the tree.
func changing[A any](s *session, tool fileTool[A]) handler[A] {
	return inTxn(s, func(tx *client.Txn, args A) (*reply, error) {
		if edit, ok := any(args).(editArgs); ok && edit.DryRun {
			return tool(tx, args)
		} else if refusal := s.holdBack(); refusal != nil && s.txn == nil {
			return refusal, nil
		} else if refusal, err := s.checkWatched(tx); refusal != nil || err != nil {
			return refusal, err
		}
		r, err := tool(tx, args)
		if err != nil || r.failed {
			return r, err
		}
		for _, c := range tx.Changes() {
			if c.Op == client.Mkdir {
				r.sightings = append(r.sightings, sighting{path: c.Path, how: wasMade})
			}
		}
		if s.batch != nil { // the client gets this reply only if the batch lands
			r.note("No transaction is open, so this was committed at once, with the changes that you sent together with it.")
		}
		return r, nil
	})
}

// checkWatched returns the refusal, or nil. A transaction of one call comes to rely on the files. An open one
// does not, since they may be of other tasks, so this is asked again before each of its changes, until [session.relyOnWatched].
func (s *session) checkWatched(tx *client.Txn) (_ *reply, err error) {
	if s.batch != nil && s.batch.checked {
		return nil, nil
	} else if s.batch != nil {
		s.batch.checked = true
	}
	paths := s.watched()
	if len(paths)+len(s.results) > 0 && s.txn != nil {
		paths = slices.DeleteFunc(paths, covered(tx.Changes()))
		if tx, err = s.client.Begin(s.ctx); err != nil {
			return nil, err
		}
	}
	changed, err := s.changedAmong(tx, paths)
	if err != nil {
		return nil, err
	}
	results, found, err := s.changedResults(tx)
	if len(changed)+len(results) == 0 || err != nil {
		return nil, err
	}
	var names []string
	for _, p := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(changed, found)))) {
		names = append(names, s.root.show(string(p)))
	}
	r := failure("CONFLICT: nothing was done, because something that you have read has changed since:\n%s\n"+
		"Read it again, or repeat your listing or search, if your work rests on it, and then make this call again.", bulleted(names))
	r.told, r.settled = changed, results
	return r, nil
}

// relyOnWatched is checkWatched for a commit, which may wait long before it lands. So the open transaction
// now looks at it all too, and the cluster checks that from there on. The second check covers the time before that look.
func (s *session) relyOnWatched(tx *client.Txn) (*reply, error) {
	if refusal, err := s.checkWatched(tx); refusal != nil || err != nil || tx.Proxy().Sent() {
		return refusal, err
	}
	if _, err := s.changedAmong(tx, slices.DeleteFunc(s.watched(), covered(tx.Changes()))); err != nil {
		return nil, err
	} else if _, _, err := s.changedResults(tx); err != nil {
		return nil, err
	}
	return s.checkWatched(tx)
}

func (s *session) watched() (paths []workspace.Path) {
	for p, k := range s.known {
		if k.watched.seen && !s.isChecked(k.watched) {
			paths = append(paths, p)
		}
	}
	slices.Sort(paths)
	return paths
}

// covered tells the paths that some changes replace. For those, the newest commit says nothing of what the client should see.
func covered(changes []client.Change) func(workspace.Path) bool {
	set := map[workspace.Path]bool{}
	for _, c := range changes {
		set[c.Path] = set[c.Path] || c.Op != client.Patch && !c.IsMissingParent()
	}
	return func(p workspace.Path) bool {
		return set[p] || slices.ContainsFunc(slices.Collect(p.Ancestors()), func(dir workspace.Path) bool { return set[dir] })
	}
}

func (s *session) changedAmong(tx *client.Txn, paths []workspace.Path) (changed []workspace.Path, _ error) {
	hashes, err := hashesAt(tx, paths)
	for i, hash := range hashes {
		if !s.known[paths[i]].watched.is(hash) {
			changed = append(changed, paths[i])
		}
	}
	return changed, err
}

// deduced returns sightings of what a snapshot has at those of the paths that are watched. If it cannot
// tell there are none, so the old versions are still watched, and the next change is refused once.
func (s *session) deduced(ctx context.Context, snapshot workspace.Timestamp, paths []workspace.Path) []sighting {
	return s.deducedAt(ctx, snapshot, slices.DeleteFunc(paths, func(p workspace.Path) bool { return !s.known[p].watched.seen }))
}

// deducedAt is deduced, for paths that are watched or are about to be.
func (s *session) deducedAt(ctx context.Context, snapshot workspace.Timestamp, paths []workspace.Path) (sightings []sighting) {
	hashes, _ := hashesAt(s.client.At(ctx, snapshot), paths)
	for i, hash := range hashes {
		sightings = append(sightings, sighting{path: paths[i], hash: hash, how: wasDeduced})
	}
	return sightings
}

// toldBy is deduced, for diffs up to a snapshot. One that gives only a file's name, or starts from
// a later version than the client has read, leaves a change untold, so the old version is still watched.
func (s *session) toldBy(ctx context.Context, snapshot workspace.Timestamp, shown []diff.Account) []sighting {
	hasContent := func(hash string) bool { return hash != "" && hash != "directory" }
	accounts := map[workspace.Path]diff.Account{}
	for _, a := range shown {
		accounts[a.Path] = a
	}
	return slices.DeleteFunc(s.deduced(ctx, snapshot, slices.Collect(maps.Keys(accounts))), func(now sighting) bool {
		a, read := accounts[now.path], s.known[now.path].watched
		if !hasContent(read.hash) || !hasContent(now.hash) {
			return false
		} else if !a.View().Lines {
			return true
		} else if s.isChecked(read) { // the transaction has read that very version
			return false
		}
		base, err := hashesAt(s.client.At(ctx, a.Since()), []workspace.Path{now.path})
		return err != nil || !read.is(base[0])
	})
}

func hashesAt(tx *client.Txn, paths []workspace.Path) ([]string, error) {
	const atOnce = 16
	hashes := make([]string, len(paths))
	var stats errgroup.Group
	stats.SetLimit(atOnce)
	for i, p := range paths {
		stats.Go(func() error {
			info, err := tx.Lstat(p.String())
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, workspace.NoMatch) { // of a swap, the commit will say so
				return nil
			}
			hashes[i] = hashOf(info)
			return err
		})
	}
	if err := stats.Wait(); err != nil {
		return nil, err
	}
	return hashes, nil
}

// unwatch is for paths whose changes the client knows of.
func (s *session) unwatch(which func(workspace.Path) bool) {
	for p, k := range s.known {
		if k.watched.seen && which(p) {
			k.watched = version{}
			s.known[p] = k
		}
	}
}
