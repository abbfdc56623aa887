package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// Finish completes the record. It asks for every outcome that is unknown and
// the recent ones again, then reads the whole tree through each node. Call it
// once Run has returned and every node is back. It keeps trying until ctx ends.
// Even if it fails, what has been recorded is written out.
func (w *Workload) Finish(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, w.config.Recorder.Flush()) }()

	if err := w.Settle(ctx); err != nil {
		return err
	}
	var auditing errgroup.Group
	for _, node := range append(slices.Sorted(maps.Keys(w.config.Nodes)), "") {
		a, read := w.newAgent(node), map[workspace.Path]bool{}
		auditing.Go(func() error { return a.persist(ctx, func() error { return a.audit(ctx, read) }) })
	}
	if err := auditing.Wait(); err != nil {
		return fmt.Errorf("reading the whole tree: %w", err)
	}
	return nil
}

// Settle learns the outcomes that are unknown, and then asks for the recent ones again.
// Call it as soon as faults have healed: once an outcome is forgotten, a change in it cannot be seen.
func (w *Workload) Settle(ctx context.Context) error {
	if err := w.askAll(ctx, w.ledger.unsettled()); err != nil {
		return err
	}
	return w.askAll(ctx, w.ledger.all())
}

func (w *Workload) askAll(ctx context.Context, ids []workspace.TxnID) error {
	var asking errgroup.Group
	asking.SetLimit(16)
	for _, id := range ids {
		a := w.newAgent("")
		asking.Go(func() error {
			return a.persist(ctx, func() error {
				if err := a.ask(ctx, id); !errors.Is(err, workspace.Forgotten) {
					return err
				}
				return nil // the checker judges whether it was too soon
			})
		})
	}
	if err := asking.Wait(); err != nil {
		return fmt.Errorf("settling outcomes: %w", err)
	}
	return nil
}

func (a *agent) persist(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !a.pause(ctx, time.Second) {
			return err
		}
	}
}

// audit reads the files that are not yet in read. Only an expired snapshot leaves
// any there for the next try, and the checker sees to it that no commit came between.
func (a *agent) audit(ctx context.Context, read map[workspace.Path]bool) error {
	s := a.begin(ctx)
	for _, item := range s.walk(history.Audit, a.config.Root).Items {
		if item.Kind != history.Dir && !read[item.Path] {
			s.read(item.Path)
			s.stat(item.Path)
			read[item.Path] = s.err == nil
		}
	}
	if s.end(); !errors.Is(s.err, workspace.Expired) {
		clear(read)
	}
	return s.err
}
