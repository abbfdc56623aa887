package node

import (
	"context"
	"sync"
)

// workers run short tasks on goroutines that have run others, since growing a new one's stack would cost more than most tasks do.
type workers struct {
	ctx     context.Context
	running *sync.WaitGroup
	tasks   chan func()
	// idle has a place for each goroutine that may stay.
	idle chan struct{}
}

func newWorkers(ctx context.Context, running *sync.WaitGroup) *workers {
	return &workers{ctx, running, make(chan func()), make(chan struct{}, 128)}
}

// Go never waits.
func (w *workers) Go(task func()) {
	select {
	case w.tasks <- task:
	default:
		w.running.Go(func() { w.work(task) })
	}
}

func (w *workers) work(task func()) {
	for {
		task()
		select {
		case w.idle <- struct{}{}:
		default:
			return
		}
		select {
		case task = <-w.tasks:
			<-w.idle
		case <-w.ctx.Done():
			return
		}
	}
}
