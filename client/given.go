package client

import (
	"cmp"

	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A View is something of the tree that has been handed to the agent, whole. See [Txn.Given].
type View = txn.View

// A ViewKind is what a [View] shows.
type ViewKind = txn.ViewKind

// The kinds of [View], each with the conflicts that it clears.
const (
	Attributes = txn.Attributes // what a stat shows: those of a path that had only been stat-ed
	Content    = txn.Content    // all that is at the path, or that it is gone: those of a path that had been read or changed
	Listing    = txn.Listing    // the names in a directory: the same, and those of its listing
	Subtree    = txn.Subtree    // the names under it at any depth: the same, and those of its walk
	Matches    = txn.Matches    // the result of a search, which for a glob is of the root: those of the same search
	Newest     = txn.Newest     // a peek: those of appends and swaps to the path
	Diff       = txn.Diff       // all that others have done to the path: every conflict that names it
)

// Given clears the conflicts, of those that a [Txn.Retry] carried over, whose changes the views show.
// No read does that by itself, since a program reads for many reasons of its own. So call it once
// whoever decides what to write has really been handed the result, and not after an error or a cut.
// A view's path is literal: for what was read through a link, name the target, which [Txn.Resolve] gives.
//
//	src, err := tx.ReadFile("lib/api.go")
//	... show src to the model ...
//	err = tx.Given(client.View{Kind: client.Content, Path: "lib/api.go"})
func (t *Txn) Given(views ...View) error {
	return failed("given", workspace.Root, t.locked(func() error {
		if e := t.draft.Given(views...); len(e.Close) > 0 {
			return t.record(e)
		}
		return nil
	}))
}

// Ungiven returns the conflicts from a [Txn.Retry] that await [Txn.Given] or [Txn.Drop], but for those that the views would clear.
func (t *Txn) Ungiven(views ...View) []workspace.Conflict {
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.Ungiven(views...)
}

// Drop gives up a path that has been in conflict since a [Txn.Retry]: the change to it, if any, and
// the reliance on what was read there before. Whatever was worked out from that is the caller's risk.
// At any time, it accepts the [Proxy.Taint] of what is at or under a path, or takes back the appends and swaps to a file,
// or the removal or the rename of a directory.
func (t *Txn) Drop(name string) error {
	p, err := parseName("drop", name)
	if err != nil {
		return err
	}
	return failed("drop", p, t.alone(func() error {
		e, err := t.draft.Drop(p)
		if !t.draft.Aborted { // one that has may hold too much to be retried
			err = cmp.Or(t.checkUnsent(), err)
		}
		if err != nil {
			return err
		}
		return t.record(e)
	}))
}
