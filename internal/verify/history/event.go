// Package history records what clients sent to a cluster and what they got
// back, and checks the record against the promises in docs/testing.md.
//
// The cluster claims a serial order through the timestamps that it hands out.
// So the checker need not search for an order, only test the claim. Given
//
//	A: begin at 10, read f -> v0, write f v1, commit -> at 12
//	B: begin at 11, read f -> v0, write f v2, commit -> at 13
//
// it runs each transaction twice on a naive tree: at its snapshot, where both
// are right, and alone at its commit timestamp, where B would have read v1. It
// then holds the timestamps against real time, and each verdict on conflicts
// against the changes that really committed.
//
// The package shares no code with the servers or the SDK, so that it cannot
// share their bugs. It assumes that the part of the tree in the record starts
// out absent and has no other writers, that paths are UTF-8, and that no call
// goes through a symbolic link.
package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// An Op is a kind of call. The checker rejects one that it does not know.
type Op string

// The calls, with the fields of [Event] that each uses besides Txn and Path.
const (
	Begin Op = "begin" // Snapshot, Follows, Renews, Reserves

	Read  Op = "read"  // Entry: the Kind and Digest of a file or link
	Stat  Op = "stat"  // Entry, but for its Digest; Version
	List  Op = "list"  // Items
	Walk  Op = "walk"  // Items
	Audit Op = "audit" // a Walk of the whole recorded tree, followed by a Read of each file
	Grep  Op = "grep"  // Query, Matches
	Glob  Op = "glob"  // as Grep; Path is the directory that its pattern starts from

	Write     Op = "write"     // Entry, and Text if it may be patched; makes missing parents; a file that exists keeps its mode
	Link      Op = "link"      // as Write, but makes a symbolic link, and refuses a name that is taken
	Chmod     Op = "chmod"     // Entry.Executable
	Mkdir     Op = "mkdir"     // makes missing parents, and refuses a name that is taken
	MkdirAll  Op = "mkdir-all" // makes the path as it would a missing parent
	Remove    Op = "remove"
	RemoveAll Op = "remove-all"
	Rename    Op = "rename" // To; makes missing parents
	Append    Op = "append" // Text; makes the file and its parents
	Swap      Op = "swap"   // Old, Text

	Peek    Op = "peek"    // as Read
	Advance Op = "advance" // Conflicts, if it is stuck
	Renew   Op = "renew"   // Snapshot. It is no call: the snapshot was found to have moved, and its times bracket the move
	Notice  Op = "notice"  // Conflicts: the transaction has heard that it is doomed
	Retry   Op = "retry"   // Next, its Snapshot, Conflicts
	Given   Op = "given"   // View, and the Query of a search: the caller says that the agent has been handed that
	Drop    Op = "drop"
	Watch   Op = "watch" // After, Until, Seen, even if it then failed; Txn is the one whose snapshot it started from

	Precheck Op = "check"   // Conflicts
	Commit   Op = "commit"  // Outcome, Conflicts
	Ask      Op = "outcome" // Outcome
)

// onTree reports whether op reads or changes the transaction's view of the tree.
func (op Op) onTree() bool { return op.observes() || op.mutates() }

func (op Op) observes() bool {
	return op == Read || op == Stat || op == List || op == Walk || op == Audit || op.searches()
}

func (op Op) mutates() bool {
	switch op {
	case Write, Link, Chmod, Mkdir, MkdirAll, Remove, RemoveAll, Rename, Append, Swap:
		return true
	}
	return false
}

// judges reports whether op is answered with conflicts, and leaves no outcome.
func (op Op) judges() bool { return op == Precheck || op == Advance || op == Notice || op == Retry }

// An Event is one call and its answer: one line of a record.
//
// But for Ask, which anyone may call at any time, a transaction's calls are
// made one after another and through one [Recorder]. A Renew may overlap a call, and then comes before it.
type Event struct {
	// Sent and Done bracket the call. They compare only with times on the same Clock.
	Clock string        `json:"clock"`
	Sent  time.Duration `json:"sent"`
	Done  time.Duration `json:"done"`
	// Via is the node that took the call, if the client knows. It only helps the reader.
	Via string `json:"via,omitempty"`

	Txn  workspace.TxnID `json:"txn,omitzero"`
	Op   Op              `json:"op"`
	Path workspace.Path  `json:"path,omitempty"`
	To   workspace.Path  `json:"to,omitempty"`

	// Old and Text are abridged: see [Filler].
	Old  string `json:"old,omitempty"`
	Text string `json:"text,omitempty"`

	Query   Query   `json:"query,omitzero"`
	Matches []Match `json:"matches,omitempty"`

	Follows  bool            `json:"follows,omitempty"`
	Renews   bool            `json:"renews,omitempty"`
	Reserves bool            `json:"reserves,omitempty"`
	Next     workspace.TxnID `json:"next,omitzero"`
	View     View            `json:"view,omitempty"`

	After workspace.Timestamp `json:"after,omitempty"`
	Until workspace.Timestamp `json:"until,omitempty"` // if it ran to its end
	Seen  []Sighting          `json:"seen,omitempty"`

	// Snapshot is also set on any call during which the transaction's snapshot moved.
	Snapshot  workspace.Timestamp  `json:"snapshot,omitempty"`
	Entry     Entry                `json:"entry,omitzero"`
	Version   Version              `json:"version,omitzero"`
	Items     []Item               `json:"items,omitempty"`
	Outcome   *workspace.Outcome   `json:"outcome,omitempty"`
	Conflicts []workspace.Conflict `json:"conflicts,omitempty"`

	// Err is set if the call failed. An abort is an Outcome, not a failure.
	Err     workspace.ErrorKind `json:"err,omitempty"`
	Message string              `json:"message,omitempty"`

	// These are the checker's marks on its copies of the calls around a retry.
	void     bool // it was set aside or dropped, so it has no effect, and its answer need not hold
	outdated bool // its answer need not hold, but what it looked at is still relied on
	relies   bool // it is a Given that counts as a read of its path
}

