package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"
)

// An ErrorKind is the stable part of an error, which programs may act on:
//
//	errors.Is(err, workspace.Conflicted)
type ErrorKind string

// The kinds of error.
const (
	Invalid      ErrorKind = "invalid"       // the request makes no sense; nothing changed
	TooLarge     ErrorKind = "too-large"     // past a limit, which the message names; nothing changed
	NoSpace      ErrorKind = "no-space"      // a disk is full, or the caller is over its disk quota; nothing changed
	NotExist     ErrorKind = "not-exist"     // also matches fs.ErrNotExist
	Exist        ErrorKind = "exist"         // also matches fs.ErrExist
	NotDir       ErrorKind = "not-dir"       // a directory was needed
	IsDir        ErrorKind = "is-dir"        // a directory was in the way
	NotEmpty     ErrorKind = "not-empty"     // the directory has entries
	MissingChunk ErrorKind = "missing-chunk" // upload the content again, then commit again
	NoMatch      ErrorKind = "no-match"      // the old text of a swap is not there exactly once
	Reserved     ErrorKind = "reserved"      // an older task holds a path that the commit would change; commit again later

	Incomplete ErrorKind = "incomplete" // all was done, but for some files that were passed over and are named

	Unauthenticated ErrorKind = "unauthenticated" // no token, or one that has expired or been revoked; nothing changed
	Denied          ErrorKind = "denied"          // the token does not allow that; also matches fs.ErrPermission

	Conflicted ErrorKind = "conflict"  // aborted: something it relied on has changed
	Fenced     ErrorKind = "fenced"    // aborted: its outcome was asked for before it committed
	Expired    ErrorKind = "expired"   // the snapshot is older than the cluster keeps
	Forgotten  ErrorKind = "forgotten" // the outcome is older than the cluster keeps
	Unknown    ErrorKind = "unknown"   // the commit may have landed: ask for its outcome

	Unavailable ErrorKind = "unavailable" // no answer in time; trying again is safe
	Overloaded  ErrorKind = "overloaded"  // refused before any work; try again after RetryAfter
	Corrupt     ErrorKind = "corrupt"     // stored or received bytes failed their checksum
	Internal    ErrorKind = "internal"    // a bug, or an error that carries no kind
)

func (k ErrorKind) Error() string { return string(k) }

// An Error says what was attempted, where, and what kind of thing went wrong.
// All its fields survive a trip through the API.
type Error struct {
	Op         string        `json:"op,omitempty"`
	Path       Path          `json:"path,omitempty"`
	Kind       ErrorKind     `json:"kind"`
	Message    string        `json:"message"`
	RetryAfter time.Duration `json:"retry_after,omitempty"`
}

// Errorf makes an error whose message should tell the reader what to do next.
func Errorf(kind ErrorKind, format string, args ...any) *Error {
	return &Error{Kind: kind, Message: fmt.Sprintf(format, args...)}
}

// At returns a copy of e that names a path.
func (e Error) At(p Path) *Error { e.Path = p; return &e }

// During returns a copy of e that names an operation.
func (e Error) During(op string) *Error { e.Op = op; return &e }

func (e *Error) Error() string {
	where := e.Op
	if e.Path != Root {
		where = strings.TrimSpace(fmt.Sprintf("%s %.300q", e.Op, string(e.Path)))
	}
	if where == "" {
		return e.Message
	}
	return where + ": " + e.Message
}

// Unwrap lets errors.Is match the kind.
func (e *Error) Unwrap() error { return e.Kind }

// Is matches the errors of io/fs that mean the same as the kind.
func (k ErrorKind) Is(target error) bool {
	return k == NotExist && target == fs.ErrNotExist ||
		k == Exist && target == fs.ErrExist ||
		k == Denied && target == fs.ErrPermission ||
		k == Invalid && target == fs.ErrInvalid
}

// KindOf finds the kind of err. It is empty for nil.
func KindOf(err error) ErrorKind {
	if err == nil {
		return ""
	}
	if kind, ok := errors.AsType[ErrorKind](err); ok {
		return kind
	}
	return Internal
}

// An AbortError reports that a transaction did not commit, and never will under this ID.
type AbortError struct {
	Txn       TxnID      `json:"txn"`
	Reason    ErrorKind  `json:"reason"`
	Conflicts []Conflict `json:"conflicts,omitempty"`
	// TimedOut is set if the client itself fenced the commit, which had made no progress for its timeout. It says why.
	TimedOut string `json:"timed_out,omitempty"`
}

func (e *AbortError) Error() string {
	const shown = 10
	var b strings.Builder
	fmt.Fprintf(&b, "transaction %s aborted (%s)", e.Txn, e.Reason)
	if e.TimedOut != "" {
		fmt.Fprintf(&b, ", because its commit timed out: %s", e.TimedOut)
	}
	paths := ByPath(e.Conflicts)
	for _, c := range paths[:min(len(paths), shown)] {
		fmt.Fprintf(&b, "\n  %s", c)
	}
	if more := len(paths) - shown; more > 0 {
		fmt.Fprintf(&b, "\n  and %d more", more)
	}
	return b.String()
}

// Unwrap lets errors.Is match the reason.
func (e *AbortError) Unwrap() error { return e.Reason }
