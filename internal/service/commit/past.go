package commit

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

// An expansion counts the entries that a commit's changes turn out to stand for. A few bytes of request can
// name thousands of missing parents or a whole subtree, so each is counted before anything is built for it.
type expansion struct{ entries, pathBytes int }

func (e *expansion) add(p workspace.Path) {
	e.entries, e.pathBytes = e.entries+1, e.pathBytes+api.EscapedLen(p) // as a watcher will get it
}

func (e expansion) check() error {
	switch {
	case e.entries > 2*workspace.MaxChanges: // a moved entry comes under both its names
		return errTooManyChanges
	case e.pathBytes > workspace.MaxChangedPathBytes:
		return errPathsTooLong
	}
	return nil
}

// A located entry is one of a subtree.
type located struct {
	path workspace.Path
	*api.Entry
}

// past is what planning has read of the snapshot.
type past struct {
	router   *router.Router
	at       workspace.Timestamp
	entries  map[workspace.Path]*api.Entry // nil where nothing is
	subtrees map[workspace.Path][]located
	// scanned is all that the subtrees hold, and parents the directories that were found missing.
	scanned, parents expansion
	charged          int
}

func newPast(r *router.Router, at workspace.Timestamp) *past {
	return &past{router: r, at: at, entries: map[workspace.Path]*api.Entry{}, subtrees: map[workspace.Path][]located{}}
}

// charge adds what the request has expanded to, if that is much, to the memory that its caller is charged for.
// It never asks for more than a caller can get on a quiet node, so any commit within the limits can land.
func (p *past) charge(ctx context.Context) error {
	const perEntry, least, most = 300, 1 << 20, 128 << 20
	owed := min(2*(p.scanned.pathBytes+p.parents.pathBytes)+perEntry*(p.scanned.entries+p.parents.entries), most) - p.charged
	hold := admission.HoldOf(ctx)
	if owed < least || hold == nil {
		return nil
	}
	p.charged += owed
	return hold.Take(owed)
}

// prefetch reads every entry that planning will look at: the paths
// themselves, and then the directories above those that are new.
func (p *past) prefetch(ctx context.Context, changes []*change) error {
	var wanted, sources []workspace.Path
	for _, c := range changes {
		if wanted = append(wanted, c.path); c.from != workspace.Root {
			sources = append(sources, c.from)
		}
	}
	if err := cmp.Or(p.fetch(ctx, wanted, api.ListRequest_NAMES), p.fetch(ctx, sources, api.ListRequest_ENTRIES)); err != nil {
		return err
	}
	return p.fetchParents(ctx, wanted)
}

// fetchParents climbs from paths until it meets directories that exist. One round nearly always does that.
// It does not ask for all the directories at once, since above a deep path they are megabytes of names.
func (p *past) fetchParents(ctx context.Context, paths []workspace.Path) error {
	const perBatch = 2000
	for levels := 16; len(paths) > 0; levels *= 2 {
		var wanted, unfinished []workspace.Path
		for i, path := range paths {
			climbed := 0
			for dir := range path.Ancestors() {
				if _, known := p.entries[dir]; known {
					break
				}
				p.entries[dir], wanted = nil, append(wanted, dir)
				if err := ctx.Err(); err != nil {
					return err
				}
				if climbed++; climbed == levels {
					unfinished = append(unfinished, dir)
					break
				}
			}
			if len(wanted) >= perBatch || i == len(paths)-1 {
				if err := p.countMissing(ctx, wanted); err != nil {
					return err
				}
				wanted = wanted[:0]
			}
		}
		paths = unfinished
	}
	return nil
}

// countMissing fetches directories, and counts those that the commit would have to make. The others are no part of it.
func (p *past) countMissing(ctx context.Context, dirs []workspace.Path) error {
	if err := p.fetch(ctx, dirs, api.ListRequest_NAMES); err != nil {
		return err
	}
	for _, dir := range dirs {
		if p.entries[dir] == nil {
			p.parents.add(dir)
		}
	}
	if err := p.parents.check(); err != nil {
		return err
	}
	return p.charge(ctx)
}

var isDir = &api.Entry{Kind: api.Kind_DIR}

// fetch also notes that the directories above whatever it finds exist.
func (p *past) fetch(ctx context.Context, wanted []workspace.Path, detail router.Detail) error {
	items, err := fetch(ctx, p.router, p.at, wanted, detail)
	for path, item := range items {
		if p.entries[path] = item.Entry; item.Entry == nil {
			continue
		}
		for dir := range path.Ancestors() {
			if p.entries[dir] != nil {
				break
			}
			p.entries[dir] = isDir
		}
	}
	return err
}

func fetch(ctx context.Context, r *router.Router, at workspace.Timestamp, wanted []workspace.Path, detail router.Detail) (map[workspace.Path]*router.Item, error) {
	const requestBytes, bytesPerPath, timePerByte = 512 << 10, 256, 20 * time.Nanosecond // at the replicas, which do not measure reads
	found := make(map[workspace.Path]*router.Item, len(wanted))
	for len(wanted) > 0 {
		n, size := 0, 0
		for ; n < len(wanted) && size < requestBytes; n++ {
			size += bytesPerPath + len(wanted[n])
		}
		paths := wanted[:n]
		if wanted = wanted[n:]; len(wanted) > 0 && admission.Rests(ctx) { // which it does not once it has laid intents
			admission.Spend(ctx, time.Duration(size)*timePerByte)
		}
		items, err := r.Get(ctx, at, detail, paths...)
		if err != nil {
			return nil, err
		}
		if len(wanted) > 0 {
			admission.Progressed(ctx)
		}
		for i, item := range items {
			found[paths[i]] = item
		}
	}
	return found, nil
}

// subtree is all that is under a directory. Unless that is moved, it finds only the kinds, for which no patched file is assembled.
func (p *past) subtree(ctx context.Context, dir workspace.Path, moved bool) ([]located, error) {
	if entries, ok := p.subtrees[dir]; ok {
		return entries, nil
	}
	var entries []located
	scan := &peerpb.Scan{At: uint64(p.at), Detail: api.ListRequest_NAMES, Limit: 10_000}
	if moved {
		scan.Detail = api.ListRequest_ENTRIES
	}
	for rest := keys.Subtree(dir); !rest.Empty(); {
		var page *peerpb.Response
		var err error
		if page, rest, err = p.router.Scan(ctx, rest, scan); err != nil {
			return nil, err
		}
		admission.Progressed(ctx)
		for _, item := range page.Items {
			path := workspace.Path(api.Unescape(item.Path))
			entries = append(entries, located{path, item.Entry})
			p.scanned.add(path)
		}
		if len(entries) > workspace.MaxChanges {
			return nil, errTooManyChanges.At(dir)
		} else if err := cmp.Or(p.scanned.check(), p.charge(ctx)); err != nil {
			return nil, err
		}
	}
	p.subtrees[dir] = entries
	return entries, nil
}
