package repair

import (
	"errors"
	"os"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// A subagent is told no news, so it may go on only while the tree is as it saw it. It outlives its run, as its main conversation does.
// So each is listed in a file from its first call on, a line at a time, and its last line holds. Only a run that
// ends in good order says that one is up to date, and the next run takes that back before the tree can move.

const upToDate = " is up to date"

// A beginning is when a conversation made its first call. It is zero for one of an earlier run that has missed some news.
type beginning struct {
	txn     workspace.TxnID
	retries uint64 // of the mount
}

// RecallSubagents reads the list of a conversation's subagents, and keeps it from now on. Unless unchanged
// says that the task has all the reads of that conversation, with no conflict, none of them may go on.
func (t *Task) RecallSubagents(file string, unchanged bool) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	text, err := os.ReadFile(file)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	earlier := map[string]beginning{}
	for line := range strings.Lines(string(text)) {
		id, current := strings.CutSuffix(strings.TrimSpace(line), upToDate)
		if earlier[id] = (beginning{}); current && unchanged {
			earlier[id] = t.now()
		}
	}
	for id, began := range earlier {
		if _, known := t.began[id]; !known && id != "" {
			t.began[id] = began
		}
	}
	t.subagentList = file
	return t.listSubagents(func(beginning) bool { return false })
}

// ShelveSubagents is for when the conversation's reads have been put by for its next run.
// A commit outdates no subagent, since the transaction that follows relies on all that was read.
func (t *Task) ShelveSubagents() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.listSubagents(func(b beginning) bool { return b != beginning{} && b.retries == t.mount.Retries() })
}

// From here on, each function needs the lock.

func (t *Task) now() beginning { return beginning{t.mount.Txn().ID(), t.mount.Retries()} }

func (t *Task) listSubagents(current func(beginning) bool) error {
	var lines strings.Builder
	for id, began := range t.began {
		if lines.WriteString(id); current(began) {
			lines.WriteString(upToDate)
		}
		lines.WriteString("\n")
	}
	return t.addToList(lines.String())
}

func (t *Task) addToList(lines string) error {
	if t.subagentList == "" || lines == "" {
		return nil
	}
	file, err := os.OpenFile(t.subagentList, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(lines)
	return errors.Join(err, file.Sync(), file.Close())
}
