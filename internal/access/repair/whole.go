package repair

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// That the model has stopped does not make its work whole. A program or a subagent may be halfway through
// a part of it, or may have been cut off. Nothing lands while one is at work, or before the model has heard of one that was cut off.

// errWarned says that there is a warning which the model has not heard.
var errWarned = errors.New("nothing was committed, because no model has heard this")

// errWatched says that the verifying command might be answered by a program that has not seen the tree as it is.
var errWatched = errors.New("it has had no event for some changes, and might pass --verify on the tree as it was; stop it, or if it is the user's editor, name it with --server")

// A program is a process, told from any other that has had its number.
type program struct {
	pid     int
	started mount.Tick
}

// A refusal is told once in each transaction, so that a program which keeps on trying does not hold the work up for ever.
type refusal struct {
	mount.Refusal
	txn workspace.TxnID
}

// Warn keeps the work from landing until the model has heard that something may have left it incomplete.
func (t *Task) Warn(text string) {
	t.unheard.mu.Lock()
	defer t.unheard.mu.Unlock()
	t.unheard.warn(text)
}

func (u *unheard) warn(text string) {
	if !slices.Contains(u.warnings, text) {
		u.warnings = append(u.warnings, text)
	}
}

// warnings returns the first of those that the model has yet to hear, and as many more as fit, and their text.
func (t *Task) warnings(room int) (some []string, text string) {
	t.warnOfRefusals()
	t.unheard.mu.Lock()
	defer t.unheard.mu.Unlock()
	for _, warning := range t.unheard.warnings {
		if len(some) > 0 && len(text)+len(warning) > room {
			break
		}
		some, text = append(some, warning), text+"mews: "+warning+"\n"
	}
	return some, text
}

func (t *Task) warnOfRefusals() {
	txn, u := t.mount.Txn().ID(), &t.unheard
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.refused == nil {
		u.refused = map[refusal]bool{}
	}
	refused := slices.DeleteFunc(t.mount.Refusals(), func(r mount.Refusal) bool { return u.refused[refusal{r, txn}] })
	if len(refused) == 0 {
		return
	}
	var names []string
	why := "it would have covered a change that you had not seen"
	for _, r := range refused {
		u.refused[refusal{r, txn}] = true
		if names = append(names, fmt.Sprintf("%.100s", (&report{Task: t}).relative(r.Path))); r.Why != "" {
			why = r.Why
		}
	}
	const mostNamed = 3
	if names = slices.Compact(names); len(names) > mostNamed {
		names = append(names[:mostNamed], "more")
	}
	u.warn(fmt.Sprintf("a write to %s was refused: %s. So a command may have done only part of its work, even if it reported success. Check that, and do the rest again.",
		strings.Join(names, " and "), why))
}

// onlyWarnings is the news for a model that is told of no conflict.
func (t *Task) onlyWarnings(room int) *Notice {
	some, text := t.warnings(room / 2)
	if len(some) == 0 {
		return nil
	}
	n := t.notice(t.mount.Txn(), text, nil)
	n.warnings = some
	return n
}

// checkHeard fails while there is a warning.
func (t *Task) checkHeard() error {
	if some, _ := t.warnings(0); len(some) > 0 {
		return fmt.Errorf("%w: %s", errWarned, some[0])
	}
	return nil
}