// A Kind is the name of a [workspace.Kind], or empty where there is nothing.
type Kind string

// The kinds of entry.
const (
	File    Kind = "file"
	Dir     Kind = "dir"
	Symlink Kind = "symlink"
)

// An Entry is what a path holds. A directory has only a kind.
type Entry struct {
	Kind       Kind   `json:"kind,omitempty"`
	Executable bool   `json:"executable,omitempty"`
	Size       int64  `json:"size,omitempty"`
	Digest     string `json:"digest,omitempty"`
}

// A Version is the commit that a stat says wrote a file.
type Version struct {
	By workspace.TxnID     `json:"by"`
	At workspace.Timestamp `json:"at"`
}

func (v Version) String() string { return fmt.Sprintf("the version by %s at %d", v.By, v.At) }

// An Item is one name in a listing or a walk, with its path from the root.
type Item struct {
	Path workspace.Path `json:"path"`
	Kind Kind           `json:"kind"`
}

// Answered reports whether the call told the client anything about the tree.
// A refusal such as "no such file" does, and is checked like any other answer.
func (e *Event) Answered() bool {
	switch e.Err {
	case "", workspace.NotExist, workspace.Exist, workspace.NotDir, workspace.IsDir, workspace.NotEmpty, workspace.Invalid, workspace.NoMatch:
		return true
	}
	return false
}

// Blocked reports whether the call is a change that was refused because of an open conflict. It has staged nothing.
func (e *Event) Blocked() bool { return e.Op.mutates() && e.Err == workspace.Conflicted }

// before reports whether e is known to have returned before f was sent.
func (e *Event) before(f *Event) bool { return e.Clock == f.Clock && e.Done < f.Sent }

func (e Entry) String() string {
	if e.Kind == "" {
		return "nothing"
	}
	s := strings.TrimSpace(string(e.Kind) + " " + e.Digest)
	if e.Size > 0 {
		s += fmt.Sprintf(" of %d bytes", e.Size)
	}
	if e.Executable {
		s += ", executable"
	}
	return s
}

func (e *Event) String() string {
	call := strings.Join(strings.Fields(fmt.Sprintf("%s %s %s %s", e.Op, e.View, string(e.Path), string(e.To))), " ")
	if e.Query.Words != "" {
		call += " for " + e.Query.Words
	}
	if e.Op == Swap {
		call += fmt.Sprintf(" %.60q for", e.Old)
	}
	if e.Op == Swap || e.Op == Append {
		call += fmt.Sprintf(" %.60q", e.Text)
	}
	if e.Snapshot != 0 && e.Op != Begin {
		call += fmt.Sprintf(", on to snapshot %d", e.Snapshot)
	}
	if e.Via != "" {
		call += " via " + e.Via
	}
	return fmt.Sprintf("%s %.6f..%.6f %s: %s", e.Clock, e.Sent.Seconds(), e.Done.Seconds(), call, e.result())
}

func (e *Event) result() string {
	switch {
	case e.Err != "":
		return strings.TrimSpace(fmt.Sprintf("error %s %s", e.Err, e.Message))
	case e.Op == Begin:
		return fmt.Sprintf("snapshot %d", e.Snapshot)
	case e.Outcome != nil && e.Outcome.Committed:
		return fmt.Sprintf("committed at %d", e.Outcome.At)
	case e.Outcome != nil:
		return fmt.Sprintf("aborted (%s), naming %d conflicts", e.Outcome.Reason, len(e.Conflicts))
	case e.Op.searches():
		return fmt.Sprintf("%d matches", len(e.Matches))
	case e.Op == Watch:
		return fmt.Sprintf("%d changes after %d", len(e.Seen), e.After)
	case e.Op.judges():
		return fmt.Sprintf("%d conflicts", len(e.Conflicts))
	case e.Op == List || e.Op == Walk || e.Op == Audit:
		return fmt.Sprintf("%d names", len(e.Items))
	case e.Entry.Kind != "":
		return e.Entry.String()
	}
	return "ok"
}
