package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// ReadDir returns the names and kinds in a directory, sorted by name. The
// transaction depends on no more than that, until it calls an entry's Info.
func (t *Txn) ReadDir(name string) ([]fs.DirEntry, error) {
	p, err := parseName("list", name)
	if err != nil {
		return nil, err
	}
	entries, err := t.readDir(p)
	if errors.Is(err, workspace.NotDir) { // perhaps a link to one
		var target item
		if target, err = t.follow(p, false); err == nil {
			entries, err = t.readDir(target.path)
		}
	}
	return entries, failed("list", p, err)
}

func (t *Txn) readDir(dir workspace.Path) ([]fs.DirEntry, error) {
	var entries []fs.DirEntry
	for it, err := range t.list(dir, listing{}) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, &dirEntry{t, it.path, kindOf(it.entry)})
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, nil
}

// Walk calls fn with the path and kind of everything under a directory, and stops
// at its first error. A directory comes before what is in it; no other order is
// promised. The transaction depends on the names and kinds, and not on content.
func (t *Txn) Walk(name string, fn func(path string, kind workspace.Kind) error) error {
	return t.walk("walk", name, listing{recursive: true}, func(it item) error { return fn(string(it.path), kindOf(it.entry)) })
}

// Scan is like [Txn.Walk], but shows entries, and content if asked, which makes it
// a read of every file. It holds one page at a time. Large content comes as a list
// of chunks, for [Client.Download].
func (t *Txn) Scan(name string, withContent bool, fn func(path string, e *api.Entry, c *api.Content) error) error {
	detail := api.ListRequest_ENTRIES
	if withContent {
		detail = api.ListRequest_CONTENT
	}
	return t.walk("scan", name, listing{recursive: true, detail: detail}, func(it item) error { return fn(string(it.path), it.entry, it.content) })
}

// ScanAll is like [Txn.Scan] without content, but also shows the files called [workspace.HistoryName], as a backup must.
func (t *Txn) ScanAll(name string, fn func(path string, e *api.Entry) error) error {
	how := listing{recursive: true, detail: api.ListRequest_ENTRIES, all: true}
	return t.walk("scan", name, how, func(it item) error { return fn(string(it.path), it.entry) })
}

func (t *Txn) walk(op, name string, how listing, fn func(item) error) error {
	p, err := parseName(op, name)
	if err != nil {
		return err
	}
	for it, err := range t.list(p, how) {
		if err != nil {
			return failed(op, p, err)
		}
		if err := fn(it); err != nil {
			return err
		}
	}
	return nil
}

// A listing says how deep to go, and how much to show.
type listing struct {
	recursive    bool
	detail       api.ListRequest_Detail
	writtenAfter workspace.Timestamp // if set, only what has been
	all          bool                // with imported histories
}

// list yields what the transaction sees in dir: first what shows through of the
// snapshot, then what is staged. Changes made while it runs do not disturb it.
func (t *Txn) list(dir workspace.Path, how listing) iter.Seq2[item, error] {
	return func(yield func(item, error) bool) {
		withHashes := how.detail != api.ListRequest_NAMES
		answer := t.answer(Question{Path: dir, Lists: true, Recursive: how.recursive, All: how.all, WithHashes: withHashes})
		l := lister{tx: t, listing: how, yield: func(it item, err error) bool { answer.addItem(it, withHashes); return yield(it, err) }}
		err := t.inStep(func() error { l.staged = t.draft.Clone(); return nil })
		if err == nil {
			err = l.run(dir)
		}
		if answer.end(err); err != nil && !errors.Is(err, fs.SkipAll) {
			yield(item{}, err)
		}
	}
}

type lister struct {
	listing
	tx     *Txn
	staged *txn.Overlay
	yield  func(item, error) bool
}

func (l *lister) emit(it item) error {
	if hidden := !l.all && it.path.IsHistory() && kindOf(it.entry) == workspace.File; !hidden && !l.yield(it, nil) {
		return fs.SkipAll
	}
	return nil
}

func (l *lister) run(dir workspace.Path) error {
	switch at := l.staged.Find(dir); {
	case at.Staged != nil && at.Staged.OnlySwaps():
		if err := l.snapshot(dir, txn.Place{Shows: true, Source: dir}); err != nil {
			return err
		}
	case at.Staged != nil && at.Staged.Kind != workspace.Dir:
		return errNotDir
	case at.Staged == nil && !at.Shows:
		return txn.ErrNotExist
	case at.Shows:
		if err := l.snapshot(dir, at); err != nil {
			return err
		}
	}
	changes := l.staged.Children(dir)
	if l.recursive {
		changes = l.staged.Under(dir)
	}
	for c := range changes {
		if err := l.change(c); err != nil {
			return err
		}
	}
	return nil
}

