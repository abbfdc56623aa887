package main

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// drive plays the tree's tasks on a loaded store: a warm-up, and with no pause, the measured window.
func drive(ctx context.Context, o options, name string, st store, t *tree) (result, error) {
	var now atomic.Int32
	group, playing := errgroup.WithContext(ctx)
	workers := make([]*worker, o.workers)
	for i := range workers {
		workers[i] = &worker{id: i, store: st, tree: t, phase: &now, tally: newTally()}
		group.Go(func() error { return workers[i].run(playing) })
	}

	var used usage
	group.Go(func() (err error) {
		defer now.Store(ending)
		if err := sleep(playing, o.warmup); err != nil {
			return err
		}
		if o.profile != "" {
			group.Go(func() error { return profile(playing, o, name, st) })
		}
		used, err = measure(playing, o.duration, &now)
		return err
	})
	if err := group.Wait(); err != nil {
		return result{}, err
	}

	total := newTally()
	for _, w := range workers {
		total.add(w.tally)
	}
	if total.tasks == 0 {
		return result{}, errors.New("no task landed; give a longer --duration")
	}
	r := newResult(o, total, used)
	var err error
	r.Setup, err = st.describe(ctx)
	return r, err
}

// measure opens the window, and says what was used until it closed.
func measure(ctx context.Context, d time.Duration, now *atomic.Int32) (usage, error) {
	before, err := readUsage()
	if err != nil {
		return usage{}, err
	}
	now.Store(measuring)
	if err := sleep(ctx, d); err != nil {
		return usage{}, err
	}
	after, err := readUsage()
	now.Store(ending)
	return after.since(before), err
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
