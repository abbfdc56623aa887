package git

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/repo"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// carryBack does in the mount what git has done in the miniature. Files are written through the
// mount, as any program writes them, so a sandbox or a conflict stops them as it would any other.
func (s *session) carryBack(m *miniature) error {
	state, err := m.state()
	if err != nil {
		return err
	}
	work, err := m.WorkTree()
	if err != nil {
		return err
	}
	edits := work.Over(m.work)
	if err := s.verify(m.work, edits); err != nil {
		return err
	} else if err := s.checkOutdated(m, edits); err != nil {
		return err
	}
	if len(state.Stashes) > len(m.slice.Stashes) {
		state.Stashes[0].RestOnSources(m.slice.Base, work)
	}
	state.Displaced, state.Popped = s.displaced(m, &state, work), s.Name == "stash" && s.operand(0) == "pop"
	state.Note(m.slice.Base, work.Over(m.slice.Base))
	for _, f := range state.Under {
		if repo.IsStandIn(f) {
			return unchanged("git in a mews mount does that only to files that are named one by one")
		}
	}
	if err := state.Check(); err != nil {
		return unchanged(err.Error())
	}
	write := func() error { return s.write(m, edits, state.Index) }
	if s.Name == "mv" {
		write = func() error { return s.rename(m, state.Index) }
	}
	steps := []func() error{write, func() error { return repo.Save(s.Dir, state) }}
	if len(state.Stashes) > len(m.slice.Stashes) { // work must never be in neither place
		slices.Reverse(steps)
	}
	if err = steps[0](); err == nil {
		err = steps[1]()
	}
	if errors.Is(err, syscall.EBUSY) {
		return fmt.Errorf(`%w: somebody else has changed it, and git may not write over what you have not seen; see "mews check"`, err)
	}
	return err
}

// checkOutdated refuses to write one of [repo.Slice.Outdated]. The snapshot's own version of a path undoes nothing, and nor does a move.
func (s *session) checkOutdated(m *miniature, edits mini.Files) error {
	for _, p := range slices.Sorted(maps.Keys(edits)) {
		if f := edits[p]; s.Name != "mv" && !f.Equal(m.slice.Base[p]) && slices.ContainsFunc(m.slice.Outdated, f.Equal) {
			return unchanged(fmt.Sprintf(`%s resembles a file that you removed and another commit has changed, and its older version could undo that change. `+
				`Commit it to keep your edit, or if you mean to take that back, use "git show REV:path > path"`, p))
		}
	}
	return nil
}

// displaced adds to [repo.State.Displaced] what this command has left out of the work tree.
func (s *session) displaced(m *miniature, state *repo.State, work mini.Files) mini.Files {
	files := m.slice.Displaced.With()
	for p, f := range state.Head() {
		if s.takesFiles() && !work[p].Equal(m.work[p]) {
			files[p] = f
		}
	}
	for p, f := range state.Index {
		if s.has("--chmod") && work[p].Exists() && work[p].Mode != f.Mode {
			files[p] = f
		}
	}
	return files
}

// A differsError names a file that is not as it was in the slice.
type differsError string

func (p differsError) Error() string {
	return "nothing was changed: " + string(p) + " is being written, or something that git does not track is in its way"
}

// verify reads through the mount each file that is to be replaced. From then on the transaction
// relies on it, so what git decided to do cannot land on any other version than the one it saw.
func (s *session) verify(before, edits mini.Files) error {
	links, err := s.readLinks(before, edits)
	if err != nil {
		return err
	}
	for p, f := range edits {
		if f.IsLarge() && s.Name != "mv" {
			return tooLarge(p)
		} else if before.IsAbove(p) { // which is to be replaced too
			continue
		}
		for dir := path.Dir(p); dir != "."; dir = path.Dir(dir) {
			if info, err := os.Lstat(filepath.Join(s.Top, dir)); err == nil && !info.IsDir() {
				return differsError(dir)
			}
		}
		if link, ok := links[p]; ok && link.Equal(before[p]) {
			continue
		} else if same, err := holds(filepath.Join(s.Top, p), before[p]); err != nil {
			return err
		} else if !same {
			return differsError(p)
		}
	}
	return nil
}

// readLinks asks the transaction for the links that are to be replaced, since the mount will not read one that leads out of the tree.
func (s *session) readLinks(before, edits mini.Files) (mini.Files, error) {
	request, links := repo.Request{Extent: repo.Named}, mini.Files{}
	for p := range edits {
		if before[p].Mode != filemode.Symlink {
			continue
		} else if info, err := os.Lstat(filepath.Join(s.Top, p)); err == nil && info.Mode()&fs.ModeSymlink != 0 {
			request.Beside = append(request.Beside, repo.Pathspec{Path: p})
		}
	}
	if len(request.Beside) == 0 {
		return nil, nil
	}
	slice, err := repo.Load(s.Dir, request)
	if err != nil {
		return nil, err
	}
	work := slice.Base.With(slice.Work)
	for _, spec := range request.Beside {
		links[spec.Path] = work[spec.Path]
	}
	return links, nil
}

