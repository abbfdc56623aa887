package repo

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

// State is what git keeps besides the work tree. The commits and the index are overlays on the snapshot:
// they hold only the paths at which they differ from it, so they follow it wherever else it changes.
type State struct {
	Commits  []mini.Commit // the task's own, oldest first, with no Parents
	Index    mini.Files
	Intended []string   // the entries of the index from "git add --intent-to-add"
	Under    mini.Files // what the snapshot had at each path that those overlays rest on, when they were made
	Removed  []string   // those of the paths whose file the task has removed, even if only from the work tree
	Stranded []string   // those of the paths whose change the work tree lacked, when last seen
	// Displaced has the versions that a git command has left out of the work tree, although the index or
	// the last commit has them: by taking the file from another commit, or by setting a mode in the index alone.
	Displaced mini.Files
	Stashes   []Stash // newest first
	Popped    bool    // the command that has left this state was "git stash pop"
}

// A Stash holds only the paths that were stashed.
type Stash struct {
	ID, Message       string
	When              time.Time
	Head, Index, Work mini.Files
	Untracked         mini.Files // nil unless they were asked for
	Under             mini.Files
}

// Head is the overlay of the task's last commit.
func (s *State) Head() mini.Files {
	if len(s.Commits) == 0 {
		return nil
	}
	return s.Commits[len(s.Commits)-1].Files
}

// staged is the version of a path that the index has, or else the last commit.
func (s *State) staged(p string) mini.File {
	if f, ok := s.Index[p]; ok {
		return f
	}
	return s.Head()[p]
}

// unlanded is the version of a stranded path that matters most.
func (s *State) unlanded(p string) mini.File {
	if f, ok := s.Displaced[p]; ok {
		return f
	}
	return s.staged(p)
}

// Note records what the overlays rest on. Work is the work tree's overlay on base, the snapshot.
func (s *State) Note(base, work mini.Files) {
	s.Under, s.Removed, s.Stranded = mini.Files{}, nil, nil
	for _, files := range s.overlays() {
		for p := range files {
			s.Under[p] = base[p]
		}
	}
	maps.DeleteFunc(s.Displaced, func(p string, f mini.File) bool {
		return !f.Exists() || !f.Equal(s.Index[p]) && !f.Equal(s.Head()[p]) || hasChange(work[p], f, base[p])
	})
	for _, p := range slices.Sorted(maps.Keys(s.Under)) {
		_, changed := work[p]
		_, committed := s.Head()[p]
		if _, staged := s.Index[p]; s.Displaced[p].Exists() || !changed && (staged || committed) && !slices.Contains(s.Intended, p) {
			s.Stranded = append(s.Stranded, p)
		}
	}
	for _, files := range append(s.overlays(), work) {
		for p, f := range files {
			if !f.Exists() && len(s.Under) > 0 {
				s.Under[p], s.Removed = base[p], append(s.Removed, p)
			}
		}
	}
}

func (s *State) overlays() []mini.Files {
	all := []mini.Files{s.Index}
	for _, c := range s.Commits {
		all = append(all, c.Files)
	}
	return all
}

// changedSince returns the paths of under that base has otherwise, sorted. A new file's path has also changed
// if another commit has put a file above it or under it, since git would take that out of its way.
func changedSince(under, base mini.Files) (paths []string) {
	others := base.Over(under).With()
	dirs := others.Dirs()
	for _, p := range slices.Sorted(maps.Keys(under)) {
		if was := under[p]; !was.Equal(base[p]) || !was.Exists() && (dirs[p] || others.IsAbove(p)) {
			paths = append(paths, p)
		}
	}
	return paths
}

// Outdated returns the stash's paths at which the snapshot has moved on to something that the stash was not made from.
func (s Stash) Outdated(slice *Slice) []string {
	base := maps.Clone(slice.Base)
	for _, overlay := range []mini.Files{slice.Head(), slice.Work} { // a stash need not hold the removal that made room for it
		for p, f := range overlay {
			if _, held := s.Under[p]; !held && !f.Exists() {
				delete(base, p)
			}
		}
	}
	return slices.DeleteFunc(changedSince(s.Under, base), func(p string) bool { return !s.Under[p].Equal(base[p]) && s.Head[p].Equal(base[p]) })
}

// paths returns every path that the state has a version of, some more than once.
func (s *State) paths() (paths []string) {
	all := append(s.overlays(), s.Under, s.Displaced)
	for _, stash := range s.Stashes {
		all = append(all, stash.Head, stash.Index, stash.Work, stash.Untracked, stash.Under)
	}
	for _, files := range all {
		paths = slices.AppendSeq(paths, maps.Keys(files))
	}
	return paths
}

var commitID = regexp.MustCompile(`^[0-9a-f]{40}$`)

// check is for a state from a caller, who may be in a sandbox. Others who are not will make files of its paths and IDs.
func (s *State) check() error {
	for _, p := range append(s.paths(), s.Stranded...) {
		if clean, err := workspace.ParsePath(p); err != nil || string(clean) != p || p == "" || gitrepo.InDotGit(p) {
			return fmt.Errorf("git cannot hold the path %q", p)
		}
	}
	if slices.ContainsFunc(s.Commits, func(c mini.Commit) bool { return !commitID.MatchString(c.ID) || len(c.Parents) > 0 }) ||
		slices.ContainsFunc(s.Stashes, func(s Stash) bool { return !commitID.MatchString(s.ID) }) {
		return errors.New("a commit has no proper ID")
	} else if len(s.message()) > workspace.MaxMessageBytes {
		return fmt.Errorf("the task's commit messages come to more than %d bytes; shorten this one", workspace.MaxMessageBytes)
	}
	return nil
}

func (s *State) message() string {
	var messages []string
	for _, c := range s.Commits {
		messages = append(messages, strings.TrimSpace(strings.ToValidUTF8(c.Message, "\uFFFD")))
	}
	return strings.TrimSpace(strings.Join(messages, "\n\n"))
}

// clone shares the files' bytes and the stashes, which nobody modifies.
func (s *State) clone() State {
	c := *s
	c.Index, c.Intended, c.Commits, c.Stashes = maps.Clone(s.Index), slices.Clone(s.Intended), slices.Clone(s.Commits), slices.Clone(s.Stashes)
	c.Displaced = maps.Clone(s.Displaced)
	for i := range c.Commits {
		c.Commits[i].Files = maps.Clone(c.Commits[i].Files)
	}
	return c
}

// outline is the commits and the stashes without their files.
func (s *State) outline() (o State) {
	for _, c := range s.Commits {
		c.Files = nil
		o.Commits = append(o.Commits, c)
	}
	for _, stash := range s.Stashes {
		o.Stashes = append(o.Stashes, Stash{ID: stash.ID, Message: stash.Message, When: stash.When})
	}
	return o
}