// awaitPrograms lets a short job finish, and fails if anything is still at work. A program that has changed
// the tree, or shows no sign of being a server, may be a job between two steps. Only the model can tell, so it is asked once.
func (t *Task) awaitPrograms(ctx context.Context) error {
	if len(t.running) > 0 {
		return errors.New("a subagent or a call was still at work")
	} else if len(t.mount.LeftByCalls()) == 0 {
		return nil
	}
	// A slow job shows itself between two stops, if the model has made no call meanwhile.
	tx := t.mount.Txn()
	before := tx.Changes()
	if t.stoppedIn == tx.ID() {
		before = t.stopped
	}
	defer func() { t.stopped, t.stoppedIn = tx.Changes(), tx.ID() }()
	left, jobs := t.mount.WatchJobs(ctx, t.mount.LeftByCalls)
	if len(left) == 0 {
		return nil
	}
	writers := t.mount.Writers()
	name := func(p mount.Process) string {
		return fmt.Sprintf("process %d (%.200q)", p.PID, p.CommandLine())
	}
	if len(writers) > 0 && !SameChanges(before, tx.Changes()) {
		return fmt.Errorf("%s was still changing the tree", name(writers[0]))
	}
	u := &t.unheard
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.named == nil {
		u.named = map[program]bool{}
	}
	if i := slices.IndexFunc(writers, func(p mount.Process) bool { return !u.named[program{p.PID, p.Started}] }); i >= 0 {
		u.warn(name(writers[i]) + " has changed the tree, and is still running. Wait for it or stop it, unless it is a server with nothing more to write.")
	}
	for _, p := range jobs {
		if !slices.ContainsFunc(writers, func(w mount.Process) bool { return w.PID == p.PID }) && !u.named[program{p.PID, p.Started}] {
			u.warn(name(p) + " is still at work. Wait for it or stop it, unless it is a server with nothing to write.")
		}
	}
	for _, p := range append(writers, jobs...) {
		u.named[program{p.PID, p.Started}] = true
	}
	return ctx.Err()
}

// Accounted notes that the calls so far account for all that is staged.
func (t *Task) Accounted() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.mount.HarnessWrote(0)
	t.accounted = t.mount.Txn().Changes()
}

// TaintUnasked refuses the commit if the harness itself has since replaced or removed a file of the tree, other than one of its own.
func (t *Task) TaintUnasked(harness int, own func(workspace.Path) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.mount.HarnessWrote(harness) {
		return
	}
	_ = t.mount.Flush() // a commit would fail in the same way
	tx := t.mount.Txn()
	for _, c := range tx.Changes() {
		i, found := slices.BinarySearchFunc(t.accounted, c.Path, func(c client.Change, p workspace.Path) int { return strings.Compare(string(c.Path), string(p)) })
		if c.Was != workspace.None && !own(c.Path) && (!found || !SameChanges(t.accounted[i:i+1], []client.Change{c})) {
			// This process will not commit, even if that cannot be recorded.
			_ = tx.Proxy().Taint(string(c.Path), errors.New("the agent has put back its own copy, which may lack what others have committed since"))
		}
	}
}

// Servers counts the calls that have left programs running, if each has left only a server: see [mount.Mount.Servers].
func (t *Task) Servers() int { return t.mount.Servers() }

// warnOfWatchers follows a retry. A build daemon that waits for events would pass the verifying command on the tree as it was.
func (t *Task) warnOfWatchers() {
	if t.Verify == "" {
		return
	}
	daemons, helpers := t.mount.Watchers()
	for _, p := range append(daemons, helpers...) {
		t.Warn(fmt.Sprintf("process %d (%.200q) watches the tree, and has had no event for other agents' changes. If builds or tests may use it, stop it first.", p.PID, p.CommandLine()))
	}
	t.watchers = append(slices.DeleteFunc(t.watchers, func(p mount.Process) bool { return !p.Alive() }), daemons...)
}

// checkWatchers fails while one is still there, unless it serves the harness. It also looks for those
// that have missed what a command has staged, or what was taken back.
func (t *Task) checkWatchers() error {
	if t.Verify == "" {
		return nil
	}
	daemons, _ := t.mount.Watchers()
	for _, p := range append(daemons, t.watchers...) {
		if p.Alive() {
			return fmt.Errorf("nothing was committed, because process %d (%.200q) watches the tree: %w", p.PID, p.CommandLine(), errWatched)
		}
	}
	return nil
}

// SameChanges compares what one transaction had staged at two moments, between which its snapshot may have advanced.
func SameChanges(before, after []client.Change) bool {
	return slices.EqualFunc(before, after, func(a, b client.Change) bool {
		a.Since, a.Base = b.Since, b.Base
		return reflect.DeepEqual(a, b)
	})
}
