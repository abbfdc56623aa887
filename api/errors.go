package api

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kestrel-works/mews/workspace"
)

var codeOf = map[workspace.ErrorKind]codes.Code{
	workspace.Invalid:      codes.InvalidArgument,
	workspace.TooLarge:     codes.InvalidArgument,
	workspace.NoSpace:      codes.ResourceExhausted,
	workspace.NotExist:     codes.NotFound,
	workspace.Exist:        codes.AlreadyExists,
	workspace.NotDir:       codes.FailedPrecondition,
	workspace.IsDir:        codes.FailedPrecondition,
	workspace.NotEmpty:     codes.FailedPrecondition,
	workspace.MissingChunk: codes.FailedPrecondition,
	workspace.NoMatch:      codes.FailedPrecondition,
	workspace.Reserved:     codes.Unavailable,
	workspace.Expired:      codes.OutOfRange,
	workspace.Forgotten:    codes.OutOfRange,
	workspace.Unavailable:  codes.Unavailable,
	workspace.Overloaded:   codes.ResourceExhausted,
	workspace.Corrupt:      codes.DataLoss,

	workspace.Unauthenticated: codes.Unauthenticated,
	workspace.Denied:          codes.PermissionDenied,
}

// ToStatus turns a handler's error into a gRPC status that keeps its kind.
func ToStatus(err error) error {
	if err == nil {
		return nil
	}
	e, ok := errors.AsType[*workspace.Error](err)
	switch {
	case ok:
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		e = workspace.Errorf(workspace.Unavailable, "no answer in time (%v)", err)
	default:
		e = workspace.Errorf(workspace.KindOf(err), "%v", err)
	}
	code, ok := codeOf[e.Kind]
	if !ok {
		code = codes.Internal
	}
	st := status.New(code, strings.ToValidUTF8(e.Error(), "?"))
	if detailed, err := st.WithDetails(FromError(e)); err == nil {
		st = detailed
	}
	return st.Err()
}

// FromStatus is the inverse of ToStatus. A failure of gRPC itself, such as a
// broken connection, has the kind Unavailable.
func FromStatus(err error) error {
	if err == nil {
		return nil
	}
	st := status.Convert(err)
	for _, detail := range st.Details() {
		if e, ok := detail.(*Error); ok {
			return ToError(e)
		}
	}
	if st.Code() == codes.ResourceExhausted {
		return workspace.Errorf(workspace.TooLarge, "%s", st.Message())
	}
	return workspace.Errorf(workspace.Unavailable, "%s", st.Message())
}

// FromError encodes an error.
func FromError(e *workspace.Error) *Error {
	const longestPath = 1024 // a status travels in a header, where space is short
	return &Error{
		Op: e.Op, Path: Escape(e.Path[:min(len(e.Path), longestPath)]), Kind: string(e.Kind),
		Message: strings.ToValidUTF8(e.Message, "?"), RetryAfterMs: uint32(e.RetryAfter.Milliseconds()),
	}
}

// ToError decodes an error.
func ToError(e *Error) *workspace.Error {
	return &workspace.Error{
		Op: e.Op, Path: workspace.Path(Unescape(e.Path)), Kind: workspace.ErrorKind(e.Kind),
		Message: e.Message, RetryAfter: time.Duration(e.RetryAfterMs) * time.Millisecond,
	}
}
