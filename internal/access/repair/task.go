// Package repair lands an agent's task without losing its conversation.
//
// A conversation is worth minutes, and a conflict is usually a few lines. So the process, its mount and
// its context stay, and the transaction moves underneath them. A harness's hooks drive a [Task]:
//
//	Started, Finished   around each tool call. Nothing moves while one is running
//	Shown               once the whole result of a call is known to be before the model
//	News                before a model turn: advance, or retry in place and say what has changed
//	Heard               once the model is known to have had that notice, which clears what it showed
//	Land                when the model stops: verify and commit, or say why it must go on
//
// Any hook may be late, repeated or killed. That can cost a turn, but only Heard clears a conflict,
// and no commit lands while one is open.
package repair

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/repo"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// Options say how a task is landed.
type Options struct {
	// Dir is where the agent works. It is told of paths relative to that.
	Dir workspace.Path
	// Verify, if set, is a command that must succeed before each commit. Run runs it, and returns the end of its output.
	Verify string
	Run    func(ctx context.Context, command string) (output string, ok bool, err error)
	// Silent leaves everything to [Task.Finish], so the model is told of no conflict.
	Silent bool
	// Message is what the next commit is for.
	Message func() string
	// Git, if set, is the repository that the agent's git commands work in.
	Git *repo.Repo
	// Notef tells the person who started the task what is going on.
	Notef func(format string, args ...any)
}

// A Task is one agent's work in one mount.
type Task struct {
	Options
	mount  *mount.Mount
	client *client.Client

	aside atomic.Bool // a command of another conversation than the main one is running

	mu      sync.Mutex // held while the transaction moves, so that no call starts meanwhile
	running map[string]*runningCall
	ended   map[string]*runningCall // the calls of this turn that count as run again, if their results are Shown
	// began has each conversation but the main one, and subagentList is the file that names them: see subagents.go.
	began        map[string]beginning
	subagentList string
	// calls has the commands of the calls that each of the mount's credits stands for. There are several if they ran at once.
	calls map[string][]string
	// ran has the transaction in which each command last showed the main conversation something.
	ran map[string]workspace.TxnID
	// ranIn has the same for each directory in which any conversation has run it.
	ranIn   map[string]map[string]workspace.TxnID
	told    told
	landed  mount.Landing
	stashed string // what the model was last told that git holds outside the work tree
	inDoubt error  // of a commit that may have landed

	unheard    unheard
	unfinished error           // what was still at work when the model last stopped
	verified   []client.Change // that passed at a stop which did not commit them
	verifiedIn workspace.TxnID
	accounted  []client.Change // when the calls last ended
	stopped    []client.Change // at the last stop that waited for a program
	stoppedIn  workspace.TxnID
	watchers   []mount.Process // of the task's own, that have missed a retry

	// verifyRan says that the verifying command has run, and calledSince that the model has made a call after that.
	verifyRan, calledSince bool

	stops, idleStops int // at which the model was kept going: in all, and since it last made a call or heard a diff
}

// A Call is one use of a tool.
type Call struct {
	ID           string
	Conversation string // empty for the main one
	// Command is the text that a shell is given, or for any other tool, its name and what it works on: "Read a/b.go".
	// It is empty for a call that reads only through other calls, as a subagent does.
	Command string
}

type runningCall struct {
	Call
	txn  workspace.TxnID
	dir  string // if it is known
	read bool   // something has been read while it ran
}

// New returns the task that is done in m.
func New(c *client.Client, m *mount.Mount, o Options) *Task {
	return &Task{
		Options: o, mount: m, client: c, running: map[string]*runningCall{}, ended: map[string]*runningCall{},
		began: map[string]beginning{}, calls: map[string][]string{},
		ran: map[string]workspace.TxnID{}, ranIn: map[string]map[string]workspace.TxnID{},
	}
}

