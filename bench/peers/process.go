package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// build compiles a package, from the module that lies at that path in the repository.
func build(ctx context.Context, o options, module, pkg, binary string) error {
	return run(exec.CommandContext(ctx, "go", "build", "-C", filepath.Join(o.source, module), "-buildvcs=false", "-o", binary, pkg))
}

// run shows a command's output only if it fails.
func run(cmd *exec.Cmd) error {
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, output)
	}
	return nil
}

// servers are the processes of a peer. They all write to one log.
type servers struct {
	dir     string
	env     []string
	user    *syscall.Credential // nil for our own
	quit    syscall.Signal      // ends one at once, and leaves nothing outside dir
	running []*exec.Cmd
}

// command prepares a process that misses the terminal's Ctrl-C, and is told to quit if we die.
func (s *servers) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Env = s.dir, append([]string{"PATH=" + os.Getenv("PATH")}, s.env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: s.user, Setpgid: true, Pdeathsig: s.quit}
	cmd.Cancel = func() error { return cmd.Process.Signal(s.quit) }
	return cmd
}

func (s *servers) log() string { return filepath.Join(s.dir, "log") }

func (s *servers) start(args []string) error {
	log, err := os.OpenFile(s.log(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := s.command(context.Background(), args...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	s.running = append(s.running, cmd)
	return nil
}

// await repeats check until it passes. If it never does, the log may say why.
func (s *servers) await(ctx context.Context, check func(context.Context) error) error {
	const patience, gap, lastWords = time.Minute, 50 * time.Millisecond, 2000
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if sleep(ctx, gap) != nil {
			log, _ := os.ReadFile(s.log()) // without it the message is only shorter
			return fmt.Errorf("%w\n%s", err, log[max(len(log)-lastWords, 0):])
		}
	}
}

func (s *servers) stop() (err error) {
	for _, cmd := range s.running {
		err = errors.Join(err, cmd.Process.Signal(s.quit))
	}
	for _, cmd := range s.running {
		_ = cmd.Wait() // it ends by our signal
	}
	return err
}

// freeAddrs finds n ports on the loopback.
func freeAddrs(n int) ([]string, error) {
	addrs := make([]string, n)
	for i := range addrs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addrs[i] = listener.Addr().String()
	}
	return addrs, nil
}
