package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client/internal/journal"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// BeginIn is like [Client.Begin], but keeps the transaction in a file under
// stateDir, so that it outlives this process and others can [Client.Resume] it.
// Every read and change is on disk before its call returns. The file goes once the
// transaction commits or is discarded, and stays after an abort.
func (c *Client) BeginIn(ctx context.Context, stateDir string, opts ...TxnOption) (*Txn, error) {
	t, err := c.begin(ctx, newTask(opts))
	if err == nil {
		err = failed("begin", workspace.Root, t.keep(stateDir, txn.Edit{}))
	}
	if err != nil {
		return nil, err
	}
	t.keepRenewing()
	return t, nil
}

// keep gives a transaction that nobody else has yet a journal, which starts with first.
func (t *Txn) keep(stateDir string, first txn.Edit) (err error) {
	if t.journal, err = journal.Create(journalPath(stateDir, t.id), t.draft.Snapshot); err != nil {
		return err
	}
	task := t.draft.Task
	first.Task, first.Renewed = &task, t.draft.Renewed
	if err = t.locked(func() error { return t.record(first) }); err != nil {
		return errors.Join(err, t.journal.Remove())
	}
	t.journal.Lazy = t.attached.Load()
	return nil
}

// Resume joins a transaction that [Client.BeginIn] started in stateDir. Any number
// of processes may work in it at once, and each sees what the others have staged.
//
// If the transaction was mounted, and another has since taken its place there, that is the one that it joins.
func (c *Client) Resume(ctx context.Context, stateDir string, id workspace.TxnID) (*Txn, error) {
	t, err := c.resume(ctx, stateDir, id)
	if err == nil {
		return t, nil
	} else if last := lastSuccessor(stateDir, id); last != id {
		if t, err = c.resume(ctx, stateDir, last); err == nil && slices.Contains(t.draft.Task.Aliases, id) {
			return t, nil
		} else if err == nil {
			t.Close()
		}
		err = workspace.Errorf(workspace.NotExist, "transaction %s has been retried; its work is now in %s, so carry on there", id, last)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = workspace.Errorf(workspace.NotExist,
			"no transaction %s is open in %s; it has ended or began elsewhere, so ask for its outcome or begin a new one", id, stateDir)
	}
	return nil, failed("resume", workspace.Root, err)
}

func (c *Client) resume(ctx context.Context, stateDir string, id workspace.TxnID) (*Txn, error) {
	t, err := c.load(ctx, stateDir, id)
	if err == nil {
		t.renewIfDue()
		t.keepRenewing()
	}
	return t, err
}

// load asks the cluster nothing.
func (c *Client) load(ctx context.Context, stateDir string, id workspace.TxnID) (*Txn, error) {
	j, snapshot, err := journal.Open(journalPath(stateDir, id))
	if err != nil {
		return nil, err
	}
	t := c.newTxn(ctx, id, snapshot, c.anyNode())
	j.GiveUp = t.tiredOfWaiting
	t.journal, t.command = j, CommandName(strings.Join(append([]string{filepath.Base(os.Args[0])}, os.Args[1:]...), " "))
	if err := t.locked(func() error { return nil }); err != nil {
		t.Close()
		return nil, err
	}
	t.cluster = t.draft.Task.Cluster
	return t, nil
}

// Close stops listening for [Txn.Doomed] and advancing by itself, and lets go of a kept transaction without ending it.
func (t *Txn) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stopRenewing()
	if t.ear.close(); t.journal == nil {
		return nil
	}
	return failed("close", workspace.Root, t.journal.Close())
}

func journalPath(stateDir string, id workspace.TxnID) string {
	return filepath.Join(stateDir, id.String()+".txn")
}

// successorPath is a symbolic link whose target is the ID of the transaction that took over from id.
// Once it is there, id has ended, whatever its journal says.
func successorPath(stateDir string, id workspace.TxnID) string {
	return filepath.Join(stateDir, id.String()+".next")
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// lastSuccessor is where the work of a transaction went, or that transaction if it went nowhere.
func lastSuccessor(stateDir string, id workspace.TxnID) workspace.TxnID {
	for {
		target, _ := os.Readlink(successorPath(stateDir, id))
		next, err := workspace.ParseTxnID(target)
		if err != nil || next.Compare(id) <= 0 {
			return id
		}
		id = next
	}
}
