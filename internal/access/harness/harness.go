// Package harness connects a coding agent's command line program, its harness, to the repair of a
// transaction in place.
//
// Every harness can run a command, a hook, before and after a tool call and when the model wants to
// stop. An adapter adds mews's hook for one run, by flags and environment alone, so that the user's
// own configuration is left as it is. The hook holds no logic:
//
//	harness ──event──▶ mews hook ──control call──▶ Session ──▶ adapter's Hooks ──▶ repair.Task
//
// The reply goes back the same way, and may hold a notice for the model. That proves nothing: the
// hook may be killed, and the harness may cut the text short. A notice has been heard only when the
// harness's own record shows the whole of it, and then an answer from the model. See Outbox.
package harness

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
)

// A Harness is what mews knows about one agent's program.
type Harness struct {
	Name   string   // of its command
	Tested []string // the versions that the tests drive

	// Attach edits the launch so that the hook is run. There is no mount yet.
	Attach func(*Launch) (Hooks, error)

	// InGit returns the files that the harness should find in .git, for the repository at a directory of the tree. It may be nil.
	InGit func(top string) map[string]string

	// Scans recognises the harness's background scans, whose output never reaches the model.
	// They are served from the snapshot, and not relied on. It may be nil.
	Scans func(*Launch, mount.Process) bool
	// Needless recognises those scans whose output the task can do without, such as a count of files
	// for telemetry. They are shown empty directories, so that they crawl nothing. It may be nil.
	Needless func(mount.Process) bool
	// Greps recognises the "rg --json" of the harness's grep tool, which shows the model only the lines and their numbers.
	// The byte offsets are then not relied on, so an edit elsewhere in a file that matches is no conflict. It may be nil.
	Greps func(*Launch, mount.Process) bool
	// View returns how the tree is shown to a thread that needs a view of its own, and nil for any other. It may be nil.
	View func(*Launch, mount.Process) mount.View
}

var all = []*Harness{claude, codex, gemini, opencode}

// Named returns the harness that has this command, or nil.
func Named(command string) *Harness {
	if i := slices.IndexFunc(all, func(h *Harness) bool { return h.Name == filepath.Base(command) }); i >= 0 {
		return all[i]
	}
	return nil
}

// Names lists the harnesses.
func Names() (names []string) {
	for _, h := range all {
		names = append(names, h.Name)
	}
	return names
}

// Hooks answers one event of the harness. The reply is printed as JSON, unless it is nil.
// Calls may be concurrent, as tool calls are, and ctx ends if the hook is killed.
type Hooks func(ctx context.Context, task *repair.Task, event []byte) (reply any, err error)

// HookTimeout is how long a harness is asked to let a hook run, since a commit waits as long as it must.
// It is about the most that a JavaScript timer can count.
const HookTimeout = 24 * 24 * time.Hour

// A Launch is how a harness is about to be started.
type Launch struct {
	Args    []string // the command and its arguments
	Env     []string // added to the user's environment
	Root    string   // the mount point
	Dir     string   // where it starts, at or under Root
	Scratch string   // a private directory outside the tree, which lasts as long as the run
	Strict  bool     // no scan is exempt

	// Resume is set by an adapter whose harness has no hook at the stop. It is called when the command has exited with 0,
	// and lands the work. If the model must go on instead, it returns the arguments that resume the conversation.
	Resume func(context.Context, *repair.Task) []string

	// Finished is set by every adapter, since each harness may exit with 0 while its model is halfway.
	// It is called after such an exit, and reports whether there is evidence that the model had finished.
	Finished func(*repair.Task) bool

	// Conversation is told of each conversation that the harness takes up, before its model is asked.
	// It returns the name of a file in which the adapter may keep notes on that conversation. If it fails, the harness is stopped.
	Conversation func(task *repair.Task, c Conversation) (notes string, _ error)

	// Rewound is told that the conversation has lost a notice. If it fails, the harness is stopped.
	Rewound func(*repair.Task) error

	words     int // how many of Args start the harness: more than one behind a program such as env or npx
	mews, key string
	runner    atomic.Pointer[mount.Process] // of the hooks

	mu                  sync.Mutex
	conversation, notes string
	refusal             error // to take up a conversation
}

// A Conversation is one that the harness is about to go on with.
type Conversation struct {
	ID      string
	Resumed bool   // it has a past
	Dir     string // where it works, for a harness that goes back to where a conversation began
}

// addFlags gives the harness these flags, before the user's own.
func (l *Launch) addFlags(flags ...string) { l.Args = slices.Insert(l.Args, l.words, flags...) }

// Hook is the command that passes an event from its standard input to the adapter's Hooks.
func (l *Launch) Hook() []string { return []string{l.mews, "hook", l.Root, l.key} }

// HookCommand is Hook, quoted for a shell.
func (l *Launch) HookCommand() string {
	words := l.Hook()
	for i, word := range words {
		words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return strings.Join(words, " ")
}

// PID is the process that runs the hooks, or 0 until it has run one.
func (l *Launch) PID() int {
	if runner := l.runner.Load(); runner != nil {
		return runner.PID
	}
	return 0
}

func (l *Launch) process() mount.Process { return mount.ProcessOf(l.PID()) }
