package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/bench/content"
	"github.com/kestrel-works/mews/internal/verify/bench/ledger"
	"github.com/kestrel-works/mews/internal/verify/bench/model"
	"github.com/kestrel-works/mews/workspace"
)

// load puts the trace's tree in the cluster, and starts the ledger on it. The
// directory is the run's own, so runs may follow each other, or go side by side.
func (r *run) load(ctx context.Context) error {
	r.root = workspace.Path("bench/" + time.Now().UTC().Format("20060102-150405-") + strings.ToLower(rand.Text()[:6]))

	tree := model.NewTree() // first, so that a bad tree leaves the cluster untouched
	for file, err := range r.Trace.Files() {
		if err == nil {
			content := r.content(string(r.root), file.Path, file.Size)
			err = tree.Plant(file.Path, file.Size, content.Sum(), content)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}

	start := time.Now()
	loaded, err := transfer.Load(ctx, r.client, r.source, transfer.Options{Progress: r.Log})
	if err != nil {
		return err
	}
	fmt.Fprintf(r.Log, "loaded %d files into %s in %.1fs\n", loaded.Files, r.root, time.Since(start).Seconds())
	tx, err := r.client.Begin(ctx)
	if err != nil {
		return err
	}
	r.ledger = ledger.New(tree, tx.Snapshot(), r.Trace.Agents())
	return nil
}

func (r *run) source(yield func(transfer.Entry, error) bool) {
	if !yield(transfer.Entry{Path: r.root, Kind: workspace.Dir}, nil) {
		return
	}
	for file, err := range r.Trace.Files() {
		open := func() (io.ReadCloser, error) {
			return io.NopCloser(r.content(string(r.root), file.Path, file.Size).Reader()), nil
		}
		if !yield(transfer.Entry{Path: r.root.Join(string(file.Path)), Kind: workspace.File, Size: file.Size, Open: open}, err) {
			return
		}
	}
}

func (r *run) content(writer string, p workspace.Path, size int64) content.File {
	return content.File{Writer: writer, Path: p, Size: size, Board: r.Trace.IsBoard(p)}
}
