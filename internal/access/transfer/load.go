package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A load holds at most committers+1 batches, and the buffers of its uploaders.
const (
	committers = 8
	uploaders  = 16

	// A batch is one commit. It closes at whichever bound it reaches first.
	batchEntries = 1000
	batchWeight  = 4 << 20
	batchBytes   = 64 << 20 // chunks included, so that an interruption wastes little
)

// Load makes the tree hold every entry of src, and removes nothing. It writes only
// what differs from what is there, so running it again resumes it. Before it loads
// a sizeable tree it cuts shards for it. It ranges over src twice.
func Load(ctx context.Context, c *client.Client, src Source, opts Options) (Summary, error) {
	var plan Plan
	for e, err := range src {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return Summary{}, err
		}
		if e.Problem == nil {
			plan.Add(e)
		}
	}
	cuts, err := cut(ctx, c, &plan, opts)
	if err != nil {
		return Summary{}, fmt.Errorf("cut shards: %w", err)
	}

	l := &loader{
		client: c, onLeftOut: opts.LeftOut, precondition: opts.Precondition,
		uploads: make(chan struct{}, uploaders), summary: Summary{Cuts: int64(cuts)},
		meter: startMeter(opts.Progress, "importing", plan.Files, plan.Bytes),
	}
	defer l.meter.stop()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(committers + 1)
	group.Go(func() error {
		return l.divide(ctx, src, func(b batch) { group.Go(func() error { return l.land(ctx, b) }) })
	})
	err = group.Wait()
	return l.summary, err
}

// cut passes over directories that exist. An earlier load has cut for those, and
// a tree that has changed a little since would otherwise add a second set of shards.
func cut(ctx context.Context, c *client.Client, plan *Plan, opts Options) (cuts int, _ error) {
	status, err := c.Status(ctx)
	if errors.Is(err, workspace.Denied) {
		return 0, nil // only an admin may cut, and shards that grow are split anyway
	} else if err != nil {
		return 0, err
	}
	tx, err := c.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer tx.Close()
	var dirs []string
	for _, dir := range plan.Cuts(len(status.Nodes)) {
		switch _, err := tx.Lstat(string(dir)); {
		case errors.Is(err, fs.ErrNotExist):
			dirs = append(dirs, string(dir))
		case err != nil && !isUnfit(err):
			return 0, err
		}
	}
	// Few, so that each call ends well within the client's timeout. But each also surveys every node.
	perCall := max(16, len(status.Nodes)/4)
	if len(dirs) > perCall && opts.Progress != nil {
		fmt.Fprintf(opts.Progress, "cutting %d shards\n", len(dirs))
	}
	for some := range slices.Chunk(dirs, perCall) {
		if err := c.Cut(ctx, some...); err != nil {
			// Cutting ahead only saves time. If the cluster is down and not just busy, the first batch will say so.
			if ctx.Err() == nil && opts.Progress != nil {
				fmt.Fprintf(opts.Progress, "leaving the cluster to split shards as they grow: %v\n", err)
			}
			return cuts, ctx.Err()
		}
		cuts += len(some)
	}
	return cuts, nil
}

type loader struct {
	client       *client.Client
	meter        *meter
	onLeftOut    func(workspace.Path, error)
	precondition func(*client.Txn) error
	uploads      chan struct{} // holds a token for each large file under way

	mu      sync.Mutex
	summary Summary
	written int64 // the bytes of the files that have landed, and were not there before
}

// divide hands the entries of src to land, a batch at a time.
func (l *loader) divide(ctx context.Context, src Source, land func(batch)) error {
	var b batch
	var weight, bytes int64
	for e, err := range src {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		b = append(b, item{Entry: e})
		weight, bytes = weight+e.weight(), bytes+e.Size
		if len(b) == batchEntries || weight >= batchWeight || bytes >= l.bytesPerBatch() {
			land(b)
			b, weight, bytes = nil, 0, 0
		}
	}
	if len(b) > 0 {
		land(b)
	}
	return nil
}

// bytesPerBatch starts small, and grows with what has landed. So a load that is
// stopped, as by a quota, has landed a good share of what it sent, and the next gets further.
func (l *loader) bytesPerBatch() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(max(l.written/(2*committers), batchWeight), batchBytes)
}

// account adds a batch that has landed to the summary.
func (l *loader) account(b batch, wrote bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if wrote {
		l.summary.Commits++
	}
	for _, it := range b {
		switch problem := cmp.Or(it.Problem, it.refusal); {
		case problem != nil && l.onLeftOut == nil:
			return fmt.Errorf("load %s: %w", it.Path, problem)
		case problem != nil:
			l.summary.LeftOut++
			l.onLeftOut(it.Path, problem)
		case it.Kind != workspace.Dir:
			l.summary.Files++
			if it.Kind == workspace.File {
				l.summary.Bytes += int64(it.content.Len())
			}
			if !it.staged {
				l.summary.Unchanged++
			} else {
				l.written += it.Size
			}
		}
	}
	l.meter.files.Store(l.summary.Files)
	return nil
}
