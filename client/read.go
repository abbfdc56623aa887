package client

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

var _ interface {
	fs.ReadFileFS
	fs.ReadDirFS
	fs.StatFS
	fs.ReadLinkFS
} = (*Txn)(nil)

// maxLinks is how many symbolic links in a row are followed.
const maxLinks = 40

// An item is an entry that the transaction sees, with its content if that was asked for.
type item struct {
	path    workspace.Path
	entry   *api.Entry
	content *api.Content
}

// itemOf copies the inline content, since callers get to keep it.
func itemOf(c *Change, withContent bool) item {
	it := item{path: c.Path, entry: c.Entry()}
	if withContent && c.Content != nil {
		it.content = cloneContent(c.Content)
	}
	return it
}

// Open opens a file or a directory for reading. A file is also an [io.ReaderAt]
// and an [io.Seeker], and keeps the content that it had when it was opened.
func (t *Txn) Open(name string) (fs.File, error) {
	p, err := parseName("open", name)
	if err != nil {
		return nil, err
	}
	it, err := t.follow(p, true)
	if err != nil {
		return nil, failed("open", p, err)
	}
	info := fileInfo{p, it.entry}
	if info.IsDir() {
		return &openDir{tx: t, info: info, target: it.path}, nil
	}
	return newOpenFile(t, info, it.content), nil
}

// ReadFile returns the content of a file.
func (t *Txn) ReadFile(name string) ([]byte, error) {
	p, err := parseName("read", name)
	if err != nil {
		return nil, err
	}
	it, err := t.follow(p, true)
	switch {
	case err != nil:
		return nil, failed("read", p, err)
	case kindOf(it.entry) == workspace.Dir:
		return nil, failed("read", p, txn.ErrIsDir)
	case len(it.content.GetChunks()) == 0:
		return it.content.GetData(), nil
	}
	buf := bytes.NewBuffer(make([]byte, 0, it.content.Len()))
	if err := download(t.ctx, t.getChunk, it.content, buf); err != nil {
		return nil, failed("read", p, err)
	}
	return buf.Bytes(), nil
}

// Content returns what is at name, without following a link. Large content comes as a
// list of chunks, for [Client.Download].
func (t *Txn) Content(name string) (*api.Entry, *api.Content, error) {
	p, err := parseName("read", name)
	if err != nil {
		return nil, nil, err
	}
	it, err := t.read(p, true)
	return it.entry, it.content, failed("read", p, err)
}

// Stat describes a file, and any change to it is then a conflict. The result's Sys is an [*api.Entry].
func (t *Txn) Stat(name string) (fs.FileInfo, error) { return t.stat("stat", name, t.follow) }

// Lstat is like [Txn.Stat], but describes a symbolic link itself.
func (t *Txn) Lstat(name string) (fs.FileInfo, error) { return t.stat("lstat", name, t.read) }

func (t *Txn) stat(op, name string, read func(workspace.Path, bool) (item, error)) (fs.FileInfo, error) {
	p, err := parseName(op, name)
	if err != nil {
		return nil, err
	}
	it, err := read(p, false)
	if err != nil {
		return nil, failed(op, p, err)
	}
	return fileInfo{p, it.entry}, nil
}

// ReadLink returns the target of a symbolic link.
func (t *Txn) ReadLink(name string) (string, error) {
	p, err := parseName("readlink", name)
	if err != nil {
		return "", err
	}
	it, err := t.read(p, true)
	if err == nil && kindOf(it.entry) != workspace.Symlink {
		err = workspace.Errorf(workspace.Invalid, "it is not a symbolic link")
	}
	if err != nil {
		return "", failed("readlink", p, err)
	}
	return string(it.content.GetData()), nil
}

// Resolve returns the path that a read of name ends at, which differs if name is a symbolic link. Nothing need be there.
// After a read or a listing of name, it relies on nothing new.
func (t *Txn) Resolve(name string) (workspace.Path, error) {
	p, err := parseName("resolve", name)
	if err != nil {
		return p, err
	}
	var known bool
	if err := t.locked(func() error {
		at := t.draft.Find(p)
		relied := t.draft.ReliesOn(txn.Subject{Path: at.Source}) || t.draft.ReliesOn(txn.Subject{Path: at.Source, How: api.Observation_LIST})
		known = at.Shows && relied && t.facts.IsNoLink(at.Source)
		return nil
	}); err != nil || known {
		return p, failed("resolve", p, err)
	}
	it, err := t.follow(p, false)
	if errors.Is(err, workspace.NotExist) && it.path != workspace.Root {
		err = nil
	}
	return it.path, failed("resolve", p, err)
}

