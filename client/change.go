package client

import (
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A Change says what one path will be after the commit. A transaction's changes are
// its net result, and not a log: a path has one however often it was written.
type Change = txn.Change

// An Op is the way in which a [Change] sets its path.
type Op = txn.Op

// The operations.
const (
	Put     = txn.Put
	Symlink = txn.Symlink
	Mkdir   = txn.Mkdir
	Remove  = txn.Remove
	Move    = txn.Move
	Patch   = txn.Patch // appends and swaps
)

// outline is c without the content, which plays no part in conflicts.
func outline(c *api.Change) *api.Change {
	if c.GetPut() == nil {
		return c
	}
	return &api.Change{Path: c.Path, Replace: c.Replace, Op: &api.Change_Put_{Put: &api.Change_Put{}}}
}

// decodePath is for paths that were checked when they were first written.
func decodePath(s string) workspace.Path { return workspace.Path(api.Unescape(s)) }

// cloneContent shares the chunks themselves, which nobody modifies.
func cloneContent(c *api.Content) *api.Content {
	return &api.Content{Chunks: slices.Clone(c.GetChunks()), Data: slices.Clone(c.GetData())}
}

func mapped[A, B any](as []A, fn func(A) B) (bs []B) {
	for _, a := range as {
		bs = append(bs, fn(a))
	}
	return bs
}
