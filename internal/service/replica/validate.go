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
	defer j.matchers.release(&s.matcherBytes)
	step := validationStep{began: time.Now()}
	conflicts, next, err := mvcc.Validation{Reader: reader, Guards: v.Guards, Span: span, Until: until,
		Pause: func() bool { return v.MayPause && step.isOver() },
		Judge: func(g *statepb.Guard, k keys.Key) (workspace.Conflict, bool, error) { return j.breaks(ctx, g, k) },
	}.Conflicts(ctx, api.ConflictPageBytes)
	return &peerpb.Response{Conflicts: api.FromConflicts(conflicts), Next: []byte(next), Paused: step.over, Misfits: j.misfits}, err
}

// A validationStep is a moment of work, after which the coordinator hears that the validation is getting on.
type validationStep struct {
	began, ends time.Time
	over        bool
}

// isOver is asked before each key. Each step first finds the keys that have changed, so it goes on for long enough to be worth that.
func (s *validationStep) isOver() bool {
	const shortest = 200 * time.Millisecond
	if now := time.Now(); s.ends.IsZero() {
		s.ends = now.Add(max(shortest, 4*now.Sub(s.began)))
	} else {
		s.over = now.After(s.ends)
	}
	return s.over
}

// A judge says which keys break which guards, for one validation.
type judge struct {
	*Server
	reader  *mvcc.Reader
	until   workspace.Timestamp
	pacer   pacer
	misfits []*api.Error // at most one

	matchers matchers
	file     searchedFile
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
		j.file = searchedFile{key: k, path: k.Path(), since: g.Since, reader: j.reader, files: j.assembler}
	}
	m, err := j.matchers.of(g, &j.matcherBytes)
	if err != nil || g.Below && !m.WantsPath(j.file.path) {
		return c, false, err
	}
	if j.file.history == nil {
		if j.file.history, err = j.reader.History(k, workspace.Timestamp(g.Since), j.until); err != nil {
			return c, false, err
		}
	}
	var found []*api.Match
	c, broken, err = j.file.history.Alters(g, k, func(i int) (_ string, err error) {
		found, err = j.result(ctx, m, i, g.Patches)
		if kind := workspace.KindOf(err); kind == workspace.TooLarge || kind == workspace.NoMatch {
			return "an error", nil
		}
		return api.Digest(found), cmp.Or(err, j.pacer.step(ctx))
	}, func(i int) (bool, error) {
		if !m.Greps() || !m.Wants(j.file.path, api.Kind_FILE) { // its result takes no reading
			return false, nil
		}
		diff, err := j.file.diff(ctx, i, g.Patches)
		return diff.Spares(ctx, m, found), cmp.Or(err, j.pacer.step(ctx))
	})
	if workspace.KindOf(err) == workspace.MissingChunk { // the reader holds on to old versions, but not to their chunks
		err = workspace.Errorf(workspace.Expired, "the snapshot expired while a search was being validated; begin again").At(j.file.path)
	}
	return c, broken, err
}

// result is what m finds in the version numbered i, once the searcher's own patches, if any, are on top of it.
func (j *judge) result(ctx context.Context, m *api.Matcher, i int, patches *api.Patches) (_ []*api.Match, err error) {
	v := j.file.history[i]
	kind := v.GetKind()
	if patches != nil && v.Exists() && kind != api.Kind_FILE {
		return nil, workspace.Errorf(workspace.NoMatch, "only a file can be patched")
	} else if patches != nil {
		kind = api.Kind_FILE
	}
	if !m.Wants(j.file.path, kind) {
		return nil, nil
	}
	var content *api.Content
	if m.Greps() && v.Exists() {
		content, err = j.file.content(ctx, i)
	}
	if err == nil && patches != nil {
		content, err = j.patched(ctx, content, patches)
	}
	if err != nil {
		return nil, err
	}
	return j.matches(ctx, m, j.file.key, kind, content)
}
