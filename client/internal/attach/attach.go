// Package attach keeps the processes that share a kept transaction in step with the one that has mounted it.
//
// A mount holds writes that it has yet to stage, and the kernel caches what the transaction showed earlier. So any other
// process asks for a [Sync] before it uses the transaction and after it has changed it, through a socket named for the mount's first transaction.
// In case the mount is killed instead, it keeps a marker on disk for each file that is half written: see [Abandoned].
package attach

import (
	"encoding/binary"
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

func socket(id workspace.TxnID) string { return "@mews-mount-" + id.String() }

func markers(stateDir string, id workspace.TxnID) string {
	return filepath.Join(filepath.Dir(stateDir), "writing", id.String())
}

// An Attachment is a mount's claim on a transaction.
type Attachment struct {
	listener net.Listener
	dir      string
	lock     *flock.Flock // of dir, which tells a live mount's markers from a dead one's
}

// New claims a transaction. It first passes to abandoned what an earlier mount left half written.
func New(stateDir string, id workspace.TxnID, abandoned func(path string) error) (_ *Attachment, err error) {
	a := &Attachment{dir: markers(stateDir, id)}
	if a.listener, err = net.Listen("unix", socket(id)); err != nil {
		return nil, workspace.Errorf(workspace.Exist, "transaction %s is already mounted; work there, or unset MEWS_TXN to begin another (%v)", id, err)
	}
	a.lock = flock.New(a.dir, flock.SetFlag(os.O_RDONLY))
	if err = errors.Join(Abandoned(stateDir, id, abandoned), os.MkdirAll(a.dir, 0o700)); err == nil {
		err = a.lock.Lock()
	}
	if err != nil {
		return nil, errors.Join(err, a.listener.Close())
	}
	return a, nil
}

// A Request is what another process wants of the mount.
type Request uint8

// The requests.
const (
	Sync   Request = iota // stage all that has been written there, and show all that has been staged elsewhere
	Commit                // the same, and fail unless the transaction may be committed now
	Retry                 // retry in place
)

// Serve answers each [Ask], until the attachment is closed.
func (a *Attachment) Serve(sync func(toCommit bool) error, retry func() error) {
	for conn, err := a.listener.Accept(); !errors.Is(err, net.ErrClosed); conn, err = a.listener.Accept() {
		if err != nil {
			time.Sleep(100 * time.Millisecond) // out of descriptors, most likely
			continue
		}
		go func() {
			defer conn.Close()
			var request Request
			err := binary.Read(conn, binary.BigEndian, &request)
			if err == nil && request == Retry {
				err = retry()
			} else if err == nil {
				err = sync(request == Commit)
			}
			if err != nil {
				_, _ = io.WriteString(conn, err.Error())
			}
		}()
	}
}

// Mark records that the file with this number is being written at p. The root says that it no longer is.
func (a *Attachment) Mark(number uint64, p workspace.Path) error {
	file := filepath.Join(a.dir, fmt.Sprint(number))
	if p == workspace.Root {
		_ = os.Remove(file) // at worst, a crash is taken for worse than it was
		return nil
	}
	return os.WriteFile(file, []byte(p), 0o600)
}

// Close gives up the claim. The markers go only if the transaction has been told of all that is unfinished.
func (a *Attachment) Close(told bool) {
	if told {
		_ = os.RemoveAll(a.dir)
	}
	_, _ = a.listener.Close(), a.lock.Close()
}

// Ask returns once the mount, if there is one, has carried out a request.
func Ask(id workspace.TxnID, request Request) (mounted bool, _ error) {
	conn, err := net.Dial("unix", socket(id))
	if err != nil {
		return false, nil
	}
	defer conn.Close()
	_ = binary.Write(conn, binary.BigEndian, request) // if the mount has just died, that is for Abandoned
	if failure, _ := io.ReadAll(conn); len(failure) > 0 {
		return true, workspace.Errorf(workspace.Invalid, "in the mount: %s", failure)
	}
	return true, nil
}

// Abandoned calls fn with each file that was being written when a mount of the transaction was killed, until fn has taken it.
func Abandoned(stateDir string, id workspace.TxnID, fn func(path string) error) error {
	dir := markers(stateDir, id)
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if dead, err := lock.TryRLock(); !dead {
		return unlessGone(err)
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		file := filepath.Join(dir, entry.Name())
		p, err := os.ReadFile(file)
		if len(p) > 0 { // or else the mount died before it made the change
			err = fn(string(p))
		}
		if unlessGone(err) != nil {
			return err
		}
		_ = os.Remove(file) // at worst, fn hears of it again
	}
	return unlessGone(err)
}

// unlessGone passes over a file that another process has just dealt with.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
