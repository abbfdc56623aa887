package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/kestrel-works/mews/internal/verify/bench/content"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
)

// A phase is a part of a run.
type phase = int32

const (
	warming phase = iota
	measuring
	ending
)

// A tally counts what ended while the run was measuring, and wrong answers whenever they came.
type tally struct {
	tasks, aborts, wrong  int64
	reads, lists, commits *hdrhistogram.Histogram // in microseconds
}

func newTally() tally {
	histogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }
	return tally{reads: histogram(), lists: histogram(), commits: histogram()}
}

func (t *tally) add(u tally) {
	t.tasks, t.aborts, t.wrong = t.tasks+u.tasks, t.aborts+u.aborts, t.wrong+u.wrong
	t.reads.Merge(u.reads)
	t.lists.Merge(u.lists)
	t.commits.Merge(u.commits)
}

// A worker lands one task after another, with one request under way at a time.
type worker struct {
	id       int
	store    store
	tree     *tree
	phase    *atomic.Int32
	attempts int
	tally
}

func (w *worker) run(ctx context.Context) error {
	for task, err := range w.tree.Tasks(w.id) {
		if err == nil {
			err = w.land(ctx, task)
		}
		if err != nil || w.phase.Load() == ending {
			return err
		}
	}
	return nil
}

func (w *worker) land(ctx context.Context, task trace.Task) error {
	for w.phase.Load() != ending {
		switch err := w.attempt(ctx, task); {
		case err == nil:
			w.count(&w.tasks)
			return nil
		case errors.Is(err, errAborted):
			w.count(&w.aborts)
		default:
			return err
		}
	}
	return nil
}

func (w *worker) attempt(ctx context.Context, task trace.Task) error {
	tx, err := w.store.begin(ctx, w.id)
	if err != nil {
		return fmt.Errorf("begin: %w", err)
	}
	w.attempts++
	writer := fmt.Sprintf("worker %d, attempt %d", w.id, w.attempts)
	var writes []write
	for _, step := range task.Steps {
		if err := w.look(tx, step); err != nil {
			return fmt.Errorf("%s %s: %w", step.Op, step.Path, err)
		}
		if step.Op == trace.Edit {
			writes = append(writes, write{step.Path, content.File{Writer: writer, Path: step.Path, Size: step.Size}.Bytes()})
		}
	}
	start := time.Now()
	if err := tx.commit(writes); err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	w.record(w.commits, start)
	w.tree.apply(writes)
	return nil
}

// look makes a step's one request, and checks the answer.
func (w *worker) look(tx txn, step trace.Step) error {
	start, right := time.Now(), false
	if step.Op == trace.List {
		names, err := tx.list(step.Path)
		if err != nil {
			return err
		}
		w.record(w.lists, start)
		right = w.tree.lists(step.Path, names)
	} else {
		data, err := tx.read(step.Path)
		if err != nil {
			return err
		}
		w.record(w.reads, start)
		right = w.tree.holds(step.Path, data)
	}
	if !right {
		w.wrong++
	}
	return nil
}

func (w *worker) count(n *int64) {
	if w.phase.Load() == measuring {
		*n++
	}
}

func (w *worker) record(h *hdrhistogram.Histogram, start time.Time) {
	if w.phase.Load() == measuring {
		_ = h.RecordValue(time.Since(start).Microseconds()) // no request takes an hour
	}
}
