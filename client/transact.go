package client

import (
	"context"
	"errors"

	"github.com/kestrel-works/mews/workspace"
)

// maxAttempts stops work that can never land, if its context does not.
const maxAttempts = 1000

// Transact runs fn in a transaction and commits it. After an abort, or once the
// snapshot has expired, it runs fn again in a new one, so fn should have no effects
// outside tx. If fn fails before it is doomed, nothing is committed and its error is returned. If it
// changes nothing there is no commit, and so no abort.
//
// Unless told to be [Plain], it outwaits the reservations of older tasks, follows, cancels fn's context as soon as the transaction
// is doomed, and reserves what a task relies on once it keeps losing. Calls on tx work
// even then. Work that is known only to read should use [Client.Begin] instead.
//
// An error of the kind Unknown is returned as it is, since the work may have landed.
// A commit that makes no progress for the client's timeout is not tried again: it fails as Unavailable.
func (c *Client) Transact(ctx context.Context, fn func(ctx context.Context, tx *Txn) error, opts ...TxnOption) error {
	tx, err := c.Begin(ctx, append([]TxnOption{Follow()}, opts...)...)
	for attempt := 1; err == nil; attempt++ {
		err = tx.attempt(fn)
		if abort, ok := errors.AsType[*workspace.AbortError](err); ok && abort.TimedOut != "" {
			return workspace.Errorf(workspace.Unavailable, "it made no progress within the timeout, and nothing has changed: %s", abort.TimedOut).During("commit")
		} else if !worthRedoing(err) || attempt == maxAttempts {
			break
		}
		tx, err = tx.Restart()
	}
	return err
}

func (t *Txn) attempt(fn func(context.Context, *Txn) error) error {
	defer func() { _ = t.Discard() }() // only a kept transaction can fail to end
	ctx, cancel := t.ctx, context.CancelFunc(func() {})
	if !t.draft.Task.Plain {
		ctx, cancel = t.UntilDoomed()
	} else if t.draft.Task.Reserves() {
		t.Doomed() // only a task that listens can hold anything
	}
	defer cancel()
	// A cancellation comes back in many forms, such as a command that was killed. So once doomed, any error is taken for one.
	if err := fn(ctx, t); err != nil && ctx.Err() != nil && t.ctx.Err() == nil && !errors.Is(err, workspace.Unknown) && !t.Ended() {
		return context.Cause(ctx)
	} else if err != nil {
		return err
	}
	t.mu.Lock()
	changed := t.draft.Len() > 0
	t.mu.Unlock()
	for changed {
		if _, err := t.Commit(""); !errors.Is(err, workspace.Reserved) || t.ctx.Err() != nil || t.draft.Task.Plain {
			return err
		}
	}
	return nil
}

func worthRedoing(err error) bool {
	return !errors.Is(err, workspace.Unknown) &&
		(errors.Is(err, workspace.Conflicted) || errors.Is(err, workspace.Fenced) || errors.Is(err, workspace.Expired))
}
