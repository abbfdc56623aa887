package replica

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// validate is only a read, at the timestamp that the commit hopes to land at.
func (s *Server) validate(ctx context.Context, r replica, span keys.Span, v *peerpb.Validate) (*peerpb.Response, error) {
	until := workspace.Timestamp(v.Until)
	oldest, patched := until, false
	for _, g := range v.Guards {
		oldest, patched = min(oldest, workspace.Timestamp(g.Since)), patched || g.Patches != nil
	}
	if err := s.finalize(ctx, r, reading{span, oldest, claim{at: until, by: v.Attempt}, func(view *shard.View, found *shard.Obstacles) {
		for _, g := range v.Guards {
			if ctx.Err() == nil { // or else the obstacles are incomplete, so it is checked again below
				view.Hiding(found, g.Span().Clip(span), until, g.Minds)
			}
		}
	}}); err != nil || ctx.Err() != nil {
		return nil, cmp.Or(err, ctx.Err())
	}
	if view := r.View(); !patched && view.Landed <= oldest && view.Admits(span, oldest) == nil {
		return &peerpb.Response{}, nil
	}
	var done func()
	var err error
	if v.Attempt != nil { // other writers may be waiting behind a commit's intents
		ctx, done = s.CPU.Measure(ctx)
	} else if ctx, done, err = s.CPU.Start(ctx); err != nil {
		return nil, err
	}
	defer done()
	reader, err := r.Read(span, oldest)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	j := judge{Server: s, reader: reader, until: until, pacer: pacer{turns: s.searching.of(ctx), began: time.Now()}}
	defer j.pacer.rest()
	conflicts, next, err := mvcc.Validation{Reader: reader, Guards: v.Guards, Span: span, Until: until,
		Judge: func(g *statepb.Guard, k keys.Key) (workspace.Conflict, bool, error) { return j.breaks(ctx, g, k) },
	}.Conflicts(ctx, api.ConflictPageBytes)
	return &peerpb.Response{Conflicts: api.FromConflicts(conflicts), Next: []byte(next), Misfits: j.misfits}, err
}

// A judge says which keys break which guards, for one validation.
type judge struct {
	*Server
	reader  *mvcc.Reader
	until   workspace.Timestamp
	pacer   pacer
	misfits []*api.Error // at most one

	matchers map[string]*api.Matcher
	byGuard  map[*statepb.Guard]*api.Matcher
	file     searchedFile
}

// A searchedFile is what has been read of the key that is being judged, so that all the searches share it.
type searchedFile struct {
	key      keys.Key
	path     workspace.Path
	since    uint64
	history  mvcc.History
	contents map[workspace.Timestamp]*api.Content
	bytes    int // of the contents
}

func (j *judge) breaks(ctx context.Context, g *statepb.Guard, k keys.Key) (c workspace.Conflict, broken bool, err error) {
	switch err := j.pacer.step(ctx); {
	case err != nil:
		return c, false, err
	case g.Query != nil:
		return j.trySearch(ctx, g, k)
	case g.Patches != nil:
		return j.trySwaps(ctx, g, k)
	}
	return j.reader.Breaks(g, k, j.until)
}

// trySwaps finds whom to blame if g's patches do not apply. The patches that
// have yet to land there are independent of them, and need not be waited for.
func (j *judge) trySwaps(ctx context.Context, g *statepb.Guard, k keys.Key) (c workspace.Conflict, broken bool, err error) {
	j.pacer.rest() // swaps have turns of their own
	misfit, err := j.misfit(ctx, j.reader, k, j.until, g.Patches)
	if err != nil || misfit == nil {
		return c, false, err
	}
	if misfit.Kind != workspace.TooLarge {
		c, broken, err = j.reader.Blame(g, k, j.until)
	}
	if !broken && j.misfits == nil {
		j.misfits = []*api.Error{api.FromError(misfit.At(k.Path()))}
	}
	return c, broken, err
}

// trySearch validates a search by doing it again on the versions of one file that has changed.
func (j *judge) trySearch(ctx context.Context, g *statepb.Guard, k keys.Key) (c workspace.Conflict, broken bool, err error) {
	if j.file.key != k || j.file.since != g.Since {
		j.file = searchedFile{key: k, path: k.Path(), since: g.Since}
	}
	m, err := j.matcher(g)
	if err != nil || g.Below && !m.WantsPath(j.file.path) {
		return c, false, err
	}
	if j.file.history == nil {
		if j.file.history, err = j.reader.History(k, workspace.Timestamp(g.Since), j.until); err != nil {
			return c, false, err
		}
	}
	c, broken, err = j.file.history.Alters(g, k, func(v mvcc.Version) (string, error) {
		matches, err := j.result(ctx, m, v, g.Patches)
		if kind := workspace.KindOf(err); kind == workspace.TooLarge || kind == workspace.NoMatch {
			return "an error", nil
		}
		return api.Digest(matches), cmp.Or(err, j.pacer.step(ctx))
	})
	if workspace.KindOf(err) == workspace.MissingChunk { // the reader holds on to old versions, but not to their chunks
		err = workspace.Errorf(workspace.Expired, "the snapshot expired while a search was being validated; begin again").At(j.file.path)
	}
	return c, broken, err
}

// matcher compiles each query once. Many guards may share one, and a guard is asked for once for each key.
func (j *judge) matcher(g *statepb.Guard) (m *api.Matcher, err error) {
	if m = j.byGuard[g]; m != nil {
		return m, nil
	} else if j.byGuard == nil {
		j.byGuard, j.matchers = map[*statepb.Guard]*api.Matcher{}, map[string]*api.Matcher{}
	}
	words := g.Query.Words()
	if m = j.matchers[words]; m == nil {
		if m, err = g.Query.Compile(); err != nil {
			return nil, err
		}
	}
	j.byGuard[g], j.matchers[words] = m, m
	return m, nil
}

// result is what m finds in one version, once the searcher's own patches, if any, are on top of it.
func (j *judge) result(ctx context.Context, m *api.Matcher, v mvcc.Version, patches *api.Patches) ([]*api.Match, error) {
	kind := v.GetKind()
	if patches != nil && v.Exists() && kind != api.Kind_FILE {
		return nil, workspace.Errorf(workspace.NoMatch, "only a file can be patched")
	} else if patches != nil {
		kind = api.Kind_FILE
	}
	if !m.Wants(j.file.path, kind) {
		return nil, nil
	}
	content, err := j.content(ctx, m, v)
	if err == nil && patches != nil {
		content, err = j.patched(ctx, content, patches)
	}
	if err != nil {
		return nil, err
	}
	return j.matches(ctx, m, j.file.key, kind, content)
}

// content is as much of a version as m looks at. The caller must not change it.
func (j *judge) content(ctx context.Context, m *api.Matcher, v mvcc.Version) (*api.Content, error) {
	const mostKept = 4 << 20
	if content := j.file.contents[v.At]; content != nil {
		return content, nil
	}
	content, err := j.searched(ctx, j.reader, m, j.file.key, v)
	if j.file.bytes += content.SizeVT(); err == nil && content != nil && j.file.bytes <= mostKept {
		if j.file.contents == nil {
			j.file.contents = map[workspace.Timestamp]*api.Content{}
		}
		j.file.contents[v.At] = content
	}
	return content, err
}
