package workload

import (
	"context"
	"maps"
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
		if conflicts := s.retry(); len(conflicts) > 0 && s.intricate {
			s.trespass(pick(a, conflicts...).Path)
		}
		s.commit()
	}
}

// trespass tries to change a path that is in conflict, and looks at it. That must show the new snapshot, and clear nothing.
func (s *session) trespass(p workspace.Path) {
	switch s.rng.IntN(8) {
	case 0:
		s.write(p, 0)
	case 1:
		s.change(pick(s.agent, history.Remove, history.Mkdir), p)
	case 2:
		s.rename(p, p.Parent().Join("moved"))
	case 3:
		s.link(p)
	case 4:
		s.append(p, s.line())
	}
	pick(s.agent, s.read, func(p workspace.Path) { s.stat(p) })(p)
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

// repairAll drops some of the conflicts, is given the others, and only then makes its changes
// again, since any open conflict blocks a change to its path. It drops only what is still in conflict.
func (s *session) repairAll(conflicts []workspace.Conflict) {
	if len(conflicts) > 0 && s.oneIn(5) {
		c := pick(s.agent, conflicts...)
		p := pick(s.agent, c.Path, c.Via)
		s.drop(p)
		conflicts = slices.DeleteFunc(slices.Clone(conflicts), func(c workspace.Conflict) bool { return c.Path == p || c.Via == p })
	}
	changes := map[workspace.Path]workspace.Dependency{}
	for _, c := range conflicts {
		if s.review(c); c.Why == workspace.Wrote || c.Why == workspace.Appended || c.Why == workspace.Swapped {
			changes[c.Path] = c.Why
		}
	}
	for _, p := range slices.Sorted(maps.Keys(changes)) {
		s.redo(p, changes[p])
	}
	if len(conflicts) > 0 && s.oneIn(4) { // which is refused if a corner has been cut there
		p := pick(s.agent, conflicts...).Path
		pick(s.agent, func() { s.putText(p, s.line()) }, func() { s.append(p, s.line()) }, func() { s.change(history.Remove, p) })()
		s.read(p)
	}
}

// review mostly looks at what has changed and is given that. But now and then it cuts a corner, and must not get away with that.
func (s *session) review(c workspace.Conflict) {
	look, view := s.read, history.Content
	switch {
	case c.Why == workspace.Listed:
		look, view = s.list, history.Listing
	case c.Why == workspace.Swapped:
		look, view = func(p workspace.Path) { s.peek(p) }, history.Newest
	case s.oneIn(6): // enough only if it had done no more than that
		look, view = func(p workspace.Path) { s.stat(p) }, history.Attributes
	}
	switch s.rng.IntN(20) {
	case 0: // nothing
	case 1, 2:
		look(c.Via)
	case 3:
		s.give(pick(s.agent, history.Attributes, history.Content, history.Listing, history.Subtree, history.Newest), pick(s.agent, c.Path, c.Via))
	case 4, 5:
		s.give(history.Diff, c.Path)
	default:
		look(c.Via)
		s.give(view, c.Via)
	}
}

// redo mostly makes again a change that was set aside.
func (s *session) redo(p workspace.Path, why workspace.Dependency) {
	switch roll := s.rng.IntN(20); {
	case roll < 1: // nothing
	case roll < 2:
		s.append(p, "")
	case roll < 4:
		s.drop(p)
	case why == workspace.Appended:
		s.append(p, s.line())
	case why == workspace.Swapped:
		s.swapRow(p)
	default:
		s.putText(p, s.line())
	}
}
