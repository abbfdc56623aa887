package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// mostRounds bounds how often mews verifies and commits again by itself.
	mostRounds = 10
	// A model that is kept going this often, or this often in a row without doing anything, is let go.
	mostStops, mostIdleStops = 30, 3
)

// errOpen says that there are conflicts which the agent has to deal with.
var errOpen = workspace.Errorf(workspace.Conflicted, "what the task relies on has changed")

// A VerifyError says that the verifying command has failed.
type VerifyError struct {
	Command, Output string
	withheld        string
}

func (e *VerifyError) Error() string {
	if e.withheld != "" {
		return fmt.Sprintf("nothing was committed, because %q failed.%s, or name it with --verify-with", e.Command, e.withheld)
	}
	return fmt.Sprintf("nothing was committed, because %q failed", e.Command)
}

// Land is for when the model wants to stop. It verifies and commits, and waits for as long as the commit must.
// A notice says why the work has not landed, and the model should be kept going with it.
func (t *Task) Land(ctx context.Context, room int) (*Notice, error) {
	return t.stop(ctx, room, t.land)
}

// Check is Land without the commit, for a stop that something else may yet refuse.
func (t *Task) Check(ctx context.Context, room int) (*Notice, error) {
	return t.stop(ctx, room, t.check)
}

func (t *Task) stop(ctx context.Context, room int, step func(context.Context) error) (*Notice, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.unfinished = t.awaitPrograms(ctx); t.Silent || t.stops >= mostStops || t.idleStops >= mostIdleStops {
		return nil, nil // what can land will when the harness exits
	} else if t.unfinished != nil {
		t.stops, t.idleStops = t.stops+1, t.idleStops+1
		return t.notice(t.mount.Txn(), fmt.Sprintf("mews: your work has not landed, because %v. Wait for that or stop it, see that the work is whole, and stop again.", t.unfinished), nil), nil
	}
	if notice, err := t.remindOfStash(ctx, room); notice != nil || err != nil {
		return notice, err
	}
	var notice *Notice
	err := step(ctx)
	if failed, ok := errors.AsType[*VerifyError](err); ok {
		head := fmt.Sprintf("mews: your work has not landed, because `%.200s` fails on the tree as it is now. Mend that, and stop again. Its output ends:\n\n", failed.Command)
		if failed.withheld != "" {
			head = strings.Replace(head, " Mend that", failed.withheld+". Mend that", 1)
		}
		notice = t.notice(t.mount.Txn(), head+tail(failed.Output, room-len(head)-markBytes), nil)
	} else if errors.Is(err, errOpen) || errors.Is(err, errWarned) {
		notice = t.describe(ctx, room, true)
	} else if errors.Is(err, errWatched) || errors.Is(err, workspace.Invalid) || errors.Is(err, workspace.TooLarge) {
		notice = t.notice(t.mount.Txn(), fmt.Sprintf("mews: your work has not landed: %.1000s", err), nil)
	} else {
		return nil, err
	}
	t.stops, t.idleStops = t.stops+1, t.idleStops+1
	return notice, nil
}

// remindOfStash keeps the model going, once, if it is about to leave behind work that is only in git's stash or index.
func (t *Task) remindOfStash(ctx context.Context, room int) (*Notice, error) {
	if t.Git == nil {
		return nil, nil
	}
	what, _, err := t.Git.Unlanded(ctx)
	if err != nil || what == "" || what == t.stashed {
		return nil, err
	}
	t.stashed, t.stops = what, t.stops+1
	const text = "mews: what lands is the work tree, and git holds work that is not in it. " +
		"Put back what should land (`git stash pop`, `git restore`), and stop again. The rest will be left out.\n"
	return t.notice(t.mount.Txn(), fmt.Sprintf("%s%.*s", text, max(room-len(text)-markBytes, 0)/4, what), nil), nil
}

func tail(text string, room int) string {
	return strings.ToValidUTF8(text[len(text)-min(len(text), max(room, 0)):], "")
}

// Finish is for when the agent has exited. It lands what is left.
// With conflicts that nobody is left to deal with, the error is a [*workspace.AbortError].
func (t *Task) Finish(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.unfinished != nil { // and the harness has since killed it, or left it to itself
		return fmt.Errorf("nothing was committed, because %w when the model stopped", t.unfinished)
	}
	clear(t.running)
	t.credit(nil)
	err := t.land(ctx)
	if errors.Is(err, errOpen) {
		tx := t.mount.Txn()
		conflicts, _ := tx.Check() // which has the open ones even if it fails
		err = &workspace.AbortError{Txn: tx.ID(), Reason: workspace.Conflicted, Conflicts: conflicts}
	}
	return err
}

// Landed returns the last commit that the task has made, if any.
func (t *Task) Landed() mount.Landing {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.landed
}

// InDoubt returns the error of a commit whose outcome is unknown, if there has been one.
func (t *Task) InDoubt() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.inDoubt
}

