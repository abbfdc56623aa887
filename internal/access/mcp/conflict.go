package mcp

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/workspace"
)

// An account of conflicts may ride on a reply that is full already, so it has less room than one.
const (
	mostDiffs  = 8
	mostOfDiff = 2 << 10
	mostNamed  = 8 << 10
)

// explain names the conflicts, and shows what the others have made of the first few paths.
func (s *session) explain(ctx context.Context, conflicts []workspace.Conflict) string {
	// Of a path's conflicts the last says most: that it was written, and not only read.
	conflicts = slices.Clone(conflicts)
	slices.Reverse(conflicts)
	conflicts = slices.CompactFunc(conflicts, func(a, b workspace.Conflict) bool { return a.Path == b.Path })
	slices.Reverse(conflicts)

	var now workspace.Timestamp // without it, a diff shows only the first change
	if tx, err := s.client.Begin(ctx); err == nil {
		now = tx.Snapshot()
	}
	var names, diffs []string
	shown := min(len(conflicts), mostDiffs)
	for i, c := range conflicts {
		if names = append(names, c.String()); i >= shown {
			continue
		}
		if text := diff.Conflict(ctx, s.client, c, now); text != "" {
			diffs = append(diffs, clip(strings.TrimSuffix(text, "\n"), mostDiffs*mostOfDiff/shown))
		}
	}
	if shown < len(conflicts) {
		diffs = append(diffs, fmt.Sprintf("Only the first %d paths have their diffs here.", shown))
	}
	return strings.Join(append([]string{bulleted(names)}, diffs...), "\n")
}

// chores says how to clear each conflict that a retry has carried over. It is empty once none is left.
func (t *txn) chores() string {
	if len(t.carried) == 0 {
		return ""
	}
	var todo []string
	var undone []workspace.Path
	staged := map[workspace.Path]bool{}
	for _, c := range t.Changes() {
		if staged[c.Path] = true; c.Undone {
			undone = append(undone, c.Path)
			todo = append(todo, fmt.Sprintf("make your change to %s again, on top of theirs (diff shows what it was)", c.Path))
		}
	}
	for _, c := range t.carried {
		switch {
		case c.Why == workspace.Searched:
			todo = append(todo, fmt.Sprintf("search %s again for %s, with the same arguments", c.Via, c.Search))
		case c.Why == workspace.Listed:
			todo = append(todo, fmt.Sprintf("list %s again", c.Via))
		case c.Why == workspace.Walked: // by another process: no tool walks
			todo = append(todo, fmt.Sprintf("look at what is under %s now, and drop it", c.Via))
		case slices.Contains(undone, c.Via) && t.MustReadAgain(c.Via):
			todo = append(todo, fmt.Sprintf("first read %s again, since it has changed once more", c.Via))
		case slices.Contains(undone, c.Via) || c.Why == workspace.MadeIn && slices.ContainsFunc(undone, c.Via.Contains):
		case c.Why == workspace.Swapped:
			todo = append(todo, fmt.Sprintf("peek at %s, which takes back your swaps and appends to it, and then do them again", c.Path))
		case staged[c.Via] || c.Why == workspace.MadeIn:
			todo = append(todo, fmt.Sprintf("read %s again, which takes back your change there, and then make that again", c.Path))
		default:
			todo = append(todo, fmt.Sprintf("read %s again", c.Path))
		}
	}
	return "Before you commit, do each of these and mend whatever rested on it, or give the path up with drop:\n" + bulleted(slices.Compact(todo))
}

func bulleted(lines []string) string {
	var b strings.Builder
	for i, line := range lines {
		if b.Len()+len(line) > mostNamed {
			fmt.Fprintf(&b, "- and %d more\n", len(lines)-i)
			break
		}
		fmt.Fprintf(&b, "- %s\n", line)
	}
	return strings.TrimSuffix(b.String(), "\n")
}
