package past

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// The bounds of one miniature, which is held in memory.
const (
	mostBytes    = 512 << 20
	mostContents = 100_000
)

var errTooMuch = fmt.Errorf("going on would take over %d versions of files or %d MiB; name a path, or fewer commits with -n", mostContents, mostBytes>>20)

// A version is a file as a tree has it. The zero version is none.
type version struct {
	mode    filemode.FileMode
	object  gitrepo.Hash
	written workspace.Timestamp
}

// versions are by their paths from the top.
type versions map[string]version

// A store turns versions of files into git's objects.
type store struct {
	*look
	detail   imported.Part
	listings []*listing // that the trees start from; a later one is laid over an earlier

	mu       sync.Mutex
	pack     *gitrepo.Pack
	standIns []mini.File
}

// A want is a version to be fetched.
type want struct {
	name  string
	at    workspace.Timestamp // zero if it is known to be absent
	entry *api.Entry          // if that is known
	into  versions
}

// inParallel calls fn for each item, a few at a time, until it fails.
func inParallel[T any](ctx context.Context, items []T, fn func(T) error) error {
	const atOnce = 32
	group, going := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		if going.Err() == nil {
			group.Go(func() error { return fn(item) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (s *store) fetch(wants []want) error {
	if s.detail == imported.Blobs && len(wants) > mostContents {
		return errTooMuch
	}
	return inParallel(s.ctx, wants, func(w want) error {
		v, err := s.version(w)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.pack.Size() > mostBytes {
			err = errTooMuch
		}
		w.into[w.name] = v
		return err
	})
}

func (s *store) version(w want) (version, error) {
	e, content, err := w.entry, (*api.Content)(nil), error(nil)
	if w.at != 0 && (e == nil || s.detail == imported.Blobs) {
		e, content, err = s.at(w.at).Content(string(s.Top.Join(w.name)))
	}
	switch {
	case isAbsent(err) || errors.Is(err, workspace.IsDir) || err == nil && !isBlob(workspace.Kind(e.GetKind())):
		return version{}, nil
	case err != nil:
		return version{}, err
	case s.detail < imported.Blobs:
		return s.named(w.name, e), nil
	}
	f := mini.Large(modeOf(e), e.Hash)
	if e.Size <= mini.MaxFile {
		var data bytes.Buffer
		err = s.Client.Download(s.ctx, content, &data)
		f.Data = data.Bytes()
	} else if _, same := s.imported(w.name, e); same {
		return s.named(w.name, e), nil
	}
	v := s.add(f)
	v.written = workspace.Timestamp(e.Version)
	return v, err
}

// named is a version for a git that will not open it, but only tell it from others.
func (s *store) named(name string, e *api.Entry) version {
	v := version{mode: modeOf(e), written: workspace.Timestamp(e.Version)}
	if was, same := s.imported(name, e); same {
		v.object = was.Object
	} else {
		copy(v.object[:], e.Hash)
	}
	return v
}

// imported returns the imported file of a name, and whether it has the same content as e.
func (s *store) imported(name string, e *api.Entry) (was imported.Entry, same bool) {
	for _, l := range s.listings {
		if workspace.Path(l.top.Path).Contains(workspace.Path(name)) {
			was = l.files[name]
		}
	}
	return was, bytes.Equal(was.Content[:], e.GetHash())
}

func (s *store) add(f mini.File) version {
	if !f.Exists() {
		return version{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.IsLarge() {
		s.standIns = append(s.standIns, f)
	}
	return version{mode: f.Mode, object: s.pack.Add(plumbing.BlobObject, f.Data)}
}

// addNames is for paths that git is to show whole. It adds the names under those that are
// directories, and refuses a file that is too large to be there as itself.
func (s *store) addNames(names []string, at workspace.Timestamp, now versions) error {
	for _, name := range names {
		p, err := s.pathOf(name)
		if err != nil {
			return err
		}
		files, err := s.scan(at, []workspace.Path{p})
		if err != nil {
			return err
		} else if files[name].GetSize() > mini.MaxFile {
			return mini.TooLarge(name)
		}
		for under, e := range files {
			if _, ok := now[under]; !ok {
				now[under] = s.named(under, e)
			}
		}
	}
	return nil
}

func modeOf(e *api.Entry) filemode.FileMode {
	if e.Kind == api.Kind_SYMLINK {
		return filemode.Symlink
	} else if e.Executable {
		return filemode.Executable
	}
	return filemode.Regular
}

// A tree goes from one commit's to the next.
type tree struct {
	*gitrepo.Tree
	pack *gitrepo.Pack
	err  error // the first
}

// edit starts from the trees of the imported commits, each in its place.
func (s *store) edit() *tree {
	var root gitrepo.Hash
	if len(s.listings) > 0 && s.listings[0].top.Path == "" {
		root = s.listings[0].top.Object
	}
	t := &tree{pack: s.pack, Tree: s.pack.Edit(root, func(h gitrepo.Hash) []object.TreeEntry {
		for _, l := range s.listings {
			if entries, ok := l.trees[h]; ok {
				return entries
			}
		}
		return nil
	})}
	for _, l := range s.listings {
		if l.top.Path != "" {
			t.err = cmp.Or(t.err, t.Set(l.top.Path, filemode.Dir, l.top.Object))
		}
	}
	return t
}

// apply changes the tree, and returns its hash. Removals go first, for where a file and a directory trade places.
func (t *tree) apply(changes versions) (h gitrepo.Hash) {
	for name, v := range changes {
		if v.mode == filemode.Empty {
			t.err = cmp.Or(t.err, t.Remove(name))
		}
	}
	for name, v := range changes {
		if v.mode != filemode.Empty {
			t.err = cmp.Or(t.err, t.Set(name, v.mode, v.object))
		}
	}
	if t.err == nil {
		h, t.err = t.Write()
	}
	if t.pack.Size() > mostBytes {
		t.err = errTooMuch
	}
	return h
}
