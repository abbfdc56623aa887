package mount

import (
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/workspace"
)

// looks tells a lookup that a program has acted on from one that the kernel made for its own ends.
//
// For "echo done >> log" the kernel looks log up, and then opens it. The program learns
// nothing, so that is no read. But when the lookup comes, it could as well be for a stat. So
// a path's first lookup is recorded, and the kernel is told not to cache it. If an open for
// appending comes next, it was for that, and is taken back. Anything else makes it firm.
type looks struct {
	mu     sync.Mutex
	byPath map[workspace.Path]look
	// searched is what was opened by a program that searches.
	searched map[workspace.Path]bool
}

type look uint8

const (
	unseen look = iota
	glimpsed
	firm
)

// note reports whether the look is now firm.
func (l *looks) note(p workspace.Path, atLeast look) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byPath == nil {
		l.byPath = map[workspace.Path]look{}
	}
	l.byPath[p] = min(max(l.byPath[p]+1, atLeast), firm)
	return l.byPath[p] == firm
}

func (l *looks) at(p workspace.Path) look {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.byPath[p]
}

// takeBack reports whether p had only been glimpsed, and now has not. It holds off the next look meanwhile.
func (m *Mount) takeBack(p workspace.Path) bool {
	m.looks.mu.Lock()
	defer m.looks.mu.Unlock()
	if m.looks.byPath[p] != glimpsed || m.tx.Unglimpse(p.String()) != nil {
		return false
	}
	delete(m.looks.byPath, p)
	return true
}

// commandOf is the command line of the program that made a request, if the system tells.
func commandOf(ctx context.Context) (program string, args []string) {
	caller, ok := fuse.FromContext(ctx)
	if !ok {
		return "", nil
	}
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", caller.Pid))
	args = strings.Split(string(line), "\x00")
	return path.Base(args[0]), args[1:]
}

// isOutput reports that a request comes from a program whose output goes to p.
func isOutput(ctx context.Context, p workspace.Path) bool {
	caller, ok := fuse.FromContext(ctx)
	for fd := 1; ok && fd <= 2; fd++ {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", caller.Pid, fd)); strings.HasSuffix(target, "/"+string(p)) {
			return true
		}
	}
	program, _ := commandOf(ctx)
	return program == "tee"
}

// onlyEnsures reports that a mkdir comes from "mkdir -p", which would not care if another had been first.
// Of any other program that cannot be known, and it might be using the directory as a lock.
func onlyEnsures(ctx context.Context) bool {
	program, args := commandOf(ctx)
	if end := slices.Index(args, "--"); end >= 0 {
		args = args[:end]
	}
	return program == "mkdir" && (slices.Contains(args, "-p") || slices.Contains(args, "--parents"))
}

func (l *looks) opened(ctx context.Context, p workspace.Path) {
	if program, _ := commandOf(ctx); slices.Contains([]string{"grep", "egrep", "fgrep", "rg", "ag", "ack", "ugrep"}, program) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.searched == nil {
			l.searched = map[workspace.Path]bool{}
		}
		l.searched[p] = true
	}
}

// Advise explains the conflicts that come of searching through the mount.
func (m *Mount) Advise(conflicts []workspace.Conflict) {
	m.looks.mu.Lock()
	defer m.looks.mu.Unlock()
	for i, c := range conflicts {
		if n := len(m.looks.searched); c.Why == workspace.Read && m.looks.searched[c.Path] && n > 1 {
			conflicts[i].Advice = fmt.Sprintf(`a search through the mount read it, among %d files; "mews grep" relies only on what it finds`, n)
		}
	}
}
