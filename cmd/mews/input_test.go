package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Ctrl-C goes to a whole pipeline, so a command that reads gets the signal and the end of its input together.
func TestInputThatASignalCutsShortIsNotWritten(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	s := cluster.newShell(t)
	tx, err := cluster.client.BeginIn(t.Context(), s.temp+"/txn")
	check(t, err)
	defer tx.Close()
	name := s.dir + "/f"
	check(t, tx.WriteFile(name, []byte("whole"), 0o644))
	for i := range 100 {
		cmd := exec.CommandContext(t.Context(), "mews", []string{"put", "append"}[i%2], name)
		cmd.Env = append(os.Environ(), "MEWS_TXN="+tx.ID().String(), "MEWS_ADDR="+strings.Join(cluster.Addrs(), ","), "MEWS_HOME="+s.temp)
		r, w, err := os.Pipe()
		check(t, err)
		_, err = w.WriteString("half")
		cmd.Stdin = r
		check(t, errors.Join(err, cmd.Start()))
		for unread, began := 1, time.Now(); unread != 0; time.Sleep(10 * time.Millisecond) {
			if unread, _ = unix.Poll([]unix.PollFd{{Fd: int32(r.Fd()), Events: unix.POLLIN}}, 0); time.Since(began) > 2*time.Minute {
				t.Fatal("it does not read its input")
			}
		}
		check(t, errors.Join(cmd.Process.Signal(syscall.SIGTERM), w.Close(), r.Close()))
		if cmd.Wait() == nil {
			t.Fatalf("%s succeeded", cmd.Args[1])
		}
	}
	if got, err := tx.ReadFile(name); err != nil || string(got) != "whole" {
		t.Errorf("the file has %d bytes: %v", len(got), err)
	}
}

func TestInputThatASignalCutsShortIsNotForwarded(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	r, w := io.Pipe()
	go func() {
		_, _ = w.Write([]byte("half"))
		interrupt()
		w.Close()
	}()
	if input, err := (&app{stdin: r}).forwardedInput(ctx, "put"); err == nil {
		t.Errorf("it would forward %q", input)
	}
}
