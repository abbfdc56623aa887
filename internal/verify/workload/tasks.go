package workload

import (
	"context"
	"io/fs"
	"time"

	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// edit is a short transaction on the contended directories.
func (a *agent) edit(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	for range 1 + a.rng.IntN(pick(a, 3, 6, 12)) {
		if a.oneIn(2) {
			s.observe()
		} else {
			s.mutate()
		}
	}
	a.pause(ctx, 20*time.Millisecond)
	if a.oneIn(10) {
		s.check()
	}
	switch roll := a.rng.IntN(20); {
	case roll == 0: // it walks away, and its changes must never show
	case roll <= 3:
		s.commitWhileAsked()
	default:
		s.commit()
	}
}

// observe looks at something in the contended directories.
func (s *session) observe() {
	switch roll := s.rng.IntN(20); {
	case roll < 8:
		s.read(s.hotFile())
	case roll < 9:
		s.read(s.hotLink())
	case roll < 13:
		s.stat(pick(s.agent, s.hotFile, s.hotFile, s.hotDir, s.hotLink)())
	case roll < 17:
		s.list(s.hotDir())
	default:
		s.walk(history.Walk, s.hotDir())
	}
}

// mutate tries a change there, blindly, so that the tree often refuses it.
func (s *session) mutate() {
	switch roll := s.rng.IntN(40); {
	case roll < 12:
		s.write(s.hotFile(), s.size())
	case roll < 18:
		p := s.hotFile()
		s.read(p)
		s.write(p, s.size())
	case roll < 19:
		s.link(s.hotLink())
	case roll < 20:
		s.rename(s.hotLink(), s.hotLink())
	case roll < 22:
		s.chmod(s.hotFile(), pick[fs.FileMode](s.agent, 0o755, 0o755, 0o644))
	case roll < 26:
		s.change(history.Remove, pick(s.agent, s.hotFile, s.hotFile, s.hotSubdir, s.hotLink)())
	case roll < 30:
		s.rename(s.hotFile(), s.hotFile())
	case roll < 34:
		s.rename(s.hotSubdir(), s.hotSubdir())
	case roll < 37:
		s.change(pick(s.agent, history.Mkdir, history.Mkdir, history.MkdirAll), s.hotSubdir())
	default:
		s.change(history.RemoveAll, s.hotSubdir())
	}
}

// size is mostly that of a file kept inline, sometimes of one chunk, and seldom of two.
func (a *agent) size() int {
	switch {
	case a.oneIn(300):
		return workspace.MaxChunkBytes + a.rng.IntN(2*workspace.MaxInlineBytes)
	case a.oneIn(20):
		return workspace.MaxInlineBytes + 1 + a.rng.IntN(1000)
	}
	return a.rng.IntN(pick(a, 100, 100, 4000))
}

// linger keeps one snapshot in use for seconds, through whatever faults come.
// Its commit meets all the conflicts that have piled up meanwhile.
func (a *agent) linger(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	for range 10 + a.rng.IntN(100) {
		if s.err != nil || !a.pause(ctx, 100*time.Millisecond) {
			return
		}
		switch {
		case a.oneIn(20):
			s.check()
		case a.oneIn(20):
			s.mutate()
		case a.oneIn(3):
			s.read(a.wideFile(a.rng.IntN(WideFiles)))
		default:
			s.observe()
		}
	}
	s.commit()
}

// writeWide writes all the wide files in one commit, or now and then removes
// them all, so that listings too have something to show in part.
func (a *agent) writeWide(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	if a.oneIn(4) && s.stat(a.wideFile(0)).Err == "" {
		for i := range areas {
			s.change(history.RemoveAll, a.wideDir(i))
		}
	} else {
		for i := range WideFiles {
			s.write(a.wideFile(i), 0)
		}
	}
	a.wideFlying.Add(1)
	defer a.wideFlying.Add(-1)
	if a.oneIn(8) {
		s.commitWhileAsked()
	} else if s.commit() {
		a.count(&a.progress.Wide)
	}
}

// readWide looks at the wide files on every shard. Mostly it takes a quick
// sample, because a commit is most likely to show in part to a fresh snapshot.
func (a *agent) readWide(ctx context.Context) {
	beside := a.wideFlying.Load() > 0
	s := a.begin(ctx)
	for _, i := range a.rng.Perm(areas) {
		switch {
		case a.oneIn(100):
			for file := i; file < WideFiles; file += areas {
				s.read(a.wideFile(file))
			}
		case a.oneIn(6):
			s.list(a.wideDir(i))
		default:
			s.read(a.wideFile(i + areas*a.rng.IntN(WideFiles/areas)))
		}
	}
	if s.end(); s.err == nil && beside {
		a.count(&a.progress.Beside)
	}
}

// probe has one node, alone, give a snapshot, read what has lately changed, and recall an outcome.
func (a *agent) probe(ctx context.Context) {
	s := a.begin(ctx)
	for range a.rng.IntN(3) {
		s.observe()
		s.read(a.wideFile(a.rng.IntN(WideFiles)))
	}
	if s.end(); s.err == nil {
		a.count(&a.progress.Probes)
	}
	if a.oneIn(4) {
		a.askAgain(ctx)
	}
}
