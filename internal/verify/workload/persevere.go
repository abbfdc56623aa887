package workload

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// wander edits the contended directories from a snapshot that moves. If it loses,
// it retries and deals with nothing, so it may land only if no conflict is left.
func (a *agent) wander(ctx context.Context) {
	s := a.beginAs(ctx, !a.oneIn(3), 0)
	defer s.end()
	if a.oneIn(2) {
		defer s.listen()()
	}
	doomed := false
	for n := 2 + a.rng.IntN(7); n > 0 && !doomed && s.err == nil; n-- {
		switch roll := a.rng.IntN(10); {
		case roll < 3:
			s.observe()
		case roll < 6:
			s.mutate()
		case roll < 7:
			s.read(a.wideFile(a.rng.IntN(WideFiles)))
		case roll < 8:
			s.read(a.desk().Join("log")) // which has most likely changed
		default:
			s.advance()
		}
		doomed = s.think(pick(a, 20*time.Millisecond, 150*time.Millisecond))
	}
	if a.oneIn(4) || !s.commit() && s.conflicted() {
		s.retry()
		s.commit()
	}
}

// persevere works on the desks until it lands, or nearly, by retrying or by starting again.
func (a *agent) persevere(ctx context.Context) {
	s := a.beginAs(ctx, a.oneIn(3), pick(a, 0, 0, 1, 2))
	defer s.end()
	s.deskWork()
	for range 5 {
		stop := s.listen()
		if doomed := s.think(400 * time.Millisecond); !doomed || a.oneIn(2) {
			s.commit()
			if !s.conflicted() {
				stop()
				return
			}
		}
		if stop(); a.oneIn(5) {
			s.restart()
			s.deskWork()
			continue
		}
		s.repairAll(s.retry())
		switch a.rng.IntN(8) {
		case 0:
			s.advance()
		case 1:
			s.check()
		case 2:
			s.deskWork()
		}
	}
}

// deskWork is a few calls on plain files.
func (s *session) deskWork() {
	for range 1 + s.rng.IntN(5) {
		switch p := s.note(); s.rng.IntN(12) {
		case 0, 1:
			s.read(p)
		case 2, 3:
			s.putText(p, s.line())
		case 4, 5:
			s.read(p)
			s.putText(p, s.line())
		case 6:
			s.change(history.Remove, p)
		case 7:
			s.list(s.desk())
		case 8:
			s.append(pick(s.agent, p, s.desk().Join("log")), s.line())
		case 9:
			s.stat(pick(s.agent, p, s.desk().Join("board")))
		default:
			s.swapRow(s.desk().Join("board"))
		}
	}
}

// repairAll deals once with each thing that the transaction did, so it drops only what is still in conflict.
func (s *session) repairAll(conflicts []workspace.Conflict) {
	handled, dropped := map[workspace.Path]bool{}, map[workspace.Path]bool{}
	for _, c := range slices.Backward(conflicts) { // for each path, a change comes last
		switch {
		case handled[c.Via] || dropped[c.Via] || dropped[c.Path]:
		case s.oneIn(7):
			p := pick(s.agent, c.Path, c.Via)
			s.drop(p)
			dropped[p] = true
		default:
			s.repair(c)
			handled[c.Via] = true
		}
	}
}

// repair mostly deals with a conflict as it should. But now and then it cuts a corner, and must not get away with that.
func (s *session) repair(c workspace.Conflict) {
	look, rewrite := s.read, func(p workspace.Path) { s.putText(p, s.line()) }
	switch c.Why {
	case workspace.Listed:
		look, rewrite = s.list, func(workspace.Path) {}
	case workspace.Read, workspace.Absent:
		rewrite = func(workspace.Path) {}
	case workspace.Appended:
		rewrite = func(p workspace.Path) { s.append(p, s.line()) }
	case workspace.Swapped:
		look, rewrite = func(p workspace.Path) { s.peek(p) }, s.swapRow
	}
	switch s.rng.IntN(17) {
	case 0: // nothing
	case 1:
		rewrite(c.Via)
	case 2:
		look(c.Via)
	case 3:
		s.peek(c.Path)
		rewrite(c.Via)
	case 4:
		s.append(c.Path, s.line())
	default:
		look(c.Via)
		rewrite(c.Via)
	}
}