func (l *lister) change(c *Change) (err error) {
	withContent := l.detail == api.ListRequest_CONTENT
	var it item
	switch {
	case c.Op == Remove || c.OnlySwaps():
		return nil
	case l.detail == api.ListRequest_NAMES:
		it.entry = &api.Entry{Kind: api.Kind(c.Kind)}
	case c.Op == Move:
		if it, err = l.tx.readSnapshot(c.From, withContent); err != nil {
			return err
		}
	case c.Op == Patch:
		if it, err = l.tx.readPatched(c, withContent); err != nil {
			return err
		}
	default:
		it = itemOf(c, withContent)
	}
	it.path = c.Path
	if err := l.emit(it); err != nil || !l.recursive || c.Op != Move || c.Kind != workspace.Dir {
		return err
	}
	return l.snapshot(c.Path, txn.Place{Shows: true, Source: c.From})
}

// snapshot emits what dir gets from its source, but for what is staged over that.
func (l *lister) snapshot(dir workspace.Path, at txn.Place) error {
	var digest txn.Digest
	for after, more := []byte(nil), true; more; more = len(after) > 0 {
		var page *api.ListResponse
		var items []item
		err := l.tx.consult(func(snapshot workspace.Timestamp) (_ bool, err error) {
			page, err = l.tx.page(at.Source, l.listing, snapshot, after)
			return page.GetOutdated(), err
		}, func() (err error) {
			var seen txn.Seen
			if l.tx.describes() {
				if digest.Add(page.Kind, txn.Names(page)); len(page.Next) == 0 {
					seen = digest.Seen()
				}
			}
			if after == nil {
				err = l.observeDir(at, workspace.Kind(page.Kind), seen)
			} else if seen.Known {
				err = l.tx.observe(txn.Read{Subject: l.subject(at), Seen: seen})
			}
			if err == nil {
				items, err = l.observeItems(dir, at, page)
			}
			return err
		})
		for _, it := range items {
			if c := l.staged.Get(it.path); c != nil && l.detail != api.ListRequest_NAMES && err == nil {
				it, err = l.tx.readPatched(c, l.detail == api.ListRequest_CONTENT) // only a swap lets its entry show
			}
			if err == nil {
				err = l.emit(it)
			}
		}
		if err != nil {
			return err
		}
		after = page.Next
	}
	return nil
}

// observeItems returns the items of a page that show through. It needs the lock.
func (l *lister) observeItems(dir workspace.Path, at txn.Place, page *api.ListResponse) (items []item, _ error) {
	var reads []txn.Read
	for _, it := range page.Items {
		source := decodePath(it.Path)
		p := source
		if dir != at.Source {
			p = source.Rebase(at.Source, dir)
		}
		if l.staged.Hides(dir, p) {
			continue
		}
		items = append(items, item{p, it.Entry, it.Content})
		if l.detail != api.ListRequest_NAMES && kindOf(it.Entry) != workspace.Dir {
			read := readOf(source, l.detail == api.ListRequest_CONTENT)
			if l.tx.describes() {
				read.Seen = txn.SeenOf(it.Entry)
			}
			reads = append(reads, read)
		}
	}
	return items, l.tx.observe(reads...)
}

// observeDir records the listing; or, if there is no directory to list, just what is there. It needs the lock.
func (l *lister) observeDir(at txn.Place, kind workspace.Kind, listed txn.Seen) error {
	read, refusal := txn.ReadOf(at.Source, txn.Whole), error(nil)
	switch {
	case kind == workspace.None && at.Staged == nil:
		refusal = txn.ErrNotExist
	case kind != workspace.Dir && at.Staged == nil:
		refusal = errNotDir
	default:
		read = txn.Read{Subject: l.subject(at), Seen: listed}
	}
	if kind != workspace.File { // whose executable bit a listing does not tell
		l.tx.facts.Learn(at.Source, &api.Entry{Kind: api.Kind(kind)})
	}
	return cmp.Or(l.tx.observe(read), refusal)
}

func (l *lister) subject(at txn.Place) txn.Subject {
	if l.recursive {
		return txn.Subject{Path: at.Source, How: api.Observation_WALK}
	}
	return txn.Subject{Path: at.Source, How: api.Observation_LIST}
}

// page asks for part of a listing of a snapshot, and records nothing.
func (t *Txn) page(dir workspace.Path, how listing, at workspace.Timestamp, after []byte) (page *api.ListResponse, err error) {
	req := &api.ListRequest{Snapshot: uint64(at), Path: api.Escape(dir), Recursive: how.recursive, Detail: how.detail, After: after}
	req.WrittenAfter, req.Cluster = uint64(how.writtenAfter), t.cluster
	if how.recursive && how.detail == api.ListRequest_NAMES && after == nil {
		req.Limit = 100 // since a walk may be stopped at its first file
	}
	do := func(ctx context.Context, n *node) (err error) {
		if page, err = t.client.list(ctx, n, req); err != nil || how.detail != api.ListRequest_CONTENT {
			return err
		}
		for _, it := range page.Items {
			err = cmp.Or(err, verify(n, it.Entry, it.Content))
		}
		return err
	}
	if how.recursive {
		err = t.call(long, do)
	} else {
		err = t.inquire(dir, do)
	}
	return page, err
}
