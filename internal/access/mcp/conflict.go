package mcp

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/workspace"
)

// An explanation may ride on a reply that is full already, so it has less room than one.
const (
	mostDiffs    = 100
	mostOfDiff   = 2 << 10 // unless there is room for more
	roomForDiffs = 16 << 10
	mostNamed    = 8 << 10
)

// An explanation names conflicts, and shows what the others have made of as many paths as there is room for.
type explanation struct {
	text  string
	views []client.View  // of the paths whose changes it shows in full
	shown []diff.Account // of the same
}

// explain shows the changes up to a snapshot, or with zero, up to the present.
func (s *session) explain(ctx context.Context, conflicts []workspace.Conflict, now workspace.Timestamp) (e explanation) {
	if now == 0 { // if this fails, a diff shows only the first change
		if tx, err := s.client.Begin(ctx); err == nil {
			now = tx.Snapshot()
		}
	}
	accounts := diff.Accounts(s.txn.Txn, conflicts)
	var names, diffs []string
	room := roomForDiffs
	for i, a := range accounts {
		if names = append(names, workspace.ByPath(a.Conflicts)[0].Conflict.String()); len(diffs) < i || i == mostDiffs || room <= 0 {
			continue
		}
		text, complete := a.Diff(ctx, s.client, now)
		text, most := strings.TrimSuffix(text, "\n"), max(roomForDiffs/len(accounts), mostOfDiff)
		if complete && len(text) <= most {
			e.views, e.shown = append(e.views, a.View()), append(e.shown, a)
		}
		diffs = append(diffs, clip(text, most))
		room -= len(diffs[i])
	}
	if len(diffs) < len(accounts) {
		diffs = append(diffs, fmt.Sprintf("Only the first %d paths have their diffs here.", len(diffs)))
	}
	e.text = strings.Join(append([]string{bulleted(names)}, diffs...), "\n")
	return e
}

// chores says what a retry has left to do, once the model has been given the views. It is empty if nothing is left.
func (t *txn) chores(views []client.View) string {
	var todo []string
	said := map[string]bool{}
	for _, c := range t.Ungiven(views...) {
		// A summary's paths go once each of its searches has been run again, and those are listed by themselves.
		if task := chore(c); !said[task] && (c.More != workspace.MoreReasons || c.Why != workspace.Searched) {
			todo, said[task] = append(todo, task), true
		}
	}
	for _, c := range t.Changes() {
		if c.SetAside {
			todo = append(todo, fmt.Sprintf("make your change to %s again, on top of theirs (diff shows what it was)", c.Path))
		}
	}
	if len(todo) == 0 {
		return ""
	}
	return "Before you commit, do each of these and mend whatever rested on it, or give the path up with drop:\n" + bulleted(slices.Compact(todo))
}

func chore(c workspace.Conflict) string {
	switch gone := c.Effect == workspace.Deleted || c.Effect == workspace.Moved; {
	case c.Effect == workspace.Unverified: // it may be gone, or a directory
		return fmt.Sprintf("call retry with show set, to see what became of %s", c.Path)
	case c.Why == workspace.Searched:
		return fmt.Sprintf("search %s again for %s, with the same arguments", c.Via, c.Search)
	case c.Why == workspace.Listed && (!gone || c.Path != c.Via):
		return fmt.Sprintf("list %s again", c.Via)
	case gone || c.Why == workspace.Walked || c.OfResult(): // no tool walks, and an error shows nothing
		return fmt.Sprintf("call retry with show set, to see what became of %s", c.Path)
	case c.Why == workspace.Swapped:
		return fmt.Sprintf("peek at %s", c.Path)
	}
	return fmt.Sprintf("read %s again, all of it", c.Path)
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
