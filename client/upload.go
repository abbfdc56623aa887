package client

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// chunksInFlight bounds the memory of one upload or download.
	chunksInFlight = 6
	// askFirstBytes is the size from which asking whether a chunk is there costs less than sending it.
	askFirstBytes = 256 << 10
)

var errFileTooLarge = workspace.Errorf(workspace.TooLarge, "the file is over the limit of %d GiB", workspace.MaxFileBytes>>30)

// Upload turns a stream into content for [Txn.WriteContent]. Small content is
// only held; the rest is made durable now, skipping what the cluster already has.
// However long the stream takes, the content then lasts for most of the retention time.
func (c *Client) Upload(ctx context.Context, r io.Reader) (*api.Content, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	var sent []*api.Chunk
	soFar := func() []*api.Chunk {
		mu.Lock()
		defer mu.Unlock()
		return sent
	}
	return (&uploader{client: c, ctx: ctx, stored: func(chunk *api.Chunk, _ []byte) {
		mu.Lock()
		defer mu.Unlock()
		if sent = append(sent, chunk); len(sent) == 1 {
			go c.goOnKeeping(ctx, soFar)
		}
	}}).readAll(r)
}

// goOnKeeping has the cluster keep some chunks again, several times in each retention time, until ctx ends.
func (c *Client) goOnKeeping(ctx context.Context, chunks func() []*api.Chunk) {
	var retention time.Duration
	for pause := 100 * time.Millisecond; sleep(ctx, pause) == nil; { // most uploads are over by then
		if retention > 0 {
			c.keepAll(ctx, chunks())
		} else if t, err := c.begin(ctx, txn.Task{}); err == nil {
			retention = t.draft.Task.Retention
		}
		pause = cmp.Or(retention/(2*renewalsPerRetention), time.Second)
	}
}

// keepAll keeps up to a file's worth of chunks as if just uploaded. If it fails it returns nil, and a commit may find one missing.
func (c *Client) keepAll(ctx context.Context, chunks []*api.Chunk) (resp *api.KeepChunksResponse) {
	_, _ = c.call(ctx, c.anyNode(), long, func(ctx context.Context, n *node) (err error) {
		resp, err = n.mews.KeepChunks(ctx, &api.KeepChunksRequest{Hashes: mapped(chunks, (*api.Chunk).GetHash), Seals: mapped(chunks, (*api.Chunk).GetSeal)})
		return err
	})
	return resp
}

func (u *uploader) readAll(r io.Reader) (*api.Content, error) {
	if _, err := io.Copy(u, r); err != nil {
		_ = u.wait() // the first error is the one to report
		return nil, failed("upload", workspace.Root, err)
	}
	content, err := u.finish()
	return content, failed("upload", workspace.Root, err)
}

// An uploader cuts what is written to it into chunks, and sends a few at a time.
type uploader struct {
	client *Client
	ctx    context.Context
	stored func(*api.Chunk, []byte) // if set, is told of each chunk
	sends  *errgroup.Group          // nil until the first chunk
	chunks []*api.Chunk
	rest   []byte
	size   int64
}

func (u *uploader) Write(p []byte) (int, error) {
	if u.size += int64(len(p)); u.size > workspace.MaxFileBytes {
		return 0, errFileTooLarge
	}
	for done := 0; done < len(p); {
		if u.ctx.Err() != nil {
			return done, context.Cause(u.ctx)
		}
		if u.rest == nil && u.sends != nil {
			u.rest = make([]byte, 0, workspace.MaxChunkBytes)
		}
		n := min(len(p)-done, workspace.MaxChunkBytes-len(u.rest))
		u.rest = append(u.rest, p[done:done+n]...)
		done += n
		if len(u.rest) == workspace.MaxChunkBytes {
			u.cut()
		}
	}
	return len(p), nil
}

func (u *uploader) cut() {
	if u.sends == nil {
		u.sends, u.ctx = errgroup.WithContext(u.ctx)
		u.sends.SetLimit(chunksInFlight)
	}
	data, chunk := u.rest, &api.Chunk{Size: uint32(len(u.rest))}
	u.rest, u.chunks = nil, append(u.chunks, chunk)
	u.sends.Go(func() error {
		stored, err := u.client.putChunk(u.ctx, data)
		if chunk.Hash, chunk.Seal = stored.Hash, stored.Seal; err == nil {
			if u.client.stored.Store(new(time.Now())); u.stored != nil {
				u.stored(chunk, data)
			}
		}
		return err
	})
}

func (u *uploader) wait() error {
	if u.sends == nil {
		return nil
	}
	return u.sends.Wait()
}

func (u *uploader) finish() (*api.Content, error) {
	if u.size <= workspace.MaxInlineBytes {
		return &api.Content{Data: u.rest}, nil
	}
	if len(u.rest) > 0 {
		u.cut()
	}
	if err := u.wait(); err != nil {
		return nil, err
	}
	return &api.Content{Chunks: u.chunks}, nil
}

// putChunk makes data durable.
func (c *Client) putChunk(ctx context.Context, data []byte) (*api.Chunk, error) {
	hash := workspace.HashOf(data)
	chunk := &api.Chunk{Hash: hash[:], Size: uint32(len(data))}
	if len(data) >= askFirstBytes {
		if kept, err := c.keepChunk(ctx, chunk.Hash); kept || err != nil {
			return chunk, err
		}
	}
	_, err := c.call(ctx, c.nodeFor(chunk.Hash), bulk, func(ctx context.Context, n *node) error {
		resp, err := n.mews.PutChunk(ctx, &api.PutChunkRequest{Data: data})
		if err == nil && !slices.Equal(resp.GetChunk().GetHash(), chunk.Hash) {
			return workspace.Errorf(workspace.Corrupt, "chunk %s was damaged on its way to %s", hash, n.addr)
		}
		chunk.Seal = resp.GetChunk().GetSeal()
		c.heed(&c.chunks, chunkDir(chunk.Hash), resp.GetHint())
		return err
	})
	return chunk, err
}

// keepChunk reports whether the cluster has a chunk, and if so keeps it as if just uploaded.
func (c *Client) keepChunk(ctx context.Context, hash []byte) (kept bool, err error) {
	_, err = c.call(ctx, c.anyNode(), bulk, func(ctx context.Context, n *node) error {
		resp, err := n.mews.KeepChunks(ctx, &api.KeepChunksRequest{Hashes: [][]byte{hash}})
		kept = err == nil && len(resp.Missing) == 0
		return err
	})
	return kept, err
}
