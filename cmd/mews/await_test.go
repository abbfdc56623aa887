package main

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A sentTxn has been sent to commit by another process, which hears that it has landed at some time.
type sentTxn struct{ heard time.Time }

func (sentTxn) Doomed() <-chan struct{}              { return nil }
func (s sentTxn) Ended() bool                        { return time.Now().After(s.heard) }
func (sentTxn) Check() ([]workspace.Conflict, error) { return nil, workspace.Unknown }

func TestAWaitingCheckGivesUpOnACommitThatNeverEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := awaitConflicts(ctx, sentTxn{time.Now().Add(12 * time.Second)}); err != nil {
			t.Errorf("beside a slow commit: %v", err)
		}
		if _, err := awaitConflicts(ctx, sentTxn{time.Now().Add(time.Hour)}); !errors.Is(err, workspace.Unknown) {
			t.Errorf("beside one that was killed: %v", err)
		}
	})
}
