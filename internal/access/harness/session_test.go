package harness

import (
	"errors"
	"os/exec"
	"syscall"
	"testing"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
)

func TestARefusalStopsTheHarnessAndNoOtherWithItsPID(t *testing.T) {
	for earlier, want := range []syscall.Signal{syscall.SIGTERM, syscall.SIGUSR1} {
		cmd := exec.CommandContext(t.Context(), "sleep", "600")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		runner := mount.ProcessOf(cmd.Process.Pid)
		if runner.PID == 0 {
			t.Skip("there is no /proc")
		}
		runner.Started -= mount.Tick(earlier) // so the harness was one that had the PID before
		l := &Launch{Conversation: func(*repair.Task, Conversation) (string, error) { return "", errors.New("refused") }}
		l.runner.Store(&runner)
		if l.converse(t.Context(), nil, Conversation{ID: "c"}) == nil {
			t.Error("it was not refused")
		}
		_, _ = cmd.Process.Signal(syscall.SIGUSR1), cmd.Wait()
		if got := cmd.ProcessState.Sys().(syscall.WaitStatus).Signal(); got != want {
			t.Errorf("it was ended by %q, want %q", got, want)
		}
	}
}
