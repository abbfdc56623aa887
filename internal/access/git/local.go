package git

import (
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/repo"
)

// Ignored files are local to the mount, so no slice has them. Where git needs to know of one, it gets a stand-in.

// addLocal lets git say of an ignored file that it is ignored, and not that it is missing.
func (m *miniature) addLocal(top string, specs []repo.Pathspec) {
	for _, spec := range specs {
		p := spec.Path
		if spec.Wildcard || m.work[p].Exists() || slices.Contains(m.slice.Dirs, p) || m.work.IsAbove(p) || strings.Contains("/"+p+"/", "/.git/") {
			continue
		} else if info, err := os.Lstat(filepath.Join(top, p)); err != nil {
			continue
		} else if info.IsDir() {
			p += "/..."
		}
		m.work[p], m.local = repo.StandIn, append(m.local, p)
	}
}

var patternSpecial = regexp.MustCompile(`[\\*?\[ ]`)

// shieldLocal keeps git from removing an untracked directory that holds ignored files, or is another repository.
func (m *miniature) shieldLocal(top string) error {
	var excluded strings.Builder
	dirs, tracked := m.work.Dirs(), m.slice.Base.With(m.slice.Index).Dirs()
	for _, dir := range m.slice.Dirs {
		dirs[dir] = true
	}
	for dir := range dirs {
		if dir == "" || tracked[dir] {
			continue
		}
		entries, err := os.ReadDir(filepath.Join(top, dir))
		if err != nil {
			return err
		}
		for _, e := range entries {
			p := path.Join(dir, e.Name())
			if e.Name() == ".git" {
				p = dir
			} else if m.work[p].Exists() || dirs[p] {
				continue
			} else {
				m.work[p] = repo.StandIn
			}
			excluded.WriteString("/" + strings.ReplaceAll(patternSpecial.ReplaceAllString(p, `\$0`), "\n", "?") + "\n")
		}
	}
	return m.Write("info/exclude", excluded.String())
}

// addUnignored gives a slice the files that a change to the ignore rules has uncovered. The mount stages them only as the work lands.
func (s *session) addUnignored(slice *repo.Slice) (err error) {
	for _, p := range slice.Unignored {
		if slice.Work[p] = repo.StandIn; slice.Needs(s.request, p) {
			slice.Work[p], err = mini.ReadFile(filepath.Join(s.Top, p))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
