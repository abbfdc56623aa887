package local

import "syscall"

// dieWithParent has the kernel kill a node when we die, however we do. In a process
// group of its own the node misses the terminal's Ctrl-C, and is stopped by Close.
func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
