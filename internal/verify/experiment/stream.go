package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/bench/content"
	"github.com/kestrel-works/mews/internal/verify/workload"
	"github.com/kestrel-works/mews/workspace"
)

// steadily starts call so many times a second, however long each takes, until
// ctx ends. Those under way then finish.
func steadily(ctx context.Context, perSecond float64, call func(ctx context.Context, i int)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for i, start := 0, time.Now(); workload.Sleep(ctx, time.Until(start.Add(time.Duration(float64(i)/perSecond*1e9)))); i++ {
		calls.Go(func() { call(context.WithoutCancel(ctx), i) })
	}
}

// A stopwatch times calls from many goroutines.
type stopwatch struct {
	mu  sync.Mutex
	lap lap
}

// A lap is some calls: how long each took, and how many failed.
type lap struct {
	took   []time.Duration
	failed int
	first  error
}

func (s *stopwatch) note(start time.Time, err error) { s.add(time.Since(start), err) }

func (s *stopwatch) add(took time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lap.took = append(s.lap.took, took); err != nil {
		s.lap.failed, s.lap.first = s.lap.failed+1, cmp.Or(s.lap.first, err)
	}
}

// take returns the calls since the last take.
func (s *stopwatch) take() (l lap) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l, s.lap = s.lap, lap{}
	slices.Sort(l.took)
	return l
}

func (l lap) ms(quantile float64) float64 {
	if len(l.took) == 0 {
		return 0
	}
	return l.took[int(quantile*float64(len(l.took)-1))].Seconds() * 1000
}

func (l lap) String() string {
	s := fmt.Sprintf("%d calls, p50 %.2f p99 %.2f max %.0f ms", len(l.took), l.ms(0.5), l.ms(0.99), l.ms(1))
	if l.failed > 0 {
		s += fmt.Sprintf(", %d FAILED (%.100v)", l.failed, l.first)
	}
	return s
}

// commit times only the commit of what stage does, but counts any failure.
func commit(ctx context.Context, c *client.Client, watch *stopwatch, stage func(*client.Txn) error) {
	tx, err := c.Begin(ctx)
	if err == nil {
		err = stage(tx)
	}
	start := time.Now()
	if err == nil {
		_, err = tx.Commit("")
	}
	watch.note(start, err)
}

// text is content that compresses as source code does.
func text(writer, path string, size int64) content.File {
	return content.File{Writer: writer, Path: workspace.Path(path), Size: size}
}

// load imports the files numbered from first, and below end.
func load(ctx context.Context, c *client.Client, name func(int) string, first, end int, size int64) error {
	_, err := transfer.Load(ctx, c, func(yield func(transfer.Entry, error) bool) {
		for i := first; i < end; i++ {
			file := text("load", name(i), size)
			open := func() (io.ReadCloser, error) { return io.NopCloser(file.Reader()), nil }
			if !yield(transfer.Entry{Path: file.Path, Kind: workspace.File, Size: size, Open: open}, nil) {
				return
			}
		}
	}, transfer.Options{})
	return err
}
