package workload

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// contenders are the agents that patch, follow, listen, retry, reserve, watch and search.
var contenders = []role{
	{2, 40 * time.Millisecond, (*agent).scribble},
	{3, 80 * time.Millisecond, (*agent).claim},
	{1, 150 * time.Millisecond, (*agent).tidy},
	{1, 30 * time.Millisecond, (*agent).glance},
	{2, 60 * time.Millisecond, (*agent).wander},
	{2, 40 * time.Millisecond, (*agent).persevere},
	{1, 40 * time.Millisecond, (*agent).lookOn},
	{3, 50 * time.Millisecond, (*agent).rummage},
	{1, 80 * time.Millisecond, (*agent).jot},
	{1, 150 * time.Millisecond, (*agent).hunt},
}

// A board has a few rows, each free or held. The same free row comes back again and again.
const rows = 4

func freeRow(n int) string { return fmt.Sprintf("row%d free\n", n) }

// line is unlike any other in the record.
func (s *session) line() string { return string(s.content(0)) + "\n" }

// bulk is mostly nothing. Else it is enough to need a chunk, or to have a file's patches folded at once.
func (a *agent) bulk() string {
	const chunked, folded = 5, 65
	switch {
	case a.oneIn(40):
		return strings.Repeat(history.Filler, folded) + "\n"
	case a.oneIn(12):
		return strings.Repeat(history.Filler, chunked) + "\n"
	}
	return ""
}

// overgrown reports whether a file has had enough added to it.
func overgrown(text string) bool {
	return len(text) > 12<<10 || strings.Count(text, history.Filler) > 100
}

func (s *session) newBoard() string {
	var board strings.Builder
	for n := range rows {
		board.WriteString(freeRow(n))
	}
	return board.String() + s.line() + s.bulk()
}

// scribble appends to logs, and depends on nothing else.
func (a *agent) scribble(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	s.append(a.desk().Join("log"), s.line()+a.bulk())
	for a.oneIn(3) {
		s.append(a.deskOrDrawer().Join("log"), s.line())
	}
	if a.oneIn(10) {
		s.commitWhileAsked()
	} else {
		s.commit()
	}
}

// claim takes or frees a row of a board, and logs that.
func (a *agent) claim(ctx context.Context) {
	s := a.beginAs(ctx, a.oneIn(3), 0)
	defer s.end()
	board := a.deskOrDrawer().Join("board")
	for more := true; more; more = a.oneIn(4) {
		s.swapRow(board)
	}
	s.append(a.desk().Join("log"), s.line())
	switch a.rng.IntN(12) {
	case 0:
		s.read(board)
	case 1:
		s.stat(board)
	case 2:
		s.list(board.Parent())
	case 3:
		s.read(a.note())
	}
	s.think(30 * time.Millisecond)
	switch a.rng.IntN(12) {
	case 0:
		s.check()
	case 1:
		s.advance()
	case 2:
		s.commitWhileAsked()
		return
	}
	s.commit()
}

// swapRow changes a row that a peek has shown. Some of its swaps can spoil another's
// without naming the same text: by covering two rows, or by making a second free one.
func (s *session) swapRow(board workspace.Path) {
	lines := slices.DeleteFunc(strings.SplitAfter(s.peek(board), "\n"), func(line string) bool { return !strings.HasPrefix(line, "row") })
	if len(lines) == 0 && !s.oneIn(5) {
		s.putText(board, s.newBoard())
		lines = []string{freeRow(0)}
	}
	if len(lines) == 0 || s.oneIn(20) {
		lines = []string{freeRow(s.rng.IntN(rows))} // a guess
	}
	i := s.rng.IntN(len(lines))
	old, row := lines[i], lines[i][:len("row0")]
	text := row + " free\n"
	if old == text {
		text = row + " " + s.line()
	}
	switch roll := s.rng.IntN(30); {
	case roll < 3 && i+1 < len(lines):
		old, text = old+lines[i+1], text+lines[i+1]
	case roll == 3:
		text += freeRow(s.rng.IntN(rows))
	case roll == 4:
		s.append(board, freeRow(s.rng.IntN(rows)))
	case roll < 10:
		text += s.bulk()
	}
	s.swap(board, old, text)
}

// tidy does to the patched files all that can be done to a file, with patches of its own before and after.
func (a *agent) tidy(ctx context.Context) {
	s := a.beginAs(ctx, a.oneIn(2), 0)
	defer s.end()
	name := pick(a, "board", "log")
	p, patch := a.deskOrDrawer().Join(name), func(p workspace.Path) {
		if name == "board" {
			s.swapRow(p)
		} else {
			s.append(p, s.line())
		}
	}
	// A desk's log is left to grow, so that it gets enough patches to be folded.
	if text := s.peek(p); name == "log" && !overgrown(text) && !a.oneIn(10) {
		p = a.drawer().Join(name)
	}
	if a.oneIn(3) {
		patch(p)
	}
	p, done := s.disturb(p)
	if done && a.oneIn(3) {
		patch(p)
	}
	if done && a.oneIn(4) {
		s.read(p)
	}
	s.commit()
}

// disturb returns where to look for the file afterwards, and false if a rename was refused.
func (s *session) disturb(p workspace.Path) (_ workspace.Path, done bool) {
	inDrawer := p.Parent().Name() == "drawer" || p.Parent().Name() == "box"
	switch roll := s.rng.IntN(12); {
	case roll < 1:
		s.change(history.Remove, p)
	case roll < 2:
		s.chmod(p, pick[fs.FileMode](s.agent, 0o755, 0o644))
	case roll < 4:
		to := s.drawer().Join(p.Name())
		return pick(s.agent, p, to), s.rename(p, to).Err == ""
	case roll < 6 && inDrawer:
		to := s.drawer()
		return to.Join(p.Name()), s.rename(p.Parent(), to).Err == ""
	case roll < 8 && inDrawer:
		s.change(history.RemoveAll, p.Parent())
	case roll < 9 && inDrawer:
		s.change(history.Remove, p)
		s.change(history.Mkdir, p)
	case p.Name() == "board":
		s.putText(p, s.newBoard())
	default:
		s.putText(p, s.line())
	}
	return p, true
}

// glance looks at the patched files, now and a little while ago.
func (a *agent) glance(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	for range 3 {
		switch p := a.deskOrDrawer().Join(pick(a, "board", "log")); a.rng.IntN(4) {
		case 0:
			s.peek(p)
		case 1:
			s.stat(p)
		default:
			s.read(p)
		}
		s.think(pick(a, time.Millisecond, time.Millisecond, 200*time.Millisecond))
	}
}

// lookOn watches a part of the tree, stopping and resuming, and at last catches up with a new snapshot.
func (a *agent) lookOn(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	if s.err != nil {
		return
	}
	p, after := pick(a, a.config.Root, a.desk(), a.desk().Join("log"), a.hotDir(), area(a.config.Root, 0)), s.tx.Snapshot()
	for range 1 + a.rng.IntN(4) {
		after = s.watch(p, after, 0, 1+a.rng.IntN(5))
		s.think(pick(a, time.Millisecond, 300*time.Millisecond))
	}
	now := a.begin(ctx)
	defer now.end()
	if now.err == nil {
		s.watch(p, after, now.tx.Snapshot(), -1)
	}
}
