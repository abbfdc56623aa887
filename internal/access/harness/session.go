package harness

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/internal/access/search"
	"github.com/kestrel-works/mews/workspace"
)

// A Session is one run of a harness, with the hook attached.
type Session struct {
	*Launch
	harness *Harness
	hooks   Hooks
}

// Open prepares a launch, of which it may change the arguments and the environment. It makes the
// scratch directory, and keeps versions in the cache directory. An untested version makes the launch strict.
func (h *Harness) Open(ctx context.Context, l *Launch, cache string, warn func(error)) (_ *Session, err error) {
	// A command line that does not name the harness is a wrapper's, which is trusted to pass its arguments on.
	l.words = 1 + max(0, slices.IndexFunc(l.Args, func(word string) bool { return Named(word) == h }))
	if err := h.checkVersion(ctx, l.Args[:l.words], cache); err != nil {
		l.Strict = true
		warn(fmt.Errorf("%w, so all that it looks at is relied on, as with --strict", err))
	}
	if l.mews, err = os.Executable(); err != nil {
		return nil, err
	} else if err := errors.Join(os.RemoveAll(l.Scratch), os.MkdirAll(l.Scratch, 0o700)); err != nil {
		return nil, err
	}
	l.Args, l.key = slices.Clone(l.Args), rand.Text()
	s := &Session{Launch: l, harness: h}
	if s.hooks, err = h.Attach(l); err != nil {
		return nil, fmt.Errorf("attach to %s: %w", h.Name, err)
	}
	return s, nil
}

// Close removes the scratch directory.
func (s *Session) Close() error { return os.RemoveAll(s.Scratch) }

// Scans is for [mount.Options].
func (s *Session) Scans(p mount.Process) bool {
	return !s.Strict && s.harness.Scans != nil && s.harness.Scans(s.Launch, p)
}

// View returns how the tree is shown to a process, given how it is shown to any program that searches.
func (s *Session) View(p mount.Process, otherwise func(mount.Process) mount.View) mount.View {
	switch h := s.harness; {
	case s.Strict:
	case h.Needless != nil && h.Needless(p):
		return emptyView{}
	case h.Greps != nil && slices.Contains(p.Args, "--json") && h.Greps(s.Launch, p):
		p.Args = search.WithoutJSON(p.Args)
	case h.View != nil:
		if view := h.View(s.Launch, p); view != nil {
			return view
		}
	}
	return otherwise(p)
}

// converse comes first at each event of the main conversation.
func (l *Launch) converse(ctx context.Context, task *repair.Task, c Conversation) error {
	l.mu.Lock()
	if c.ID != "" && c.ID != l.conversation && l.refusal == nil {
		l.conversation = c.ID
		l.notes, l.refusal = l.Conversation(task, c)
	}
	l.mu.Unlock()
	return l.stopIfRefused(ctx)
}

func (l *Launch) stopIfRefused(ctx context.Context) error {
	l.mu.Lock()
	refusal := l.refusal
	if l.mu.Unlock(); refusal == nil {
		return nil
	}
	// The harness waits for this hook, and so asks its model nothing meanwhile.
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		if runner := l.runner.Load(); runner != nil && ctx.Err() == nil && runner.Signal(signal) == nil {
			poll(ctx, 3*time.Second, func() bool { return mount.ProcessOf(runner.PID).Exe == "" })
		}
	}
	return refusal
}

// Refusal says why the harness was stopped before its model was asked, if it was.
func (s *Session) Refusal() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.refusal
}

// Unfinished is for when the command has exited with 0. Unless there is evidence that the model had finished, it says why nothing may land.
func (s *Session) Unfinished(task *repair.Task, changed bool) error {
	s.mu.Lock()
	began := s.conversation != ""
	s.mu.Unlock()
	switch {
	case !began && !changed:
		return nil
	case s.PID() == 0:
		return fmt.Errorf("nothing was committed, because without its hooks mews cannot tell whether %s had finished; to land on any exit with 0, use --harness none", s.harness.Name)
	case !s.Finished(task):
		return errors.New("nothing was committed, because the agent exited before its model had finished")
	}
	return nil
}

// Again is for when the model has finished, and the command has exited. It reports whether that is to be started again, with the Args that it then has.
func (s *Session) Again(ctx context.Context, task *repair.Task) bool {
	if s.Resume == nil {
		return false
	}
	args := s.Resume(ctx, task)
	if args != nil {
		s.Args = args
		s.runner.Store(nil)
	}
	return args != nil
}

type emptyView struct{}

func (emptyView) List(*client.Txn, workspace.Path) ([]mount.Entry, bool, error) {
	return nil, true, nil
}
func (emptyView) Covers(workspace.Path) bool { return true }

const hookMethod = "hook"

type hookRequest struct {
	Key   string
	Event []byte
}

// Hook is the hook's end of a session: it passes an event to the mount at root, and copies the reply.
func Hook(root, key string, event io.Reader, reply io.Writer) error {
	data, err := io.ReadAll(event)
	if err != nil {
		return err
	}
	return control.Call(root, hookMethod, hookRequest{key, data}, reply)
}

// Serve answers the hook from now on.
func (s *Session) Serve(mux *control.Mux, task *repair.Task) {
	control.Handle(mux, hookMethod, func(ctx context.Context, from control.Caller, request hookRequest, out io.Writer) error {
		if request.Key != s.key || !s.runs(mount.ProcessOf(from.PID)) {
			return nil
		}
		reply, err := s.hooks(ctx, task, request.Event)
		if err != nil || reply == nil {
			return err
		}
		return json.NewEncoder(out).Encode(reply)
	})
}

var shells = []string{"sh", "ash", "dash", "bash", "zsh", "ksh", "fish", "busybox"}

// runs reports whether a hook was run by the session's own harness. Another agent that a tool call
// has started may inherit the hook, but what it is told the session's model has not heard, and its stop
// is not the task's. The first hook comes before any tool call, so the process that runs that one is ours.
func (s *Session) runs(hook mount.Process) bool {
	owner := hook.Parent()
	for slices.Contains(shells, filepath.Base(owner.Exe)) {
		owner = owner.Parent()
	}
	if s.PID() == 0 && owner.PID != 0 && owner.Getenv("MEWS_ROOT") == s.Root { // and not one that has adopted an orphan
		s.runner.CompareAndSwap(nil, &owner)
	}
	runner := s.runner.Load()
	return owner.PID != 0 && runner != nil && owner.PID == runner.PID && owner.Started == runner.Started
}
