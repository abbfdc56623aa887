package mount

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

var errnoOf = map[workspace.ErrorKind]syscall.Errno{
	workspace.NotExist: syscall.ENOENT, workspace.Exist: syscall.EEXIST, workspace.NotDir: syscall.ENOTDIR,
	workspace.IsDir: syscall.EISDIR, workspace.NotEmpty: syscall.ENOTEMPTY, workspace.Denied: syscall.EACCES,
}

func (n *node) errno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	return n.m.errno(n.path(), err)
}

// errno is what to tell a program whose request about p met err. It needs Mount.names.
func (m *Mount) errno(p workspace.Path, err error) syscall.Errno {
	if err == nil {
		return 0
	} else if errno, ok := err.(syscall.Errno); ok { //nolint:errorlint // a bare one is the answer, and a wrapped one is our own trouble
		return errno
	} else if errno, ok := errnoOf[workspace.KindOf(err)]; ok {
		return errno
	} else if m.closed {
		return syscall.EIO // whoever asks is no part of the work any more
	}
	m.Warn(err)
	switch {
	case errors.Is(err, workspace.Conflicted):
		refusal := Refusal{Path: p}
		if fenced, ok := errors.AsType[*fencedError](err); ok {
			refusal.Why = fenced.Error()
		}
		m.noteRefusal(refusal)
		return syscall.EBUSY
	case errors.Is(err, workspace.NoMatch): // which is an answer, and is relied on
		return syscall.EIO
	}
	m.taint(p, err)
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, workspace.NoSpace):
		return syscall.ENOSPC
	case errors.Is(err, workspace.Expired):
		return syscall.ESTALE
	case errors.Is(err, workspace.TooLarge):
		return syscall.EFBIG
	}
	return syscall.EIO
}

// errnoFor does not taint the transaction for the failure of a scan, on which nothing rests.
func (m *Mount) errnoFor(v *viewer, p workspace.Path, err error) syscall.Errno {
	if _, bare := err.(syscall.Errno); err != nil && !bare && v.view == (scan{}) { //nolint:errorlint // as in errno
		return cmp.Or(errnoOf[workspace.KindOf(err)], syscall.EIO)
	}
	return m.errno(p, err)
}

// IsTrouble reports whether err is trouble of mews's own or of its machine's, and so no answer to what was asked.
// It is not if a program has only stopped reading, or has asked for something that cannot be.
func IsTrouble(err error) bool {
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, io.ErrClosedPipe) || errors.Is(err, context.Canceled) {
		return false
	}
	return slices.ContainsFunc([]error{
		workspace.Unavailable, workspace.Overloaded, workspace.Unauthenticated, workspace.Expired, workspace.NoSpace, workspace.MissingChunk,
		workspace.Corrupt, workspace.Internal, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM,
	}, func(trouble error) bool { return errors.Is(err, trouble) })
}

// Unanswered taints the transaction if a call that was made for a program has failed for such trouble.
// The program may carry on without it, as after any other request that fails.
func (m *Mount) Unanswered(err error) {
	m.names.RLock()
	defer m.names.RUnlock()
	if IsTrouble(err) {
		_ = m.errno(pathOf(err), err)
	}
}

// taint keeps the transaction from committing, in any process, until p is dropped. Many programs take
// any error to mean that a file is missing or empty, and go on, so their success says nothing of their work.
func (m *Mount) taint(p workspace.Path, cause error) {
	err := m.tx.Proxy().Taint(p.String(), cause)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.noteFailure(cause); err != nil {
		m.untold[p] = cause
	}
}

// noteFailure needs Mount.mu.
func (m *Mount) noteFailure(cause error) {
	if m.failure == nil || IsTrouble(cause) && !IsTrouble(m.failure) {
		m.failure = cause
	}
}

// noteForeignTaint is for a command that got no answer, and has said so in the journal.
func (m *Mount) noteForeignTaint(tx *client.Txn) {
	cause := tx.Proxy().ForeignTaint()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noteFailure(cause)
}

// pathOf is the path that an error names, or else the root.
func pathOf(err error) workspace.Path {
	if e, ok := errors.AsType[*workspace.Error](err); ok {
		return e.Path
	}
	return workspace.Root
}

// retryTaints is for those that the journal could not take, as when the disk was full.
func (m *Mount) retryTaints() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for p, cause := range m.untold {
		if err := m.tx.Proxy().Taint(p.String(), cause); err != nil && !m.tx.Ended() {
			return errors.Join(cause, err)
		}
		delete(m.untold, p)
	}
	return nil
}

// Failure is the first reason for which the transaction was tainted in this mount, or the first that was trouble of mews's own.
func (m *Mount) Failure() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failure
}
