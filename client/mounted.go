package client

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/kestrel-works/mews/client/internal/attach"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A kept transaction may be mounted by another handle, in any process. Package attach says how the two keep in step.

// An Attachment is a proxy's claim on a kept transaction.
type Attachment = attach.Attachment

// A MountRequest is what another handle wants of the attached one's owner.
type MountRequest = attach.Request

// The requests.
const (
	MountSync, MountHold, MountCommit, MountRetry = attach.Sync, attach.Hold, attach.Commit, attach.Retry
)

// Attach makes this handle the one that every other keeps in step with, in whatever process: see package attach.
// What it does from now on outlives the process, but outlives the machine only up to the last [Proxy.Sync] or Commit.
func (x Proxy) Attach() (*Attachment, error) {
	t := x.tx
	if t.journal == nil {
		return nil, workspace.Errorf(workspace.Invalid, "only a transaction that is kept on disk can be mounted; begin it with BeginIn")
	}
	if _, err := t.checkOlderMount(); err != nil {
		return nil, err
	}
	a, err := t.mountPlace().Claim()
	if err != nil {
		return nil, err
	} else if err := t.locked(t.recoverAbandoned); err != nil {
		a.Close()
		return nil, err
	}
	t.attached.Store(true)
	x.Foreign() // from now on
	t.mu.Lock()
	defer t.mu.Unlock()
	t.journal.Lazy = true
	return a, nil
}

// Mounted reports whether the transaction is mounted just now.
func (x Proxy) Mounted() bool { return x.tx.journal != nil && x.tx.mountPlace().Claimed() }

// HasAgent reports whether the transaction is mounted for an agent just now. What is printed may then never reach the model, and must clear no conflict.
func (x Proxy) HasAgent() bool { return x.tx.journal != nil && x.tx.mountPlace().HasAgent() }

func (t *Txn) mountPlace() attach.Place { return attach.PlaceOf(t.journal.Dir(), t.mountID()) }

// withMount calls fn once the mount, if there is one, has carried out a request. It needs no lock to be held.
// The handle that fn is given asks the mount for nothing more.
func (t *Txn) withMount(r attach.Request, fn func(*Txn) error) error {
	if t.journal == nil || t.attached.Load() || t.inTurn {
		return fn(t)
	}
	place := t.mountPlace()
	return place.Ask(t.ctx, t.client.timeout, r, func(mounted bool) error {
		if !mounted {
			// An older mount finds what is staged by itself, and only a commit needs its word.
			if running, err := t.checkOlderMount(); err != nil && (!running || r == attach.Commit) && !t.Ended() {
				return err
			}
			if err := t.locked(func() error {
				if len(t.draft.Writing) == 0 && !t.hasProvisional() {
					return nil
				} else if !place.Claimed() {
					return t.recoverAbandoned()
				} else if r == attach.Sync {
					return nil
				}
				return workspace.Errorf(workspace.Unavailable, "the transaction has just been mounted; try again")
			}); err != nil && !t.Ended() {
				return err
			}
		}
		turn := *t
		turn.inTurn = true
		return fn(&turn)
	})
}

const killedWhileOpen = "it may be half written: the mount was killed while it was open"

func (t *Txn) checkOlderMount() (running bool, _ error) {
	return t.mountPlace().CheckOlder(func(name string) error { return t.Proxy().Taint(name, errors.New(killedWhileOpen)) })
}

// tiredOfWaiting is for the journal's lock. A mount never is, and anyone allows for a slow disk.
func (t *Txn) tiredOfWaiting(idle time.Duration) bool {
	return !t.attached.Load() && idle > 5*time.Second && (idle > t.client.timeout || t.ctx.Err() != nil)
}

// syncMount comes before each operation that reads.
func (t *Txn) syncMount() error { return t.withMount(attach.Sync, func(*Txn) error { return nil }) }

