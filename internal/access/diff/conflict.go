package diff

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// An Account is what others have done to one path that is in conflict.
type Account struct {
	Path      workspace.Path
	Conflicts []workspace.Conflict
	// Name, if set, gives the name under which the reader knows a path.
	Name func(workspace.Path) workspace.Path

	since workspace.Timestamp // the last snapshot at which the path is as the transaction knew it
	tx    *client.Txn
}

// Accounts groups a transaction's conflicts, which are sorted, by their paths.
func Accounts(tx *client.Txn, conflicts []workspace.Conflict) (accounts []Account) {
	// A swap's conflict names the last commit that could have broken it, where any other names the first.
	patchedAt := map[workspace.Path]workspace.Timestamp{}
	for _, c := range tx.Changes() {
		if c.Op == client.Patch {
			patchedAt[c.Path] = min(c.Since, cmp.Or(patchedAt[c.Path], c.Since))
		}
	}
	for i, c := range conflicts {
		if i == 0 || c.Path != conflicts[i-1].Path {
			accounts = append(accounts, Account{Path: c.Path, since: c.At - 1, tx: tx})
		}
		a := &accounts[len(accounts)-1]
		a.Conflicts, a.since = append(a.Conflicts, c), min(a.since, c.At-1)
		if at := patchedAt[c.Path]; c.Why == workspace.Swapped && at != 0 {
			a.since = min(a.since, at)
		}
	}
	return accounts
}

// View is what the agent has been given, once it has the account's conflicts and its complete diff.
func (a Account) View() client.View {
	return client.View{Kind: client.Diff, Path: a.Path, Lines: !a.namesOnly()}
}

// Since is the snapshot from which the diff starts.
func (a Account) Since() workspace.Timestamp { return a.since }

// namesOnly reports whether the transaction has relied on no more than whether the path is there.
func (a Account) namesOnly() bool {
	return !slices.ContainsFunc(a.Conflicts, func(c workspace.Conflict) bool {
		globbed := c.Why == workspace.Searched && c.More == "" && strings.HasPrefix(c.Search, api.NamesLike)
		return c.Why != workspace.Listed && c.Why != workspace.Walked && !globbed
	})
}

func (a Account) name(p workspace.Path) workspace.Path {
	if a.Name == nil {
		return p
	}
	return a.Name(p)
}

// Reason is [workspace.Conflict.Reason] in the reader's names.
func (a Account) Reason(c workspace.Conflict) string {
	c.Path, c.Via = a.name(c.Path), a.name(c.Via)
	return c.Reason()
}

func (a Account) sideAt(ctx context.Context, c *client.Client, at workspace.Timestamp) (side, error) {
	s, err := sideAt(ctx, c, a.Path, at)
	s.path = a.name(a.Path)
	return s, err
}

// AsOf is the account to put above a diff. A conflict names the first change to its path, and "created" would
// mislead a reader if the path has gone again by the snapshot, as "deleted" would if it is back. Then this names the last change.
func (a Account) AsOf(ctx context.Context, c *client.Client, now workspace.Timestamp) Account {
	misleads := func(exists bool) bool {
		return slices.ContainsFunc(a.Conflicts, func(c workspace.Conflict) bool {
			return c.At <= now && (c.Effect == workspace.Created && !exists || (c.Effect == workspace.Deleted || c.Effect == workspace.Moved) && exists)
		})
	}
	if !misleads(true) && !misleads(false) {
		return a
	} else if _, err := c.At(ctx, now).Lstat(a.Path.String()); err != nil && !errors.Is(err, workspace.NotExist) || !misleads(err == nil) {
		return a
	}
	for commit, err := range c.HistoryAt(ctx, a.Path.String(), now) {
		if err != nil || commit.At <= a.since {
			break // the diff says how things stand all the same
		} else if i := slices.IndexFunc(commit.Changes, func(c client.Changed) bool { return c.Path == a.Path && c.Kind != c.Was }); i >= 0 {
			a.Conflicts = slices.Clone(a.Conflicts)
			for j := range a.Conflicts {
				a.Conflicts[j].Effect, a.Conflicts[j].By, a.Conflicts[j].At = commit.Changes[i].Effect, commit.Txn, commit.At
			}
			break
		}
	}
	return a
}

// Diff shows the changes, from just before the first of them up to a snapshot.
// It is complete if it leaves out nothing that the transaction had relied on.
func (a Account) Diff(ctx context.Context, c *client.Client, now workspace.Timestamp) (text string, complete bool) {
	for _, conflict := range a.Conflicts {
		now = max(now, conflict.At)
	}
	after, err := a.sideAt(ctx, c, now)
	if err != nil {
		return fmt.Sprintf("No diff: %v\n", err), false
	}
	if after.kind == workspace.Dir && slices.ContainsFunc(a.Conflicts, workspace.Conflict.OfResult) {
		return a.results(now)
	} else if a.namesOnly() || after.content == nil {
		return state(after), true
	}
	before, err := a.sideAt(ctx, c, a.since)
	if errors.Is(err, workspace.Expired) || a.since == 0 { // zero if the work came from another cluster
		return a.afterExpiry(ctx, c, after)
	}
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
