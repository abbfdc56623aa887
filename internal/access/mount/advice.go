package mount

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

var searchPrograms = []string{"grep", "egrep", "fgrep", "rg", "ag", "ack", "ugrep"}

// noteSearch goes by the program's name. That is a guess, and decides only the wording of advice.
func (m *Mount) noteSearch(ctx context.Context, p workspace.Path) {
	if slices.Contains(searchPrograms, callerOf(ctx).name()) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.searched[p] = true
	}
}

// Advise explains the conflicts that come of searching or appending through the mount.
func (m *Mount) Advise(conflicts []workspace.Conflict) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, c := range conflicts {
		if n := len(m.searched); c.Why == workspace.Read && m.searched[c.Path] && n > 1 {
			conflicts[i].Advice = fmt.Sprintf(`a search through the mount read it, among %d files; "mews grep" relies only on what it finds`, n)
		} else if m.appended[c.Path] && c.Advice == "" {
			conflicts[i].Advice = `a program that appends through the mount can learn the file's size, and so relies on it; "mews append" does not`
		}
	}
}
