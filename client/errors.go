package client

import (
	"context"
	"errors"

	"github.com/kestrel-works/mews/workspace"
)

// failed names the operation and the path in err, unless it is nil. Whatever
// caused it, such as the end of a context, still matches errors.Is.
func failed(op string, p workspace.Path, err error) error {
	if err == nil {
		return nil
	}
	named := asError(err).During(op)
	if p != workspace.Root {
		named.Path = p
	}
	if _, ok := errors.AsType[*workspace.Error](err); ok {
		return named
	}
	return causedError{named, err}
}

func asError(err error) *workspace.Error {
	if e, ok := errors.AsType[*workspace.Error](err); ok {
		return e
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return workspace.Errorf(workspace.Unavailable, "%v", err)
	}
	return workspace.Errorf(workspace.Internal, "%v", err)
}

// A causedError is an error of ours that also matches the foreign one behind it.
type causedError struct {
	error
	cause error
}

func (e causedError) Unwrap() []error { return []error{e.error, e.cause} }

var errNotDir = workspace.Errorf(workspace.NotDir, "it is not a directory")
