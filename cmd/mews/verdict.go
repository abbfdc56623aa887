package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A verdict is where a transaction stands: the result of every command that may end one.
type verdict struct {
	Txn       workspace.TxnID          `json:"txn"`
	Outcome   string                   `json:"outcome"` // committed, aborted, undecided, unknown, open or unchanged
	At        workspace.Timestamp      `json:"at,omitempty"`
	Reason    workspace.ErrorKind      `json:"reason,omitempty"`
	Conflicts []workspace.PathConflict `json:"conflicts,omitempty"`
	Successor workspace.TxnID          `json:"successor,omitzero"` // to which a retry has carried the work
}

func verdictOf(id workspace.TxnID, o workspace.Outcome) verdict {
	if o.Committed {
		return verdict{Txn: id, Outcome: "committed", At: o.At}
	}
	return verdict{Txn: id, Outcome: "aborted", Reason: o.Reason}
}

// done takes the result of printing that a change has been made. If that became the exit code, a script would make the change again.
func (a *app) done(printErr error) error {
	if printErr != nil {
		a.notef("mews: that is done, but the result could not be printed: %v", printErr)
	}
	return nil
}

// outliveReaders makes a write to a closed pipe an error. Otherwise it would kill the process, whose exit code is yet to say how the commit went.
var outliveReaders = sync.OnceFunc(func() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) })

func (a *app) reportVerdict(v verdict) error {
	outliveReaders()
	text := fmt.Sprintf("%s %s", v.Outcome, v.Txn)
	if v.At != 0 {
		text += fmt.Sprintf(" at %d", v.At)
	}
	if v.Reason != "" {
		text += fmt.Sprintf(" (%s)", v.Reason)
	}
	if len(v.Conflicts) > 0 {
		text += "\n" + conflictLines(v.Conflicts)
	}
	v.Conflicts = escapeConflicts(v.Conflicts)
	return a.report(v, "%s", text)
}

// reportFailure prints an abort or an unknown outcome as the result that it is,
// with every conflict. It returns the error that the command should end with.
func (a *app) reportFailure(id workspace.TxnID, err error) error {
	if errors.Is(err, workspace.Unknown) {
		return errors.Join(a.reportVerdict(verdict{Txn: id, Outcome: "unknown"}), err)
	}
	abort, ok := errors.AsType[*workspace.AbortError](err)
	if !ok {
		return err
	}
	advice := "try again"
	if a.txn != "" {
		advice = `your work is kept: "mews retry" carries it to a new transaction, and "mews abort" drops it`
	}
	if abort.TimedOut != "" {
		advice = fmt.Sprintf("the commit made no progress within --timeout: %s; %s", abort.TimedOut, advice)
	}
	return errors.Join(
		a.reportVerdict(verdict{Txn: id, Outcome: "aborted", Reason: abort.Reason, Conflicts: workspace.ByPath(abort.Conflicts)}),
		workspace.Errorf(abort.Reason, "nothing was committed (%s); %s", abort.Reason, advice))
}

func conflictLines(conflicts []workspace.PathConflict) string {
	lines := make([]string, len(conflicts))
	for i, c := range conflicts {
		lines[i] = c.String()
	}
	return strings.Join(lines, "\n")
}

func escapeConflicts(conflicts []workspace.PathConflict) []workspace.PathConflict {
	escape := func(c workspace.Conflict) workspace.Conflict {
		c.Path, c.Via = workspace.Path(api.Escape(c.Path)), workspace.Path(api.Escape(c.Via))
		return c
	}
	escaped := make([]workspace.PathConflict, len(conflicts))
	for i, c := range conflicts {
		escaped[i].Conflict = escape(c.Conflict)
		for _, other := range c.Also {
			escaped[i].Also = append(escaped[i].Also, escape(other))
		}
	}
	return escaped
}