func holds(name string, want mini.File) (bool, error) {
	info, err := os.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && info.IsDir():
		return !want.Exists(), nil
	case err != nil:
		return false, err
	case info.Size() > mini.MaxFile:
		return want.IsLarge(), nil
	}
	f, err := mini.ReadFile(name)
	return f.Equal(want), err
}

func (s *session) write(m *miniature, edits, index mini.Files) error {
	dirs := slices.Clone(m.slice.Dirs)
	for p, f := range edits {
		if was := m.work[p]; was.Exists() && (!f.Exists() || was.Mode == filemode.Symlink || f.Mode == filemode.Symlink) {
			if err := os.Remove(filepath.Join(s.Top, p)); err != nil {
				return err
			}
			dirs = append(dirs, path.Dir(p))
		}
	}
	s.prune(m, dirs)
	files, rules := edits.With(), mini.Files{}
	if len(files) == 0 {
		return nil
	}
	histories, err := s.findHistories(files)
	if err == nil {
		err = repo.Track(s.Top, slices.Collect(maps.Keys(index.With())))
	}
	for p, f := range files {
		if name := path.Base(p); name == ".gitignore" || name == ".mewsignore" { // first, since they bear on the rest
			rules[p] = f
			delete(files, p)
		}
	}
	for _, files := range []mini.Files{rules, files} {
		if err == nil {
			err = s.writeFiles(files)
		}
	}
	for dir, source := range histories {
		if err == nil {
			err = s.restoreHistory(dir, source)
		}
	}
	return err
}

func (s *session) writeFiles(files mini.Files) error {
	for _, p := range slices.Sorted(maps.Keys(files)) {
		if err := writeFile(filepath.Join(s.Top, p), files[p]); err != nil {
			return err
		}
	}
	return nil
}

// findHistories returns the imported histories that belong in the directories of some files.
func (s *session) findHistories(files mini.Files) (map[string]string, error) {
	isMissing := files.Dirs()
	for dir := range isMissing {
		isMissing[dir] = !isDir(filepath.Join(s.Top, dir))
	}
	return repo.Histories(s.Top, isMissing)
}

func (s *session) restoreHistory(dir, source string) error {
	name := filepath.Join(s.Top, dir, workspace.HistoryName)
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	} else if err := errors.Join(repo.CopyHistory(s.Top, source, f), f.Close()); err != nil {
		return errors.Join(fmt.Errorf("the files of %s are back, but not its imported history: %w", dir, err), os.Remove(name))
	}
	return nil
}

// prune removes those of some directories, and of the ones above them, that git has. As with git, one stays if anything is left in it.
func (s *session) prune(m *miniature, dirs []string) {
	slices.Sort(dirs)
	for _, dir := range slices.Backward(slices.Compact(dirs)) {
		for ; dir != "." && dir != "" && !isDir(filepath.Join(m.Dir, dir)); dir = path.Dir(dir) {
			if syscall.Rmdir(filepath.Join(s.Top, dir)) != nil {
				break
			}
		}
	}
}

func isDir(name string) bool {
	info, err := os.Lstat(name)
	return err == nil && info.IsDir()
}

func writeFile(name string, f mini.File) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	} else if isDir(name) {
		_ = syscall.Rmdir(name) // or the write will say what is wrong
	} else if stat := new(syscall.Stat_t); syscall.Lstat(name, stat) == nil && stat.Nlink > 1 {
		if err := os.Remove(name); err != nil { // as git does, so that its hard links keep what they hold
			return err
		}
	}
	if f.Mode == filemode.Symlink {
		return mount.SymlinkFromTree(string(f.Data), name)
	}
	perm := fs.FileMode(f.Mode).Perm()
	return cmp.Or(os.WriteFile(name, f.Data, perm), os.Chmod(name, perm))
}

// rename does what "git mv" has, by renaming, so that a directory takes along what git does not see in it.
func (s *session) rename(m *miniature, index mini.Files) error {
	isDir := func(dir string) bool { // the slice does not list one that a change to the ignore rules has uncovered
		return slices.Contains(m.slice.Dirs, dir) || slices.ContainsFunc(m.slice.Unignored, func(p string) bool { return strings.HasPrefix(p, dir+"/") })
	}
	var made []move
	for _, mv := range s.moves() {
		if isDir(mv.to) {
			mv.to = mv.into()
		}
		isFile := m.work[mv.from].Exists()
		if _, gone := os.Lstat(filepath.Join(m.Dir, mv.from)); gone == nil || !isFile && !isDir(mv.from) {
			continue
		} else if !m.slice.Base[mv.to].Exists() && m.Git(mini.Command{}, "check-ignore", "--quiet", "--no-index", "./"+mv.to).Run() == nil {
			return staysLocal(mv.to)
		}
		made = append(made, mv)
	}
	// The mount has rules that git does not see, as in a .mewsignore or above the top.
	if err := repo.Track(s.Top, slices.Collect(maps.Keys(index.With()))); err != nil {
		return err
	}
	for _, mv := range made {
		if err := os.Rename(filepath.Join(s.Top, mv.from), filepath.Join(s.Top, mv.to)); err != nil {
			return err
		}
	}
	return nil
}