// Started comes before a tool call. If it fails, the call must be denied, and the model told why.
func (t *Task) Started(call Call) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	// After a pause, each read would fail, and a harness may give up at that. The model hears what has changed when the call ends.
	if call.Conversation == "" && t.mayMove() && t.mount.Txn().Proxy().Overdue() {
		_ = t.catchUp(false) // the next News tries again, and reports a failure
	}
	txn := t.mount.Txn().ID()
	if began, known := t.began[call.Conversation]; known && began.txn != txn {
		return errors.New("mews: the tree has changed since this conversation last read it, and only the main conversation is told how; stop, and say that a new one must do this")
	} else if !known && call.Conversation != "" {
		t.began[call.Conversation] = t.now()
		_ = t.addToList(call.Conversation + "\n") // or the run's end tries again, and reports a failure
	}
	t.calledSince, t.verifyRan = t.verifyRan, t.verifyRan || call.Command == t.Verify
	others := slices.Collect(maps.Values(t.running))
	t.running[call.ID], t.idleStops = &runningCall{Call: call, txn: txn}, 0
	t.verifiedIn, t.stoppedIn = workspace.TxnID{}, workspace.TxnID{}
	t.credit(others)
	return nil
}

// RanIn comes before Finished, if the call's directory is known and is not in its Command. The same
// text reads other files elsewhere, so a command has run again only once it has in each of its directories.
func (t *Task) RanIn(id, dir string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if call, running := t.running[id]; running {
		name := client.CommandName(call.Command)
		if t.ranIn[name] == nil {
			t.ranIn[name] = map[string]workspace.TxnID{}
		}
		if _, known := t.ranIn[name][dir]; !known {
			t.ranIn[name][dir] = workspace.TxnID{}
		}
		call.dir = dir
	}
}

// ranAgain reports whether a command has run everywhere since a path last changed. A retry over some other path does not undo that.
func (t *Task) ranAgain(tx *client.Txn, command string, p workspace.Path) bool {
	return tx.Proxy().Showed(t.ran[command], p) && len(t.yetToRunIn(tx, command, p)) == 0
}

// yetToRunIn lists the directories in which a command has run, but not since a path last changed.
func (t *Task) yetToRunIn(tx *client.Txn, command string, p workspace.Path) []string {
	dirs := t.ranIn[command]
	return slices.DeleteFunc(slices.Sorted(maps.Keys(dirs)), func(dir string) bool { return tx.Proxy().Showed(dirs[dir], p) })
}

// Finished comes after a tool call, however it ended.
func (t *Task) Finished(id string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.finish(id)
	// The conversation is about to record the call, and if it is resumed after a power cut, counts on what that read and wrote.
	_ = t.mount.Txn().Proxy().Sync() // or the mount's end tries again, and reports a failure
}

// Idle says that no call of the main conversation is running, which makes up for any Finished that was lost.
func (t *Task) Idle() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, call := range t.running {
		if call.Conversation == "" {
			call.read = false // it may have been denied, while those beside it read
			t.finish(id)
		}
	}
	clear(t.ended)
}

func (t *Task) finish(id string) {
	call, wasRunning := t.running[id]
	if !wasRunning {
		return
	}
	before := slices.Collect(maps.Values(t.running))
	delete(t.running, id)
	t.credit(before)
	// One that read nothing may have been denied, and one of another conversation shows the main one nothing.
	if call.read && call.Conversation == "" && call.txn == t.mount.Txn().ID() {
		t.ended[id] = call
	}
}

// Shown says that a call which has finished succeeded, and that all of its result is in the main conversation's context.
// Only such a call stands in for a diff when it is made again. It comes before Idle.
func (t *Task) Shown(id string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if call, ended := t.ended[id]; ended {
		name := client.CommandName(call.Command)
		if t.ran[name] = call.txn; call.dir != "" {
			t.ranIn[name][call.dir] = call.txn
		}
	}
}

// Reruns is a notice with no text, for the model to be said to have Heard once it has answered a request with all the results that were Shown.
func (t *Task) Reruns() *Notice {
	t.mu.Lock()
	defer t.mu.Unlock()
	tx := t.mount.Txn()
	n := &Notice{txn: tx.ID(), printed: true}
	for _, path := range workspace.ByPath(tx.Ungiven()) {
		if commands := t.reruns(tx, path); len(commands) > 0 && len(t.due(tx, commands, path.Path)) == 0 {
			n.views = append(n.views, client.View{Kind: client.Diff, Path: path.Path})
		}
	}
	return n
}