// inStep is [Txn.locked] for the first step of an operation.
func (t *Txn) inStep(fn func() error) error {
	if err := t.syncMount(); err != nil {
		return err
	}
	return t.locked(fn)
}

// alone is [Txn.locked] for a step that stages something. No program in a mount changes anything meanwhile.
func (t *Txn) alone(fn func() error) error {
	return t.withMount(attach.Hold, func(t *Txn) error { return t.locked(fn) })
}

// Writing records that the file with this number is being written at p. The root says that it no longer is.
// That comes before the file's changes in the journal, so whatever a crash leaves of those, it leaves this too.
func (x Proxy) Writing(number uint64, p workspace.Path) error {
	t := x.tx
	if err := t.locked(func() error { return t.record(txn.Edit{Writing: map[uint64]workspace.Path{number: p}}) }); err != nil && !t.Ended() {
		return err
	}
	return nil
}

// NewRules is the number for [Proxy.Writing] that no file has. It stands for a change to an ignore file that the mount has yet to apply.
const NewRules = 0

// NoneWriting is for a mount that is ending, and has tainted each file that is unfinished.
func (x Proxy) NoneWriting() error {
	t := x.tx
	return t.locked(func() error {
		if len(t.draft.Writing) == 0 {
			return nil
		}
		return t.record(t.draft.EndWriting())
	})
}

// hasProvisional reports whether there is a mark to go back to. While a commit may have landed, there is not. It needs the lock.
func (t *Txn) hasProvisional() bool {
	return t.draft.Savepoint != nil && (t.draft.Sends == 0 || t.aborted || t.draft.Aborted)
}

// recoverAbandoned follows a mount that has died. It takes back what was provisional, and taints the other files that were being written.
// It needs the lock.
func (t *Txn) recoverAbandoned() error {
	var e txn.Edit
	unfinished := t.draft.Writing
	if t.hasProvisional() {
		e, unfinished = t.draft.RollBack(t.draft.Savepoint.Staged), t.draft.Savepoint.Writing
	} else if len(unfinished) == 0 {
		return nil
	}
	e.Writing = t.draft.EndWriting().Writing
	for number, p := range unfinished {
		cause := killedWhileOpen
		if number == NewRules {
			cause = "the mount was killed before it had applied the ignore rules that changed here, so files may be missing from the work, or in it against them"
		}
		e.Taints = append(e.Taints, txn.Taint{Path: p, Cause: cause})
	}
	return t.record(e)
}

// Sent reports whether the transaction has been sent to commit, and so takes no more changes.
func (x Proxy) Sent() bool {
	x.tx.catchUp()
	x.tx.mu.Lock()
	defer x.tx.mu.Unlock()
	return x.tx.draft.Sends > 0
}

// Staged reports whether the transaction's own changes have put something at p.
func (x Proxy) Staged(p workspace.Path) bool {
	x.tx.mu.Lock()
	defer x.tx.mu.Unlock()
	c := x.tx.draft.Get(p)
	return c != nil && c.Op != Remove && !c.OnlySwaps()
}

// Unanswered is [Proxy.Taint] for the transaction that an ID leads to, if that is mounted. It needs no answer from the cluster.
func (c *Client) Unanswered(ctx context.Context, stateDir string, id workspace.TxnID, cause error) error {
	for {
		last := lastSuccessor(stateDir, id)
		t, err := c.load(ctx, stateDir, last)
		if err == nil {
			if t.mountPlace().Claimed() && t.Proxy().Answers(id) {
				err = t.Proxy().Taint(asError(cause).Path.String(), cause)
			}
			_ = t.Close()
		}
		if err != nil && lastSuccessor(stateDir, id) != last {
			continue // a retry has come between
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
}

// ForeignTaint returns the cause of a taint that another handle has recorded since it was last called, if there is one.
func (x Proxy) ForeignTaint() error {
	x.tx.mu.Lock()
	defer x.tx.mu.Unlock()
	cause := x.tx.foreignTaint
	x.tx.foreignTaint = nil
	return cause
}
