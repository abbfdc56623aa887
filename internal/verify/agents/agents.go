// Package agents runs real coding agents, unmodified, with Go code in the place of their model.
//
// A Session is one process of an agent's CLI, and a server on loopback that it takes for its
// vendor's API. Each request to the model is handed to the caller as a Turn, and waits for an answer:
//
//	s, err := agents.Start(ctx, agents.Options{CLI: agents.Codex, Bin: bin, Home: home, Wrap: []string{"mews", "run", "--"}})
//	s.Next()                                  // the prompt has arrived
//	turn := s.Do(agents.Read("a.txt"))        // turn.News now has the text of a.txt
//	s.Do(agents.Edit("a.txt", "old", "new"), agents.Shell("make test"))
//	if turn = s.Stop(); turn != nil { ... }   // a hook has kept the model going
//	err = s.Wait()
//
// The agent stands still while a turn is unanswered, so a test can place a rival's commit between
// any two turns, without sleeping. The CLI has a dummy key, a home of its own, and none of the
// caller's environment. See Isolate for the network.
package agents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Options describe a session. CLI, Bin and Home are required.
type Options struct {
	CLI  *CLI
	Bin  string // from Install
	Home string // a directory for this session alone; the user's configuration is written there
	Dir  string // where the command starts; by default, Home

	Wrap   []string // goes before the CLI's command line, as "mews run --" does
	Args   []string // more flags for the CLI
	Env    []string // more variables, which win
	Prompt string
	// Command, if set, rewrites the CLI's command line, which ends with Args.
	Command func(usual []string) []string
	Stdin   string
	// Hook is a shell command that the user has configured to run after each tool call.
	Hook string
	// StopHook is one to run when the model stops. Only Codex is given it.
	StopHook string
}

// A Session is a running agent. One goroutine at a time may call Next, Do, Stop and Wait.
type Session struct {
	cli    *CLI
	turns  chan *Turn
	last   *Turn
	kill   context.CancelFunc
	group  int // of its processes
	exited chan struct{}
	err    error // how it exited
	home   string
	config map[string]string // the user's files there

	mu                      sync.Mutex
	answered, conversations int
	sent                    []string
	// reaped: the group's number may have been given to another.
	reaped bool
}

// Start starts the agent. It is killed when ctx ends.
func Start(ctx context.Context, opts Options) (*Session, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, kill := context.WithCancel(ctx)
	s := &Session{cli: opts.CLI, turns: make(chan *Turn), kill: kill, exited: make(chan struct{}), home: opts.Home}
	cmd, err := s.launch(ctx, opts, "http://"+listener.Addr().String())
	if err != nil {
		kill()
		return nil, errors.Join(fmt.Errorf("start %s: %w", opts.CLI.Name, err), listener.Close())
	}
	s.group = cmd.Process.Pid
	server := &http.Server{Handler: http.HandlerFunc(s.serve)}
	go func() { _ = server.Serve(listener) }()
	go func() {
		wait := sync.OnceValue(cmd.Wait)
		awaitExit(s.group, wait)
		_ = s.Signal(syscall.SIGKILL) // whatever it has left running
		s.mu.Lock()
		s.reaped = true
		s.mu.Unlock()
		s.err = wait()
		server.Close()
		close(s.exited)
	}()
	return s, nil
}

func (s *Session) launch(ctx context.Context, opts Options, url string) (*exec.Cmd, error) {
	opts.Prompt = cmp.Or(opts.Prompt, "Do the task.")
	setup := opts.CLI.setup(opts, url)
	s.config = setup.files
	if err := errors.Join(WriteFiles(s.home, s.config), os.MkdirAll(filepath.Join(s.home, "tmp"), 0o777)); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(s.home, "output"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	args := slices.Concat([]string{filepath.Join(opts.Bin, opts.CLI.Name)}, setup.args, opts.Args)
	if opts.Command != nil {
		args = opts.Command(args)
	}
	args = slices.Concat(opts.Wrap, args)
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	if opts.Stdin != "" {
		cmd.Stdin = strings.NewReader(opts.Stdin)
	}
	cmd.Dir, cmd.Stdout, cmd.Stderr = cmp.Or(opts.Dir, opts.Home), log, log
	cmd.Env = slices.Concat(DeadProxies(), setup.env, []string{
		"HOME=" + opts.Home, "TMPDIR=" + filepath.Join(opts.Home, "tmp"), "PWD=" + cmd.Dir,
		"SHELL=/bin/bash", "LANG=C.UTF-8", "PATH=" + os.Getenv("PATH"),
	}, opts.Env)
	cmd.SysProcAttr = ownGroup()
	cmd.Cancel = func() error { return s.signalGroup(cmd.Process.Pid, syscall.SIGTERM) } // so that a mount is undone
	cmd.WaitDelay = 20 * time.Second
	return cmd, cmd.Start()
}

// WriteFiles writes each file under dir, with its parents.
func WriteFiles(dir string, files map[string]string) error {
	for name, text := range files {
		name = filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o777), os.WriteFile(name, []byte(text), 0o666)); err != nil {
			return err
		}
	}
	return nil
}

// Next waits for the next request to the model. It returns nil once the agent has exited.
func (s *Session) Next() *Turn {
	select {
	case s.last = <-s.turns:
	case <-s.exited:
		s.last = nil
	}
	return s.last
}

// Last is the latest turn.
func (s *Session) Last() *Turn { return s.last }

// Do answers the latest turn with these tool calls, and waits for the next as Next does.
func (s *Session) Do(steps ...Step) *Turn {
	if s.last != nil {
		s.last.Answer(steps...)
	}
	return s.Next()
}

// Stop answers the latest turn by saying that the task is done. It returns nil if the agent then exits.
func (s *Session) Stop() *Turn { return s.Do() }

// Signal signals the command, and each process that has stayed in its group.
func (s *Session) Signal(signal syscall.Signal) error { return s.signalGroup(s.group, signal) }

func (s *Session) signalGroup(group int, signal syscall.Signal) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reaped {
		return os.ErrProcessDone
	}
	return syscall.Kill(-group, signal)
}

// PID is that of the command, which with a Wrap is not the agent.
func (s *Session) PID() int { return s.group }

// Wait returns how the command exited. If it has yet to, it is killed first.
func (s *Session) Wait() error {
	s.kill()
	<-s.exited
	return s.err
}

// Turns counts the turns that have been answered, stops among them.
func (s *Session) Turns() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.answered
}

// Conversations counts the answered turns that were Fresh.
func (s *Session) Conversations() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conversations
}

// Sent reports whether any request so far held text, even one that was no turn, such as for a title.
func (s *Session) Sent(text string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.sent, func(sent string) bool { return strings.Contains(sent, text) })
}

// Output is what the command has printed so far.
func (s *Session) Output() string {
	out, _ := os.ReadFile(filepath.Join(s.home, "output"))
	return string(out)
}

// Reconfigured lists those of the user's configuration files that have changed since Start.
func (s *Session) Reconfigured() (names []string) {
	for _, name := range slices.Sorted(maps.Keys(s.config)) {
		if now, _ := os.ReadFile(filepath.Join(s.home, name)); string(now) != s.config[name] {
			names = append(names, name)
		}
	}
	return names
}
