package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// So many files are fetched at a time, and so many chunks of each.
const (
	filesInFlight  = 16
	chunksInFlight = 4
)

// A fetcher copies snapshots into a store.
type fetcher struct {
	client   *client.Client
	cluster  string
	store    *store
	progress io.Writer
	fetched  atomic.Int64
}

// pass lists a new snapshot, and fetches what the store lacks of it. After an error, the manifest shows how far it came.
func (f *fetcher) pass(ctx context.Context) (m manifest, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(filesInFlight + 1)
	listing := lister{store: f.store}
	nowAndThen := rate.Sometimes{Interval: 5 * time.Second}
	nowAndThen.Do(func() {}) // a short backup says nothing
	group.Go(func() error {
		tx, err := f.client.Begin(ctx)
		if err != nil {
			return err
		}
		if cluster, err := tx.Proxy().Cluster(); err != nil {
			return err
		} else if cluster != f.cluster {
			return workspace.Errorf(workspace.Invalid, "cluster %s has been replaced by %s during the backup, which has not been saved; give each cluster a directory of its own", f.cluster, cluster)
		}
		at := tx.Snapshot()
		m.Snapshot = at
		return tx.ScanAll(".", func(path string, e *api.Entry) error {
			if isMarker(path, e) {
				return workspace.Errorf(workspace.Invalid, "the tree holds only part of backup %s; finish that with mews restore, and back up then. If no restore was begun here, remove %q",
					strings.TrimPrefix(path, marker), path)
			} else if e.Kind == api.Kind_FILE {
				m.Bytes += int64(e.Size)
			}
			if e.Kind != api.Kind_DIR {
				if m.Files++; !f.has(asHash(e.Hash)) {
					group.Go(func() error { return f.file(ctx, at, path) })
				}
			}
			nowAndThen.Do(func() {
				fmt.Fprintf(f.progress, "backing up: %s files listed, %s fetched\n", humanize.Comma(m.Files), humanize.IBytes(uint64(f.fetched.Load())))
			})
			if err := ctx.Err(); err != nil {
				return err
			}
			return listing.add(path, e)
		})
	})
	err := group.Wait()
	if err == nil {
		err = listing.endPage()
	}
	m.Pages = listing.pages
	return m, err
}

// has reports whether the store holds all of some content. A list that this backup put came
// after its chunks. An older one may have outlived a pack of them.
func (f *fetcher) has(hash workspace.Hash) bool {
	p, ok := f.store.find(hash)
	return ok && (!p.IsList || int(p.pack) >= f.store.loaded || f.store.trace(hash, func(place) {}) == nil)
}

func (f *fetcher) file(ctx context.Context, at workspace.Timestamp, path string) error {
	_, content, err := f.client.At(ctx, at).Content(path)
	if err != nil {
		return err
	}
	if len(content.GetChunks()) == 0 && len(content.GetData()) <= workspace.MaxInlineBytes {
		return f.keep(content.Hash(), content.GetData())
	}
	return f.largeFile(ctx, content)
}

// largeFile puts the chunks that the store lacks, and only then their list.
func (f *fetcher) largeFile(ctx context.Context, content *api.Content) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(chunksInFlight)
	list := new(api.Content)
	for _, chunk := range content.Chunks {
		list.Chunks = append(list.Chunks, &api.Chunk{Hash: chunk.Hash, Size: chunk.Size})
		if ctx.Err() == nil && !f.has(asHash(chunk.Hash)) {
			group.Go(func() error { return f.chunk(ctx, chunk) })
		}
	}
	// Data after chunks counts as the chunks that it would be cut into, so the list keeps the file's hash.
	for piece := range slices.Chunk(content.Data, workspace.MaxChunkBytes) {
		hash := workspace.HashOf(piece)
		list.Chunks = append(list.Chunks, &api.Chunk{Hash: hash[:], Size: uint32(len(piece))})
		group.Go(func() error { return f.keep(hash, piece) })
	}
	skipped := ctx.Err() // before Wait, which cancels it
	if err := cmp.Or(group.Wait(), skipped); err != nil {
		return err
	}
	blob, err := list.MarshalVT()
	if err != nil {
		return err
	}
	return f.store.put(list.Hash(), blob, true)
}

func (f *fetcher) chunk(ctx context.Context, chunk *api.Chunk) error {
	var data bytes.Buffer
	if err := f.client.Download(ctx, &api.Content{Chunks: []*api.Chunk{chunk}}, &data); err != nil {
		return err
	}
	return f.keep(asHash(chunk.Hash), data.Bytes())
}

// keep takes data that the client has checked against its hash.
func (f *fetcher) keep(hash workspace.Hash, data []byte) error {
	f.fetched.Add(int64(len(data)))
	return f.store.put(hash, data, false)
}
