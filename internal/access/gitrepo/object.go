package gitrepo

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/object"
	"github.com/klauspost/compress/zlib"
	"golang.org/x/sync/errgroup"
)

// syncers is how many objects are on their way to the disk at a time.
const syncers = 32

// A Writer adds loose objects. Each is synced before it gets its name, so a crash never
// leaves half of one. Small ones are written in the background: until [Writer.Flush],
// they cannot be read and nothing may point to them. All else is safe for concurrent use.
type Writer struct {
	repo    *Repo
	pending errgroup.Group
	named   sync.Map // the directories that have new names in them

	mkdir func(string, fs.FileMode) error // a test removes the directory again, as git gc may
}

// NewWriter returns a Writer, which must be flushed even after an error.
func (r *Repo) NewWriter() *Writer {
	w := &Writer{repo: r, mkdir: os.MkdirAll}
	w.pending.SetLimit(syncers)
	return w
}

// Blob adds a blob that is in memory.
func (w *Writer) Blob(data []byte) Hash { return w.add(plumbing.BlobObject, data) }

// StreamBlob adds the size bytes that fill writes.
func (w *Writer) StreamBlob(size int64, fill func(io.Writer) error) (Hash, error) {
	return w.store(plumbing.BlobObject, size, fill)
}

// encode adds a tree or a commit.
func encode(to treeStore, fill func(plumbing.EncodedObject) error) (Hash, error) {
	var o plumbing.MemoryObject
	if err := fill(&o); err != nil {
		return Hash{}, err
	}
	from, _ := o.Reader() // memory does not fail
	data, _ := io.ReadAll(from)
	return to.add(o.Type(), data), nil
}

func (w *Writer) entries(tree Hash) ([]object.TreeEntry, error) { return w.repo.Entries(tree) }

func (w *Writer) add(kind plumbing.ObjectType, data []byte) Hash {
	h := plumbing.ComputeHash(kind, data)
	if !w.repo.has(h) {
		w.pending.Go(func() error {
			_, err := w.store(kind, int64(len(data)), func(to io.Writer) error { _, err := to.Write(data); return err })
			return err
		})
	}
	return h
}

func (w *Writer) store(kind plumbing.ObjectType, size int64, fill func(io.Writer) error) (Hash, error) {
	objects := filepath.Join(w.repo.Dir, "objects")
	f, err := os.CreateTemp(objects, "tmp_obj_") // a name that git prune clears away after a crash
	if err != nil {
		return Hash{}, err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	h, err := deflate(f, kind, size, fill)
	if err != nil || w.repo.has(h) {
		return h, err
	}
	hex := h.String()
	dir := filepath.Join(objects, hex[:2])
	if err := errors.Join(f.Chmod(0o444), f.Sync()); err != nil {
		return Hash{}, err
	}
	w.named.Store(objects, nil)
	w.named.Store(dir, nil)
	for range 10 { // git gc removes a directory that it finds empty
		if err = w.mkdir(dir, 0o777); err != nil {
			continue
		} else if err = os.Rename(f.Name(), filepath.Join(dir, hex[2:])); err == nil {
			break
		}
	}
	return h, err
}

// Loose objects get the least compression, as they do from git: packing does it again.
var deflaters = sync.Pool{New: func() any {
	z, _ := zlib.NewWriterLevel(nil, zlib.BestSpeed) // fails only for an unknown level
	return z
}}

func deflate(f *os.File, kind plumbing.ObjectType, size int64, fill func(io.Writer) error) (Hash, error) {
	z := deflaters.Get().(*zlib.Writer)
	defer deflaters.Put(z)
	buffered, hasher := bufio.NewWriterSize(f, 16<<10), plumbing.NewHasher(kind, size)
	z.Reset(buffered)
	fmt.Fprintf(z, "%s %d\x00", kind, size) // Close reports a failure
	err := errors.Join(fill(io.MultiWriter(hasher, z)), z.Close(), buffered.Flush())
	return hasher.Sum(), err
}

// Flush returns once every object so far is on disk. If one has failed, so does every later Flush.
func (w *Writer) Flush() error {
	if err := w.pending.Wait(); err != nil {
		return err
	}
	for dir := range w.named.Range {
		w.pending.Go(func() error {
			if err := syncDir(dir.(string)); !errors.Is(err, fs.ErrNotExist) { // or else git gc has put its objects in a pack
				return err
			}
			return nil
		})
	}
	w.named.Clear()
	return w.pending.Wait()
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
