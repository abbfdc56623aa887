package replica

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/workspace"
)

// A searchedFile is what has been read of the key that is being judged, so that all the searches share it.
//
// A task board has thousands of versions that differ by a row each. They are gone through once, by applying
// each patch to one buffer, and only the lines that changed are kept. A search then tries those lines.
type searchedFile struct {
	key     keys.Key
	path    workspace.Path
	since   uint64
	history mvcc.History
	reader  *mvcc.Reader
	files   *assembler

	// first is the content of the oldest version, at which every search starts.
	first *api.Content
	// current is that of the version numbered at. Once it has been opened, it is changed in place.
	current *api.Content
	at      int
	opened  bool

	// diffs lead to each version from the one before, with the searcher's own patches on top of both.
	diffs         map[int]*api.LineDiff
	own           *api.Patches
	diffBytes     int
	before, after []byte // room to make them in
}

// content is what the version numbered i holds. It lasts until the next call, and the caller must not change it.
func (f *searchedFile) content(ctx context.Context, i int) (*api.Content, error) {
	if i == 0 && f.first != nil {
		return f.first, nil
	}
	err := f.seek(ctx, i)
	return f.current, err
}

// seek makes the version numbered i the current one.
func (f *searchedFile) seek(ctx context.Context, i int) (err error) {
	const farthest = 64 // versions that are quicker to apply than to load
	if f.at > i || f.current == nil {
		f.current, f.at, f.opened = f.first, 0, false
	}
	for f.current != nil && f.at < i && i-f.at <= farthest && f.canPatch() {
		v := f.history[f.at+1]
		if err = f.open(ctx, v.Patches.Swaps()); err == nil {
			f.current.Data, err = f.files.replay(ctx, f.current.Data, f.key, v)
		}
		if f.at++; err != nil {
			f.current = nil
			return err
		}
	}
	if f.current == nil || f.at != i {
		loaded, err := f.files.content(ctx, f.reader, f.key, f.history[i].At)
		if err != nil {
			return err
		}
		if f.current, f.at, f.opened = cmp.Or(loaded, new(api.Content)), i, false; i == 0 {
			f.first = f.current
		}
	}
	return nil
}

// canPatch reports whether the next version is best made from the current one. A large
// file is loaded afresh wherever it has been folded, or the buffer would grow with it.
func (f *searchedFile) canPatch() bool {
	next := f.history[f.at+1]
	return f.history[f.at].GetKind() == api.Kind_FILE && next.GetPatches() != nil && (next.Partial || f.current.CheckSwappable() == nil)
}

// open makes the current content ours to change: all of it, or only its end.
func (f *searchedFile) open(ctx context.Context, whole bool) error {
	if f.opened && (!whole || len(f.current.Chunks) == 0) {
		return nil
	}
	opened, err := f.files.open(ctx, f.current, whole)
	if err == nil {
		f.current, f.opened = opened, true
	}
	return err
}

// diff leads to the version numbered i from the one before. It is nil where a search must try the whole version.
func (f *searchedFile) diff(ctx context.Context, i int, own *api.Patches) (*api.LineDiff, error) {
	const mostKept = 16 << 20
	if f.diffs == nil || own != f.own && !proto.Equal(own, f.own) {
		f.diffs, f.diffBytes = map[int]*api.LineDiff{}, 0
	}
	f.own = own
	d, known := f.diffs[i]
	if known || f.diffBytes > mostKept || f.history[i-1].GetKind() != api.Kind_FILE || f.history[i].GetKind() != api.Kind_FILE {
		return d, nil
	}
	whole := f.history[i].Patches == nil || f.history[i].Patches.Swaps() || own.Swaps()
	before, err := f.copyOf(ctx, i-1, whole, &f.before)
	if before != nil {
		var after *api.Content
		if after, err = f.copyOf(ctx, i, whole, &f.after); after != nil {
			d = api.DiffLines(before, after)
		}
	}
	f.diffs[i], f.diffBytes = d, f.diffBytes+d.Weight()
	return d, err
}

// copyOf puts a version in room, with the searcher's own patches on top. It is nil if those do not apply, or the file is too large.
func (f *searchedFile) copyOf(ctx context.Context, i int, whole bool, room *[]byte) (*api.Content, error) {
	if err := f.seek(ctx, i); err != nil || whole && f.current.CheckSwappable() != nil {
		return nil, err
	} else if err := f.open(ctx, whole); err != nil {
		return nil, err
	}
	data, err := f.own.ApplyContext(ctx, append((*room)[:0], f.current.Data...))
	if err != nil {
		return nil, ctx.Err()
	}
	*room = data
	return &api.Content{Chunks: f.current.Chunks, Data: data}, nil
}
