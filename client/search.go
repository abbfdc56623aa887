package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A Query says what [Txn.Grep] looks for. Whatever it asks to be shown, the transaction relies on.
// Its Glob is as for [Txn.Glob].
type Query = txn.Query

// A Match is a line that was found. Text has no newline, and is cut short after 4 KiB.
type Match struct {
	Path string
	Line int // from 1, if asked for
	Text string
}

// A PassedOverError ends a search that has given every match but for those in files that it could not search,
// such as one with a line of over 32 MiB. The transaction may go on. It matches [workspace.Incomplete].
type PassedOverError struct{ Files []PassedOver }

// PassedOver is a file that could not be searched.
type PassedOver struct{ Path, Why string }

func (e *PassedOverError) Error() string {
	return fmt.Sprintf("grep passed over %.300q (%s) and %d more; all else is searched", e.Files[0].Path, e.Files[0].Why, len(e.Files)-1)
}

// Unwrap lets errors.Is match the kind.
func (e *PassedOverError) Unwrap() error { return workspace.Incomplete }

// Grep calls fn for each line that matches, in a file or under a directory, and stops at its first
// error. Binary files are passed over. The servers do the work, and the transaction relies only on
// the result: it conflicts with a change that adds, removes or alters a match, and with no other.
//
// If some files are past a limit, it searches the rest and returns a [*PassedOverError].
// Which files those are is part of the result.
func (t *Txn) Grep(name string, q Query, fn func(Match) error) error {
	p, err := parseName("grep", name)
	if err != nil {
		return err
	} else if q.Pattern == "" {
		return workspace.Errorf(workspace.Invalid, "the pattern is empty; to match every line, use ^").During("grep")
	}
	var passed []PassedOver
	err = t.search("grep", p, q, func(m *api.Match) error {
		if m.PassedOver != "" {
			passed = append(passed, PassedOver{api.Unescape(m.Path), m.PassedOver})
			return nil
		}
		return fn(Match{api.Unescape(m.Path), int(m.Line), string(m.Text)})
	})
	if err == nil && passed != nil {
		return &PassedOverError{passed}
	}
	return err
}

