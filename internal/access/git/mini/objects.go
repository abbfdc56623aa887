package mini

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"sort"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/format/objfile"
	"github.com/go-git/go-git/v5/plumbing/object"
	"github.com/klauspost/compress/zlib"
)

// objects is a directory of loose objects. It remembers those that it has seen, so reading back costs only what git added.
type objects struct {
	dir      string
	known    map[plumbing.Hash][]byte
	deflater *zlib.Writer
}

func newObjects(dir string) objects {
	deflater, _ := zlib.NewWriterLevel(nil, zlib.NoCompression) // fails only for an unknown level
	return objects{dir, map[plumbing.Hash][]byte{}, deflater}
}

func (o objects) path(h plumbing.Hash) string {
	return filepath.Join(o.dir, h.String()[:2], h.String()[2:])
}

func (o objects) put(kind plumbing.ObjectType, data []byte) (plumbing.Hash, error) {
	h := plumbing.ComputeHash(kind, data)
	return h, o.putAs(h, kind, data)
}

func (o objects) putAs(h plumbing.Hash, kind plumbing.ObjectType, data []byte) error {
	if _, ok := o.known[h]; ok {
		return nil
	}
	o.known[h] = data
	var loose bytes.Buffer
	o.deflater.Reset(&loose)
	fmt.Fprintf(o.deflater, "%s %d\x00%s", kind, len(data), data)
	return errors.Join(o.deflater.Close(), writeFile(o.path(h), loose.Bytes(), 0o400))
}

func (o objects) get(h plumbing.Hash) ([]byte, error) {
	if data, ok := o.known[h]; ok {
		return data, nil
	}
	loose, err := os.ReadFile(o.path(h))
	if err != nil {
		return nil, err
	}
	r, err := objfile.NewReader(bytes.NewReader(loose))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	if _, _, err := r.Header(); err != nil {
		return nil, err
	}
	data, err := io.ReadAll(r)
	if err == nil {
		o.known[h] = data
	}
	return data, err
}

func encode(from object.Object) []byte {
	var o plumbing.MemoryObject
	_ = from.Encode(&o) // memory does not fail
	r, _ := o.Reader()
	data, _ := io.ReadAll(r)
	return data
}

func (o objects) decode(h plumbing.Hash, into object.Object) error {
	data, err := o.get(h)
	if err != nil {
		return err
	}
	var encoded plumbing.MemoryObject
	encoded.SetType(into.Type())
	_, _ = encoded.Write(data)
	return into.Decode(&encoded)
}

func (o objects) putTree(files Files) (_ plumbing.Hash, err error) {
	var tree object.Tree
	dirs := map[string]Files{}
	for p, f := range files {
		if name, rest, deeper := strings.Cut(p, "/"); !f.Exists() {
			continue
		} else if !deeper {
			blob, putErr := o.put(plumbing.BlobObject, f.Data)
			tree.Entries, err = append(tree.Entries, object.TreeEntry{Name: name, Mode: f.Mode, Hash: blob}), errors.Join(err, putErr)
		} else if dirs[name] == nil {
			dirs[name] = Files{rest: f}
		} else {
			dirs[name][rest] = f
		}
	}
	for name, under := range dirs {
		sub, putErr := o.putTree(under)
		tree.Entries, err = append(tree.Entries, object.TreeEntry{Name: name, Mode: filemode.Dir, Hash: sub}), errors.Join(err, putErr)
	}
	sort.Sort(object.TreeEntrySorter(tree.Entries))
	h, putErr := o.put(plumbing.TreeObject, encode(&tree))
	return h, errors.Join(err, putErr)
}

func (o objects) getTree(h plumbing.Hash, dir string, into Files) error {
	var tree object.Tree
	if err := o.decode(h, &tree); err != nil {
		return err
	}
	for _, e := range tree.Entries {
		var data []byte
		var err error
		if p := path.Join(dir, e.Name); e.Mode == filemode.Dir {
			err = o.getTree(e.Hash, p, into)
		} else {
			data, err = o.get(e.Hash)
			into[p] = File{e.Mode, data}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Commit adds a commit whose whole tree is c.Files, and returns its ID. Its parents must be added too, in any order.
func (r *Repo) Commit(c Commit) (id string, err error) {
	commit := object.Commit{Author: object.Signature(c.Author), Committer: object.Signature(c.Committer), Message: c.Message}
	if commit.TreeHash, err = r.objects.putTree(c.Files); err != nil {
		return "", err
	}
	for _, parent := range c.Parents {
		commit.ParentHashes = append(commit.ParentHashes, plumbing.NewHash(parent))
	}
	data := encode(&commit)
	h, err := r.objects.put(plumbing.CommitObject, data)
	if err != nil || c.ID == "" || c.ID == h.String() {
		return h.String(), err
	}
	// Git never opens an object that has been replaced, but looks for it to check a reference or an abbreviation.
	return c.ID, errors.Join(r.objects.putAs(plumbing.NewHash(c.ID), plumbing.CommitObject, data), r.SetRef("refs/replace/"+c.ID, h.String()))
}

// ReadCommit returns a commit, whether it was added or git made it.
func (r *Repo) ReadCommit(id string) (Commit, error) {
	var commit object.Commit
	if err := r.objects.decode(plumbing.NewHash(id), &commit); err != nil {
		return Commit{}, err
	}
	c := Commit{ID: id, Author: Signature(commit.Author), Committer: Signature(commit.Committer), Message: commit.Message, Files: Files{}}
	for _, parent := range commit.ParentHashes {
		c.Parents = append(c.Parents, parent.String())
	}
	return c, r.objects.getTree(commit.TreeHash, "", c.Files)
}
