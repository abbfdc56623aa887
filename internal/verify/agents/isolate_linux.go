package agents

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// isolated holds the ID of the process that has been, which exec keeps.
const isolated = "MEWS_AGENTS_ISOLATED"

// Isolate starts this program again, in a network namespace that has only loopback, and returns in
// the new program. So call it early, after Install. The cluster must be started afterwards too.
//
// It has mounts of its own too. Codex's sandbox copies every mount that it sees, and fails to start
// if the directory of one is removed meanwhile, as other tests do with theirs all the time.
//
// That takes privilege. Without it Isolate returns false, and what keeps the agents, which do try,
// from the network is that their environment names a dead proxy.
func Isolate() (bool, error) {
	if os.Getenv(isolated) == strconv.Itoa(os.Getpid()) {
		return true, errors.Join(raiseLoopback(), forgetMounts())
	}
	self, err := os.Executable()
	if err := errors.Join(err, os.Setenv(isolated, strconv.Itoa(os.Getpid()))); err != nil {
		return false, err
	}
	runtime.LockOSThread() // a namespace belongs to a thread, and this is the one that exec keeps
	if unix.Unshare(unix.CLONE_NEWNET|unix.CLONE_NEWNS) != nil {
		runtime.UnlockOSThread()
		return false, os.Unsetenv(isolated)
	}
	return false, fmt.Errorf("start %s again: %w", self, syscall.Exec(self, os.Args, os.Environ()))
}

// forgetMounts lets go of our copies of the machine's mews mounts, and hears of no more.
func forgetMounts() error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err // before any unmount, which would otherwise reach the original
	}
	mounts, err := os.ReadFile("/proc/self/mounts")
	for line := range strings.Lines(string(mounts)) {
		if fields := strings.Fields(line); fields[2] == "fuse.mews" {
			_ = unix.Unmount(fields[1], unix.MNT_DETACH) // it may have gone by itself
		}
	}
	return err
}

// ownGroup lets a session be signalled as a whole, and ends it if we are killed.
func ownGroup() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}

// awaitExit leaves a child to be reaped, so that its PID is not yet given to another.
func awaitExit(pid int, _ func() error) {
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		err = unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil)
	}
}

func raiseLoopback() error {
	lo, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	lo.SetUint16(unix.IFF_UP)
	return errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, lo), unix.Close(socket))
}
