package git

import (
	"context"
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/workspace"
)

const troubleMethod = "git.trouble"

// reportTrouble tells the mount if there was no room for a miniature. A script takes git's failure for "no".
func reportTrouble(top string, err error) {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.ENOMEM}, errno) {
		_ = control.Call(top, troubleMethod, err.Error(), io.Discard) // which fails, as it is meant to
	}
}

// HandleTrouble makes that a call that has failed, as if the mount itself had run out of room.
func HandleTrouble(mux *control.Mux) {
	control.Handle(mux, troubleMethod, func(_ context.Context, _ control.Caller, cause string, _ io.Writer) error {
		return workspace.Errorf(workspace.NoSpace, "git: %.300q", cause)
	})
}
