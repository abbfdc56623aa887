package main

import (
	"context"
	"errors"

	"github.com/kestrel-works/mews/workspace"
)

// A store is a running system and a client of it.
type store interface {
	// load makes the files, each with its original content.
	load(ctx context.Context, paths []workspace.Path) error
	// begin starts a transaction that sees every commit acknowledged so far.
	// A worker has one at a time.
	begin(ctx context.Context, worker int) (txn, error)
	// describe says what is running, as the system itself tells it.
	describe(ctx context.Context) (string, error)
	// close stops the servers.
	close() error
}

// A txn is serializable. Each read and each listing is one request, and nothing is
// cached. Any call may fail with errAborted, which ends the transaction.
type txn interface {
	// read returns bytes that are good until the next call.
	read(p workspace.Path) ([]byte, error)
	// list returns sorted names.
	list(dir workspace.Path) ([]string, error)
	// commit rewrites files that have been read, and returns once two replicas have that on disk.
	commit(writes []write) error
}

type write struct {
	path workspace.Path
	data []byte
}

var errAborted = errors.New("aborted")
