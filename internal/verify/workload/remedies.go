package workload

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// These are a session's calls for living with contention. All their text is abridged, as in the record.

func (s *session) putText(p workspace.Path, text string) {
	s.call(history.Event{Op: history.Write, Path: p, Entry: history.FileOf(text), Text: text}, func(_ *history.Event, name string) error {
		return s.tx.WriteFile(name, history.Unabridged(text), 0o644)
	})
}

func (s *session) append(p workspace.Path, text string) {
	s.call(history.Event{Op: history.Append, Path: p, Text: text}, func(_ *history.Event, name string) error {
		return s.tx.Append(name, history.Unabridged(text))
	})
}

func (s *session) swap(p workspace.Path, old, text string) {
	s.call(history.Event{Op: history.Swap, Path: p, Old: old, Text: text}, func(_ *history.Event, name string) error {
		return s.tx.Swap(name, history.Unabridged(old), history.Unabridged(text))
	})
}

func (s *session) peek(p workspace.Path) (text string) {
	s.call(history.Event{Op: history.Peek, Path: p}, func(e *history.Event, name string) error {
		content, err := s.tx.Peek(name)
		text = history.Abridged(content)
		e.Entry = history.FileOf(text)
		return err
	})
	return text
}

func (s *session) advance() {
	s.call(history.Event{Op: history.Advance}, func(e *history.Event, _ string) (err error) {
		e.Conflicts, err = s.tx.Advance()
		return err
	})
}

func (s *session) drop(p workspace.Path) {
	s.call(history.Event{Op: history.Drop, Path: p}, func(_ *history.Event, name string) error { return s.tx.Drop(name) })
}

var viewKinds = map[history.View]client.ViewKind{
	history.Attributes: client.Attributes, history.Content: client.Content, history.Listing: client.Listing, history.Subtree: client.Subtree,
	history.Matches: client.Matches, history.Newest: client.Newest, history.Diff: client.Diff,
}

// give says that the agent has been handed a view of p.
func (s *session) give(view history.View, p workspace.Path) { s.giveFor(view, p, history.Query{}) }

// giveMatches is give for the result of a search that was recorded as e. A glob is given at the root.
func (s *session) giveMatches(e *history.Event) {
	if e.Op == history.Glob {
		s.giveFor(history.Matches, workspace.Root, e.Query)
	} else {
		s.giveFor(history.Matches, e.Path, e.Query)
	}
}

func (s *session) giveFor(view history.View, p workspace.Path, q history.Query) {
	s.call(history.Event{Op: history.Given, View: view, Path: p, Query: q}, func(*history.Event, string) error {
		return s.tx.Given(client.View{Kind: viewKinds[view], Path: p, Query: queryOf(q)})
	})
}

// listen asks for notice, and so also holds the task's reservations, if it has any.
func (s *session) listen() (stop func()) {
	if s.err != nil {
		return func() {}
	}
	s.doomed, stop = s.tx.UntilDoomed()
	return stop
}

// think takes up to limit, and reports whether notice came first.
func (s *session) think(limit time.Duration) (doomed bool) {
	if s.doomed == nil {
		s.pause(s.ctx, limit)
		return false
	}
	s.pause(s.doomed, limit)
	abort, doomed := errors.AsType[*workspace.AbortError](context.Cause(s.doomed))
	if doomed {
		s.doomed = nil
		s.call(history.Event{Op: history.Notice}, func(e *history.Event, _ string) error {
			e.Conflicts = abort.Conflicts
			return nil
		})
	}
	return doomed
}

// conflicted reports whether the session's commit was aborted, and only for a conflict.
func (s *session) conflicted() bool {
	return s.err == nil && s.abort != nil && s.abort.Reason == workspace.Conflicted
}

// retry carries the session on in a new transaction, and returns what conflicts there.
func (s *session) retry() []workspace.Conflict {
	next, steady := s.tx, s.steady
	e := s.call(history.Event{Op: history.Retry}, func(e *history.Event, _ string) error {
		tx, conflicts, err := s.tx.Retry()
		if err == nil {
			next, e.Next, e.Snapshot, e.Conflicts = tx, tx.ID(), tx.Snapshot(), conflicts
		}
		return err
	})
	if next != s.tx {
		s.snapshot, s.steady = e.Snapshot, steady
	}
	s.tx, s.doomed, s.abort = next, nil, nil
	return e.Conflicts
}

// restart begins the same task again, with nothing but its age.
func (s *session) restart() {
	if s.err == nil {
		old := s.tx
		*s = *s.open(s.ctx, s.how, old.Restart)
		_ = old.Discard() // it has ended already, unless that failed
	}
}

// watch follows the commits under p until it has seen so many, or has reached until, if
// that is set, or has waited for long enough. It returns the place to resume from.
func (s *session) watch(p workspace.Path, after, until workspace.Timestamp, commits int) workspace.Timestamp {
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	s.call(history.Event{Op: history.Watch, Path: p, After: after}, func(e *history.Event, name string) error {
		for commit, err := range s.client.Log(ctx, name, after, until) {
			if err != nil && ctx.Err() != nil {
				return nil // we hung up
			} else if err != nil {
				return err
			}
			for _, c := range commit.Changes {
				e.Seen = append(e.Seen, history.Sighting{
					Version: history.Version{By: commit.Txn, At: commit.At}, Path: c.Path, Effect: c.Effect, Was: nameOf(c.Was), Kind: nameOf(c.Kind),
				})
			}
			if after, commits = commit.At, commits-1; commits == 0 {
				return nil
			}
		}
		e.Until = until
		return nil
	})
	return after
}

func nameOf(kind workspace.Kind) history.Kind {
	if kind == workspace.None {
		return ""
	}
	return history.Kind(kind.String())
}
