package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-works/mews/client/internal/journal"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// BeginIn is like [Client.Begin], but keeps the transaction in a file under
// stateDir, so that it outlives this process and others can [Client.Resume] it.
// Every read and change is on disk before its call returns. The file goes once the
// transaction commits or is discarded, and stays after an abort.
func (c *Client) BeginIn(ctx context.Context, stateDir string, opts ...TxnOption) (*Txn, error) {
	t, err := c.Begin(ctx, opts...)
	if err == nil {
		err = failed("begin", workspace.Root, t.keep(stateDir, txn.Edit{}))
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

// keep gives a transaction that nobody else has yet a journal, which starts with first.
func (t *Txn) keep(stateDir string, first txn.Edit) (err error) {
	if t.journal, err = journal.Create(journalPath(stateDir, t.id), t.draft.Snapshot); err != nil {
		return err
	}
	task := t.draft.Task
	first.Task = &task
	if err = t.locked(func() error { return t.record(first) }); err != nil {
		return errors.Join(err, t.journal.Remove())
	}
	return nil
}

// Resume joins a transaction that [Client.BeginIn] started in stateDir. Any number
// of processes may work in it at once, and each sees what the others have staged.
func (c *Client) Resume(ctx context.Context, stateDir string, id workspace.TxnID) (*Txn, error) {
	j, snapshot, err := journal.Open(journalPath(stateDir, id))
	if errors.Is(err, fs.ErrNotExist) {
		err = notOpen(stateDir, id)
	}
	if err != nil {
		return nil, failed("resume", workspace.Root, err)
	}
	t := c.newTxn(ctx, id, snapshot, c.anyNode())
	t.journal = j
	if err := t.locked(func() error { return nil }); err != nil {
		t.Close()
		return nil, failed("resume", workspace.Root, err)
	}
	return t, nil
}

// Close stops listening for [Txn.Doomed], and lets go of a kept transaction without ending it.
func (t *Txn) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ear.close(); t.journal == nil {
		return nil
	}
	return failed("close", workspace.Root, t.journal.Close())
}

func journalPath(stateDir string, id workspace.TxnID) string {
	return filepath.Join(stateDir, id.String()+".txn")
}

// successorPath is a symbolic link whose target is the ID of the transaction that took over from id.
func successorPath(stateDir string, id workspace.TxnID) string {
	return filepath.Join(stateDir, id.String()+".next")
}

// notOpen says where the work of a transaction that has no journal went, if it went anywhere.
func notOpen(stateDir string, id workspace.TxnID) error {
	last := id
	for {
		target, _ := os.Readlink(successorPath(stateDir, last))
		next, err := workspace.ParseTxnID(target)
		if err != nil || next.Compare(last) <= 0 {
			break
		}
		last = next
	}
	if last != id {
		return workspace.Errorf(workspace.NotExist, "transaction %s has been retried; its work is now in %s, so carry on there", id, last)
	}
	return workspace.Errorf(workspace.NotExist,
		"no transaction %s is open in %s; it has ended or began elsewhere, so ask for its outcome or begin a new one", id, stateDir)
}
