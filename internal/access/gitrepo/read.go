package gitrepo

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"
)

// largeBytes is the size above which an object is streamed.
const largeBytes = 8 << 20

// read calls fn with an object, and the store to itself.
func (r *Repo) read(kind plumbing.ObjectType, h Hash, fn func(plumbing.EncodedObject) error) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range 2 {
		var o plumbing.EncodedObject
		if o, err = r.store.EncodedObject(kind, h); err == nil {
			if err = fn(o); err == nil {
				return nil
			}
		}
		r.store = r.newStore() // git may have repacked since the old one looked
	}
	return fmt.Errorf("read git %s %s: %w", kind, h, err)
}

func (r *Repo) has(h Hash) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.store.HasEncodedObject(h) == nil
}

// TreeOf returns a commit's tree. That of no commit is no tree.
func (r *Repo) TreeOf(commit Hash) (Hash, error) {
	if commit.IsZero() {
		return Hash{}, nil
	}
	var c object.Commit
	err := r.read(plumbing.CommitObject, commit, c.Decode)
	return c.TreeHash, err
}

// Entries lists a tree. Git orders its subtrees as if their names ended in a slash.
func (r *Repo) Entries(tree Hash) ([]object.TreeEntry, error) {
	if tree.IsZero() {
		return nil, nil
	}
	var t object.Tree
	err := r.read(plumbing.TreeObject, tree, t.Decode)
	return t.Entries, err
}

// Holds reports whether a tree has exactly this entry at path.
func (r *Repo) Holds(tree Hash, path string, mode filemode.FileMode, blob Hash) (bool, error) {
	e, err := r.Find(tree, path)
	return e.Mode == mode && e.Hash == blob, err
}

// Find returns a tree's entry at path, or a zero one.
func (r *Repo) Find(tree Hash, path string) (object.TreeEntry, error) {
	entries, err := r.Entries(tree)
	name, rest, deeper := strings.Cut(path, "/")
	for _, e := range entries {
		if e.Name == name && deeper && e.Mode == filemode.Dir {
			return r.Find(e.Hash, rest)
		} else if e.Name == name && !deeper {
			return e, nil
		}
	}
	return object.TreeEntry{}, err
}

// Has reports whether the repository has an object.
func (r *Repo) Has(h Hash) bool {
	return r.read(plumbing.AnyObject, h, func(plumbing.EncodedObject) error { return nil }) == nil
}

// Compare goes through several trees at once, of which any may be zero. It calls fn with each path at which one has anything
// but a directory, and what each has there, or else a zero entry. It passes over a directory if skip is true of its trees.
func (r *Repo) Compare(trees []Hash, skip func([]Hash) bool, fn func(path string, files []object.TreeEntry) error) error {
	return r.compare("", trees, skip, fn)
}

func (r *Repo) compare(prefix string, trees []Hash, skip func([]Hash) bool, fn func(string, []object.TreeEntry) error) error {
	if skip(trees) {
		return nil
	}
	files, dirs := map[string][]object.TreeEntry{}, map[string][]Hash{}
	for i, tree := range trees {
		entries, err := r.Entries(tree)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.Mode == filemode.Dir {
				if dirs[e.Name] == nil {
					dirs[e.Name] = make([]Hash, len(trees))
				}
				dirs[e.Name][i] = e.Hash
				continue
			} else if files[e.Name] == nil {
				files[e.Name] = make([]object.TreeEntry, len(trees))
			}
			files[e.Name][i] = e
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if err := fn(prefix+name, files[name]); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(dirs)) {
		if err := r.compare(prefix+name+"/", dirs[name], skip, fn); err != nil {
			return err
		}
	}
	return nil
}

// Size returns the length of a blob.
func (r *Repo) Size(blob Hash) (int64, error) {
	r.mu.Lock()
	size, err := r.store.EncodedObjectSize(blob)
	r.mu.Unlock()
	if err != nil { // only a full read looks in the repositories that this one borrows from
		err = r.read(plumbing.BlobObject, blob, func(o plumbing.EncodedObject) error { size = o.Size(); return nil })
	}
	return size, err
}

// OpenBlob streams a blob of the given size. One that does not match its hash ends in an error.
func (r *Repo) OpenBlob(blob Hash, size int64) (io.ReadCloser, error) {
	b := &blobReader{want: blob, got: plumbing.NewHasher(plumbing.BlobObject, size)}
	if size > largeBytes {
		o, err := r.newStore().EncodedObject(plumbing.BlobObject, blob) // a store of its own, since it is read without the lock
		if err == nil {
			b.ReadCloser, err = o.Reader()
		}
		return b, err
	}
	return b, r.read(plumbing.BlobObject, blob, func(o plumbing.EncodedObject) error {
		from, err := o.Reader()
		if err != nil {
			return err
		}
		defer from.Close()
		data, err := io.ReadAll(from)
		b.ReadCloser = io.NopCloser(bytes.NewReader(data))
		return err
	})
}

// ReadBlob returns all of a blob of the given size.
func (r *Repo) ReadBlob(blob Hash, size int64) ([]byte, error) {
	from, err := r.OpenBlob(blob, size)
	if err != nil {
		return nil, err
	}
	defer from.Close()
	return io.ReadAll(from)
}

type blobReader struct {
	io.ReadCloser
	want Hash
	got  plumbing.Hasher
}

func (b *blobReader) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.got.Write(p[:n])
	if errors.Is(err, io.EOF) && b.got.Sum() != b.want {
		err = fmt.Errorf("git blob %s does not match its hash; run git fsck", b.want)
	}
	return n, err
}
