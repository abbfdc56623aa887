package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// backgroundGrace is how long a run waits for the programs that its command left running.
const backgroundGrace = 3 * time.Second

// awaitBackground keeps a commit from falling between two files of a job such as "cp -r a b &".
// It lets such a job finish, and taints the transaction if it goes on making changes.
// A program that changes nothing in that time is taken for a daemon, and does not hold up the commit.
func awaitBackground(ctx context.Context, first workspace.TxnID, tx *client.Txn) error {
	if !anyProgramIn(first) {
		return nil
	}
	before := tx.Changes()
	for deadline := time.Now().Add(backgroundGrace); time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if tx.Ended() || !anyProgramIn(first) {
			return nil
		}
	}
	p, changed := firstDifference(before, tx.Changes())
	if !changed {
		return nil
	}
	cause := workspace.Errorf(workspace.Invalid,
		"a program that was left running changed it after the command had ended, and may not have finished; wait for that program, or ignore the path").At(p)
	return errors.Join(cause, tx.Proxy().Taint(p.String(), cause))
}

// anyProgramIn reports whether a process has the transaction in its environment, as the command's descendants do.
func anyProgramIn(txn workspace.TxnID) bool {
	variable := []byte("MEWS_TXN=" + txn.String())
	files, _ := filepath.Glob("/proc/[0-9]*")
	return slices.ContainsFunc(files, func(process string) bool {
		environment, _ := os.ReadFile(process + "/environ")
		return bytes.Contains(environment, variable)
	})
}

// firstDifference compares two lists of changes that are sorted by path.
func firstDifference(a, b []client.Change) (_ workspace.Path, found bool) {
	for len(a) > 0 && len(b) > 0 && reflect.DeepEqual(a[0], b[0]) {
		a, b = a[1:], b[1:]
	}
	switch {
	case len(a) > 0 && (len(b) == 0 || a[0].Path < b[0].Path):
		return a[0].Path, true
	case len(b) > 0:
		return b[0].Path, true
	}
	return "", false
}
