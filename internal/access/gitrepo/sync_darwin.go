package gitrepo

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncFileSystem has no call for just one, so it writes out all, and then has f's disk empty its cache.
func syncFileSystem(f *os.File) error {
	if err := unix.Sync(); err != nil {
		return os.NewSyscallError("sync", err)
	}
	return f.Sync()
}
