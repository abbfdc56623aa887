package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/harness"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/workspace"
)

// A conversation outlives its run, and its model still knows what it read and counts on what it wrote. So each has
// a record under the home, which names its last transaction, and a run that resumes it takes that transaction over.
// One that has work stays among the open transactions. Of any other, the reads are shelved beside the record.

// conversationsLast is how long a conversation's record and reads are kept.
const conversationsLast = 30 * 24 * time.Hour

// A record is the file that names a conversation's last transaction, its berth, and the archive of what git held outside the work tree.
// It is locked while a run has that conversation.
type record struct{ *os.File }

func (r record) shelf() string { return r.Name() + ".reads" }

func (r record) subagents() string { return r.Name() + ".subagents" }

func (a *attempt) writeRecord() error { return a.noteIn(a.record, a.mount.Txn().ID()) }

func (a *attempt) noteIn(r record, id workspace.TxnID) error {
	_, err := r.WriteAt(fmt.Appendln(nil, id, filepath.Base(a.berth.dir), filepath.Base(a.git.Archive)), 0)
	return cmp.Or(err, r.Sync())
}

// readRecord returns zeros if there is none.
func readRecord(name string) (id workspace.TxnID, berth, archive string) {
	text, _ := os.ReadFile(name)
	var first string
	_, _ = fmt.Sscanln(string(text), &first, &berth, &archive)
	id, _ = workspace.ParseTxnID(first)
	return id, berth, archive
}

func (a *attempt) home() string          { return filepath.Dir(filepath.Dir(a.berth.dir)) }
func (a *attempt) conversations() string { return filepath.Join(a.home(), "conversations") }

func recordName(home string, cluster any, harness, id string) string {
	return filepath.Join(home, "conversations", digest(16, cluster, harness, id))
}

// lastRun returns the berth of a conversation which the command line names, since the agent and its model both remember the paths there.
// It also returns its task, if the work of that is still kept.
func (r *runner) lastRun(ctx context.Context, tx *client.Txn) (berth string, task workspace.TxnID) {
	state, err := r.stateDir()
	if err != nil || r.harness == nil {
		return "", task
	}
	cluster, _ := tx.Proxy().Cluster() // without it there is no berth either
	for _, arg := range r.command {
		id, berth, _ := readRecord(recordName(filepath.Dir(state), cluster, r.harness.Name, arg[strings.LastIndex(arg, "=")+1:]))
		if berth == "" {
			continue
		} else if earlier, err := r.conn.Resume(ctx, state, client.Latest(state, id)); err == nil {
			earlier.Proxy().StopRenewing()
			task, _ = earlier.Proxy().Task(), earlier.Close() // it has written nothing
		}
		return berth, task
	}
	return "", task
}

// takeUp is for [harness.Launch.Conversation].
func (a *attempt) takeUp(ctx context.Context, task *repair.Task, c harness.Conversation) (notes string, _ error) {
	cluster, err := a.mount.Txn().Proxy().Cluster()
	if err = cmp.Or(err, os.MkdirAll(a.conversations(), 0o700), a.leaveConversation()); err != nil {
		return "", err
	} else if c.Resumed && c.Dir != "" && !strings.Contains(c.Dir+"/", "/"+filepath.Base(a.berth.dir)+"/tree/") {
		return "", fmt.Errorf("%s was stopped, because it would go on with this conversation in %s, which is not in this run's mount. "+
			"Resume it by its ID once no run, and no program that a run has left, is using that place", a.harness.Name, c.Dir)
	}
	file, err := os.OpenFile(recordName(a.home(), cluster, a.harness.Name, c.ID), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	} else if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return "", errors.Join(errors.New("another run has this conversation; wait for that to end"), file.Close())
	}
	if a.unchanged = false; a.leftIn[file.Name()] != a.mount.Txn().ID() { // or else no other's change has come into the mount since the user left it
		if err := a.takeOver(ctx, task, record{file}, c.Resumed); err != nil {
			return "", errors.Join(err, file.Close())
		}
	}
	if err := task.RecallSubagents(record{file}.subagents(), a.unchanged); err != nil {
		return "", errors.Join(err, file.Close())
	}
	if a.record.File != nil { // which until now would have had the work back, if the agent had been stopped
		_ = a.record.Close() // it has been synced
	}
	a.record = record{file}
	return file.Name() + ".notes", a.writeRecord()
}

// leaveConversation is for when the user turns to another. That one will hear of changes which this one has not, so this one's reads
// are shelved as they are now. Work that has not landed goes on with the other, and this one is then left with no record.
func (a *attempt) leaveConversation() error {
	if a.record.File == nil {
		return nil
	} else if a.mount.Flush() == nil && len(a.mount.Txn().Changes()) == 0 {
		return a.shelveReads()
	}
	a.leftIn[a.record.Name()] = a.mount.Txn().ID()
	return cmp.Or(a.record.Truncate(0), a.record.Sync())
}