// due returns those of the commands that have yet to run again.
func (t *Task) due(tx *client.Txn, commands []string, p workspace.Path) []string {
	return slices.DeleteFunc(slices.Clone(commands), func(c string) bool { return t.ranAgain(tx, c, p) })
}

// TakeOver gives the task the reads and the work of the transaction in which its conversation last worked.
func (t *Task) TakeOver(earlier *client.Txn, note func(workspace.TxnID) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.mount.Fence()
	return t.mount.TakeOver(earlier, note)
}

// credit tells the mount which calls are running now, and notes whether it has served those that were running before.
func (t *Task) credit(before []*runningCall) {
	read := t.mount.Running(t.commands())
	for _, call := range before {
		call.read = call.read || read
	}
	t.aside.Store(slices.ContainsFunc(slices.Collect(maps.Values(t.running)), func(c *runningCall) bool { return c.Conversation != "" && c.Command != "" }))
}

// Aside reports whether what a program prints now may go to another conversation than the main one, and so must clear no conflict.
func (t *Task) Aside() bool { return t.aside.Load() }

// commands names all the running calls at once, since the mount cannot tell which of them reads what.
func (t *Task) commands() string {
	commands := map[string]bool{}
	for _, call := range t.running {
		commands[call.Command] = true
	}
	delete(commands, "")
	names := slices.Sorted(maps.Keys(commands))
	all := strings.Join(names, " and ")
	for i, command := range names {
		names[i] = client.CommandName(command)
	}
	t.calls[client.CommandName(all)] = names
	return all
}

// News brings the transaction up to the present, and returns what the model must be told of that, in at most room bytes.
// It returns nil if there is nothing new, and while a call is running, which would see half a refactor.
func (t *Task) News(ctx context.Context, room int) (*Notice, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.Silent {
		return t.onlyWarnings(room), nil
	} else if !t.mayMove() {
		return nil, nil
	}
	if err := t.catchUp(false); err != nil {
		return nil, err
	}
	notice := t.describe(ctx, room, false)
	if notice != nil && len(notice.views)+len(notice.warnings) == 0 && t.told.in(notice.txn).rest {
		return nil, nil
	}
	return notice, nil
}

// Remind has the next news repeat what is left to do. It is for a new prompt, so that no conflict is cleared after one without a notice.
func (t *Task) Remind() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.told.rest = false
}

func (t *Task) mayMove() bool {
	return !t.Silent && len(t.running) == 0 && t.inDoubt == nil && !t.mount.Ended()
}

// catchUp advances the snapshot, or else retries in place. Short of the stop, it waits for a program that a call has left at work.
func (t *Task) catchUp(atStop bool) error {
	const moment = 100 * time.Millisecond
	if holds, err := advance(t.mount.Txn()); err != nil {
		return err
	} else if holds {
		return t.excuseVerify()
	} else if !atStop && t.mount.Busy(moment) && t.mount.Busy(moment) && t.mount.Busy(moment) {
		return nil
	}
	t.mount.Fence()
	if err := t.mount.Retry(atStop); err != nil {
		return err
	}
	t.warnOfWatchers()
	return t.excuseVerify()
}

// advance reports whether the transaction can go on without a retry.
func advance(tx *client.Txn) (holds bool, _ error) {
	if tx.Proxy().Aborted() { // and the retry that followed its commit has failed
		return false, nil
	}
	conflicts, err := tx.Advance()
	if errors.Is(err, workspace.Expired) {
		return false, nil
	}
	return !slices.ContainsFunc(conflicts, func(c workspace.Conflict) bool { return !tx.Clearable(c) }), err
}

// excuseVerify clears the conflicts over what only the verifying command has read, since it runs again before any commit.
func (t *Task) excuseVerify() error {
	if t.Verify == "" {
		return nil
	}
	tx := t.mount.Txn()
	return tx.Given(t.excused(tx)...)
}

