package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// lookups is how many entries of one batch are compared with the tree at a time.
const lookups = 8

type batch []item

// An item is an entry on its way in.
type item struct {
	Entry
	content *api.Content

	// What the latest attempt at the batch made of it.
	staged  bool
	refusal error
}

// land commits one batch. Its content goes first and outside the transaction, so
// that a slow upload cannot outlast the snapshot, and a redo does not repeat it.
func (l *loader) land(ctx context.Context, b batch) error {
	before := sync.OnceValues(func() (*client.Txn, error) { return l.client.Begin(ctx) })
	if err := b.each(ctx, uploaders, func(ctx context.Context, it *item) error { return l.upload(ctx, it, before) }); err != nil {
		return err
	}
	wrote := false
	err := l.client.Transact(ctx, func(ctx context.Context, tx *client.Txn) error {
		if l.precondition != nil {
			if err := l.precondition(tx); err != nil {
				return err
			}
		}
		err := b.each(ctx, lookups, func(_ context.Context, it *item) (err error) {
			it.refusal = nil
			if it.staged, err = it.stage(tx); isUnfit(err) {
				it.refusal, err = err, nil
			}
			return err
		})
		wrote = len(tx.Changes()) > 0
		return err
	})
	if err != nil {
		return err
	}
	return l.account(b, wrote)
}

// each calls fn, so many at a time, for every item that has no problem.
func (b batch) each(ctx context.Context, parallel int, fn func(context.Context, *item) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for i := range b {
		if b[i].Problem == nil && groupCtx.Err() == nil {
			group.Go(func() error { return fn(groupCtx, &b[i]) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// upload fails only if the cluster does. A file that cannot be read becomes a Problem.
func (l *loader) upload(ctx context.Context, it *item, before func() (*client.Txn, error)) error {
	switch {
	case it.Kind == workspace.Dir:
		return nil
	case it.Kind == workspace.Symlink:
		it.content = &api.Content{Data: []byte(it.Target)}
		return nil
	case it.Size > workspace.MaxFileBytes:
		it.Problem = workspace.Errorf(workspace.TooLarge, "it is over the limit of %d GiB", workspace.MaxFileBytes>>30)
		return nil
	case it.Size > workspace.MaxInlineBytes:
		l.uploads <- struct{}{}
		defer func() { <-l.uploads }()
		if tx, err := before(); err != nil {
			return err
		} else if it.content = it.alreadyIn(ctx, tx); it.content != nil {
			l.meter.bytes.Add(it.Size)
			return nil
		}
	}
	f, err := it.Open()
	if err != nil {
		it.Problem = err
		return nil
	}
	defer f.Close()
	r := &watchedReader{Reader: io.TeeReader(f, l.meter)}
	if it.content, err = l.client.Upload(ctx, r); r.failure != nil {
		it.Problem, err = r.failure, nil
	}
	return err
}

// alreadyIn returns the content of a large file that the tree has at its path, and otherwise nil.
// To upload it would send little, but would count against the quota, and a load that resumes would spend that on what has landed.
func (it *item) alreadyIn(ctx context.Context, tx *client.Txn) *api.Content {
	info, err := tx.Lstat(it.Path.String())
	if err != nil || info.Size() != it.Size {
		return nil
	}
	f, err := it.Open()
	if err != nil {
		return nil
	}
	defer f.Close()
	local := item{Entry: it.Entry, content: new(api.Content)}
	for buffer := make([]byte, min(it.Size+1, workspace.MaxChunkBytes)); err == nil && ctx.Err() == nil; {
		var n int
		if n, err = io.ReadFull(f, buffer); n > 0 {
			hash := workspace.HashOf(buffer[:n])
			local.content.Chunks = append(local.content.Chunks, &api.Chunk{Hash: hash[:], Size: uint32(n)})
		}
	}
	if ended := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); !ended || !local.matches(info.Sys().(*api.Entry)) {
		return nil
	}
	return local.content
}

// A watchedReader tells the failures of a source from those of the cluster.
type watchedReader struct {
	io.Reader
	failure error
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		r.failure = err
	}
	return n, err
}

// stage makes tx hold the item, and reports whether that took writing a file.
func (it *item) stage(tx *client.Txn) (bool, error) {
	name := it.Path.String()
	if it.Kind == workspace.Dir {
		return false, tx.MkdirAll(name) // not stat-ed, or batches that share it would conflict
	}
	info, err := tx.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return false, err
	case info.IsDir():
		return false, workspace.Errorf(workspace.IsDir, "the tree has a directory there; remove it first")
	case it.matches(info.Sys().(*api.Entry)):
		return false, nil
	case it.Kind == workspace.Symlink:
		if err := tx.Remove(name); err != nil {
			return false, err
		}
	}
	if it.Kind == workspace.Symlink {
		return true, tx.Symlink(it.Target, name)
	}
	perm := fs.FileMode(0o644)
	if it.Executable {
		perm = 0o755
	}
	return true, tx.WriteContent(name, it.content, perm)
}

func (it *item) matches(e *api.Entry) bool {
	hash := it.content.Hash()
	return workspace.Kind(e.Kind) == it.Kind && e.Executable == it.Executable && bytes.Equal(e.Hash, hash[:])
}

// isUnfit reports whether err is about one path, and need not stop the others.
func isUnfit(err error) bool {
	switch workspace.KindOf(err) {
	case workspace.TooLarge, workspace.IsDir, workspace.NotDir, workspace.Exist:
		return true
	}
	return false
}
