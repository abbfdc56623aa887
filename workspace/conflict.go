package workspace

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A Dependency is a way in which a transaction relies on a path.
type Dependency string

// The dependencies, each with the changes that break it.
const (
	Read     Dependency = "read"      // read or stat-ed it: any change to it
	Absent   Dependency = "absent"    // found nothing there: its creation
	Listed   Dependency = "listed"    // a name added to or removed from it, or any change to it
	Walked   Dependency = "walked"    // the same, at any depth
	Wrote    Dependency = "wrote"     // made, wrote, removed or renamed it: any change to it
	MadeIn   Dependency = "made-in"   // made a new name in it: its removal or replacement
	TookTree Dependency = "took-tree" // removed or renamed this directory: any change under it
	Appended Dependency = "appended"  // its removal or replacement
	Swapped  Dependency = "swapped"   // a change that leaves the old text there other than exactly once
	Searched Dependency = "searched"  // a change to the result
	Reverted Dependency = "reverted"  // would undo a commit's change to it: any change since that commit
)

// An Effect is what a commit did to a path.
type Effect string

// The effects.
const (
	Created  Effect = "created"
	Modified Effect = "modified"
	Replaced Effect = "replaced" // by another kind of entry, or by another directory
	Deleted  Effect = "deleted"
	Moved    Effect = "moved"
	// These two come only of comparing.
	Changed    Effect = "changed"    // in some way
	Unverified Effect = "unverified" // perhaps nothing, but that can no longer be told
)

// A Conflict is a committed change that broke one dependency of a transaction.
type Conflict struct {
	Path   Path       `json:"path"`   // what changed
	Effect Effect     `json:"effect"` // how
	By     TxnID      `json:"by,omitzero"`
	At     Timestamp  `json:"at"`
	Why    Dependency `json:"why"` // what the transaction had done...
	Via    Path       `json:"via"` // ...and to which path: Path itself, or a directory above it
	// Search is the query, in words, if Why is Searched.
	Search string `json:"search,omitempty"`
	// Advice is set if doing the same work again is likely to meet the same conflict, or if more has to be done again than it names.
	Advice string `json:"advice,omitempty"`
	// More is set if it stands for other conflicts too.
	More More `json:"more,omitempty"`
	// Compared says that it was found by comparing content, once the snapshot had expired. At is then only
	// the earliest that it can have been, and By is zero unless it is known. For a listing or a search, Path is Via.
	Compared bool `json:"compared,omitempty"`
	// Base is the hash of what the file held before, if it was compared and that is known.
	Base Hash `json:"-"`
}

// More marks the conflicts of a summary. If 50,000 new files each change the results of 200 searches, the
// cluster does not list ten million pairs. It lists each file once with MoreReasons, and each search once
// with MorePaths, and any of those files may have broken any of those searches. Walks of directories that
// lie in one another are summarized in the same way, and so are their removals and renames.
type More string

// The two halves of a summary.
const (
	MorePaths   More = "paths"   // other paths may have broken this dependency
	MoreReasons More = "reasons" // this path may have broken other dependencies
)

// Compare orders conflicts by path, and then by the dependency that they broke.
func (c Conflict) Compare(d Conflict) int {
	if order := cmp.Compare(c.Path, d.Path); order != 0 {
		return order
	}
	order := cmp.Or(cmp.Compare(c.Why, d.Why), cmp.Compare(c.Via, d.Via), cmp.Compare(c.Search, d.Search), cmp.Compare(c.More, d.More))
	if order != 0 || c.Compared == d.Compared {
		return order
	} else if c.Compared { // it takes more to show, so the other cannot stand for it
		return 1
	}
	return -1
}

func (c Conflict) String() string {
	return fmt.Sprintf("%s: %s after %s", c.Path, c.Deed(c.By.String()), c.Reason())
}

// Deed says what was done to the path, and names its author unless that is unknown.
func (c Conflict) Deed(author string) string {
	switch {
	case c.Effect == Unverified:
		return "may have changed"
	case c.By == TxnID{}:
		return string(c.Effect)
	}
	return fmt.Sprintf("%s by %s", c.Effect, author)
}

// OfResult reports whether the conflict says only that the result of a listing or a search differs, and not where.
// The names under a directory that was removed or renamed count as such a result.
func (c Conflict) OfResult() bool {
	return c.Compared && (c.Why == Listed || c.Why == Walked || c.Why == Searched || c.Why == TookTree && c.Path == c.Via)
}

// Reason says what the transaction had done, as in "you read it".
func (c Conflict) Reason() string {
	via := "it"
	if c.Via != c.Path {
		via = fmt.Sprint(c.Via)
	}
	did := string(c.Why) + " " + via
	switch c.Why {
	case Reverted:
		return "the commit that you would revert"
	case Absent:
		did = "found it absent"
	case MadeIn:
		did = "made a new name in it"
	case TookTree:
		did = "removed or renamed " + via
	case Searched:
		did = fmt.Sprintf("searched %s for %s", c.Via, c.Search)
	case Appended:
		did = "appended to it"
	case Swapped:
		did = "swapped text in it, which is no longer there exactly once"
	}
	if c.Advice != "" {
		did += " (" + c.Advice + ")"
	}
	return "you " + did
}

// A PathConflict is all the conflicts of one path: the weightiest, and the others.
type PathConflict struct {
	Conflict
	Also []Conflict `json:"also,omitempty"`
}

// weights puts what the transaction changed above what it only saw.
var weights = []Dependency{Walked, Listed, Searched, Absent, Read, Appended, Swapped, MadeIn, TookTree, Wrote}

// ByPath names each path once. The conflicts must be sorted by path.
func ByPath(conflicts []Conflict) []PathConflict {
	paths := []PathConflict{}
	for _, c := range conflicts {
		if len(paths) == 0 || paths[len(paths)-1].Path != c.Path {
			paths = append(paths, PathConflict{Conflict: c})
			continue
		}
		last := &paths[len(paths)-1]
		if slices.Index(weights, c.Why) > slices.Index(weights, last.Why) {
			c, last.Conflict = last.Conflict, c
		}
		last.Also = append(last.Also, c)
	}
	return paths
}

// String is one line, which gives each reason once.
func (p PathConflict) String() string {
	var b strings.Builder
	b.WriteString(p.Conflict.String())
	said := map[string]bool{p.Reason(): true}
	for _, c := range p.Also {
		switch reason := c.Reason(); {
		case said[reason]:
		case c.By == p.By && c.Effect == p.Effect:
			fmt.Fprintf(&b, "; also after %s", reason)
		default:
			fmt.Fprintf(&b, "; also %s after %s", c.Deed(c.By.String()), reason)
		}
		said[c.Reason()] = true
	}
	return b.String()
}