// Unchanged reports whether all that the conversation has read still holds. What only the verifying command has read need not.
func (t *Task) Unchanged() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	tx := t.mount.Txn()
	return len(tx.Ungiven()) == 0 || t.Verify != "" && len(tx.Ungiven(t.excused(tx)...)) == 0
}

// excused returns the views that would clear the conflicts over what only the verifying command has read.
func (t *Task) excused(tx *client.Txn) (views []client.View) {
	for _, path := range workspace.ByPath(tx.Ungiven()) {
		if t.mayHaveSeen(path) {
			continue
		} else if commands := readers(tx, path); len(commands) > 0 && !slices.ContainsFunc(commands, func(c string) bool { return !t.verifies(c) }) {
			views = append(views, client.View{Kind: client.Diff, Path: path.Path})
		}
	}
	return views
}

// mayHaveSeen reports whether a call may have looked at a path with no credit for it. The kernel
// remembers a directory from one call to the next, so only the first command to enter one is credited.
func (t *Task) mayHaveSeen(path workspace.PathConflict) bool {
	return t.calledSince && slices.ContainsFunc(append(path.Also, path.Conflict), func(c workspace.Conflict) bool {
		return c.Why == workspace.Read && t.mount.Entered(c.Via)
	})
}

// verifier is who is credited with what mews's own runs of the verifying command read. It is
// not the command itself, since a program with that command line may be writing its output anywhere.
func (t *Task) verifier() string { return "--verify " + t.Verify }

// verifies reports whether a reader is such a run, or a call of the model's that is the very same.
func (t *Task) verifies(reader string) bool {
	for dir := range t.ranIn[reader] {
		if dir != filepath.Join(t.mount.Dir(), string(t.Dir)) {
			return false
		}
	}
	return reader == client.CommandName(t.verifier()) || reader == client.CommandName(t.Verify) && t.calls[reader] != nil
}

// reruns returns the calls to make again to be given a path's change, or none if that is not enough.
func (t *Task) reruns(tx *client.Txn, path workspace.PathConflict) (commands []string) {
	for _, reader := range readers(tx, path) {
		switch {
		case t.calls[reader] != nil:
			commands = append(commands, t.calls[reader]...)
		case !t.verifies(reader) && !strings.HasSuffix(reader, mount.Glance):
			return nil // it was no call of the model's
		}
	}
	slices.Sort(commands)
	return slices.Compact(commands)
}

// readers returns whoever has read a path that is in conflict, or nobody if not all of them are known.
func readers(tx *client.Txn, path workspace.PathConflict) (commands []string) {
	for _, c := range append(path.Also, path.Conflict) {
		some := tx.Readers(c)
		if len(some) == 0 || len(some) >= client.MostReaders {
			return nil
		}
		commands = append(commands, some...)
	}
	slices.Sort(commands)
	return slices.Compact(commands)
}

// Heard clears the conflicts that a notice showed. Call it only on evidence that all of
// the notice was in the main conversation's context, for a request that the model has since answered.
func (t *Task) Heard(n *Notice) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n == nil {
		return
	}
	t.unheard.heard(n)
	// If the transaction has moved again, the conflicts will be told again.
	tx := t.mount.Txn()
	if tx.ID() != n.txn || tx.Given(n.views...) != nil || tx.Proxy().Excuse(n.lapses) != nil || n.printed {
		return
	}
	told := t.told.in(n.txn)
	for _, view := range n.views {
		told.shown[view.Path] = true
	}
	told.rest = true
	if len(n.views) > 0 { // to have read a diff, and found nothing to mend, is not idle
		t.idleStops = 0
	}
}

// told is what the model has been given in one transaction.
type told struct {
	txn   workspace.TxnID
	shown map[workspace.Path]bool // whose diffs it has heard
	rest  bool                    // it has heard what is left for it to do
}

func (k *told) in(txn workspace.TxnID) *told {
	if k.txn != txn {
		*k = told{txn: txn, shown: map[workspace.Path]bool{}}
	}
	return k
}
