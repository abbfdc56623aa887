package node

import (
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is the machine's own disk, as a node uses it.
func Disk() vfs.FS { return removeGently{vfs.Default, time.Sleep} }

// removeGently is a disk that gives a large file's space back a little at a time. Where the file
// system discards what is freed, every sync waits for that, and the store drops a whole log at each flush.
type removeGently struct {
	vfs.FS
	sleep func(time.Duration)
}

func (d removeGently) Unwrap() vfs.FS { return d.FS }

// Remove takes the name away first, so that nobody finds a part of the file under it.
func (d removeGently) Remove(name string) error {
	f, err := os.OpenFile(name, os.O_WRONLY, 0) //nolint:gosec // the node's own file
	if err != nil {
		return d.FS.Remove(name)
	}
	defer f.Close() // which frees whatever is left
	if err := d.FS.Remove(name); err != nil {
		return err
	}
	d.shrink(f)
	return nil
}

// shrink leaves alone a file that has another name: Pebble takes in a snapshot's tables by linking them.
func (d removeGently) shrink(f *os.File) {
	const step, pause = 2 << 20, 2 * time.Millisecond // up to 1 GiB a second, to keep ahead of the store's writes
	var file syscall.Stat_t
	if syscall.Fstat(int(f.Fd()), &file) != nil || file.Nlink > 0 {
		return
	}
	for size := file.Size - step; size > 0 && f.Truncate(size) == nil; size -= step {
		d.sleep(pause)
	}
}
