package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A file command works in the transaction that MEWS_TXN names, which is kept on
// disk between commands. Without one, it is a transaction of its own.

// stateDir is where open transactions are kept.
func (a *app) stateDir() (string, error) {
	home := a.home
	if home == "" {
		user, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("set MEWS_HOME to a directory for open transactions: %w", err)
		}
		home = filepath.Join(user, ".mews")
	}
	return filepath.Join(home, "txn"), nil
}

func (a *app) txnID() (workspace.TxnID, error) {
	if a.txn == "" {
		return workspace.TxnID{}, usagef("no transaction: start one with\n  export MEWS_TXN=$(mews begin)")
	}
	if a.txn == failedBegin {
		return workspace.TxnID{}, workspace.Errorf(workspace.Invalid, `no transaction is open, because "mews begin" failed; begin again, or unset MEWS_TXN`)
	}
	return workspace.ParseTxnID(a.txn)
}

// inTxn calls fn with the transaction that the user named.
func (a *app) inTxn(ctx context.Context, fn func(*client.Client, *client.Txn) error) error {
	id, err := a.txnID()
	if err != nil {
		return err
	}
	dir, err := a.stateDir()
	if err != nil {
		return err
	}
	c, err := a.client()
	if err != nil {
		return err
	}
	tx, err := c.Resume(ctx, dir, id)
	if err != nil {
		return err
	}
	defer tx.Close()
	if a.command != "" {
		tx = tx.As(a.command).Proxy().Telling(a.listener)
	}
	err = fn(c, tx)
	if workspace.KindOf(err) == workspace.Invalid && tx.Ended() && client.Successor(dir, tx.ID()) != tx.ID() {
		return workspace.Errorf(workspace.Unavailable, "a retry came between, so run this command again (%v)", err)
	}
	return err
}

// view calls fn, which only reads, once.
func (a *app) view(ctx context.Context, fn func(*client.Client, *client.Txn) error) error {
	if a.txn != "" && a.at == "" {
		return a.inTxn(ctx, fn)
	}
	c, err := a.client()
	if err != nil {
		return err
	}
	var tx *client.Txn
	if a.at != "" {
		tx, err = a.past(ctx, c)
	} else {
		tx, err = c.Begin(ctx)
	}
	if err != nil {
		return err
	}
	return fn(c, tx)
}

// show is view for a command that prints something of the tree. If all of that has been
// written out, the user has been given it, which is what clears a conflict after a retry.
func (a *app) show(ctx context.Context, print func(*client.Txn) (client.View, error)) error {
	return a.view(ctx, func(_ *client.Client, tx *client.Txn) error {
		shown, err := print(tx)
		if err != nil || shown == (client.View{}) {
			return err
		}
		return a.give(tx, shown)
	})
}

// update stages what fn does. In a transaction of its own it commits too, and calls
// fn again after a conflict: the user has seen nothing of the first try, so that is
// the same as running the command a moment later.
func (a *app) update(ctx context.Context, fn func(*client.Txn) error, opts ...client.TxnOption) error {
	return a.updateWith(ctx, fn, func(c *client.Client, fn func(context.Context, *client.Txn) error) error {
		return c.Transact(ctx, fn, append([]client.TxnOption{client.Plain()}, opts...)...)
	})
}

// updateOnce is update without the second try.
func (a *app) updateOnce(ctx context.Context, fn func(*client.Txn) error) error {
	return a.updateWith(ctx, fn, func(c *client.Client, fn func(context.Context, *client.Txn) error) error {
		tx, err := c.Begin(ctx)
		if err == nil {
			err = fn(ctx, tx)
		}
		if err == nil {
			_, err = tx.Commit("")
		}
		return err
	})
}

func (a *app) updateWith(ctx context.Context, fn func(*client.Txn) error, alone func(*client.Client, func(context.Context, *client.Txn) error) error) (err error) {
	var id workspace.TxnID
	var changed bool
	if a.txn != "" {
		err = a.inTxn(ctx, func(_ *client.Client, tx *client.Txn) error {
			id = tx.ID()
			if err := a.checkFence(id); err != nil {
				return err
			} else if err := fn(tx); err != nil { // perhaps for a retry that has come meanwhile
				return cmp.Or(a.checkFence(id), err)
			}
			return nil
		})
	} else {
		var c *client.Client
		if c, err = a.client(); err != nil {
			return err
		}
		err = alone(c, func(_ context.Context, tx *client.Txn) error {
			err := fn(tx)
			id, changed = tx.ID(), len(tx.Changes()) > 0
			return err
		})
	}
	switch {
	case err != nil:
		return a.reportFailure(id, err)
	case !a.json:
		return nil
	case a.txn != "":
		return a.done(a.reportVerdict(verdict{Txn: id, Outcome: "open"}))
	case !changed: // no commit was sent, so the cluster would call it aborted
		return a.done(a.reportVerdict(verdict{Txn: id, Outcome: "unchanged"}))
	}
	return a.done(a.reportVerdict(verdict{Txn: id, Outcome: "committed"}))
}
