package commit

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

// A place is a path in a snapshot.
type place struct {
	path workspace.Path
	at   workspace.Timestamp
}

// A located entry is one of a subtree.
type located struct {
	path workspace.Path
	*api.Entry
}

// past is what planning has read of the tree.
type past struct {
	router   *router.Router
	entries  map[place]*api.Entry // nil where nothing is
	subtrees map[place][]located
}

func newPast(r *router.Router) *past {
	return &past{router: r, entries: map[place]*api.Entry{}, subtrees: map[place][]located{}}
}

// prefetch reads every entry that planning will look at, in two rounds: the
// paths themselves, and then the directories above those that are new.
func (p *past) prefetch(ctx context.Context, changes []*change) error {
	var wanted, sources []place
	for _, c := range changes {
		if wanted = append(wanted, place{c.path, c.at}); c.from != workspace.Root {
			sources = append(sources, place{c.from, c.at})
		}
	}
	if err := cmp.Or(p.fetch(ctx, wanted, api.ListRequest_NAMES), p.fetch(ctx, sources, api.ListRequest_ENTRIES)); err != nil {
		return err
	}
	for _, known := range slices.Concat(wanted, sources) {
		if p.entries[known] != nil {
			for dir := range known.path.Ancestors() {
				p.entries[place{dir, known.at}] = isDir
			}
		}
	}
	wanted = wanted[:0]
	for _, c := range changes {
		for dir := range c.path.Ancestors() {
			if _, known := p.entries[place{dir, c.at}]; known {
				break
			}
			p.entries[place{dir, c.at}] = nil
			if wanted = append(wanted, place{dir, c.at}); len(wanted) > 2*workspace.MaxChanges {
				return errTooManyChanges
			}
		}
	}
	return p.fetch(ctx, wanted, api.ListRequest_NAMES)
}

var isDir = &api.Entry{Kind: api.Kind_DIR}

func (p *past) fetch(ctx context.Context, wanted []place, detail router.Detail) error {
	items, err := fetch(ctx, p.router, wanted, detail)
	for at, item := range items {
		p.entries[at] = item.Entry
	}
	return err
}

func fetch(ctx context.Context, r *router.Router, wanted []place, detail router.Detail) (map[place]*router.Item, error) {
	bySnapshot := map[workspace.Timestamp][]workspace.Path{}
	for _, w := range wanted {
		bySnapshot[w.at] = append(bySnapshot[w.at], w.path)
	}
	found := make(map[place]*router.Item, len(wanted))
	for at, paths := range bySnapshot {
		items, err := r.Get(ctx, at, detail, paths...)
		if err != nil {
			return nil, err
		}
		for i, item := range items {
			found[place{paths[i], at}] = item
		}
	}
	return found, nil
}

// subtree is all that is under a directory.
func (p *past) subtree(ctx context.Context, dir place) ([]located, error) {
	if entries, ok := p.subtrees[dir]; ok {
		return entries, nil
	}
	var entries []located
	scan := &peerpb.Scan{At: uint64(dir.at), Detail: api.ListRequest_ENTRIES, Limit: 10_000}
	for rest := keys.Subtree(dir.path); !rest.Empty(); {
		var page *peerpb.Response
		var err error
		if page, rest, err = p.router.Scan(ctx, rest, scan); err != nil {
			return nil, err
		}
		for _, item := range page.Items {
			entries = append(entries, located{workspace.Path(api.Unescape(item.Path)), item.Entry})
		}
		if len(entries) > workspace.MaxChanges {
			return nil, errTooManyChanges.At(dir.path)
		}
	}
	p.subtrees[dir] = entries
	return entries, nil
}
