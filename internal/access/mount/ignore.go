package mount

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/go-git/go-git/v5/plumbing/format/gitignore"

	"github.com/kestrel-works/mews/workspace"
)

var ignoreFiles = []string{".gitignore", ".mewsignore"}

// ignores is the patterns that hold in each directory, as far as they have been needed.
type ignores struct {
	mu    sync.Mutex
	byDir map[workspace.Path][]gitignore.Pattern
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
	patterns, err := m.patterns(p.Parent())
	return gitignore.NewMatcher(patterns).Match(strings.Split(string(p), "/"), isDir), err
}

func (m *Mount) patterns(dir workspace.Path) (patterns []gitignore.Pattern, err error) {
	if patterns, ok := m.ignores.byDir[dir]; ok {
		return patterns, nil
	}
	var domain []string
	if dir == workspace.Root {
		patterns = parsePatterns(strings.Join(append([]string{".git"}, m.Ignore...), "\n"), nil)
	} else if patterns, err = m.patterns(dir.Parent()); err != nil {
		return nil, err
	} else {
		domain = strings.Split(string(dir), "/")
	}
	for _, name := range ignoreFiles {
		text, err := m.tx.ReadFile(dir.Join(name).String())
		if err != nil && !errors.Is(err, workspace.NotExist) && !errors.Is(err, workspace.IsDir) {
			return nil, err
		}
		patterns = append(slices.Clip(patterns), parsePatterns(string(text), domain)...)
	}
	if m.ignores.byDir == nil {
		m.ignores.byDir = map[workspace.Path][]gitignore.Pattern{}
	}
	m.ignores.byDir[dir] = patterns
	return patterns, nil
}

func parsePatterns(text string, domain []string) (patterns []gitignore.Pattern) {
	for line := range strings.Lines(text) {
		if line = strings.TrimRight(line, "\r\n"); strings.TrimSpace(line) != "" && line[0] != '#' {
			patterns = append(patterns, gitignore.ParsePattern(line, domain))
		}
	}
	return patterns
}
