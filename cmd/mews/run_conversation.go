package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/workspace"
)

// A conversation outlives its run, and its model still knows what it read and counts on what it wrote. So each has
// a record under the home, which names its last transaction, and a run that resumes it takes that transaction over.
// One that has work stays among the open transactions. Of any other, the reads are shelved beside the record.

// conversationsLast is how long a conversation's record and reads are kept.
const conversationsLast = 30 * 24 * time.Hour

func (a *attempt) home() string          { return filepath.Dir(filepath.Dir(a.berth.dir)) }
func (a *attempt) conversations() string { return filepath.Join(a.home(), "conversations") }

// takeUp is for [harness.Launch.Conversation].
func (a *attempt) takeUp(ctx context.Context, task *repair.Task, id string, resumed bool) (notes string, _ error) {
	tx := a.mount.Txn()
	cluster, err := tx.Proxy().Cluster()
	if err = cmp.Or(err, os.MkdirAll(a.conversations(), 0o700)); err != nil {
		return "", err
	}
	name := filepath.Join(a.conversations(), digest(16, cluster, a.harness.Name, id))
	if a.records[name] != nil { // the user has gone back to one of this run's
		return name + ".notes", nil
	}
	record, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	} else if syscall.Flock(int(record.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return "", errors.Join(errors.New("another run has this conversation; wait for that to end"), record.Close())
	}
	if err := a.takeOver(ctx, task, record, resumed); err != nil {
		return "", errors.Join(err, record.Close())
	}
	a.records[name] = record
	return name + ".notes", writeRecord(record, a.mount.Txn().ID())
}

func (a *attempt) takeOver(ctx context.Context, task *repair.Task, record *os.File, resumed bool) error {
	text, err := io.ReadAll(record)
	if err != nil {
		return err
	}
	id, err := workspace.ParseTxnID(strings.TrimSpace(string(text)))
	if err != nil && !resumed {
		return nil
	}
	a.resumed = true
	if err := a.carryOn(ctx, task, id); err != nil && !a.resumeAnyway {
		return fmt.Errorf("%s was stopped, because its model could overwrite changes that it has not seen: %v. Start a new conversation, or give --resume-anyway", a.harness.Name, err) //nolint:errorlint // its kind is not the run's
	} else if err != nil {
		task.Warn("this conversation has been resumed in a tree that may have changed, and may lack your own earlier changes. Read each file again before you rely on it.")
	}
	return nil
}

func (a *attempt) carryOn(ctx context.Context, task *repair.Task, id workspace.TxnID) error {
	for _, dir := range []string{filepath.Join(a.home(), "txn"), a.conversations()} {
		earlier, err := a.conn.Resume(ctx, dir, client.Latest(dir, id))
		if errors.Is(err, workspace.NotExist) {
			continue
		} else if err != nil {
			return err
		}
		changes := len(earlier.Changes())
		if err = task.TakeOver(earlier); err == nil && changes > 0 {
			a.notef("mews: carrying on with the %s that this conversation had staged", count(changes, "change"))
			task.Warn("your last run ended before its work had landed. That work is here, but a command or a subagent that was running then may have done only a part of its own.")
		}
		return errors.Join(err, earlier.Close())
	}
	return errors.New("there is no record of what this conversation has read and written. It began elsewhere, is a fork, is too old, or had its transaction ended by hand")
}

func writeRecord(record *os.File, id workspace.TxnID) error {
	_, err := record.WriteAt([]byte(id.String()+"\n"), 0)
	return cmp.Or(err, record.Sync())
}

// shelve comes once the mount has closed, and before a transaction that has no work is discarded.
func (a *attempt) shelve() {
	tx := a.mount.Txn()
	if len(a.records) == 0 || tx.Ended() {
		return
	}
	var err error
	if len(tx.Changes()) == 0 {
		err = tx.Proxy().Shelve(a.conversations())
	}
	for _, record := range a.records {
		err = cmp.Or(err, writeRecord(record, tx.ID()))
	}
	if err != nil {
		a.notef("mews: this conversation cannot be resumed: %v", err)
	}
}

// releaseRecords also removes what is too old.
func (a *attempt) releaseRecords() {
	for _, record := range a.records {
		_ = record.Close() // it has been synced
	}
	if len(a.records) == 0 {
		return
	}
	entries, _ := os.ReadDir(a.conversations())
	for _, e := range entries {
		// Notes last as long as their record does.
		info, err := os.Stat(filepath.Join(a.conversations(), strings.TrimSuffix(e.Name(), ".notes")))
		if errors.Is(err, os.ErrNotExist) || err == nil && time.Since(info.ModTime()) > conversationsLast {
			_ = os.Remove(filepath.Join(a.conversations(), e.Name())) // or the next run will
		}
	}
}

// forgetConversations is for a task that starts again from nothing. The records would lead to the new attempt's work.
func (r *runner) forgetConversations() {
	for name := range r.records {
		_ = os.Remove(name) // or it has gone already
	}
}