func (t *Task) land(ctx context.Context) error {
	if t.inDoubt != nil {
		return t.inDoubt
	}
	for range mostRounds {
		if needed, err := t.prepare(ctx); err != nil || !needed {
			return err
		}
		err := t.commit(ctx)
		if !mount.NeedsRetry(err) {
			return err
		}
		t.mount.Fence()
		t.warnOfWatchers()
	}
	return workspace.Errorf(workspace.Conflicted, "nothing was committed: what the task relies on changed %d times while it was being landed", mostRounds)
}

// prepare does all that comes before a commit, and reports whether one is needed.
func (t *Task) prepare(ctx context.Context) (needed bool, _ error) {
	if needed, err := t.mount.NeedsCommit(); err != nil {
		return false, err
	} else if !needed {
		return false, t.checkHeard()
	} else if err := t.catchUp(true); err != nil {
		return false, err
	} else if inConflict(t.mount.Txn()) {
		return false, errOpen
	} else if err := cmp.Or(t.checkWatchers(), t.checkHeard()); err != nil {
		return false, err
	} else if err := t.verify(ctx); err != nil {
		return false, err
	} else if err := t.checkHeard(); err != nil { // a write may have been refused meanwhile
		return false, errors.Join(err, t.mount.TakeBack())
	}
	return true, nil
}

// check takes back what the verifying command wrote. If that was nothing, the same work need not be verified again.
func (t *Task) check(ctx context.Context) error {
	if t.inDoubt != nil {
		return t.inDoubt
	} else if needed, err := t.prepare(ctx); err != nil || !needed {
		return err
	}
	tx := t.mount.Txn()
	t.verified, t.verifiedIn = tx.Changes(), tx.ID()
	return t.mount.TakeBack()
}

// isVerified reports whether just this work has passed. What the command read is relied on, and a change of that brings another transaction.
func (t *Task) isVerified() bool {
	tx := t.mount.Txn()
	return t.verifiedIn == tx.ID() && SameChanges(t.verified, tx.Changes())
}

func inConflict(tx *client.Txn) bool { return len(tx.Ungiven()) > 0 || setsAside(tx) }

func setsAside(tx *client.Txn) bool {
	return slices.ContainsFunc(tx.Changes(), func(c client.Change) bool { return c.SetAside })
}

// verify leaves what the command wrote to land with the next commit, or be taken back.
func (t *Task) verify(ctx context.Context) error {
	if t.Verify == "" || t.isVerified() {
		return nil
	}
	for range mostRounds {
		if err := t.mount.Provisionally(); err != nil {
			return errors.Join(err, t.mount.TakeBack())
		}
		var failure error
		held, err := t.mount.Rebuilding(t.verifier(), func(without []workspace.Path) { failure = t.runVerify(ctx, without) })
		if err = cmp.Or(failure, err); err == nil && held {
			return nil
		} else if err = errors.Join(err, t.mount.TakeBack()); err != nil {
			return err
		}
	}
	return workspace.Errorf(workspace.Conflicted, "nothing was committed: others changed sources during each of %d verifications", mostRounds)
}

func (t *Task) runVerify(ctx context.Context, without []workspace.Path) error {
	t.verifyRan = true
	t.mount.Running(t.verifier())
	output, ok, err := t.Run(ctx, t.Verify)
	if t.mount.Running(""); err == nil && !ok {
		err = &VerifyError{t.Verify, output, t.describeWithheld(without)}
	}
	return err
}

func (t *Task) describeWithheld(paths []workspace.Path) string {
	const mostNamed = 5
	if len(paths) == 0 {
		return ""
	}
	var names []string
	for _, p := range paths[:min(len(paths), mostNamed)] {
		names = append(names, fmt.Sprintf("%.60s", (&report{Task: t}).relative(p)))
	}
	if len(paths) > mostNamed {
		names = append(names, "more")
	}
	return fmt.Sprintf(" It ran without ignored files that may be stale (%s). If it needs one that it does not build, remove that and make it again", strings.Join(names, ", "))
}

func (t *Task) commit(ctx context.Context) error {
	for doubts := 0; ; {
		landed, err := t.mount.Commit(t.Message())
		// Only the cluster's verdict ends a doubt. Any other error came before the commit could be sent again.
		if errors.Is(err, workspace.Unknown) {
			t.inDoubt, doubts = err, doubts+1
		} else if err == nil || mount.NeedsRetry(err) || t.mount.Txn().Proxy().Aborted() {
			t.inDoubt = nil
		}
		switch {
		case err == nil && landed.At != 0:
			if t.landed, t.stops = landed, 0; t.Git != nil {
				t.Git.Landed()
			}
			return nil
		case ctx.Err() == nil && errors.Is(err, workspace.Reserved): // the client has said for whom it waits
		case ctx.Err() == nil && errors.Is(err, workspace.Unknown) && doubts < mostRounds:
			t.Notef("mews: waiting: %v", err)
		case t.inDoubt != nil:
			return t.inDoubt
		case err != nil:
			return errors.Join(err, t.mount.TakeBack())
		default:
			return nil
		}
	}
}
