package mount

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

func adoptsOrphans() bool {
	var isSubreaper int32
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_CHILD_SUBREAPER, uintptr(unsafe.Pointer(&isSubreaper)), 0)
	return os.Getpid() == 1 || isSubreaper != 0
}
