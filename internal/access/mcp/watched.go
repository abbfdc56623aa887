package mcp

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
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
		if s.batch != nil && err == nil && !r.failed { // the client gets this reply only if the batch lands
			r.note("No transaction is open, so this was committed at once, with the changes that you sent together with it.")
		}
		return r, err
	})
}

// checkWatched returns the refusal, or nil. A transaction of one call comes to rely on the files. An open one
// does not, since they may be of other tasks, so this is asked again before each of its changes and before its commit.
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

func (s *session) watched() (paths []workspace.Path) {
	for p, k := range s.known {
		if k.watched && !s.isChecked(k.part) {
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
	const atOnce = 16
	hashes := make([]string, len(paths))
	var stats errgroup.Group
	stats.SetLimit(atOnce)
	for i, p := range paths {
		stats.Go(func() error {
			info, err := tx.Lstat(p.String())
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			hashes[i] = hashOf(info)
			return err
		})
	}
	if err := stats.Wait(); err != nil {
		return nil, err
	}
	for i, p := range paths {
		if !s.known[p].part.is(hashes[i]) {
			changed = append(changed, p)
		}
	}
	return changed, nil
}

// unwatch is for paths whose changes the client knows of.
func (s *session) unwatch(which func(workspace.Path) bool) {
	for p, k := range s.known {
		if k.watched && which(p) {
			k.watched = false
			s.known[p] = k
		}
	}
}
