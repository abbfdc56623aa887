// Package transfer moves whole trees into and out of a cluster, in parallel and in
// memory that does not grow with the tree. It uses only the public client.
//
// [Load] takes any [Source]; [Import] gives it a directory on disk, and [ImportRevision] a
// git commit. A load is many commits, so others may see it half done, and running it again
// finishes it. [Export] writes one snapshot to disk. A [Mirror] turns commits into git's,
// and is the exception as to memory: when it takes a snapshot, it holds every name.
package transfer

import (
	"io"
	"iter"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// An Entry is one file, directory or symbolic link to load. Its parents are made as needed.
type Entry struct {
	Path workspace.Path
	Kind workspace.Kind

	// Of a file. Size only guides planning: the file is whatever Open yields.
	// Open is called once or twice, on any goroutine.
	Size       int64
	Executable bool
	Open       func() (io.ReadCloser, error)

	// Of a symbolic link.
	Target string

	// Problem, if set, is why the source has to leave this path out.
	Problem error
}

// A Source streams the entries of a tree, from the start each time that it is
// ranged over. An error ends the load. Any order will load, but shards come out
// even only if directories first appear in the order of their paths.
type Source = iter.Seq2[Entry, error]

// Options adjust a transfer. The zero value will do.
type Options struct {
	// NoIgnore makes [Import] take what ignore files name.
	NoIgnore bool
	// NoHistory makes an import leave a git repository's history behind.
	NoHistory bool
	// UnsafeLinks makes an export write links that lead out of its directory, and git repositories.
	UnsafeLinks bool
	// Overwrite makes a [Mirror]'s first export go ahead even if it undoes what others have committed to the branch, or replaces what no import brought in.
	Overwrite bool
	// Progress gets a bar if it is a terminal, and otherwise a line now and then.
	Progress io.Writer
	// LeftOut hears, one call at a time, of each path that a transfer cannot take and
	// carries on without. If it is nil, the first such path ends a load.
	LeftOut func(workspace.Path, error)
	// Precondition, if set, runs first in each transaction of a [Load]. What it reads is validated with that, and its error ends the load.
	Precondition func(*client.Txn) error
}

func (o Options) leaveOut(p workspace.Path, why error) {
	if o.LeftOut != nil {
		o.LeftOut(p, why)
	}
}

// A Summary counts what a transfer did.
type Summary struct {
	Files     int64 `json:"files"` // with symbolic links, and with those unchanged
	Bytes     int64 `json:"bytes"`
	Unchanged int64 `json:"unchanged"` // files that a load found already there
	LeftOut   int64 `json:"left_out"`
	Commits   int64 `json:"commits"`
	Cuts      int64 `json:"cuts"`    // the shards that a load asked for
	Ignored   int64 `json:"ignored"` // a directory counts as one

	History int64 `json:"history,omitempty"` // the git commits that an import keeps

	Snapshot workspace.Timestamp `json:"snapshot,omitempty"` // that an export holds
}
