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
)

// Finish completes the record. It asks for every outcome that is unknown and
// the recent ones again, then reads the whole tree through each node. Call it
// once Run has returned and every node is back. It keeps trying until ctx ends.
// Even if it fails, what has been recorded is written out.
func (w *Workload) Finish(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, w.config.Recorder.Flush()) }()

	var asking errgroup.Group
	asking.SetLimit(16)
	for _, id := range w.ledger.all() {
		a := w.newAgent("")
		asking.Go(func() error { return a.persist(ctx, func() error { return a.ask(ctx, id) }) })
	}
	if err := asking.Wait(); err != nil {
		return fmt.Errorf("settling outcomes: %w", err)
	}

	var auditing errgroup.Group
	for _, node := range append(slices.Sorted(maps.Keys(w.config.Nodes)), "") {
		a := w.newAgent(node)
		auditing.Go(func() error { return a.persist(ctx, func() error { return a.audit(ctx) }) })
	}
	if err := auditing.Wait(); err != nil {
		return fmt.Errorf("reading the whole tree: %w", err)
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

func (a *agent) audit(ctx context.Context) error {
	s := a.begin(ctx)
	for _, item := range s.walk(history.Audit, a.config.Root).Items {
		if item.Kind != history.Dir {
			s.read(item.Path)
			s.stat(item.Path)
		}
	}
	s.end()
	return s.err
}
