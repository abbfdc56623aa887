package local

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// A process is one run of a node.
type process struct {
	os   *os.Process
	done chan struct{}    // closed once it has ended
	end  *os.ProcessState // how it ended; set before done closes

	log     string
	logFrom int64 // where this run's output starts
}

func startProcess(command []string, logPath string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &process{done: make(chan struct{}), log: logPath}
	if p.logFrom, err = log.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, dieWithParent()

	started := make(chan error)
	go func() {
		// To the kernel, the parent is the thread that forked. It must last as long as the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		p.os = cmd.Process
		if started <- err; err == nil {
			_ = cmd.Wait() // the state says the same
			p.end = cmd.ProcessState
			close(p.done)
		}
	}()
	return p, <-started
}

func (p *process) kill() error {
	if err := p.os.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-p.done
	return nil
}

// stop asks the process to end, even if it is paused, and kills it after grace.
func (p *process) stop(grace time.Duration) error {
	if p.os.Signal(syscall.SIGTERM) == nil && p.os.Signal(syscall.SIGCONT) == nil {
		select {
		case <-p.done:
		case <-time.After(grace):
		}
	}
	return p.kill()
}

// output is what this run has logged.
func (p *process) output() string {
	log, _ := os.ReadFile(p.log) // without it a message is only shorter
	return string(log[min(int(p.logFrom), len(log)):])
}

// lastWords is the end of the output, for an error message.
func (p *process) lastWords() string {
	const most = 1000
	log := p.output()
	return strings.TrimSpace(log[max(len(log)-most, 0):])
}
