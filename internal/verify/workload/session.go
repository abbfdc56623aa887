package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// A session is a transaction whose every call is recorded. After a call fails,
// the calls that follow do nothing, so that tasks need not check each one.
type session struct {
	*agent
	ctx    context.Context
	how    history.Event // it was begun
	tx     *client.Txn
	err    error // the first failure, other than a refusal by the tree
	writes int
	// intricate is set by a call after which the checker cannot follow a repair.
	intricate bool
	// doomed ends once a session that listens has had notice.
	doomed context.Context
	abort  *workspace.AbortError // if its commit was answered with one
	// For a session that renews: its snapshot as last recorded, and a time before any later move began.
	snapshot workspace.Timestamp
	steady   time.Duration
}

// record makes the call, and notes its error in e.
func (a *agent) record(ctx context.Context, e *history.Event, call func() error) (err error) {
	e.Via = a.node
	a.config.Recorder.Record(e, func() {
		if err = call(); err == nil {
			return
		}
		e.Err, e.Message = workspace.KindOf(err), err.Error()
		if ctx.Err() != nil && errors.Is(err, ctx.Err()) && e.Err == workspace.Internal {
			e.Err = workspace.Unavailable // we hung up
		}
	})
	return err
}

func (a *agent) begin(ctx context.Context) *session { return a.beginAs(ctx, false, 0) }

// beginAs begins a task that may follow, and may reserve from some attempt on.
func (a *agent) beginAs(ctx context.Context, follows bool, reserveFrom int) *session {
	opts := []client.TxnOption{client.Reserving(reserveFrom)}
	if follows {
		opts = append(opts, client.Follow(), client.Expiring()) // renewal has agents of its own: see abide
	}
	how := history.Event{Op: history.Begin, Follows: follows, Reserves: reserveFrom > 0}
	return a.open(ctx, how, func() (*client.Txn, error) { return a.client.Begin(ctx, opts...) })
}

func (a *agent) open(ctx context.Context, how history.Event, begin func() (*client.Txn, error)) *session {
	s, e := &session{agent: a, ctx: ctx, how: how, steady: a.config.Recorder.Now()}, &how
	s.err = a.record(ctx, e, func() error {
		tx, err := begin()
		if err == nil {
			s.tx, e.Txn, e.Snapshot = tx, tx.ID(), tx.Snapshot()
		}
		return err
	})
	s.snapshot = e.Snapshot
	return s
}

// end lets go of the transaction.
func (s *session) end() {
	if s.tx != nil {
		_ = s.tx.Discard() // it has nothing on disk
	}
	if s.err != nil && s.node == "" && s.ctx.Err() == nil && !errors.Is(s.err, workspace.NoMatch) && !errors.Is(s.err, workspace.Reserved) {
		s.count(&s.progress.Disrupted)
	}
}

// call records one call of the transaction, which do makes and writes the answer to.
func (s *session) call(e history.Event, do func(e *history.Event, name string) error) *history.Event {
	if s.err != nil {
		e.Err = workspace.KindOf(s.err)
		return &e
	}
	e.Txn, s.intricate = s.tx.ID(), s.intricate || !e.Op.Plain()
	s.noteRenewal()
	defer s.noteRenewal()
	err := s.record(s.ctx, &e, func() error {
		before := s.tx.Snapshot()
		err := do(&e, string(e.Path))
		if after := s.tx.Snapshot(); after != before && !s.how.Renews {
			e.Snapshot = after
		}
		return err
	})
	if !e.Answered() && !e.Blocked() {
		s.err = err
	}
	return &e
}

func (s *session) read(p workspace.Path) {
	s.call(history.Event{Op: history.Read, Path: p}, func(e *history.Event, name string) error {
		if p.Name() == linkName {
			target, err := s.tx.ReadLink(name)
			e.Entry = history.Entry{Kind: history.Symlink, Digest: history.Digest([]byte(target))}
			return err
		}
		content, err := s.tx.ReadFile(name)
		e.Entry = history.Entry{Kind: history.File, Digest: history.Digest(content)}
		return err
	})
}

