package agents

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const isolated = "MEWS_AGENTS_ISOLATED"

// Isolate starts this program again, in a network namespace that has only loopback, and returns in
// the new program. So call it early, after Install. The cluster must be started afterwards too.
//
// That takes privilege. Without it Isolate returns false, and what keeps the agents, which do try,
// from the network is that their environment names a dead proxy.
func Isolate() (bool, error) {
	if os.Getenv(isolated) != "" {
		return true, raiseLoopback()
	}
	self, err := os.Executable()
	if err != nil {
		return false, err
	}
	runtime.LockOSThread() // a namespace belongs to a thread, and this is the one that exec keeps
	if unix.Unshare(unix.CLONE_NEWNET) != nil {
		runtime.UnlockOSThread()
		return false, nil
	}
	return false, fmt.Errorf("start %s again: %w", self, syscall.Exec(self, os.Args, append(os.Environ(), isolated+"=1")))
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
