package imported

import (
	"archive/zip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/go-git/go-billy/v5/osfs"
	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/format/idxfile"
	"github.com/go-git/go-git/v5/plumbing/format/packfile"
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
	// mostDecoded bounds the header and the listing, which a small archive could claim to be of any size.
	mostDecoded = 1 << 30
)

// An Archive is the file that holds a history.
type Archive struct {
	Header
	hash workspace.Hash
	size int64
	zip  *zip.Reader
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
		return nil, damaged(dir, errors.Join(err, workspace.IsDir))
	}
	a := &Archive{size: info.Size()}
	copy(a.hash[:], info.Sys().(*api.Entry).Hash)
	if a.zip, err = zip.NewReader(content, info.Size()); err == nil {
		err = a.decode(headerName, &a.Header)
	}
	if _, isClusters := errors.AsType[*workspace.Error](err); err != nil && !isClusters {
		return nil, damaged(dir, err)
	}
	maps.DeleteFunc(a.Tags, func(name string, _ gitrepo.Hash) bool { return plumbing.NewTagReferenceName(name).Validate() != nil })
	return a, err
}

func damaged(dir workspace.Path, why error) error {
	return workspace.Errorf(workspace.Corrupt, "this is not a history that mews import made (%v); import the repository again, or remove the file with mews rm",
		why).At(dir.Join(workspace.HistoryName))
}

func (a *Archive) decode(name string, into any) error {
	member, err := a.zip.Open(name)
	if err != nil {
		return err
	}
	defer member.Close()
	return gob.NewDecoder(io.LimitReader(member, mostDecoded)).Decode(into)
}

// Listing returns the entries of the commit that was imported, each directory before what is in it.
func (a *Archive) Listing() (listing []Entry, err error) {
	return listing, a.decode(listingName, &listing)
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
				return "", fmt.Errorf("fetch the imported history: %w", err)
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
		return errors.New(name + " is larger than the whole history; import the repository again")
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

// commits returns the index of the first part, and the directory that its pack is in.
func (a *Archive) commits(ctx context.Context, cache string) (_ *idxfile.MemoryIndex, dir string, _ error) {
	objects, err := a.Fetch(ctx, cache, Commits)
	if err != nil {
		return nil, "", err
	}
	dir = filepath.Join(objects, "pack")
	f, err := os.Open(filepath.Join(dir, Commits.String()+".idx"))
	if err != nil {
		return nil, "", err
	}
	defer f.Close()
	index := idxfile.NewMemoryIndex()
	return index, dir, idxfile.NewDecoder(f).Decode(index)
}

// Commit returns a commit, without its files or parents.
func (a *Archive) Commit(ctx context.Context, cache string, h gitrepo.Hash) (mini.Commit, error) {
	index, dir, err := a.commits(ctx, cache)
	if err != nil {
		return mini.Commit{}, err
	}
	f, err := osfs.New(dir).Open(Commits.String() + ".pack")
	if err != nil {
		return mini.Commit{}, err
	}
	defer f.Close()
	var c object.Commit
	encoded, err := packfile.NewPackfile(index, nil, f, 0).Get(h)
	if err == nil {
		err = c.Decode(encoded)
	}
	return mini.Commit{ID: h.String(), Author: mini.Signature(c.Author), Committer: mini.Signature(c.Committer), Message: c.Message}, err
}

// HasCommit reports whether the name of any commit or tag object starts with these digits.
func (a *Archive) HasCommit(ctx context.Context, cache, digits string) (bool, error) {
	index, _, err := a.commits(ctx, cache)
	if err != nil {
		return false, err
	}
	entries, err := index.Entries()
	for err == nil {
		var e *idxfile.Entry
		if e, err = entries.Next(); err == nil && strings.HasPrefix(e.Hash.String(), digits) {
			return true, nil
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return false, err
}
