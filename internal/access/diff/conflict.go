package diff

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// An Account is what others have done to one path that is in conflict.
type Account struct {
	Path      workspace.Path
	Conflicts []workspace.Conflict
}

// Accounts groups conflicts, which are sorted, by their paths.
func Accounts(conflicts []workspace.Conflict) iter.Seq[Account] {
	return func(yield func(Account) bool) {
		for rest := conflicts; len(rest) > 0; {
			n := slices.IndexFunc(rest, func(c workspace.Conflict) bool { return c.Path != rest[0].Path })
			if n < 0 {
				n = len(rest)
			}
			if !yield(Account{rest[0].Path, rest[:n]}) {
				return
			}
			rest = rest[n:]
		}
	}
}

// View is what the agent has been given, once it has the account's conflicts and its complete diff.
func (a Account) View() client.View { return client.View{Kind: client.Diff, Path: a.Path} }

// Diff shows the changes, from just before the first of them up to a snapshot.
// It is complete if it leaves out nothing that the transaction had relied on.
func (a Account) Diff(ctx context.Context, c *client.Client, now workspace.Timestamp) (text string, complete bool) {
	first, namesOnly := a.Conflicts[0].At, true
	for _, conflict := range a.Conflicts {
		first = min(first, conflict.At)
		namesOnly = namesOnly && (conflict.Why == workspace.Listed || conflict.Why == workspace.Walked)
	}
	after, err := sideAt(ctx, c, a.Path, max(now, first))
	if err != nil {
		return fmt.Sprintf("No diff: %v\n", err), false
	}
	if namesOnly || after.content == nil {
		return state(after), true
	}
	before, err := sideAt(ctx, c, a.Path, first-1)
	if err == nil {
		text, complete, err = unified(ctx, c, before, after)
	}
	if err != nil {
		return fmt.Sprintf("No diff: %v\n", err), false
	}
	if text == "" || before.executable != after.executable || before.kind != after.kind && (before.content != nil || after.kind != workspace.File) {
		text += state(after)
	}
	return text, complete
}

// state says what a unified diff cannot.
func state(s side) string {
	switch {
	case s.kind == workspace.None:
		return fmt.Sprintf("Now nothing is at %s.\n", s.path)
	case s.executable:
		return fmt.Sprintf("Now %s is an executable file.\n", s.path)
	}
	return fmt.Sprintf("Now %s is a %s.\n", s.path, s.kind)
}
