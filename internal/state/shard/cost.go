package shard

import (
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A Cost is roughly what a command took of the replica's disk. It is no part of the replicated state.
type Cost struct {
	// Payer is empty for the cluster's own work.
	Payer string
	// Stored is the bytes that it added.
	Stored int64
	// Deleting is the bytes of a prepare that only deletes. They are counted apart, since a writer that is over its quota may still delete.
	Deleting int64
	// Recorded is the bytes of an outcome record that it wrote. They are counted apart, since even a deletion needs one.
	Recorded int64
	// Kept is by how much it put off the collection of chunks, in bytes times seconds.
	Kept float64
}

// AddsContent reports whether a command stores more than a record that something was deleted, decided or wanted.
func AddsContent(c *statepb.Command) bool {
	return c.GetPutChunk() != nil || c.GetFold() != nil ||
		slices.ContainsFunc(c.GetPrepare().GetWrites(), func(w *statepb.Write) bool { return w.GetVersion().GetKind() != api.Kind_NONE })
}