func (s *session) stat(p workspace.Path) *history.Event {
	return s.call(history.Event{Op: history.Stat, Path: p}, func(e *history.Event, name string) error {
		info, err := s.tx.Lstat(name)
		if err != nil {
			return err
		}
		if e.Entry.Kind = kindOf(info.Mode()); e.Entry.Kind != history.Dir {
			entry := info.Sys().(*api.Entry)
			e.Entry.Size, e.Entry.Executable = info.Size(), e.Entry.Kind == history.File && info.Mode()&0o100 != 0
			e.Version.At = workspace.Timestamp(entry.GetVersion())
			e.Version.By, _ = workspace.ParseTxnID(entry.GetTxn()) // a staged file has none
		}
		return nil
	})
}

func (s *session) list(dir workspace.Path) {
	s.call(history.Event{Op: history.List, Path: dir}, func(e *history.Event, name string) error {
		entries, err := s.tx.ReadDir(name)
		for _, entry := range entries {
			e.Items = append(e.Items, history.Item{Path: dir.Join(entry.Name()), Kind: kindOf(entry.Type())})
		}
		return err
	})
}

// walk records the call as op, a Walk or an Audit.
func (s *session) walk(op history.Op, dir workspace.Path) *history.Event {
	return s.call(history.Event{Op: op, Path: dir}, func(e *history.Event, name string) error {
		return s.tx.Walk(name, func(path string, kind workspace.Kind) error {
			e.Items = append(e.Items, history.Item{Path: workspace.Path(path), Kind: history.Kind(kind.String())})
			return nil
		})
	})
}

func (s *session) write(p workspace.Path, size int) { s.put(p, s.content(size)) }

func (s *session) put(p workspace.Path, content []byte) {
	entry := history.Entry{Kind: history.File, Size: int64(len(content)), Digest: history.Digest(content)}
	s.call(history.Event{Op: history.Write, Path: p, Entry: entry}, func(_ *history.Event, name string) error {
		return s.tx.WriteFile(name, content, 0o644)
	})
}

func (s *session) link(p workspace.Path) {
	target := s.content(0)
	entry := history.Entry{Kind: history.Symlink, Size: int64(len(target)), Digest: history.Digest(target)}
	s.call(history.Event{Op: history.Link, Path: p, Entry: entry}, func(_ *history.Event, name string) error {
		return s.tx.Symlink(string(target), name)
	})
}

func (s *session) chmod(p workspace.Path, perm fs.FileMode) {
	entry := history.Entry{Executable: perm&0o100 != 0}
	s.call(history.Event{Op: history.Chmod, Path: p, Entry: entry}, func(_ *history.Event, name string) error {
		return s.tx.Chmod(name, perm)
	})
}

func (s *session) rename(from, to workspace.Path) *history.Event {
	return s.call(history.Event{Op: history.Rename, Path: from, To: to}, func(_ *history.Event, name string) error {
		return s.tx.Rename(name, string(to))
	})
}

// change makes one of the changes that take only a path.
func (s *session) change(op history.Op, p workspace.Path) {
	method := map[history.Op]func(*client.Txn, string) error{
		history.Mkdir: (*client.Txn).Mkdir, history.MkdirAll: (*client.Txn).MkdirAll,
		history.Remove: (*client.Txn).Remove, history.RemoveAll: (*client.Txn).RemoveAll,
	}[op]
	s.call(history.Event{Op: op, Path: p}, func(_ *history.Event, name string) error { return method(s.tx, name) })
}

func (s *session) check() {
	s.call(history.Event{Op: history.Precheck}, func(e *history.Event, _ string) (err error) {
		e.Conflicts, err = s.tx.Check()
		return err
	})
}

// content is unlike any other in the record, so that a read says who wrote it.
func (s *session) content(size int) []byte {
	if s.err != nil {
		return nil
	}
	s.writes++
	content := fmt.Appendf(make([]byte, 0, size+8), "%s.%d", s.tx.ID(), s.writes)
	for len(content) < size {
		content = binary.LittleEndian.AppendUint64(content, s.rng.Uint64())
	}
	return content
}

func kindOf(mode fs.FileMode) history.Kind {
	switch mode.Type() {
	case fs.ModeDir:
		return history.Dir
	case fs.ModeSymlink:
		return history.Symlink
	}
	return history.File
}
