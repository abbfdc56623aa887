package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/workspace"
)

// The exit codes. Scripts rely on them.
const (
	exitDone       = 0
	exitError      = 1
	exitUsage      = 2
	exitIncomplete = 3
	exitConflict   = 75
	exitUnknown    = 76
)

// A usageError is a mistake in the command line itself.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// execute runs the command line. It is the one place where errors become exit codes.
func (a *app) execute(ctx context.Context, root *cobra.Command) int {
	started := false
	onStart(root, func() { started = true })
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitDone
	}
	if code, ok := errors.AsType[passedExit](err); ok {
		return int(code)
	}
	if _, misused := errors.AsType[usageError](err); misused || !started {
		a.notef("mews: %v\nSee \"%s --help\".", err, cmd.CommandPath())
		return exitUsage
	}
	a.explain(ctx, err)
	a.noteUnanswered(ctx, cmd.Name(), err)
	switch {
	case errors.Is(err, workspace.Unknown):
		return exitUnknown
	case errors.Is(err, workspace.Conflicted):
		return exitConflict
	case errors.Is(err, workspace.Incomplete):
		return exitIncomplete
	}
	return exitError
}

// onStart calls fn once cobra has accepted the flags and arguments of any command under cmd.
func onStart(cmd *cobra.Command, fn func()) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			fn()
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		onStart(sub, fn)
	}
}

// explain writes to stderr even for --json, since stdout may hold part of a result.
func (a *app) explain(ctx context.Context, err error) {
	message := err.Error()
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		message = "interrupted"
	}
	if !a.json {
		a.notef("mews: %s", message)
		return
	}
	result := object{"error": message}
	if kind, ok := errors.AsType[workspace.ErrorKind](err); ok {
		result["kind"] = kind
	}
	_ = json.NewEncoder(a.stderr).Encode(result) // there is nowhere left to complain
}
