package mount

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/internal/access/ignore"
	"github.com/kestrel-works/mews/workspace"
)

var ignoreFiles = []string{".gitignore", ".mewsignore"}

// ignores is the rules that hold in each directory, as far as they have been needed.
type ignores struct {
	mu    sync.Mutex
	byDir map[workspace.Path]*ignore.Rules
}

// changed is told the name of each file that is written or removed.
func (i *ignores) changed(name string) {
	if slices.Contains(ignoreFiles, name) {
		i.forget()
	}
}

func (i *ignores) forget() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.byDir = nil
}

// ignored reports whether a new name is to be local. The transaction reads the ignore files, since what it commits rests on them.
func (m *Mount) ignored(p workspace.Path, isDir bool) (bool, error) {
	m.ignores.mu.Lock()
	defer m.ignores.mu.Unlock()
	rules, err := m.rules(p.Parent())
	if err != nil {
		return false, err
	}
	return rules.Ignores(p.Name(), isDir)
}

func (m *Mount) rules(dir workspace.Path) (*ignore.Rules, error) {
	if rules := m.ignores.byDir[dir]; rules != nil {
		return rules, nil
	}
	var texts [2]string
	for i, name := range ignoreFiles {
		text, err := m.tx.ReadFile(dir.Join(name).String())
		if err != nil && !errors.Is(err, workspace.NotExist) && !errors.Is(err, workspace.IsDir) && !errors.Is(err, workspace.Denied) {
			return nil, err
		}
		texts[i] = string(text)
	}
	files := ignore.Files{Git: texts[0], Mews: texts[1]}
	if dir == workspace.Root {
		files.Mews = strings.Join(slices.Concat([]string{".git"}, m.Ignore, []string{files.Mews}), "\n")
		m.ignores.byDir = map[workspace.Path]*ignore.Rules{dir: ignore.Root(files)}
	} else if above, err := m.rules(dir.Parent()); err != nil {
		return nil, err
	} else {
		m.ignores.byDir[dir] = above.Below(dir.Name(), files)
	}
	return m.ignores.byDir[dir], nil
}
