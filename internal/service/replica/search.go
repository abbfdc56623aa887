package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/shield"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func (s *Server) search(ctx context.Context, r replica, span keys.Span, search *peerpb.Search, small bool) (*peerpb.Response, error) {
	m, err := search.GetQuery().Compile()
	if err != nil {
		return nil, err
	}
	at := workspace.Timestamp(search.At)
	reader, err := s.read(ctx, r, reading{span, at, claim{at: at}, func(v *shard.View, found *shard.Obstacles) {
		v.Hiding(found, span, at, (&statepb.Guard{Query: m.Query}).Minds)
	}})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	ctx, done, err := s.CPU.Start(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	if err := s.searching.of(ctx).take(ctx); err != nil {
		return nil, err
	}
	defer s.searching.of(ctx).release()
	return s.searchPage(ctx, reader, m, span, at, small)
}

// searchPage stops after a page of matches or a moment of work, so that silence soon means
// trouble. The chunks of large files are on other nodes, so it goes on while they come.
func (s *Server) searchPage(ctx context.Context, reader *mvcc.Reader, m *api.Matcher, span keys.Span, at workspace.Timestamp, small bool) (*peerpb.Response, error) {
	const pageBytes, longest, fetchesAtOnce = 1 << 20, 200 * time.Millisecond, 8
	page, began := &searchResults{small: small}, time.Now()
	var size atomic.Int64
	var next keys.Key
	fetches, fetching := errgroup.WithContext(ctx)
	fetches.SetLimit(fetchesAtOnce)
	_, err := reader.Scan(span, at, true, func(k keys.Key, v mvcc.Version) (bool, error) {
		if size.Load() >= pageBytes || page.isCut() || time.Since(began) > longest && k > span.Start {
			next = k
			return false, nil
		} else if !m.Wants(k.Path(), v.Kind) {
			return fetching.Err() == nil, ctx.Err()
		}
		content, err := s.searched(fetching, reader, m, k, v)
		if err != nil {
			return false, err
		}
		match := func(ctx context.Context, file *fileResult) (err error) {
			file.matches, err = s.matchesIf(ctx, m, k, v.Kind, content, func() bool { return page.endWith(file) })
			for _, match := range file.matches {
				size.Add(int64(match.SizeVT()))
			}
			return page.unlessDropped(file, err)
		}
		if len(content.GetChunks()) > 0 {
			ctx, cancel := context.WithCancel(fetching)
			file := page.add(k, cancel)
			fetches.Go(func() error {
				defer cancel()
				ctx, done := s.CPU.Pace(ctx)
				defer done()
				return shield.Run(s.log, func() error { return match(ctx, file) })
			})
			return fetching.Err() == nil, nil
		}
		return fetching.Err() == nil, cmp.Or(match(ctx, page.add(k, func() {})), ctx.Err())
	})
	if err = cmp.Or(fetches.Wait(), err, ctx.Err()); err != nil { // or what it had found so far would pass for all
		return nil, err
	}
	return page.response(next), nil
}

// searchResults is the files of a page, in order, some of which are still being searched.
// The first whose result grows large ends the page, so that a page never has two such.
type searchResults struct {
	small bool // it is not to have even one

	mu    sync.Mutex
	files []*fileResult
	cut   bool
}

type fileResult struct {
	key     keys.Key
	matches []*api.Match
	cancel  func()
	dropped bool // it is left to the next page, as are all after it
}

func (p *searchResults) add(k keys.Key, cancel func()) *fileResult {
	p.mu.Lock()
	defer p.mu.Unlock()
	file := &fileResult{key: k, cancel: cancel, dropped: p.cut}
	if p.files = append(p.files, file); p.cut {
		cancel()
	}
	return file
}

func (p *searchResults) isCut() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cut
}

// endWith drops the files after one that has grown large, and reports whether the page still wants that one.
func (p *searchResults) endWith(large *fileResult) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	from := slices.Index(p.files, large)
	if !p.small {
		from++
	}
	for _, file := range p.files[from:] {
		file.dropped = true
		file.cancel()
	}
	p.cut = true
	return !large.dropped
}

func (p *searchResults) unlessDropped(file *fileResult, err error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if file.dropped {
		return nil
	}
	return err
}

// response is for when every search has ended. Next is where the scan stopped, if it did.
func (p *searchResults) response(next keys.Key) *peerpb.Response {
	response := &peerpb.Response{Next: []byte(next)}
	for _, file := range p.files {
		if file.dropped {
			response.Next = []byte(file.key)
			break
		}
		response.Matches = append(response.Matches, file.matches...)
	}
	return response
}

// searched is as much of a version as m looks at.
func (s *Server) searched(ctx context.Context, reader *mvcc.Reader, m *api.Matcher, k keys.Key, v mvcc.Version) (*api.Content, error) {
	switch {
	case !m.Greps() || !v.Exists():
		return nil, nil
	case v.Partial:
		return s.assembler.content(ctx, reader, k, v.At)
	}
	return reader.Content(k, v)
}

func (s *Server) matches(ctx context.Context, m *api.Matcher, k keys.Key, kind api.Kind, content *api.Content) ([]*api.Match, error) {
	return s.matchesIf(ctx, m, k, kind, content, func() bool { return true })
}

// matchesIf searches one file. If the result grows large it goes on only if that is still wanted, and only in a turn.
func (s *Server) matchesIf(ctx context.Context, m *api.Matcher, k keys.Key, kind api.Kind, content *api.Content, wanted func() bool) ([]*api.Match, error) {
	var leave func()
	matches, err := m.MatchesIfRoom(ctx, k.Path(), kind, content, func(c *api.Chunk) ([]byte, error) { return s.router.GetChunk(ctx, c.Hash) }, func() (err error) {
		if !wanted() {
			return context.Canceled
		}
		leave, err = s.largeResults.Take(ctx)
		return err
	})
	if leave != nil {
		leave()
	}
	return matches, err
}

func (s *Server) patched(ctx context.Context, content *api.Content, patches *api.Patches) (*api.Content, error) {
	if tooLarge := content.CheckSwappable(); tooLarge != nil && patches.Swaps() {
		return nil, tooLarge
	}
	content, err := s.assembler.open(ctx, content, patches.Swaps())
	if err == nil {
		content.Data, err = patches.ApplyContext(ctx, content.Data)
	}
	return content, err
}
