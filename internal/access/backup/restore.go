package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/workspace"
)

// While a restore is under way, the root holds a file named marker and then the backup's name.
// It tells a half-restored tree from one that is simply not empty, whoever looks and from wherever.
const (
	marker     = ".mews-restoring-"
	markerText = "This tree is incomplete until mews restore removes this file.\n"
)

// isMarker tells the file that a restore has written from one that merely has such a name.
func isMarker(path string, e *api.Entry) bool {
	return strings.HasPrefix(path, marker) && !strings.Contains(path, "/") && e.Kind == api.Kind_FILE && asHash(e.Hash) == workspace.HashOf([]byte(markerText))
}

// Restore makes an empty cluster hold the named backup, or with no name, the newest. It writes
// nothing until it has verified the backup. It is many commits, and running it again finishes it.
// A path that is over a limit is left out and named to progress, which must not be nil; the error is then [workspace.Incomplete].
func Restore(ctx context.Context, c *client.Client, dir, name string, progress io.Writer) (Backup, error) {
	m, err := readManifest(dir, name)
	if err != nil {
		return Backup{}, err
	}
	// Look before verifying, which can take an hour, and again after.
	if err := c.Transact(ctx, func(_ context.Context, tx *client.Txn) error { return m.admit(tx) }); err != nil {
		return Backup{}, err
	}
	fmt.Fprintf(progress, "verifying backup %s\n", m.Name)
	s, err := m.verify(ctx, dir)
	if err != nil {
		return Backup{}, err
	}
	err = c.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
		if err := m.admit(tx); err != nil {
			return err
		}
		return tx.WriteFile(marker+m.Name, []byte(markerText), 0o644)
	})
	if err != nil {
		return Backup{}, err
	}
	over, err := m.load(ctx, c, s, progress)
	if err == nil {
		err = m.finish(ctx, c, s, over)
	}
	if errors.Is(err, errOvertaken) {
		return Backup{}, errOvertaken
	} else if err != nil {
		return Backup{}, fmt.Errorf("%w (the tree is incomplete; restore %s again to finish it)", err, m.Name)
	} else if len(over) == 0 {
		return m.Backup, nil
	}
	paths := slices.Sorted(maps.Keys(over))
	for _, p := range paths {
		fmt.Fprintf(progress, "left out %q: %v\n", string(p), over[p])
	}
	return m.Backup, workspace.Errorf(workspace.Incomplete, "left out what no cluster can hold (%d in all, named above, starting with %q); all else of backup %s is restored, and the cluster is ready for use",
		len(paths), string(paths[0]), m.Name)
}

// admit refuses a tree unless it is empty, or is an unfinished restore of this backup.
func (m *manifest) admit(tx *client.Txn) error {
	found, err := tx.ReadDir(".")
	if err != nil || len(found) == 0 {
		return err
	}
	refusal := workspace.Errorf(workspace.NotEmpty, "the cluster is not empty: it has %q; restore into a new cluster", found[0].Name())
	for _, f := range found {
		if name, ok := strings.CutPrefix(f.Name(), marker); ok && name == m.Name {
			return nil
		} else if ok {
			refusal = workspace.Errorf(workspace.NotEmpty, "the cluster is not empty: it has part of backup %s; name that one to finish it, or restore into a new cluster", name)
		}
	}
	return refusal
}

var errOvertaken = workspace.Errorf(workspace.NotEmpty,
	"another run has finished this restore meanwhile, or someone has removed its %s file; this one has written nothing since", marker+"*")

// unfinished makes tx depend on the marker. Once that has gone, the cluster may be in use.
func (m *manifest) unfinished(tx *client.Txn) error {
	_, err := tx.Lstat(marker + m.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return errOvertaken
	}
	return err
}

// overLimit has the paths that no run of a restore could write, and why.
type overLimit map[workspace.Path]error