func (a *attempt) takeOver(ctx context.Context, task *repair.Task, r record, resumed bool) error {
	id, berth, archive := readRecord(r.Name())
	if id == (workspace.TxnID{}) && !resumed {
		return nil
	} else if berth != "" && berth != filepath.Base(a.berth.dir) {
		task.Warn(fmt.Sprintf("the tree is now at %s. Use no path under %s, which is no longer yours.", a.berth.tree(), filepath.Join(a.home(), "run", berth)))
	}
	archive = filepath.Join(filepath.Dir(a.git.Archive), archive)
	if info, err := os.Stat(archive); err == nil && !info.IsDir() && archive != a.git.Archive {
		task.Warn(fmt.Sprintf("git's stash and index have not lasted from your last run. What they held that was not in the work tree is in %s. Put back what should land.", archive))
	}
	a.resumed = true
	if err := a.carryOn(ctx, task, r, id); err != nil {
		return a.outOfTouch(task, err, "this conversation has been resumed in a tree that may have changed, and may lack your own earlier changes.")
	}
	return nil
}

// rewound is for [harness.Launch.Rewound].
func (a *attempt) rewound(task *repair.Task) error {
	return a.outOfTouch(task, errors.New("this conversation has been rewound to before it was told of them"),
		"this conversation has been rewound, and files may have changed since you read them.")
}

// outOfTouch refuses a conversation whose model may go by old text, or if the user insists, warns the model.
func (a *attempt) outOfTouch(task *repair.Task, why error, warning string) error {
	if !a.resumeAnyway {
		return fmt.Errorf("%s was stopped, because its model could overwrite changes that it has not seen: %v. Start a new conversation, or give --resume-anyway", a.harness.Name, why) //nolint:errorlint // its kind is not the run's
	}
	task.Warn(warning + " " + harness.ReadAgain)
	return nil
}

func (a *attempt) carryOn(ctx context.Context, task *repair.Task, r record, id workspace.TxnID) error {
	for _, dir := range []string{r.shelf(), filepath.Join(a.home(), "txn")} {
		earlier, err := a.conn.Resume(ctx, dir, client.Latest(dir, id))
		if errors.Is(err, workspace.NotExist) {
			continue
		} else if err != nil {
			return err
		}
		changes := len(earlier.Changes())
		if err = task.TakeOver(earlier, func(id workspace.TxnID) error { return a.noteIn(r, id) }); err == nil && changes > 0 {
			a.notef("mews: carrying on with the %s that this conversation had staged", count(changes, "change"))
			task.Warn("your last run ended before its work had landed. That work is here, but a command or a subagent that was running then may have done only a part of its own.")
		}
		a.unchanged = err == nil && earlier.ID() == id && task.Unchanged()
		return errors.Join(err, earlier.Close())
	}
	return errors.New("there is no record of what this conversation has read and written. It began elsewhere, is a fork, is too old, or had its transaction ended by hand")
}

func (a *attempt) shelveReads() error {
	tx, shelf := a.mount.Txn(), a.record.shelf()
	if err := cmp.Or(os.RemoveAll(shelf), os.Mkdir(shelf, 0o700), tx.Proxy().Shelve(shelf)); err != nil {
		return err
	}
	return cmp.Or(a.writeRecord(), a.task.ShelveSubagents())
}

// shelve comes once the mount has closed, and before a transaction that has no work is discarded.
func (a *attempt) shelve() {
	var err error
	switch tx := a.mount.Txn(); {
	case a.record.File == nil || tx.Ended():
	case len(tx.Changes()) == 0:
		err = a.shelveReads()
	default:
		err = cmp.Or(os.RemoveAll(a.record.shelf()), a.writeRecord(), a.task.ShelveSubagents())
	}
	if err != nil {
		a.notef("mews: this conversation cannot be resumed: %v", err)
	}
}

// releaseRecord also removes what is too old.
func (a *attempt) releaseRecord() {
	if a.record.File == nil {
		return
	}
	_ = a.record.Close() // it has been synced
	entries, _ := os.ReadDir(a.conversations())
	for _, e := range entries {
		// Notes, reads and subagents last as long as their record does.
		info, err := os.Stat(filepath.Join(a.conversations(), strings.TrimSuffix(e.Name(), filepath.Ext(e.Name()))))
		if errors.Is(err, os.ErrNotExist) || err == nil && time.Since(info.ModTime()) > conversationsLast {
			_ = os.RemoveAll(filepath.Join(a.conversations(), e.Name())) // or the next run will
		}
	}
}

// forgetConversation is for a task that starts again from nothing. The record would lead to the new attempt's work.
func (r *runner) forgetConversation() {
	if r.record.File != nil {
		_ = os.Remove(r.record.Name()) // or it has gone already
	}
}
