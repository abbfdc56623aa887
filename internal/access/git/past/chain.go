package past

import (
	"maps"
	"slices"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// A step is a kept commit in a miniature.
//
// Trees are made backwards: from the newest, each step's changes are undone to get its parent's. So the
// chain can stop anywhere, and needs nothing from the far end of the log, which is for ever expiring.
type step struct {
	mini.Commit
	at     workspace.Timestamp
	pinned bool // the command names it
	// undo has, for each path that it changed, the snapshot at which to find what was there before. That is zero if nothing was.
	undo map[string]workspace.Timestamp
}

// A chain is the kept commits that a query reaches, from the newest back.
type chain struct {
	*look
	query
	scope []workspace.Path
	start workspace.Timestamp // the snapshot that has the tree of the first step

	steps  []*step
	oldest workspace.Timestamp // of any step
	// whole says that the steps reach the end of what is kept. If not, the last is only a boundary.
	whole bool
	// needsGap says that the gap is someone's parent, even if it changed nothing in scope.
	needsGap bool
}

// collect walks back past every point, and then as deep as the query asks.
func (c *chain) collect() error {
	var pins []workspace.Timestamp
	for _, p := range c.Points {
		if p.At != 0 {
			pins = append(pins, p.At)
		} else if p.Layer >= gap {
			c.Depth = everything
		}
	}
	slices.Sort(pins)
	pins = slices.Compact(pins)
	w := c.walk(c.start, c.scope...)
	defer w.close()
	for left := c.Depth; len(pins) > 0 || left > 0; {
		at, err := w.peek()
		if err != nil {
			return err
		}
		pinned := len(pins) > 0 && pins[len(pins)-1] >= at
		if pinned {
			at, pins = pins[len(pins)-1], pins[:len(pins)-1]
		} else if at == 0 {
			c.whole = true
			break
		}
		s, err := c.step(w, at, pinned)
		if err != nil {
			return err
		} else if pinned || len(s.undo) > 0 {
			c.steps, c.oldest = append(c.steps, s), at
		}
		if len(pins) == 0 && len(s.undo) > 0 {
			left--
		}
	}
	if c.Depth == 0 {
		clear(c.steps[len(c.steps)-1].undo)
	}
	return c.addParents()
}

// step takes the commit at a timestamp from the walk. One that is pinned may have changed nothing in scope.
func (c *chain) step(w *walk, at workspace.Timestamp, pinned bool) (*step, error) {
	commit, err := w.take(at)
	if err == nil && commit.At != at {
		commit, _, err = c.newestKept(at)
		if commit.Changes = nil; err == nil && commit.At != at {
			err = workspace.Errorf(workspace.Expired, "the commit has just become older than the cluster keeps; git log shows what is left")
		}
	}
	if err == nil && c.Follow {
		commit.Changes, err = c.follow(w, commit)
	}
	s := &step{Commit: describe(commit), at: at, pinned: pinned, undo: map[string]workspace.Timestamp{}}
	for _, change := range commit.Changes {
		if s.undo[c.nameOf(change.Path)] = 0; isBlob(change.Was) {
			s.undo[c.nameOf(change.Path)] = at - 1
		}
	}
	return s, err
}

// follow returns a commit's changes, and if it made a file, the removals that git may take for the other half of a rename.
func (c *chain) follow(w *walk, commit client.Commit) ([]client.Changed, error) {
	if !slices.ContainsFunc(commit.Changes, func(c client.Changed) bool { return !isBlob(c.Was) }) {
		return commit.Changes, nil
	}
	whole, _, err := c.newestKept(commit.At)
	if err != nil {
		return nil, err
	}
	removed := map[workspace.Path]client.Changed{}
	for _, change := range whole.Changes {
		if !isBlob(change.Kind) {
			removed[change.Path] = change
		}
	}
	sources, err := c.widen(slices.Sorted(maps.Keys(removed)))
	w.add(commit.At-1, sources...)
	for _, p := range sources {
		commit.Changes = append(commit.Changes, removed[p])
	}
	return commit.Changes, err
}

// widen adds to the scope the removed files that may have been renamed into it, and returns them.
func (c *chain) widen(removed []workspace.Path) ([]workspace.Path, error) {
	added := c.sources(removed)
	for _, p := range added {
		if err := c.probeTo(p); err != nil {
			return nil, err
		}
	}
	c.scope = append(c.scope, added...)
	return added, nil
}

// sources chooses among removed files those that may have been renamed into the scope. Many are
// usually a directory that has moved, so then it takes only those that are named like a file in scope.
func (c *chain) sources(removed []workspace.Path) []workspace.Path {
	const many = 64
	return slices.DeleteFunc(slices.Clone(removed), func(p workspace.Path) bool {
		alike := slices.ContainsFunc(c.scope, func(q workspace.Path) bool { return q.Name() == p.Name() })
		return c.inScope(p) || !alike && len(removed) > many
	})
}

func (c *chain) inScope(p workspace.Path) bool {
	return slices.ContainsFunc(c.scope, func(s workspace.Path) bool { return s.Contains(p) })
}

// reaches reports whether git may have to look into an imported history.
func (c *chain) reaches(a *archive) bool {
	return c.inScope(a.dir) || slices.ContainsFunc(c.scope, a.dir.Contains) ||
		slices.ContainsFunc(c.Points, func(p point) bool { return p.Layer == older || p.Layer == gap && !p.Current })
}

// joined returns the imported histories that lie below the chain. A commit can be in only one place, so of
// several copies of a repository it has one, in reach if possible. The files of the others come with the gap.
func (c *chain) joined() []*archive {
	chosen := map[gitrepo.Hash]*archive{}
	for _, a := range c.archives {
		if other := chosen[a.Root]; other == nil || !c.reaches(other) && c.reaches(a) {
			chosen[a.Root] = a
		}
	}
	return slices.DeleteFunc(slices.Clone(c.archives), func(a *archive) bool { return chosen[a.Root] != a })
}

// addParents ends a chain that is not whole with a boundary. Where git may show a commit's parent, or
// whether it has one, it gives it the true one, although that has changed nothing in scope.
func (c *chain) addParents() error {
	scoped, steps := !c.inScope(c.Top), c.steps
	c.steps = nil
	for i, s := range steps {
		c.steps = append(c.steps, s)
		last := i == len(steps)-1
		parent := point{Layer: kept, Text: c.madeUp("boundary")}
		switch {
		case last && !c.whole && c.Depth == 0:
			continue // it is the boundary
		case c.Parents && (scoped || last && !c.whole), last && c.whole && scoped && !slices.ContainsFunc(c.archives, c.reaches):
			var err error
			if parent, err = c.before(s.at-1, 0); err != nil {
				return err
			}
		case !last || c.whole:
			continue
		}
		switch {
		case parent.Layer == nowhere:
			c.whole = true
		case parent.Layer >= gap && c.whole:
			c.needsGap = c.needsGap || parent.Text == c.madeUp(gapName)
		case last || steps[i+1].ID != parent.Text:
			c.steps = append(c.steps, &step{Commit: mini.Commit{ID: parent.Text, Author: s.Author, Committer: s.Committer}})
		}
	}
	return nil
}

// squash spares the fetching of versions that git will not look at.
func (c *chain) squash() {
	absorb := func(newer, older *step) {
		if newer.undo == nil {
			newer.undo = map[string]workspace.Timestamp{}
		}
		maps.Copy(newer.undo, older.undo)
	}
	if c.Sparse {
		var steps []*step
		for i, s := range c.steps {
			if isBoundary := !c.whole && i == len(c.steps)-1; s.pinned || isBoundary || i == 0 || c.steps[i-1].pinned {
				steps = append(steps, s)
			} else {
				absorb(steps[len(steps)-1], s)
			}
		}
		c.steps = steps
	}
	if c.Detail == imported.Commits && len(c.steps) > 0 { // only the last tree matters, and only to tell if there is a gap
		all := new(step)
		for _, s := range c.steps {
			if c.whole {
				absorb(all, s)
			}
			s.undo = nil
		}
		c.steps[len(c.steps)-1].undo = all.undo
	}
}
