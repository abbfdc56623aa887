// Package shield keeps a bug that one request or one stored file sets off from ending the node.
//
// A panic is caught only in the goroutine that has it. So each goroutine that works
// on what a client has sent or stored needs this, and not only the one that took the call.
package shield

import (
	"cmp"
	"log/slog"
	"runtime/debug"

	"github.com/kestrel-works/mews/workspace"
)

// Run calls work, and if that panics, logs the stack and returns an error of the kind Internal. A nil log means the default one.
func Run(log *slog.Logger, work func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			cmp.Or(log, slog.Default()).Error("a call panicked", "panic", p, "stack", string(debug.Stack()))
			err = workspace.Errorf(workspace.Internal, "a bug in mews: %v", p)
		}
	}()
	return work()
}
