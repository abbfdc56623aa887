// Package attach keeps the processes that share a kept transaction in step with the one that has mounted it.
//
// A mount holds writes that it has yet to stage, and the kernel caches what the transaction showed earlier. So any other
// process asks for a [Sync] before it reads, and has the mount [Hold] its writers off while it stages or commits:
//
//	process                        mount
//	Hold or Commit   ---------->   stops its writers, and stages what they have written
//	                 <----------   done
//	(changes the journal)
//	end of input     ---------->   takes that in, and lets them go on. So it does if the process dies
//	                 <----------   done
//
// The socket is in a directory of the home that only its owner can enter, and so is in reach of exactly those who can
// reach the journal, in whatever namespace. The mount keeps that directory locked, which tells a silent one from a dead one.
package attach

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-works/mews/workspace"
)

// A Place is the directory of a mount's socket.
type Place string

// PlaceOf is named for the mount's first transaction.
func PlaceOf(stateDir string, id workspace.TxnID) Place {
	return Place(filepath.Join(filepath.Dir(stateDir), "mounted", id.String()))
}

func (p Place) lock() *flock.Flock { return flock.New(string(p), flock.SetFlag(os.O_RDONLY)) }

// Claimed reports whether a mount has the place, whether or not it answers.
func (p Place) Claimed() bool {
	lock := p.lock()
	defer lock.Close()
	free, err := lock.TryRLock()
	return !free && !errors.Is(err, fs.ErrNotExist)
}