// load writes all that it can. Any other trouble with a path ends it, since another run may do better.
func (m *manifest) load(ctx context.Context, c *client.Client, s *store, progress io.Writer) (overLimit, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	over := overLimit{}
	opts := transfer.Options{Progress: progress, Precondition: m.unfinished, LeftOut: func(p workspace.Path, why error) {
		if errors.Is(why, workspace.TooLarge) {
			over[p] = why
		} else {
			stop(fmt.Errorf("load %s: %w", p, why))
		}
	}}
	// Imported histories go last, as in an import: git in a mount takes the commits before one for the loading of its files.
	_, err := transfer.Load(ctx, c, s.source(m.Pages, false), opts)
	if opts.Progress = nil; err == nil {
		_, err = transfer.Load(ctx, c, s.source(m.Pages, true), opts)
	}
	return over, cmp.Or(context.Cause(ctx), err)
}

// finish removes the marker, if the tree holds the backup and nothing else.
func (m *manifest) finish(ctx context.Context, c *client.Client, s *store, over overLimit) error {
	tx, err := c.Begin(ctx)
	if err != nil {
		return err
	}
	if err := m.unfinished(tx); err != nil {
		return err
	} else if err := m.compare(tx, s, over); err != nil {
		return err
	}
	return c.Transact(ctx, func(_ context.Context, tx *client.Txn) error { return tx.RemoveAll(marker + m.Name) })
}

// compare finds what others have written during the restore. Large files are compared
// only by size: one that had been appended to is cut afresh, and so gets another hash.
func (m *manifest) compare(tx *client.Txn, s *store, over overLimit) error {
	differs := func(p workspace.Path) error {
		return workspace.Errorf(workspace.NotEmpty, "someone else has written to the cluster, at or just before %q; stop them, and remove what they added", p)
	}
	next, stop := iter.Pull2(func(yield func(entry, error) bool) {
		for e, err := range s.entries(m.Pages) {
			if (err != nil || over[e.path] == nil) && !yield(e, err) {
				return
			}
		}
	})
	defer stop()
	err := tx.ScanAll(".", func(path string, got *api.Entry) error {
		if path == marker+m.Name {
			return nil
		}
		want, err, _ := next()
		if err != nil {
			return err
		}
		blob, _ := s.find(asHash(want.GetHash()))
		if string(want.path) != path || want.Kind != got.Kind || want.Executable != got.Executable || want.Size != got.Size ||
			!blob.IsList && !bytes.Equal(want.Hash, got.Hash) {
			return differs(workspace.Path(path))
		}
		return nil
	})
	if want, unread, more := next(); err == nil && more {
		return cmp.Or(unread, differs(want.path))
	}
	return err
}

// source yields either the imported histories, or all else.
func (s *store) source(pages [][]byte, histories bool) transfer.Source {
	return func(yield func(transfer.Entry, error) bool) {
		for e, err := range s.entries(pages) {
			if isHistory := e.path.IsHistory() && e.GetKind() == api.Kind_FILE; err == nil && isHistory != histories {
				continue
			}
			out := transfer.Entry{Path: e.path, Kind: workspace.Kind(e.GetKind())}
			switch hash := asHash(e.GetHash()); out.Kind {
			case workspace.File:
				out.Size, out.Executable = int64(e.Size), e.Executable
				out.Open = func() (io.ReadCloser, error) { return io.NopCloser(s.reader(hash)), nil }
			case workspace.Symlink:
				var target []byte
				target, err = io.ReadAll(s.reader(hash))
				out.Target = string(target)
			}
			if !yield(out, err) {
				return
			}
		}
	}
}

// A reader streams content, and holds one blob at a time.
type reader struct {
	store *store
	data  []byte
	todo  []*api.Chunk
}

func (s *store) reader(hash workspace.Hash) io.Reader {
	return &reader{store: s, todo: []*api.Chunk{{Hash: hash[:]}}}
}

func (r *reader) Read(p []byte) (int, error) {
	for len(r.data) == 0 {
		if len(r.todo) == 0 {
			return 0, io.EOF
		}
		blob, err := r.store.get(asHash(r.todo[0].Hash))
		if err != nil {
			return 0, err
		}
		if r.data, r.todo = blob.Data, r.todo[1:]; len(blob.Chunks) > 0 {
			r.todo = append(blob.Chunks, r.todo...)
		}
	}
	n := copy(p, r.data)
	r.data = r.data[n:]
	return n, nil
}
