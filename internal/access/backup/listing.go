package backup

import (
	"context"
	"iter"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A lister writes a tree's entries, in the cluster's order, as pages that are each an
// [api.ListResponse]. A path's own hash decides whether it ends a page. So a new name
// shifts no other page, and backups share the pages in which nothing has changed.
type lister struct {
	store *store
	pages [][]byte
	page  api.ListResponse
	size  int
}

func (l *lister) add(path string, e *api.Entry) error {
	item := &api.ListResponse_Item{
		Path:  api.Escape(path),
		Entry: &api.Entry{Kind: e.Kind, Executable: e.Executable, Size: e.Size, Hash: e.Hash},
	}
	l.page.Items, l.size = append(l.page.Items, item), l.size+item.SizeVT()
	if workspace.HashOf([]byte(path))[0] != 0 && l.size < workspace.MaxChunkBytes {
		return nil
	}
	return l.endPage()
}

func (l *lister) endPage() error {
	if len(l.page.Items) == 0 {
		return nil
	}
	blob, err := l.page.MarshalVT()
	if err != nil {
		return err
	}
	hash := workspace.HashOf(blob)
	l.pages, l.page.Items, l.size = append(l.pages, hash[:]), nil, 0
	return l.store.put(hash, blob, false)
}

// An entry is one line of a listing.
type entry struct {
	path workspace.Path
	*api.Entry
}

// entries yields what a lister was given. An error ends it.
func (s *store) entries(pages [][]byte) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		for _, hash := range pages {
			var page api.ListResponse
			blob, err := s.get(asHash(hash))
			if err == nil {
				err = page.UnmarshalVT(blob.Data)
			}
			if err != nil {
				yield(entry{}, err)
				return
			}
			for _, item := range page.Items {
				p, err := api.ParsePath(item.Path)
				if !yield(entry{p, item.Entry}, err) || err != nil {
					return
				}
			}
		}
	}
}

// needs returns the packs that hold a listing and all its content, and fails if any blob is in none.
func (s *store) needs(ctx context.Context, pages [][]byte) ([]string, error) {
	used := make([]bool, len(s.packs))
	note := func(hash []byte) error {
		return s.trace(asHash(hash), func(p place) { used[p.pack] = true })
	}
	for _, hash := range pages {
		if err := note(hash); err != nil {
			return nil, err
		}
	}
	for e, err := range s.entries(pages) {
		if err == nil && e.GetKind() != api.Kind_DIR {
			err = note(e.GetHash())
		}
		if err != nil {
			return nil, err
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	var packs []string
	for number, name := range s.packs {
		if used[number] {
			packs = append(packs, name)
		}
	}
	slices.Sort(packs)
	return packs, nil
}

// trace visits the place of each blob of the content that has this hash.
func (s *store) trace(hash workspace.Hash, visit func(place)) error {
	p, ok := s.find(hash)
	if !ok {
		return s.lacks(hash)
	}
	if visit(p); !p.IsList {
		return nil
	}
	list, err := s.get(hash)
	for i := 0; i < len(list.GetChunks()) && err == nil; i++ {
		err = s.trace(asHash(list.Chunks[i].Hash), visit)
	}
	return err
}

// asHash turns bytes of the wrong length into the zero hash, which no blob has.
func asHash(b []byte) workspace.Hash {
	hash, _ := workspace.ParseHash(b)
	return hash
}