// Glob calls fn for each path that matches a pattern, which starts at the root and may have * ? [a-z]
// {a,b}, and ** for any number of directories. The transaction relies only on the result.
func (t *Txn) Glob(pattern string, fn func(path string, kind workspace.Kind) error) error {
	clean, err := workspace.ParsePath(pattern)
	if err != nil {
		return failed("glob", workspace.Root, err)
	}
	dir := clean.Parent()
	if special := strings.IndexAny(string(clean), `*?[{\`); special >= 0 {
		dir = clean[:special+1].Parent()
	}
	return t.Find(dir.String(), Query{Glob: string(clean)}, fn)
}

// Find is [Txn.Glob] for the entries under a directory that pass the Glob, Except and Kind of q.
func (t *Txn) Find(dir string, q Query, fn func(path string, kind workspace.Kind) error) error {
	p, err := parseName("glob", dir)
	if err != nil {
		return err
	}
	q = Query{Glob: cmp.Or(q.Glob, "**"), Except: q.Except, Kind: q.Kind}
	return t.search("glob", p, q, func(m *api.Match) error { return fn(api.Unescape(m.Path), workspace.Kind(m.Kind)) })
}

// A searcher finds first what shows through of the snapshot, and then what is staged.
type searcher struct {
	tx      *Txn
	staged  *txn.Overlay
	query   Query
	matcher *api.Matcher
	found   func(*api.Match) error
	stopped error // by found
}

func (t *Txn) search(op string, p workspace.Path, q Query, found func(*api.Match) error) (err error) {
	answer := t.answer(Question{Path: p, Query: q})
	s := &searcher{tx: t, query: q, found: func(m *api.Match) error { answer.addMatch(m); return found(m) }}
	if s.matcher, err = txn.EncodeQuery(q).Compile(); err != nil {
		return failed(op, workspace.Root, err)
	}
	if t.hold == nil && t.follows() { // something under a large directory has always changed, so it does not wait to be told
		t.tryAdvance(t.Snapshot())
	}
	if err = t.inStep(func() error { s.staged = t.draft.Clone(); return nil }); err == nil {
		err = s.run(p)
	}
	if s.stopped != nil {
		return s.stopped
	} else if answer.end(err); errors.Is(err, workspace.NotExist) && !s.matcher.Greps() {
		return nil
	}
	return failed(op, p, err)
}

func (s *searcher) run(p workspace.Path) error {
	at := s.staged.Find(p)
	if at.Shows {
		if err := s.snapshot(p, at.Source); err != nil && (at.Staged == nil || !errors.Is(err, workspace.NotExist)) {
			return err
		}
	} else if at.Staged == nil {
		return txn.ErrNotExist
	}
	if at.Staged != nil && at.Staged.Kind == workspace.File && s.matcher.Greps() {
		return s.change(at.Staged)
	}
	for c := range s.staged.Under(p) {
		if err := s.change(c); err != nil {
			return err
		}
	}
	return nil
}

func (s *searcher) emit(matches ...*api.Match) error {
	for _, m := range matches {
		if s.stopped = s.found(m); s.stopped != nil {
			break
		}
	}
	return s.stopped
}

func (s *searcher) change(c *Change) error {
	switch {
	case c.Op == Patch && s.matcher.Greps():
		return s.patched(c)
	case c.Op == Remove || c.OnlySwaps():
		return nil
	case c.Op != Move || !s.matcher.Greps():
		matches, err := s.matches(c.Path, api.Kind(c.Kind), c.Content)
		if err == nil {
			err = s.emit(matches...)
		}
		if err != nil || c.Op != Move || c.Kind != workspace.Dir {
			return err
		}
	}
	return s.snapshot(c.Path, c.From)
}

func (s *searcher) matches(p workspace.Path, kind api.Kind, content *api.Content) ([]*api.Match, error) {
	if !s.matcher.Wants(p, kind) {
		return nil, nil
	}
	return s.matcher.Matches(s.tx.ctx, p, kind, content, func(c *api.Chunk) ([]byte, error) { return s.tx.client.getChunk(s.tx.ctx, c) })
}

// patched relies on the matches in a file with the patches on top. Neither part will do alone:
// an append can finish a line that another's append has begun.
func (s *searcher) patched(c *Change) error {
	if !s.matcher.Wants(c.Path, api.Kind_FILE) {
		return nil
	}
	var matches []*api.Match
	var refusal error
	if err := s.tx.consult(func(at workspace.Timestamp) (_ bool, err error) {
		matches, refusal, err = s.tx.searchPatched(c.Path, c.Patches, s.query, at)
		return false, err
	}, func() error {
		read := txn.Read{Subject: txn.Subject{Path: c.Path, How: api.Observation_SEARCH, Query: s.query, Patches: encodePatches(c.Patches)}}
		read.Seen = s.sumUp(new(txn.Digest), &api.SearchResponse{Kind: api.Kind_FILE, Matches: patchedResult(matches, refusal)})
		return s.tx.observe(read)
	}); err != nil || refusal != nil {
		return cmp.Or(err, refusal)
	}
	return s.emit(matches...)
}

// searchPatched searches one file of a snapshot with patches on top, and records nothing.
func (t *Txn) searchPatched(p workspace.Path, patches *api.Patches, q Query, at workspace.Timestamp) (matches []*api.Match, refusal, err error) {
	content, refusal, err := t.patchedAt(p, patches, at)
	if err != nil || refusal != nil {
		return nil, refusal, err
	}
	s := searcher{tx: t}
	if s.matcher, err = txn.EncodeQuery(q).Compile(); err == nil {
		matches, err = s.matches(p, api.Kind_FILE, content)
	}
	return matches, nil, err
}

// sumUp takes in a page, and after the last one says what the search has found.
func (s *searcher) sumUp(digest *txn.Digest, page *api.SearchResponse) txn.Seen {
	if s.tx.describes() {
		if digest.Add(page.Kind, slices.Concat(page.Matches, page.PassedOver)); len(page.Next) == 0 {
			return digest.Seen()
		}
	}
	return txn.Seen{}
}

func encodePatches(patches *api.Patches) string {
	encoded, _ := patches.MarshalVT() // which cannot fail
	return string(encoded)
}

// snapshot emits the matches that p gets from its source, but for what is staged over them.
func (s *searcher) snapshot(p, source workspace.Path) error {
	q := s.query
	if p != source && q.Pattern == "" { // a glob is of the new names
		q.Glob, q.Except = "**", ""
	} else if p != source {
		q.Glob, q.Except = "", ""
	}
	var digest txn.Digest
	for after, more := []byte(nil), true; more; more = len(after) > 0 {
		page, err := s.page(source, p != source, q, after, &digest)
		if err != nil {
			return err
		}
		for _, m := range append(page.Matches, page.PassedOver...) {
			at := decodePath(m.Path).Rebase(source, p)
			c := s.staged.Get(at)
			if at == p && !s.matcher.Greps() || s.staged.Hides(p, at) || c != nil && c.Op == Patch && s.matcher.Greps() || !s.matcher.Wants(at, m.Kind) {
				continue
			}
			if m.Path = api.Escape(at); s.emit(m) != nil {
				return s.stopped
			}
		}
		after = page.Next
	}
	return nil
}

// searchPage asks for part of a search of a snapshot, and records nothing.
func (t *Txn) searchPage(p workspace.Path, q Query, at workspace.Timestamp, after []byte) (page *api.SearchResponse, err error) {
	err = t.call(long, func(ctx context.Context, n *node) (err error) {
		page, err = n.mews.Search(ctx, &api.SearchRequest{Snapshot: uint64(at), Path: api.Escape(p), Query: txn.EncodeQuery(q), After: after, Cluster: t.cluster})
		return err
	})
	return page, err
}

func (s *searcher) page(p workspace.Path, moved bool, q Query, after []byte, digest *txn.Digest) (page *api.SearchResponse, err error) {
	err = s.tx.consult(func(at workspace.Timestamp) (_ bool, err error) {
		page, err = s.tx.searchPage(p, q, at, after)
		return false, err
	}, func() error {
		seen := []txn.Read{{Subject: txn.Subject{Path: p, How: api.Observation_SEARCH, Query: q}, Seen: s.sumUp(digest, page)}}
		if after != nil && seen[0].Seen.Known && s.tx.draft.ReliesOn(seen[0].Subject) {
			return s.tx.observe(seen...)
		} else if after != nil {
			return nil
		} else if moved && page.Kind == api.Kind_FILE {
			// Its rename minds every change anyway, and a search for each would soon pass the limit.
			return s.tx.observe(txn.ReadOf(p, txn.Whole))
		}
		if err := s.tx.draft.AdmitsSearch(seen[0].Subject); err != nil {
			return err
		}
		if page.Kind == api.Kind_NONE && q.Pattern != "" && s.staged.Find(p).Staged == nil {
			s.tx.facts.Learn(p, nil)
			seen = append(seen, txn.ReadOf(p, txn.Whole))
		}
		defer s.tx.ear.suspect()
		return s.tx.observe(seen...)
	})
	if err == nil && after == nil && page.Kind == api.Kind_NONE {
		err = txn.ErrNotExist
	}
	return page, err
}
