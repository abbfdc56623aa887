package mount

import "github.com/kestrel-works/mews/workspace"

// Advise explains the conflicts that come of appending through the mount.
func (m *Mount) Advise(conflicts []workspace.Conflict) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, c := range conflicts {
		if m.appended[c.Path] && c.Advice == "" {
			conflicts[i].Advice = `a program that appends through the mount can learn the file's size, and so relies on it; "mews append" does not`
		}
	}
}
