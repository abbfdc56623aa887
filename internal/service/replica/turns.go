package replica

import (
	"context"
	"time"

	"github.com/kestrel-works/mews/internal/service/admission"
)

// turns lets as many work at once as it has room for. The others wait, in order of arrival.
type turns chan struct{}

// of is the turns that ctx's work must take. Work that is held to its identity's share needs none.
func (t turns) of(ctx context.Context) turns {
	if admission.Rests(ctx) {
		return nil
	}
	return t
}

func (t turns) take(ctx context.Context) error {
	if t == nil {
		return ctx.Err()
	}
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turns) release() {
	if t != nil {
		<-t
	}
}

// A pacer is for work that is nearly always short. Its first slice is free, and each later one needs a turn.
type pacer struct {
	turns turns
	began time.Time // this slice
	held  bool
}

// step is called between pieces of the work. It fails once the caller has gone.
func (p *pacer) step(ctx context.Context) error {
	const slice = 100 * time.Millisecond
	if time.Since(p.began) < slice {
		return ctx.Err()
	}
	p.rest()
	err := p.turns.take(ctx)
	p.began, p.held = time.Now(), err == nil
	return err
}

// rest gives up the turn, if it has one.
func (p *pacer) rest() {
	if p.held {
		p.held = false
		p.turns.release()
	}
}
