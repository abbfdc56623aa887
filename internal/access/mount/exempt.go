package mount

import "github.com/kestrel-works/mews/workspace"

// Exempt keeps the ignore rules from some files that are about to be made, and from the directories on the way to them.
// It is for files that git tracks. One that is local already stays so, since a caller may not publish what it could not write.
func (m *Mount) Exempt(files []workspace.Path) error {
	m.names.Lock()
	defer m.names.Unlock()
	for _, file := range files {
		if _, n := m.nodeAt(file); n != nil && n.local {
			continue
		}
		for p := file; p != workspace.Root; p = p.Parent() {
			if ignored, err := m.ignored(p, p != file); err != nil {
				return err
			} else if !ignored { // and a rule that is added later holds for it
				continue
			}
			m.ignores.exempt.Store(p, true)
			if _, n := m.nodeAt(p); n != nil && n.local { // so the file will be too, until the rules are applied again
				m.rulesChanged(file)
			}
		}
	}
	return nil
}
