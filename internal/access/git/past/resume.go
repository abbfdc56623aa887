package past

import (
	"bytes"
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/internal/access/git/mini"
)

// A resumer passes on the output of several runs, each of which repeats the last and goes further.
// It counts lines and not bytes, because an abbreviated hash may be longer in a deeper miniature.
type resumer struct {
	to      io.Writer
	passed  int    // lines, in all
	repeats int    // that this run has still to repeat
	partial []byte // the start of a line
	err     error
}

func (r *resumer) restart() io.Writer {
	r.repeats, r.partial = r.passed, nil
	return r
}

func (r *resumer) Write(p []byte) (int, error) {
	rest := p
	for found := true; r.repeats > 0 && found; {
		if _, rest, found = bytes.Cut(rest, []byte("\n")); found {
			r.repeats--
		}
	}
	end := bytes.LastIndexByte(rest, '\n') + 1
	if end > 0 {
		r.passed += bytes.Count(rest, []byte("\n"))
		_, r.err = r.to.Write(append(r.partial, rest[:end]...))
		r.partial = r.partial[:0]
	}
	r.partial = append(r.partial, rest[end:]...)
	return len(p), r.err
}

// broken is how git would have ended if nobody is reading any more.
func (r *resumer) broken(hasMore bool) error {
	if f, ok := r.to.(*os.File); ok && hasMore && r.err == nil {
		polled := []unix.PollFd{{Fd: int32(f.Fd())}}
		if _, _ = unix.Poll(polled, 0); polled[0].Revents&unix.POLLERR != 0 {
			r.err = syscall.EPIPE
		}
	}
	if errors.Is(r.err, syscall.EPIPE) {
		return mini.Exit(128 + int(syscall.SIGPIPE))
	}
	return r.err
}

func (r *resumer) finish() error {
	if len(r.partial) > 0 {
		_, r.err = r.to.Write(r.partial)
	}
	return r.err
}
