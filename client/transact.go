package client

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// maxAttempts stops work that can never land, if its context does not.
const maxAttempts = 1000

// Transact runs fn in a transaction and commits it. After an abort, or once the
// snapshot has expired, it runs fn again in a new one, so fn should have no effects
// outside tx. If fn fails, nothing is committed and its error is returned. If it
// changes nothing there is no commit, and so no abort.
//
// An error of the kind Unknown is returned as it is, since the work may have landed.
func (c *Client) Transact(ctx context.Context, fn func(ctx context.Context, tx *Txn) error) error {
	for attempt := 1; ; attempt++ {
		err := c.attempt(ctx, fn)
		if !worthRedoing(err) || attempt == maxAttempts {
			return err
		}
		// The pause parts rivals that would otherwise keep meeting.
		if stop := sleep(ctx, jitter(time.Millisecond<<min(attempt, 7))); stop != nil {
			return causedError{err, stop}
		}
	}
}

func (c *Client) attempt(ctx context.Context, fn func(context.Context, *Txn) error) error {
	tx, err := c.Begin(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Discard() }() // only a kept transaction can fail to end
	if err := fn(ctx, tx); err != nil {
		return err
	}
	tx.mu.Lock()
	changed := tx.draft.len() > 0
	tx.mu.Unlock()
	if changed {
		_, err = tx.Commit("")
	}
	return err
}

func worthRedoing(err error) bool {
	return !errors.Is(err, workspace.Unknown) &&
		(errors.Is(err, workspace.Conflicted) || errors.Is(err, workspace.Fenced) || errors.Is(err, workspace.Expired))
}
