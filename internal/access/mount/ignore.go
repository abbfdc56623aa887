package mount

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kestrel-works/mews/internal/access/ignore"
	"github.com/kestrel-works/mews/workspace"
)

var ignoreFiles = []string{".gitignore", ".mewsignore"}

// ignores is the rules that hold in each directory, as far as they have been needed.
type ignores struct {
	mu    sync.Mutex
	byDir map[workspace.Path]*ignore.Rules
	// outdated says that an ignore file has changed, so what is local may no longer be ignored.
	outdated atomic.Bool
}

// changed is told the name of each file that is written or removed.
func (i *ignores) changed(name string) {
	if slices.Contains(ignoreFiles, name) {
		i.forget()
		i.outdated.Store(true)
	}
}

func (i *ignores) forget() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.byDir = nil
}

// ignored reports whether a rule matches p. The transaction reads the ignore files, since what it commits rests on them.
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
		text, err := m.readRules(dir.Join(name))
		if err != nil && !errors.Is(err, workspace.NotExist) && !errors.Is(err, workspace.Denied) {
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

// readRules does not follow a link, and nor does git.
func (m *Mount) readRules(p workspace.Path) ([]byte, error) {
	tx := m.tx.As("mews, for the ignore rules")
	if info, err := tx.Lstat(p.String()); err != nil || !info.Mode().IsRegular() {
		return nil, err
	}
	return tx.ReadFile(p.String())
}
