package txn

import (
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// The cluster validates a transaction by its history, which it keeps only for the retention time. Past
// that, the present is compared with the draft's premises. Two things are known without the history:
//
//   - a file that was last written at or before the snapshot is as it was;
//   - what was [Seen] when a subject was read, what kind of entry each change covers, and what names were
//     under each directory that the draft removes or renames.
//
// So a change that was undone goes unnoticed. Where neither fact settles the matter, it is a conflict.

// A Premise is something that the draft needs to be as it was at the snapshot.
type Premise struct {
	Subject
	Was Seen
	// Why and Via are as in a conflict with it.
	Why workspace.Dependency
	Via workspace.Path
	// Swaps must still apply, if Why is Swapped.
	Swaps *api.Patches
}

// OfTree reports whether the premise is of a directory that is removed or renamed.
// Anything under it that has been written since breaks it too.
func (p Premise) OfTree() bool { return p.Why == workspace.TookTree && p.How == api.Observation_WALK }

// Premises returns those of the changes, of what a retry has left to do, and of the reads.
func (d *Draft) Premises() []Premise {
	all := d.premisesOfChanges()
	for s := range d.reads.marks {
		all = append(all, Premise{Subject: s, Was: d.reads.seen[s], Why: dependencyOf[s.How], Via: s.Path})
	}
	return all
}

func (d *Draft) premisesOfChanges() []Premise {
	p := premises{Draft: d, taken: map[workspace.Path]bool{}}
	for c := range d.Under(workspace.Root) { // parents come first
		p.ofChange(c)
	}
	for c := range d.Under(workspace.Root) {
		if c.isRenamed() {
			p.entry(c.From, workspace.Wrote, c.Kind)
		}
	}
	for _, path := range d.unsettled() {
		p.all = append(p.all, Premise{Subject: Subject{Path: path}, Was: d.reads.seen[Subject{Path: path}], Why: workspace.Wrote, Via: path})
		if s, ok := d.setAside[path]; ok && s.Change.Was == workspace.Dir {
			p.tree(path)
		}
	}
	return p.all
}

// premises works out what changes rely on, as the cluster's planner does.
type premises struct {
	*Draft
	all   []Premise
	taken map[workspace.Path]bool // the directories of the snapshot that are removed or renamed
}

func (p *premises) ofChange(c *Change) {
	parent := p.Find(c.Path.Parent())
	if c.Op == Patch && c.Patches.Swaps() {
		p.all = append(p.all, Premise{Subject: Subject{Path: c.Path}, Why: workspace.Swapped, Via: c.Path, Swaps: c.Patches})
	}
	if c.OnlySwaps() {
		return
	} else if underOwn := !parent.Shows || parent.Source != c.Path.Parent(); underOwn && p.taker(c.Path) == workspace.Root {
		p.entry(c.Path, workspace.Wrote, workspace.None) // another may have made the same directory, and this name in it
	}
	if !parent.Shows {
		return
	}
	path := parent.Source.Join(c.Path.Name())
	switch {
	case c.shared:
		p.entry(path, workspace.MadeIn, workspace.None)
	case c.Op == Patch:
		p.entry(path, workspace.Appended, c.Was)
	default:
		p.entry(path, workspace.Wrote, c.Was)
		if c.Was == workspace.Dir && p.taker(path) == workspace.Root {
			p.taken[path] = true
			p.tree(path)
		}
	}
	if c.Was == workspace.None && c.Op != Remove && parent.Staged == nil && parent.Source != workspace.Root {
		p.entry(parent.Source, workspace.MadeIn, workspace.Dir)
	}
}

func (p *premises) entry(path workspace.Path, why workspace.Dependency, kind workspace.Kind) {
	premise := Premise{Subject: Subject{Path: path}, Was: Seen{Known: true, Kind: kind}, Why: why, Via: path}
	if seen := p.reads.seen[premise.Subject]; seen.Known && seen.Kind == kind {
		premise.Was = seen
	}
	if dir := p.taker(path); dir != workspace.Root {
		premise.Why, premise.Via = workspace.TookTree, dir
	}
	p.all = append(p.all, premise)
}

func (p *premises) tree(dir workspace.Path) {
	p.all = append(p.all, Premise{Subject: Subject{Path: dir, How: api.Observation_WALK}, Was: p.trees[dir], Why: workspace.TookTree, Via: dir})
}

// taker is the removed or renamed directory above path, or else the root.
func (p *premises) taker(path workspace.Path) workspace.Path {
	for dir := range path.Ancestors() {
		if p.taken[dir] {
			return dir
		}
	}
	return workspace.Root
}

// unsettled is the paths that are no longer staged, but where the agent has yet to be given a change or to make its own again.
func (d *Draft) unsettled() (paths []workspace.Path) {
	for p, s := range d.setAside {
		if s.Change.Op != Patch {
			paths = append(paths, p)
		}
	}
	for _, c := range d.open.all() {
		if overChange(c) && !overPatch(c) {
			paths = append(paths, c.Path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// Conflict is what it is to break the premise at a path. Nothing tells when that was, so it is as early as it can be.
func (p Premise) Conflict(path workspace.Path, effect workspace.Effect, snapshot workspace.Timestamp) workspace.Conflict {
	c := workspace.Conflict{Path: path, Effect: effect, At: snapshot + 1, Why: p.Why, Via: p.Via, Search: p.Words(), Compared: true}
	if p.Why == workspace.Read && p.Was.Known && p.Was.Kind == workspace.None {
		c.Why = workspace.Absent
	}
	if p.How == api.Observation_READ && p.Was.Kind == workspace.File {
		c.Base = p.Was.Hash
	}
	return c
}

// Effect says how the present differs from a premise, and is empty if it does not. It is not for swaps.
// written is when the file there was last written, and zero for anything else.
func (p Premise) Effect(now Seen, written, snapshot workspace.Timestamp) workspace.Effect {
	switch was := p.Was; {
	case written != 0 && written <= snapshot:
		return ""
	case !was.Known && written != 0:
		return workspace.Changed
	case !was.Known:
		return workspace.Unverified
	case p.Why == workspace.MadeIn && now.Kind == workspace.Dir, p.Why == workspace.Appended && now.Kind == workspace.File:
		return ""
	case p.Why == workspace.Searched && was.Hash == now.Hash && (now.Kind != workspace.None || p.Query.Pattern == ""):
		return ""
	case was.Kind == workspace.None && now.Kind != workspace.None:
		return workspace.Created
	case was.Kind != workspace.None && now.Kind == workspace.None:
		return workspace.Deleted
	case was.Kind != now.Kind:
		return workspace.Replaced
	case was == now:
		return ""
	case written != 0:
		return workspace.Modified
	}
	return workspace.Changed
}
