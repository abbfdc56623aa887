package imported

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/object"
	"github.com/gofrs/flock"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// keptFor is how long a host keeps a history that nothing uses.
	keptFor = 14 * 24 * time.Hour
	// What is decoded in memory is bounded, since a small archive could claim to hold anything: see [Archive.mostDecoded].
	mostHeader, mostListing, mostCommit, mostCommits = 64 << 20, 512 << 20, 16 << 20, 2 << 30
)

// An Archive is the file that holds a history.
type Archive struct {
	Header
	dir     workspace.Path
	hash    workspace.Hash
	size    int64
	zip     *zip.Reader
	commits sync.Map // that have been read, by hash
}

// A DamagedError says that the history in a directory is not one that an import made.
type DamagedError struct {
	Dir workspace.Path
	Why error
}

func (e *DamagedError) Error() string {
	return fmt.Sprintf("%s is not a history that mews import made (%v); import the repository again, or remove the file with mews rm",
		workspace.OneLine(e.Dir.Join(workspace.HistoryName).String()), e.Why)
}

// Unwrap gives the error its kind.
func (e *DamagedError) Unwrap() error { return workspace.Corrupt }

// blame takes an error for damage, unless it comes from the cluster or from this machine.
func (a *Archive) blame(ctx context.Context, err error) error {
	_, isClusters := errors.AsType[*workspace.Error](err)
	_, isLocal := errors.AsType[syscall.Errno](err)
	if _, blamed := errors.AsType[*DamagedError](err); err == nil || blamed || isClusters || isLocal || ctx.Err() != nil || errors.Is(err, context.Canceled) {
		return err
	}
	return &DamagedError{a.dir, err}
}

// Open opens the history that tx has in dir. It fetches only the header.
func Open(tx *client.Txn, dir workspace.Path) (*Archive, error) {
	f, err := tx.Open(string(dir.Join(workspace.HistoryName)))
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	content, isFile := f.(io.ReaderAt)
	if err != nil || !isFile {
		return nil, &DamagedError{dir, errors.Join(err, workspace.IsDir)}
	}
	a := &Archive{dir: dir, size: info.Size()}
	copy(a.hash[:], info.Sys().(*api.Entry).Hash)
	var header []byte
	if a.zip, err = zip.NewReader(content, info.Size()); err == nil {
		header, err = a.member(headerName, mostHeader)
	}
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(header)).Decode(&a.Header)
	}
	maps.DeleteFunc(a.Tags, func(name string, _ gitrepo.Hash) bool { return plumbing.NewTagReferenceName(name).Validate() != nil })
	return a, a.blame(context.Background(), err)
}

// mostDecoded lowers a bound to what an archive of this size could honestly hold.
func (a *Archive) mostDecoded(most int64) int64 { return min(most, 16<<20+100*a.size) }

func (a *Archive) member(name string, most int64) ([]byte, error) {
	member, err := a.zip.Open(name)
	if err != nil {
		return nil, err
	}
	defer member.Close()
	if info, err := member.Stat(); err != nil || info.Size() < 0 || info.Size() > a.mostDecoded(most) {
		return nil, errors.New("its " + name + " is too large")
	}
	return io.ReadAll(member) // which fails on a byte more than it has claimed
}

// Listing returns the entries of the commit that was imported, each directory before what is in it. It leaves out any that the tree could not hold.
func (a *Archive) Listing() (listing []Entry, _ error) {
	const leastEntry = 50 // bytes, in its two hashes alone
	encoded, err := a.member(listingName, mostListing)
	if err == nil && claimedLength(encoded) > uint64(len(encoded)/leastEntry) {
		err = errors.New("its listing claims more entries than it has room for")
	} else if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&listing)
	}
	return slices.DeleteFunc(listing, func(e Entry) bool {
		p, err := workspace.ParsePath(string(a.dir.Join(e.Path)))
		return e.Path != "" && (err != nil || p != a.dir.Join(e.Path) || p == a.dir)
	}), a.blame(context.Background(), err)
}

// claimedLength is that of the slice in a gob, for which a decoder would make room. A gob is messages, each of a length
// and a type, which is odd in those that define one. The first that is not has a zero, and then the slice's length.
func claimedLength(encoded []byte) uint64 {
	number := func(b []byte) (n uint64, rest []byte) {
		if len(b) == 0 {
			return 0, nil
		} else if b[0] < 0x80 {
			return uint64(b[0]), b[1:]
		}
		end := min(1+256-int(b[0]), len(b))
		for _, digit := range b[1:end] {
			n = n<<8 | uint64(digit)
		}
		return n, b[end:]
	}
	for len(encoded) > 0 {
		length, message := number(encoded)
		if kind, value := number(message); kind%2 == 0 {
			_, value = number(value)
			length, _ = number(value)
			return length
		}
		encoded = message[min(length, uint64(len(message))):]
	}
	return 0
}

