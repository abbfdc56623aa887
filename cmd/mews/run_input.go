package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// An input gives one run of the command its standard input.
type input func() (stdin, error)

type stdin struct {
	io.Reader
	// failure, if it returns one, says that the command may have taken a part of the input for the whole.
	failure func() error
	// close is for when the mount has closed. Before that, a program left running would see the input end, and finish its file.
	close func()
}

// openInput sees to it that a rerun reads what the first run did. It reads nothing itself.
func (r *runner) openInput() (input, error) {
	file, _ := r.stdin.(*os.File)
	info, err := file.Stat()
	if r.retries == 0 || err == nil && (term.IsTerminal(int(file.Fd())) || isNull(info)) {
		return r.inputAsItIs, nil
	}
	if start, seekErr := file.Seek(0, io.SeekCurrent); err == nil && seekErr == nil && info.Mode().IsRegular() {
		return func() (stdin, error) {
			if _, err := file.Seek(start, io.SeekStart); err != nil {
				return stdin{}, err
			}
			return r.inputAsItIs()
		}, nil
	}
	dir, err := r.stateDir()
	if err != nil {
		return nil, err
	}
	s, err := newSpool(r.stdin, dir)
	return s.replay, err
}

func (r *runner) inputAsItIs() (stdin, error) {
	return stdin{r.stdin, func() error { return nil }, func() {}}, nil
}

func isNull(info os.FileInfo) bool {
	null, err := os.Stat(os.DevNull)
	return err == nil && os.SameFile(info, null)
}

// A spool keeps what has come down a pipe. It reads only a little ahead of the command, since the pipe may never end.
type spool struct {
	file    *os.File
	size    atomic.Int64
	failure atomic.Pointer[error]

	mu     sync.Mutex // held while waiting for the source, perhaps for a run that has since ended
	source io.Reader
	ended  bool
}

func newSpool(source io.Reader, dir string) (*spool, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "stdin")
	if err != nil {
		return nil, err
	}
	return &spool{file: file, source: source}, os.Remove(file.Name())
}

func (s *spool) replay() (stdin, error) {
	r, w, err := os.Pipe()
	if err != nil {
		return stdin{}, err
	}
	go s.feed(w)
	return stdin{r, s.check, func() { _, _ = r.Close(), w.Close() }}, nil // feed may have closed it already
}

func (s *spool) check() error {
	if err := s.failure.Load(); err != nil {
		return fmt.Errorf("nothing was committed, because the standard input could not be kept for --retries: %w", *err)
	}
	return nil
}

func (s *spool) feed(w io.WriteCloser) {
	defer w.Close()
	buf := make([]byte, 32<<10)
	for sent := int64(0); sent < s.size.Load() || s.extend(sent, buf); {
		n, err := s.file.ReadAt(buf[:min(int64(len(buf)), s.size.Load()-sent)], sent)
		if err != nil {
			s.failure.Store(&err)
			return
		}
		if _, err := w.Write(buf[:n]); err != nil {
			return // the run has ended
		}
		sent += int64(n)
	}
}

// extend waits until the spool holds more than have bytes, and reports whether it ever will.
func (s *spool) extend(have int64, buf []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.size.Load() == have && !s.ended {
		n, readErr := s.source.Read(buf)
		n, writeErr := s.file.Write(buf[:n])
		s.size.Add(int64(n))
		err := cmp.Or(writeErr, readErr)
		if s.ended = err != nil; s.ended && !errors.Is(err, io.EOF) {
			s.failure.Store(&err)
		}
	}
	return s.size.Load() > have
}

// inheritedFiles returns the descriptors past the standard three that this process was started with, as for "<(sort list)".
func inheritedFiles() map[int]*os.File {
	entries, _ := os.ReadDir("/proc/self/fd") // without it, no path leads to a descriptor
	files := map[int]*os.File{}
	for _, e := range entries {
		fd, _ := strconv.Atoi(e.Name())
		if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0); fd > 2 && err == nil && flags&unix.FD_CLOEXEC == 0 {
			files[fd] = os.NewFile(uintptr(fd), e.Name())
		}
	}
	return files
}

// extraFiles is the command's descriptors from 3 on. It gets the inherited ones only if it will run once, since
// a rerun would find a pipe empty. The lock never takes the number of one, or it would be read in its place.
func (r *runner) extraFiles(lock *os.File) []*os.File {
	const first = 3
	lockAt := 63 // out of the way of those that scripts use
	for r.inherited[lockAt] != nil {
		lockAt++
	}
	last := slices.Max(append(slices.Collect(maps.Keys(r.inherited)), lockAt))
	files := make([]*os.File, last-first+1) // a nil one is closed
	if files[lockAt-first] = lock; r.retries == 0 {
		for fd, file := range r.inherited {
			files[fd-first] = file
		}
	}
	return files
}
