package client

import (
	"maps"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A preview is the first page of a directory's entries. Like any fact, it is relied on only once it is shown.
type preview struct {
	at       workspace.Timestamp
	fetched  time.Time
	entries  map[workspace.Path]*api.Entry
	complete bool
}

// previewLife is short because a preview cannot tell that it has been outdated, which notice needs.
const previewLife = 2 * time.Second

// ReadAhead fetches a directory's entries in one request, so that for a moment a stat
// there needs none. The transaction relies on no more than before, and if it fails nothing is lost.
// It does nothing for the relied reads of a transaction that follows, which have to ask each time whether there is something newer.
func (x Proxy) ReadAhead(name string) {
	t := x.tx
	p, err := parseName("list", name)
	var dir txn.Place
	var follows bool
	if err != nil || t.locked(func() error { dir, follows = t.draft.Find(p), t.draft.Task.Follow && !t.unrelied; return nil }) != nil || !dir.Shows || follows {
		return
	}
	at := t.Snapshot()
	page, err := t.page(dir.Source, listing{detail: api.ListRequest_ENTRIES}, at, nil)
	if err != nil {
		return
	}
	v := &preview{at, time.Now(), make(map[workspace.Path]*api.Entry, len(page.Items)), len(page.Next) == 0}
	for _, it := range page.Items {
		v.entries[decodePath(it.Path)] = it.Entry
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.previews == nil {
		t.previews = map[workspace.Path]*preview{}
	} else if len(t.previews) >= 256 {
		maps.DeleteFunc(t.previews, func(_ workspace.Path, v *preview) bool { return time.Since(v.fetched) > previewLife })
	}
	t.previews[dir.Source] = v
}

// previewed is what a stat of p in a snapshot would answer, or nil if that is not known.
func (t *Txn) previewed(p workspace.Path, at workspace.Timestamp) *api.ReadResponse {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := t.previews[p.Parent()]
	if v == nil || t.draft.Task.Follow && !t.unrelied || p == workspace.Root || v.at != at || time.Since(v.fetched) > previewLife || v.entries[p] == nil && !v.complete {
		return nil
	}
	return &api.ReadResponse{Entry: v.entries[p]}
}