// Fetch sees to it that the cache has the parts up to last, and returns the directory of objects that holds them.
// A history is known there by the hash of its file, so one can never pass for another.
func (a *Archive) Fetch(ctx context.Context, cache string, last Part) (objects string, _ error) {
	objects = filepath.Join(cache, a.hash.String())
	if _, err := os.Stat(objects); err != nil {
		sweep(cache)
	}
	if err := os.MkdirAll(filepath.Join(objects, "pack"), 0o700); err != nil {
		return "", err
	}
	_ = os.Chtimes(objects, time.Now(), time.Now()) // or it may be swept, and fetched again
	for part := range last + 1 {
		for _, extension := range packFiles {
			name := part.String() + extension
			if err := once(ctx, filepath.Join(objects, "pack", name), func(w io.Writer) error { return a.extract(name, w) }); err != nil {
				return "", fmt.Errorf("fetch the imported history: %w", a.blame(ctx, err))
			}
		}
	}
	return objects, nil
}

// extract takes no more than the size of the archive, so a small one cannot fill the disk.
func (a *Archive) extract(name string, w io.Writer) error {
	member, err := a.zip.Open(name)
	if err != nil {
		return err
	}
	defer member.Close()
	if info, err := member.Stat(); err != nil || info.Size() < 0 || info.Size() > a.size {
		return errors.New(name + " is larger than the whole history")
	}
	_, err = io.Copy(w, member)
	return err
}

// once makes a file unless it is there. Of all the processes that want it at a time, one fills it and the rest wait.
func once(ctx context.Context, name string, fill func(io.Writer) error) error {
	if _, err := os.Stat(name); err == nil {
		return nil
	}
	lock := flock.New(name + ".lock")
	if _, err := lock.TryLockContext(ctx, 20*time.Millisecond); err != nil {
		return err
	}
	defer lock.Close()
	if _, err := os.Stat(name); err == nil {
		return nil
	}
	f, err := os.Create(name + ".new")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(fill(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), name)
}

// sweep removes the histories that have not been used for long.
func sweep(cache string) {
	histories, _ := os.ReadDir(cache) // there may be no cache yet
	for _, h := range histories {
		if info, err := h.Info(); err == nil && time.Since(info.ModTime()) > keptFor {
			_ = os.RemoveAll(filepath.Join(cache, h.Name()))
		}
	}
}

// borrowCommits has the first part. Only the real git reads a pack, in a child, which a forged one can do no worse than end.
func (a *Archive) borrowCommits(ctx context.Context, cache string) (borrower, error) {
	objects, err := a.Fetch(ctx, cache, Commits)
	if err != nil {
		return borrower{}, err
	}
	return a.borrow(ctx, objects)
}

func (a *Archive) borrow(ctx context.Context, objects string) (borrower, error) {
	b, err := borrow(ctx, objects, a.Shallow)
	b.env = []string{"GIT_ALLOC_LIMIT=128m"} // or git follows a ring of deltas until memory runs out
	return b, err
}

func readCommit(r io.Reader, size int64) ([]byte, error) {
	if size > mostCommit {
		return nil, errors.New("a commit is too large")
	}
	return io.ReadAll(io.LimitReader(r, size))
}

// Commit returns a commit, without its files or parents.
func (a *Archive) Commit(ctx context.Context, cache string, h gitrepo.Hash) (mini.Commit, error) {
	if c, ok := a.commits.Load(h); ok {
		return c.(mini.Commit), nil
	}
	b, err := a.borrowCommits(ctx, cache)
	if err != nil {
		return mini.Commit{}, err
	}
	defer b.remove()
	var c *object.Commit
	err = b.each(h.String()+"\n", func(_ int, _ gitrepo.Hash, r io.Reader, size int64) error {
		text, err := readCommit(r, size)
		var encoded plumbing.MemoryObject
		encoded.SetType(plumbing.CommitObject)
		_, _ = encoded.Write(text) // memory does not fail
		c = new(object.Commit)
		return cmp.Or(err, c.Decode(&encoded))
	})
	if err == nil && c == nil && h != a.Tip {
		return mini.Commit{}, plumbing.ErrObjectNotFound
	} else if err != nil || c == nil {
		return mini.Commit{}, a.blame(ctx, cmp.Or(err, errors.New("it lacks its last commit")))
	}
	commit := mini.Commit{ID: h.String(), Author: mini.Signature(c.Author), Committer: mini.Signature(c.Committer), Message: c.Message}
	a.commits.Store(h, commit)
	return commit, nil
}

// HasCommit reports whether the name of any commit or tag object starts with these digits, of which there are at least four.
func (a *Archive) HasCommit(ctx context.Context, cache, digits string) (bool, error) {
	b, err := a.borrowCommits(ctx, cache)
	if err != nil {
		return false, err
	}
	defer b.remove()
	found, err := b.output("", "rev-parse", "--disambiguate="+digits)
	if err == nil && found != "" {
		found, err = b.output(found, "cat-file", "--batch-check=%(objecttype)")
	}
	return strings.Contains(found, "commit\n") || strings.Contains(found, "tag\n"), a.blame(ctx, err)
}