// withSocket gives use a short name for the socket, since its path may be longer than an address can be.
func (p Place) withSocket(use func(*net.UnixAddr) error) error {
	dir, err := os.Open(string(p))
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(&net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/socket", dir.Fd())})
}

func (p Place) dial() (conn *net.UnixConn, _ error) {
	err := p.withSocket(func(addr *net.UnixAddr) (err error) {
		conn, err = net.DialUnix("unix", nil, addr)
		return err
	})
	return conn, err
}

// An Attachment is a mount's claim on a transaction.
type Attachment struct {
	place    Place
	lock     *flock.Flock
	listener *net.UnixListener
}

// Claim makes the place a mount's.
func (p Place) Claim() (*Attachment, error) {
	a := &Attachment{place: p, lock: p.lock()}
	// Others take the lock for a moment, to see if it is free, and a mount that is ending has it a little longer than its socket.
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(pause) {
		if err := os.MkdirAll(string(p), 0o700); err != nil {
			return nil, err
		} else if locked, err := a.lock.TryLock(); locked {
			break
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		conn, err := p.dial()
		if err == nil {
			_ = conn.Close()
		}
		if err == nil || time.Now().After(deadline) {
			return nil, workspace.Errorf(workspace.Exist, "transaction %s is already mounted; work there, or unset MEWS_TXN to begin another", filepath.Base(string(p)))
		}
	}
	if err := p.withSocket(func(addr *net.UnixAddr) (err error) {
		_, _ = os.Remove(addr.Name), os.Remove(p.agentMark()) // of a mount that was killed
		a.listener, err = net.ListenUnix("unix", addr)
		return err
	}); err != nil {
		return nil, errors.Join(fmt.Errorf("a mount needs a socket in %s: %w", p, err), a.lock.Close())
	}
	a.listener.SetUnlinkOnClose(false) // by then, that name means something else
	return a, nil
}

func (p Place) agentMark() string { return filepath.Join(string(p), "agent") }

// MarkAgent says that the mount is an agent's, whose hooks alone can tell what its model has been given.
func (a *Attachment) MarkAgent() error { return os.WriteFile(a.place.agentMark(), nil, 0o600) }

// HasAgent reports whether such a mount has the place now.
func (p Place) HasAgent() bool {
	_, err := os.Stat(p.agentMark())
	return err == nil && p.Claimed()
}

// Close gives up the claim.
func (a *Attachment) Close() {
	_, _, _ = a.listener.Close(), os.RemoveAll(string(a.place)), a.lock.Close()
}

// A Request is what another process wants of the mount.
type Request uint8

// The requests.
const (
	Sync   Request = iota // stage all that has been written there, and show all that has been staged elsewhere
	Commit                // Hold, and fail unless the transaction may be committed now
	Retry                 // retry in place
	Hold                  // Sync, and let nothing there change until the caller has finished
)

// What the two ends send.
const (
	working byte = iota // a sign of life
	done
	failed   // and the rest says why
	failedAs // as failed, with the kind of the error and a space before the rest
)

const pause, signOfLife = 5 * time.Millisecond, 100 * time.Millisecond

// A Handler carries out the request of a process. For a Hold or a Commit it calls turn, which returns once the caller has finished,
// or reports that it has not: it has been silent for so long that the mount cannot wait, and may yet go on.
type Handler func(r Request, pid int, turn func() (finished bool)) error

// longestTurn is how long a caller may be silent in its turn.
const longestTurn = 10 * time.Second

// Serve answers each [Place.Ask], until the attachment is closed.
func (a *Attachment) Serve(handle Handler) {
	for conn, err := a.listener.AcceptUnix(); !errors.Is(err, net.ErrClosed); conn, err = a.listener.AcceptUnix() {
		if err != nil {
			time.Sleep(100 * time.Millisecond) // out of descriptors, most likely
			continue
		}
		go answer(conn, peerOf(conn), handle)
	}
}

func answer(conn net.Conn, pid int, handle Handler) {
	defer conn.Close()
	var request [1]byte
	if _, err := conn.Read(request[:]); err != nil {
		return
	} else if _, err := conn.Write([]byte{working}); err != nil {
		return // the caller has given up, and has been told that nothing was done
	}
	reply := []byte{done}
	if err := showingLife(conn, func() error {
		return handle(Request(request[0]), pid, func() bool {
			send(conn, done)
			_, err := next(context.Background(), conn, longestTurn)
			return !errors.Is(err, os.ErrDeadlineExceeded)
		})
	}); err != nil && Request(request[0]) == Retry && workspace.KindOf(err) != workspace.Internal {
		reply = fmt.Appendf([]byte{failedAs}, "%s %v", string(workspace.KindOf(err)), err) // only a retry is wholly the mount's to make
	} else if err != nil {
		reply = append([]byte{failed}, err.Error()...)
	}
	send(conn, reply...)
}

// send gives up on an end that is stopped, and reads nothing. All goroutines share the deadline, so each write sets a long one.
func send(conn net.Conn, data ...byte) {
	_ = conn.SetWriteDeadline(time.Now().Add(longestTurn))
	_, _ = conn.Write(data)
}

// showingLife tells the other end that this one is at work, for as long as work takes.
func showingLife(conn net.Conn, work func() error) error {
	stop := make(chan struct{})
	defer func() { stop <- struct{}{} }()
	go func() {
		for tick := time.Tick(signOfLife); ; {
			select {
			case <-tick:
				send(conn, working)
			case <-stop:
				return
			}
		}
	}()
	return work()
}

// Ask has the mount, if there is one, carry out a request, and then calls turn. For a Hold or a Commit, the mount's
// writers wait until that has returned. Ask gives up on a mount that shows no sign of life for the timeout.
func (p Place) Ask(ctx context.Context, timeout time.Duration, r Request, turn func(mounted bool) error) error {
	timeout = max(timeout, 10*signOfLife)
	for deadline := time.Now().Add(timeout); ; time.Sleep(pause) {
		late := time.Now().After(deadline)
		if conn, err := p.dial(); err == nil {
			if answered, err := (&call{p, ctx, timeout, conn}).make(r, turn); answered {
				return err
			}
		}
		if !p.Claimed() {
			return turn(false)
		} else if ctx.Err() != nil {
			return ctx.Err()
		} else if late { // and not just starting or ending
			return p.silent(timeout)
		}
	}
}

func (p Place) silent(timeout time.Duration) error {
	return workspace.Errorf(workspace.Unavailable,
		"the mount of transaction %s has not answered for %v; if its process is stopped, continue it or kill it", filepath.Base(string(p)), timeout)
}

type call struct {
	place   Place
	ctx     context.Context
	timeout time.Duration
	conn    *net.UnixConn
}

var errHungUp = errors.New("the other end has gone")

// make reports that it was not answered if the mount hung up before it had done anything that the caller counts on.
func (c *call) make(r Request, turn func(mounted bool) error) (answered bool, err error) {
	defer c.conn.Close()
	_, _ = c.conn.Write([]byte{byte(r)}) // await sees a failure
	refusal := workspace.Invalid
	if r == Sync || r == Hold { // which fail only for trouble of the mount's own
		refusal = workspace.Unavailable
	}
	if err := c.await(refusal); err != nil {
		return !errors.Is(err, errHungUp), err
	}
	if r != Hold && r != Commit {
		return true, turn(true)
	}
	err = showingLife(c.conn, func() error { return turn(true) })
	_ = c.conn.CloseWrite()
	_ = c.await(refusal) // the change is made, and the mount takes it in before any writer goes on
	return true, err
}

func (c *call) await(refusal workspace.ErrorKind) error {
	b, err := next(c.ctx, c.conn, c.timeout)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return c.place.silent(c.timeout)
	case err != nil || b == done:
		return err
	}
	_ = c.conn.SetReadDeadline(time.Now().Add(c.timeout))
	why, _ := io.ReadAll(c.conn)
	if kind, rest, whole := bytes.Cut(why, []byte(" ")); b == failedAs && whole {
		refusal, why = workspace.ErrorKind(kind), rest
	}
	return workspace.Errorf(refusal, "in the mount: %s", why)
}

// next returns the next byte that is more than a sign of life. It counts silence in short waits, and not by the clock,
// so that a pause of this process is not held against the other. A quick answer is taken even if the context has ended.
func next(ctx context.Context, conn net.Conn, timeout time.Duration) (byte, error) {
	var b [1]byte
	for began, silence := time.Now(), time.Duration(0); silence < timeout; {
		_ = conn.SetReadDeadline(time.Now().Add(2 * signOfLife))
		switch _, err := conn.Read(b[:]); {
		case err == nil && b[0] != working:
			return b[0], nil
		case err != nil && !errors.Is(err, os.ErrDeadlineExceeded):
			return 0, errHungUp
		case ctx.Err() != nil && time.Since(began) > 10*signOfLife:
			return 0, ctx.Err()
		case err == nil:
			silence = 0
		default:
			silence += 2 * signOfLife
		}
	}
	return 0, os.ErrDeadlineExceeded
}
