package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"path"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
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
	bad    *badBlocks
}

func (d checkSectors) Unwrap() vfs.FS { return d.FS }

func (d checkSectors) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if err == nil && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")) {
		f = checkedFile{f, d, strings.TrimSuffix(d.PathBase(name), path.Ext(name))}
	}
	return f, err
}

type checkedFile struct {
	vfs.File
	disk   checkSectors
	number string
}

func (f checkedFile) ReadAt(p []byte, offset int64) (int, error) {
	const tries, pause = 3, 20 * time.Millisecond
	if f.disk.bad.has(f.number, offset) {
		if f.disk.bad.inALoop(pause) {
			time.Sleep(pause)
		}
		return 0, fmt.Errorf("%w: file %s has failed its checksum at byte %d", replication.ErrUnreadable, f.number, offset)
	}
	for try := 1; ; try++ {
		n, err := f.File.ReadAt(p, offset)
		if err == nil && n >= largeBlock && !checksumHolds(p) {
			err = fmt.Errorf("%w: file %s: block %d/%d: crc32c checksum mismatch", replication.ErrUnreadable, f.number, offset, n)
			f.disk.report(err)
			return 0, err
		} else if !errors.Is(err, syscall.EIO) {
			return n, err
		} else if try == tries {
			err = fmt.Errorf("%w: %w", replication.ErrUnreadable, err)
			f.disk.report(err)
			return n, err
		}
		time.Sleep(pause)
	}
}

// largeBlock is the size from which Pebble's hunt for a flipped bit, which takes 327,680 checksums of the block, would stall the node.
const largeBlock = 128 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksumHolds checks a block of a table or a file of contents, which ends in its checksum, masked as the format says.
// Of local files, Pebble reads nothing large but one whole block at a time.
func checksumHolds(block []byte) bool {
	const mask = 0xa282ead8
	end := len(block) - crc32.Size
	return bits.RotateLeft32(crc32.Checksum(block[:end], castagnoli), -15)+mask == binary.LittleEndian.Uint32(block[end:])
}

// badBlocks is those that have failed their checksums. At each read of one, Pebble would
// hunt for the flipped bit, and a few readers of one file would keep all the cores busy.
type badBlocks struct {
	any    atomic.Bool
	blocks sync.Map // by file number and offset

	// When a read was last refused, and how many have been in quick succession.
	lastRefused atomic.Pointer[time.Time]
	streak      atomic.Int64
}

// Pebble has no other way to say which. If its words change, only time is lost.
var failedChecksum = regexp.MustCompile(`file (\d+): block (\d+)/\d+: \w+ checksum mismatch`)

func (b *badBlocks) note(err error) {
	if found := failedChecksum.FindStringSubmatch(err.Error()); found != nil {
		b.blocks.Store(found[1]+"@"+found[2], true)
		b.any.Store(true)
	}
}

func (b *badBlocks) has(number string, offset int64) bool {
	if b == nil || !b.any.Load() {
		return false
	}
	_, bad := b.blocks.Load(fmt.Sprint(number, "@", offset))
	return bad
}

// inALoop counts a refused read, and picks one of each many that come in quick succession. Pebble begins
// a failed compaction again at once, so that must be slowed. Other readers may hold locks, and should not be.
func (b *badBlocks) inALoop(quick time.Duration) bool {
	const many = 16
	if last := b.lastRefused.Swap(new(time.Now())); last == nil || time.Since(*last) >= quick {
		b.streak.Store(0)
	}
	return b.streak.Add(1)%many == 0
}