// follow reads p, and on through symbolic links. Every hop is a read.
func (t *Txn) follow(p workspace.Path, withContent bool) (item, error) {
	for range maxLinks {
		it, err := t.read(p, withContent)
		if err == nil && kindOf(it.entry) == workspace.Symlink && !withContent {
			it, err = t.read(p, true)
		}
		if err != nil || kindOf(it.entry) != workspace.Symlink {
			return it, err
		}
		if p, err = t.resolve(p, string(it.content.GetData())); err != nil {
			return item{}, err
		}
	}
	return item{}, workspace.Errorf(workspace.Invalid, "more than %d symbolic links in a row", maxLinks)
}

// resolve returns the path that a link's target names. A ".." cancels the name before
// it only if that is a directory, so it is read: through a link, it would lead elsewhere.
func (t *Txn) resolve(link workspace.Path, target string) (workspace.Path, error) {
	dir := link.Parent()
	end, err := workspace.ParsePath(path.Join(string(dir), target))
	if err != nil || path.IsAbs(target) {
		return "", workspace.Errorf(workspace.NotExist, "the link to %q leads out of the tree", target)
	}
	for name := range strings.SplitSeq(target, "/") {
		if name == ".." && !dir.Contains(link.Parent()) {
			it, err := t.read(dir, false)
			if err != nil {
				return "", err
			}
			if kindOf(it.entry) != workspace.Dir {
				return "", workspace.Errorf(workspace.NotExist, "the link to %q passes through %q, which is not a directory", target, dir)
			}
		}
		switch name {
		case "", ".":
		case "..":
			dir = dir.Parent()
		default:
			dir = dir.Join(name)
		}
	}
	return end, nil
}

// read returns what the transaction sees at p, and records what that rests on.
func (t *Txn) read(p workspace.Path, withContent bool) (item, error) {
	at, err := t.find(p)
	if err != nil {
		return item{}, err
	}
	answer := t.answer(Question{Path: p})
	it, err := t.readAt(at, withContent)
	if it.path = p; err == nil {
		answer.addItem(it, true)
	}
	answer.end(err)
	return it, err
}

func (t *Txn) find(p workspace.Path) (at txn.Place, err error) {
	err = t.inStep(func() error { at = t.draft.Find(p); return nil })
	return at, err
}

func (t *Txn) readAt(at txn.Place, withContent bool) (item, error) {
	switch {
	case at.Staged != nil && at.Staged.Op == Patch:
		return t.readPatched(at.Staged, withContent)
	case at.Staged != nil:
		return itemOf(at.Staged, withContent), nil
	case at.Shows:
		return t.readSnapshot(at.Source, withContent)
	}
	return item{}, txn.ErrNotExist
}

func (t *Txn) readSnapshot(p workspace.Path, withContent bool) (item, error) {
	return t.readAs(readOf(p, withContent), withContent)
}

func readOf(p workspace.Path, withContent bool) txn.Read {
	if withContent {
		return txn.ReadOf(p, txn.Whole)
	}
	return txn.ReadOf(p, txn.StatOnly)
}

func (t *Txn) readAs(o txn.Read, withContent bool) (item, error) {
	var resp *api.ReadResponse
	err := t.consult(func(at workspace.Timestamp) (_ bool, err error) {
		if resp = t.previewed(o.Path, at); resp == nil || withContent && resp.Entry != nil {
			resp, err = t.fetch(&api.ReadRequest{Snapshot: uint64(at), Path: api.Escape(o.Path), StatOnly: !withContent})
		}
		return resp.GetOutdated(), err
	}, func() error {
		if o.Path == workspace.Root {
			return nil // it never changes
		}
		t.facts.Learn(o.Path, resp.Entry)
		if t.describes() {
			o.Seen = txn.SeenOf(resp.Entry)
		}
		return t.observe(o)
	})
	if err == nil && kindOf(resp.Entry) == workspace.None {
		err = txn.ErrNotExist
	}
	return item{o.Path, resp.GetEntry(), resp.GetContent()}, err
}

// fetch asks for an entry of a snapshot, and records nothing.
func (t *Txn) fetch(req *api.ReadRequest) (resp *api.ReadResponse, err error) {
	req.Cluster = t.cluster
	err = t.inquire(decodePath(req.Path).Parent(), func(ctx context.Context, n *node) (err error) {
		if resp, err = t.client.read(ctx, n, req); err != nil || req.StatOnly || req.KindOnly {
			return err
		}
		return verify(n, resp.Entry, resp.Content)
	})
	return resp, err
}
