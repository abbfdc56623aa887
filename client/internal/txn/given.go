package txn

import (
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A View is something of the tree that has been handed to the agent, whole.
type View struct {
	Kind  ViewKind
	Path  workspace.Path
	Query Query // of Matches
	Lines bool  // a Diff has shown lines of the file, which a search that found it does not cover
}

// A ViewKind is what a [View] shows.
type ViewKind int

// Each of the first four shows all that those before it do.
const (
	Attributes ViewKind = iota + 1 // what a stat shows
	Content                        // all that is at the path: a file's bytes, a link's target, or that it is a directory or gone
	Listing                        // the names in a directory
	Subtree                        // the names under a directory, at any depth
	Matches                        // the result of a search
	Newest                         // a file as the newest commit left it: a peek
	Diff                           // all that others have done to the path
)

// Given is the edit that closes the conflicts whose changes the views show. Nothing else but [Draft.Drop] closes any.
func (d *Draft) Given(views ...View) (e Edit) {
	for _, v := range views {
		if v.Kind == Matches && v.Query.Pattern == "" { // a glob is recorded in its clean spelling
			clean, _ := workspace.ParsePath(v.Query.Glob)
			v.Query.Glob = string(clean)
		}
		candidates := d.open.byPath[v.Path]
		if v.Kind == Listing || v.Kind == Subtree || v.Kind == Matches {
			candidates = d.open.all()
		}
		for _, c := range candidates {
			if !d.shows(v, c) {
				continue
			}
			// The agent will act on what it has just seen. A patch needs no such read, since it is checked by itself.
			if e.Close = append(e.Close, c); overChange(c) && !overPatch(c) || v.Lines && c.Why == workspace.Searched {
				e.Reads = append(e.Reads, ReadOf(c.Path, Whole))
			}
		}
	}
	e.Close, e.Credits = d.open.withSummaries(e.Close), d.reads.unshown(e.Reads...)
	return e
}

func (d *Draft) shows(v View, c workspace.Conflict) bool {
	switch {
	case d.open.standsForOthers(c) && (v.Kind == Diff || overChange(c)): // no view of one path shows the others
		return false
	case v.Kind == Diff:
		return c.Path == v.Path
	case c.More == workspace.MoreReasons && !overChange(c): // no one search or walk stands for the others
		return false
	case v.Kind == Newest:
		return c.Path == v.Path && overPatch(c)
	case v.Kind == Matches || c.Why == workspace.Searched:
		return v.Kind == Matches && c.Why == workspace.Searched && v.Path.Contains(c.Via) && EncodeQuery(v.Query).Words() == c.Search
	case c.Why == workspace.Listed:
		return c.Via == v.Path && v.Kind >= Listing
	case c.Why == workspace.Walked, c.Why == workspace.TookTree && c.OfResult(): // all that is known is that some name under it differs
		return c.Via == v.Path && v.Kind == Subtree
	case overRead(c) && !d.Has(Read{Subject: Subject{Path: c.Path}, Carried: true}): // it was only stat-ed
		return c.Path == v.Path && v.Kind >= Attributes
	}
	return c.Path == v.Path && v.Kind >= Content
}

// Ungiven returns the conflicts whose changes the agent will still lack once it has been given the views.
func (d *Draft) Ungiven(views ...View) []workspace.Conflict {
	closed := map[workspace.Conflict]bool{}
	for _, c := range d.Given(views...).Close {
		closed[c] = true
	}
	return slices.DeleteFunc(Merge(d.open.all()), func(c workspace.Conflict) bool { return closed[c] })
}
