package mini

import (
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/go-git/go-git/v5/plumbing/filemode"
	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// onTerminal returns what fn writes to a terminal that is 120 columns wide.
func onTerminal(t *testing.T, fn func(*os.File) error) string {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	nodetest.Need(t, "a terminal", err)
	defer screen.Close()
	must(unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0))
	must(unix.IoctlSetWinsize(int(screen.Fd()), unix.TIOCSWINSZ, &unix.Winsize{Row: 40, Col: 120}))
	n, err := unix.IoctlGetInt(int(screen.Fd()), unix.TIOCGPTN)
	must(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", n), os.O_RDWR|syscall.O_NOCTTY, 0)
	must(err)
	defer terminal.Close()
	must(fn(terminal))
	const end = "the end"
	_, err = io.WriteString(terminal, end)
	must(err)
	shown, piece := "", make([]byte, 4096)
	for !strings.HasSuffix(shown, end) {
		n, err := screen.Read(piece)
		must(err)
		shown += string(piece[:n])
	}
	return shown
}

func TestALargeFileDoesNotChangeHowGitPrintsToATerminal(t *testing.T) {
	nodetest.NeedTools(t, "git")
	t.Setenv("TERM", "xterm")
	t.Setenv("COLUMNS", "")
	r, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Remove()
	big := Large(filemode.Regular, nil)
	files := Files{"big": big, "f": {filemode.Regular, nil}}
	if err := r.SetWorkTree(files.With(Files{"f": {filemode.Regular, []byte(strings.Repeat("\n", 200))}})); err != nil {
		t.Fatal(err)
	} else if err := r.SetIndex(files); err != nil {
		t.Fatal(err)
	}
	for line, isColored := range map[string]bool{"diff --stat": true, "diff --stat --no-color": false, "-c color.ui=false diff --stat": false} {
		shown := func(standIns ...File) string {
			return onTerminal(t, func(out *os.File) error {
				return RunHiding(r.Git(Command{Stdout: out}, strings.Fields(line)...), standIns)
			})
		}
		if want, got := shown(), shown(big); got != want || strings.Contains(got, "\x1b[") != isColored {
			t.Errorf("git %s printed %q, and without the large file %q", line, got, want)
		}
	}
	var piped strings.Builder
	if err := RunHiding(r.Git(Command{Stdout: &piped}, "diff", "--stat"), []File{big}); err != nil || strings.Contains(piped.String(), "\x1b") {
		t.Errorf("to a pipe, git printed %q (%v)", &piped, err)
	}
}
