package past

import (
	"iter"
	"slices"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A walk yields the kept commits that changed a file at or under any of its paths, from the newest back.
// The servers pass over all others, so it costs the same however busy the rest of the tree is.
type walk struct {
	*look
	cursors []*cursor
}

// A cursor is a place in the log of one path.
type cursor struct {
	path   workspace.Path
	pull   func() (client.Commit, error, bool)
	stop   func()
	commit client.Commit // the next, with no timestamp after the last
	stale  bool          // that has been taken
}

func (l *look) walk(from workspace.Timestamp, paths ...workspace.Path) *walk {
	w := &walk{look: l}
	w.add(from, paths...)
	return w
}

// add widens the walk, from a timestamp back.
func (w *walk) add(from workspace.Timestamp, paths ...workspace.Path) {
	for _, p := range paths {
		c := &cursor{path: p, stale: true}
		c.pull, c.stop = iter.Pull2(w.Client.HistoryAt(w.ctx, p.String(), from))
		w.cursors = append(w.cursors, c)
	}
}

func (w *walk) close() {
	for _, c := range w.cursors {
		c.stop()
	}
}

// next returns the next commit, with only those changes that git would see.
func (w *walk) next() (commit client.Commit, ok bool, err error) {
	for {
		at, err := w.peek()
		if at == 0 || err != nil {
			return client.Commit{}, false, err
		}
		if commit, err = w.take(at); len(commit.Changes) > 0 || err != nil {
			return commit, err == nil, err
		}
	}
}

// peek returns the timestamp of the newest commit at any cursor, or zero at the end.
func (w *walk) peek() (at workspace.Timestamp, err error) {
	for _, c := range w.cursors {
		if c.stale {
			if c.commit, err, _ = c.pull(); err != nil {
				return 0, err
			}
			c.stale = false
		}
		if w.loaded(c.path, c.commit.At) {
			c.commit = client.Commit{}
		}
		at = max(at, c.commit.At)
	}
	return at, nil
}

// take joins what the cursors have of the commit at a timestamp.
func (w *walk) take(at workspace.Timestamp) (commit client.Commit, _ error) {
	var changes []client.Changed
	for _, c := range w.cursors {
		if c.commit.At == at {
			commit, changes, c.stale = c.commit, append(changes, c.commit.Changes...), true
		}
	}
	for _, c := range changes {
		if c.Path.IsHistory() && c.Kind == workspace.File {
			if err := w.probe(c.Path.Parent()); err != nil {
				return client.Commit{}, err
			}
		}
	}
	commit.Changes = slices.DeleteFunc(changes, func(c client.Changed) bool {
		return !isBlob(c.Kind) && !isBlob(c.Was) || c.Path.IsHistory() || !w.tracks(c.Path) || w.loaded(c.Path, at)
	})
	return commit, nil
}
