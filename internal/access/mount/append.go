package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// How a file was opened does not say whether a write is an append: a program can change the flag
// later, and the kernel writes a mapping's pages back through any handle. Only the request itself
// says, in fields that go-fuse does not pass on to a node. So markAppends puts the answer in the offset.
type markAppends struct{ fuse.RawFileSystem }

// appendMark is far above the size of any file.
const appendMark = 1 << 62

// Writev is what go-fuse calls for every write.
func (m markAppends) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	if in.Offset >= appendMark {
		return 0, fuse.Status(syscall.EFBIG)
	} else if in.Flags&syscall.O_APPEND != 0 && in.WriteFlags&fuse.WRITE_CACHE == 0 {
		in.Offset |= appendMark
	}
	return m.RawFileSystem.Writev(cancel, in, data)
}
