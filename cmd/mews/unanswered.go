package main

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// ofTree is the commands that read or change the tree, and ofPast those of them for which "too old" is an answer.
var (
	ofPast = []string{"log", "show", "revert"}
	ofTree = append([]string{"cat", "stat", "ls", "grep", "glob", "put", "rm", "mv", "mkdir", "import", "export", "peek", "append", "swap"}, ofPast...)
)

// noteUnanswered keeps a mounted transaction from committing after a command in it has failed for trouble of mews's own.
// A pipe hides the exit code, and a script takes the empty output for an answer.
func (a *app) noteUnanswered(ctx context.Context, command string, cause error) {
	tooOld := errors.Is(cause, workspace.Expired) && (a.at != "" || slices.Contains(ofPast, command))
	if a.conn == nil || ctx.Err() != nil || !slices.Contains(ofTree, command) || !mount.IsTrouble(cause) || tooOld {
		return
	}
	if own, ok := errors.AsType[*fs.PathError](cause); ok && own.Op == "write" && own.Path == os.Stdout.Name() {
		return // mews had the answer, and it is the caller's own output that would not take it
	}
	id, idErr := a.txnID()
	dir, dirErr := a.stateDir()
	if idErr != nil || dirErr != nil {
		return
	}
	if err := a.conn.Unanswered(ctx, dir, id, cause); err != nil {
		a.notef("mews: the mount could not be told of this failure, so look at \"mews diff\" before its work lands: %v", err)
	}
}
