// Package journal keeps a transaction in a file, so that it outlives a process and several can work in it at once.
package journal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A Journal is the file that holds a kept transaction: a preamble with the
// snapshot, then its edits in order, each in a checksummed frame.
//
// Processes take turns under a file lock, and each first applies the frames that it
// has not seen. Each sync is followed by a seal, a frame that says that all before it is on disk.
// So a bad frame with a seal after it is damage. Any other is torn, and nobody was told that it was safe.
type Journal struct {
	file   *os.File // nil once closed
	flock  *flock.Flock
	end    int64 // of the frames applied so far
	sealed int64 // the end of the last seal among them, or zero
	dir    string
	// Lazy leaves the sync to a later append that starts a commit, or to Sync.
	Lazy bool
	// GiveUp, if set, says whether to stop waiting for a process that has had its turn for so long, and has added nothing.
	GiveUp func(time.Duration) bool
}

const (
	magic = "mews transaction 3\n"
	// A frame starts with its payload's length and checksum, and a checksum of those.
	frameHeaderBytes = 12
)

// seal needs no sync of its own. A version that knows nothing of seals takes it for an edit that does nothing.
var seal = frameOf([]byte("{ }"))

// Create starts a journal, which must be new.
func Create(path string, snapshot workspace.Timestamp) (*Journal, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	j := newJournal(file)
	err = j.write(binary.BigEndian.AppendUint64([]byte(magic), uint64(snapshot)), true)
	if err = cmp.Or(err, syncDir(filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, j.Remove())
	}
	return j, nil
}

// Open returns a journal and its snapshot. The edits come with the first Lock.
func Open(path string) (*Journal, workspace.Timestamp, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, 0, err
	}
	j := newJournal(file)
	frame := make([]byte, frameHeaderBytes+len(magic)+8)
	if _, err := file.ReadAt(frame, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, errors.Join(err, j.Close())
	}
	preamble, _ := unframe(frame)
	snapshot, ok := bytes.CutPrefix(preamble, []byte(magic))
	if line, _, _ := bytes.Cut(preamble, []byte("\n")); !ok && preamble != nil {
		err := workspace.Errorf(workspace.Invalid, "%s is in the format %q, which this mews does not read; finish the transaction with the version that began it", path, line)
		return nil, 0, errors.Join(err, j.Close())
	}
	if !ok || len(snapshot) != 8 {
		return nil, 0, errors.Join(j.damaged(), j.Close())
	}
	j.end = int64(len(frame))
	return j, workspace.Timestamp(binary.BigEndian.Uint64(snapshot)), nil
}

func newJournal(file *os.File) *Journal {
	// Without O_CREATE, so that locking never brings back a journal that was removed.
	return &Journal{file: file, dir: filepath.Dir(file.Name()), flock: flock.New(file.Name(), flock.SetFlag(os.O_RDWR))}
}

// Lock waits for this process's turn, and applies the edits that others have made.
func (j *Journal) Lock(apply func(txn.Edit)) error {
	if j.file == nil {
		return workspace.Errorf(workspace.Invalid, "the transaction was closed; resume it")
	}
	if err := j.awaitTurn(); errors.Is(err, fs.ErrNotExist) {
		// It has ended, and the file that we still have open says how.
		defer apply(txn.Edit{End: true})
	} else if err != nil {
		return err
	}
	if err := j.catchUp(apply); err != nil {
		j.Unlock()
		return err
	}
	return nil
}

// Unlock lets the next process have its turn.
func (j *Journal) Unlock() { _ = j.flock.Close() } // at worst, the lock goes with the process

