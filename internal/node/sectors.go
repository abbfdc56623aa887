package node

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/replication"
)

// checkSectors is a disk that reports a bad sector in a table or a file of contents as damage.
// Such a sector fails with EIO each time, which tells it from an error that passes.
type checkSectors struct {
	vfs.FS
	report func(error)
}

func (d checkSectors) Unwrap() vfs.FS { return d.FS }

func (d checkSectors) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if err == nil && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")) {
		f = checkedFile{f, d.report}
	}
	return f, err
}

type checkedFile struct {
	vfs.File
	report func(error)
}

func (f checkedFile) ReadAt(p []byte, offset int64) (int, error) {
	const tries, pause = 3, 20 * time.Millisecond
	for try := 1; ; try++ {
		n, err := f.File.ReadAt(p, offset)
		if !errors.Is(err, syscall.EIO) {
			return n, err
		} else if try == tries {
			err = fmt.Errorf("%w: %w", replication.ErrUnreadable, err)
			f.report(err)
			return n, err
		}
		time.Sleep(pause)
	}
}
