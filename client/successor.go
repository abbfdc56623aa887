package client

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// The programs in a mount, or the script that began a task, may know only its first ID, whose own outcome is "aborted" after a retry.
// So a link from that to the ID under which the work landed stays for as long as outcomes do.

func landedDir(stateDir string) string { return filepath.Join(filepath.Dir(stateDir), "landed") }

// noteLanded needs the lock. If it fails, only a hint is lost.
func (t *Txn) noteLanded() {
	dir, task := landedDir(t.journal.Dir()), t.draft.Task
	earlier := slices.Concat(task.Aliases, task.Earlier)
	if len(earlier) == 0 || os.MkdirAll(dir, 0o700) != nil {
		return
	}
	for _, id := range earlier {
		_ = os.Symlink(t.id.String(), filepath.Join(dir, id.String())) // one that is there leads to an earlier commit
	}
	links, err := os.Open(dir)
	if err != nil {
		return
	}
	defer links.Close()
	_ = links.Sync()
	some, _ := links.ReadDir(100 + 2*len(earlier))
	for _, link := range some {
		if info, err := link.Info(); err == nil && task.OutcomeRetention > 0 && time.Since(info.ModTime()) > task.OutcomeRetention {
			_ = os.Remove(filepath.Join(dir, link.Name()))
		}
	}
}

// Successor returns the transaction to which retries have carried the work of a kept one, or that one if stateDir knows of none.
// It knows while the work is open, and once it has landed.
func Successor(stateDir string, id workspace.TxnID) workspace.TxnID {
	if last := lastSuccessor(stateDir, id); last != id {
		return last
	}
	target, _ := os.Readlink(filepath.Join(landedDir(stateDir), id.String()))
	if landed, err := workspace.ParseTxnID(target); err == nil {
		return landed
	}
	return id
}