func (j *Journal) catchUp(apply func(txn.Edit)) error {
	info, err := j.file.Stat()
	if err != nil {
		return err
	}
	if info.Size() < j.end {
		return j.damaged()
	}
	rest := make([]byte, info.Size()-j.end)
	if _, err := j.file.ReadAt(rest, j.end); err != nil {
		return err
	}
	for len(rest) > 0 {
		if bytes.HasPrefix(rest, seal) {
			rest, j.end = rest[len(seal):], j.end+int64(len(seal))
			j.sealed = j.end
			continue
		}
		payload, ok := unframe(rest)
		if !ok {
			return j.dropTornTail(rest)
		}
		e, err := txn.UnmarshalEdit(payload)
		if err != nil {
			return j.damaged()
		}
		apply(e)
		rest = rest[frameHeaderBytes+len(payload):]
		j.end += int64(frameHeaderBytes + len(payload))
	}
	return nil
}

// dropTornTail cuts off a bad frame and all after it, unless it had been synced: going on without that would lose
// work, or hide a conflict. In a journal from before there were seals, any good frame after it has to stand for one.
func (j *Journal) dropTornTail(tail []byte) error {
	from := 1
	if size, ok := frameSize(tail); ok {
		from = min(size, len(tail)) // its payload is the user's, and may look like anything
	}
	for i := from; i < len(tail); i++ {
		if _, ok := unframe(tail[i:]); ok && (j.sealed == 0 || bytes.HasPrefix(tail[i:], seal)) {
			return j.damaged()
		}
	}
	return j.file.Truncate(j.end)
}

// Append adds an edit. It needs the lock.
func (j *Journal) Append(e txn.Edit) error {
	payload, err := e.Marshal()
	if err != nil {
		return err
	}
	return j.write(payload, !j.Lazy || e.Sends > 0)
}

func frameOf(payload []byte) []byte {
	frame := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	frame = binary.BigEndian.AppendUint32(frame, crc32.ChecksumIEEE(payload))
	frame = binary.BigEndian.AppendUint32(frame, crc32.ChecksumIEEE(frame))
	return append(frame, payload...)
}

func (j *Journal) write(payload []byte, sync bool) error {
	frame := frameOf(payload)
	_, err := j.file.WriteAt(frame, j.end)
	if err == nil && sync {
		err = j.file.Sync()
	}
	if err != nil {
		return errors.Join(err, j.file.Truncate(j.end)) // what is reported as failed must not take effect later
	}
	if j.end += int64(len(frame)); sync {
		j.addSeal()
	}
	return nil
}

// addSeal is for a journal that has just been synced. If it fails, the edits are safe all the same.
func (j *Journal) addSeal() {
	if j.sealed == j.end {
		return
	} else if _, err := j.file.WriteAt(seal, j.end); err == nil { // what it leaves otherwise is a torn tail
		j.end += int64(len(seal))
		j.sealed = j.end
	}
}

// frameSize is the length of the frame that b starts with, if its header is whole.
func frameSize(b []byte) (int, bool) {
	if len(b) < frameHeaderBytes || crc32.ChecksumIEEE(b[:8]) != binary.BigEndian.Uint32(b[8:]) {
		return 0, false
	}
	return frameHeaderBytes + int(binary.BigEndian.Uint32(b)), true
}

// unframe returns the payload of the frame that b starts with, if that is whole.
func unframe(b []byte) ([]byte, bool) {
	size, ok := frameSize(b)
	if !ok || size > len(b) || crc32.ChecksumIEEE(b[frameHeaderBytes:size]) != binary.BigEndian.Uint32(b[4:]) {
		return nil, false
	}
	return b[frameHeaderBytes:size], true
}

func (j *Journal) damaged() error {
	return workspace.Errorf(workspace.Corrupt, "%s is damaged, or is from another version of mews; begin a new transaction", j.flock.Path())
}

// Dir is the directory that holds the journal.
func (j *Journal) Dir() string { return j.dir }

// Sync puts all the edits on disk. It needs the lock.
func (j *Journal) Sync() error {
	err := j.file.Sync()
	if err == nil {
		j.addSeal()
	}
	return err
}

// Remove closes the journal and deletes its file.
func (j *Journal) Remove() error { return errors.Join(j.Close(), os.Remove(j.flock.Path())) }

// Close leaves the file as it is.
func (j *Journal) Close() error {
	file := j.file
	if j.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
