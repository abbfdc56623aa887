// Package gitrepo reads a git repository and adds to it, in ways that are safe beside
// git itself and across a crash. It knows nothing of clusters.
//
// go-git supplies the formats, and reads. It neither syncs what it writes nor takes git's
// locks, so object.go and branch.go do the writing. A [Tree] is edited in place, at the
// cost of the directories that change.
package gitrepo

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/go-git/go-billy/v5/osfs"
	"github.com/go-git/go-git/v5/config"
	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/cache"
	"github.com/go-git/go-git/v5/plumbing/format/index"
	"github.com/go-git/go-git/v5/storage/filesystem"
	"github.com/go-git/go-git/v5/storage/filesystem/dotgit"
)

// A Hash names an object. The zero value names none.
type Hash = plumbing.Hash

// ErrNoRepo is what [Open] says of a directory that is not the top of a repository.
var ErrNoRepo = errors.New("not the top of a git repository")

// A Repo is a repository, bare or seen from one of its work trees. It is safe for concurrent use.
type Repo struct {
	// Dir holds the objects and branches, which all work trees share.
	Dir string

	own      string // holds this work tree's HEAD and index
	workTree string // empty if there is none

	mu    sync.Mutex // go-git's storage is for one goroutine at a time
	store *filesystem.Storage
}

// Open opens the repository whose top is dir. It does not look in the directories above.
func Open(dir string) (*Repo, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	r := &Repo{own: dir}
	if dot := filepath.Join(dir, ".git"); exists(dot) {
		r.workTree, r.own = dir, follow(dot, "gitdir: ", dot)
	}
	r.Dir = follow(filepath.Join(r.own, "commondir"), "", r.own)
	if !exists(filepath.Join(r.own, "HEAD")) || !exists(filepath.Join(r.Dir, "objects")) {
		return nil, fmt.Errorf("%s is %w", dir, ErrNoRepo)
	}
	r.store = r.newStore()
	return r, nil
}

// OpenOrCreate makes a repository if dir is missing or empty: a bare one, if its name ends in ".git".
func OpenOrCreate(dir string) (*Repo, error) {
	if names, err := os.ReadDir(dir); errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 || isUnfinished(dir) {
		if err := create(dir); err != nil {
			return nil, err
		}
	}
	r, err := Open(dir)
	if err != nil {
		return nil, err
	}
	return r, r.checkFormat()
}

// unfinished is in a directory from before a repository is begun there until all of that is on disk.
const unfinished = ".mews-making-a-repository"

// isUnfinished takes only an empty directory for that mark. Anything else of its name is a file that somebody has committed.
func isUnfinished(dir string) bool {
	name := filepath.Join(dir, unfinished)
	info, err := os.Lstat(name)
	if err != nil || !info.IsDir() {
		return false
	}
	names, err := os.ReadDir(name)
	return err == nil && len(names) == 0
}

// create adds whatever an empty repository lacks, and so also finishes one that a crash has cut short.
func create(dir string) error {
	marker, gitDir, bare := filepath.Join(dir, unfinished), filepath.Join(dir, ".git"), filepath.Ext(filepath.Clean(dir)) == ".git"
	if bare {
		gitDir = dir
	}
	err := cmp.Or(os.MkdirAll(marker, 0o777), syncDir(dir))
	for _, name := range []string{"objects/info", "objects/pack", "refs/heads", "refs/tags"} {
		if err == nil {
			err = os.MkdirAll(filepath.Join(gitDir, name), 0o777)
		}
	}
	for name, text := range map[string]string{"config": fmt.Sprintf("[core]\n\tbare = %t\n", bare), "HEAD": "ref: refs/heads/main\n"} {
		if name = filepath.Join(gitDir, name); err == nil && line(name) == "" {
			err = writeSynced(name, []byte(text))
		}
	}
	if err != nil {
		return err
	} else if err := SyncAll(dir); err != nil {
		return err
	}
	return cmp.Or(os.Remove(marker), syncDir(dir))
}

// SyncAll returns once all that has been written to the file system that dir is in is on disk. It is a variable so that a test can watch it.
var SyncAll = func(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(syncFileSystem(f), f.Close())
}

// IsSparse reports whether the work tree is meant to have only some of the files.
func (r *Repo) IsSparse() bool {
	for _, name := range []string{filepath.Join(r.own, "config.worktree"), filepath.Join(r.Dir, "config")} {
		text, _ := os.ReadFile(name)
		if c, err := config.ReadConfig(bytes.NewReader(text)); err == nil && c.Raw.Section("core").HasOption("sparseCheckout") {
			if c.Raw.Section("core").Option("sparseCheckout") != "false" {
				return true
			}
			break
		}
	}
	entries, _ := r.indexEntries() // Tracked reports a failure
	return slices.ContainsFunc(entries, func(e *index.Entry) bool { return e.SkipWorktree })
}

// HasWorkTree reports whether the repository was opened by way of a work tree.
func (r *Repo) HasWorkTree() bool { return r.workTree != "" }

// FormerHeads returns the commits that this work tree's HEAD has lately been at, and the repository still has.
func (r *Repo) FormerHeads() (commits []Hash) {
	const most = 1000
	text, _ := os.ReadFile(filepath.Join(r.own, "logs", "HEAD")) // git may keep no such log
	lines := slices.Collect(strings.Lines(string(text)))
	for _, line := range lines[max(len(lines)-most, 0):] {
		was, _, _ := strings.Cut(line, " ")
		if commit := plumbing.NewHash(was); !slices.Contains(commits, commit) && r.Has(commit) {
			commits = append(commits, commit)
		}
	}
	return commits
}

// IsBare reports whether it has no work tree at all, whichever way it was opened.
func (r *Repo) IsBare() bool {
	if r.HasWorkTree() {
		return false
	}
	config, err := r.newStore().Config()
	linked, _ := os.ReadDir(filepath.Join(r.Dir, "worktrees")) // most repositories have none
	return err == nil && config.Core.IsBare && len(linked) == 0
}

// checkFormat refuses a repository whose objects or branches are kept in a way that go-git does not know.
func (r *Repo) checkFormat() error {
	config, err := r.newStore().Config()
	if err != nil {
		return err
	}
	for key, known := range map[string]string{"objectFormat": "sha1", "refStorage": "files"} {
		if value := config.Raw.Section("extensions").Option(key); value != "" && value != known {
			return fmt.Errorf("%s has extensions.%s = %s, and mews knows only %s", r.Dir, key, value, known)
		}
	}
	return nil
}

func (r *Repo) newStore() *filesystem.Storage {
	files := dotgit.NewRepositoryFilesystem(osfs.New(r.own), packNames{osfs.New(r.Dir)})
	return filesystem.NewStorageWithOptions(files, cache.NewObjectLRUDefault(),
		filesystem.Options{LargeObjectThreshold: largeBytes, AlternatesFS: packNames{osfs.New("/")}})
}

// Tracked returns the paths in the work tree's index, sorted.
func (r *Repo) Tracked() ([]string, error) {
	entries, err := r.indexEntries()
	paths := make([]string, len(entries))
	for i, e := range entries {
		paths[i] = e.Name
	}
	slices.Sort(paths)
	return paths, err
}

func (r *Repo) indexEntries() ([]*index.Entry, error) {
	f, err := os.Open(filepath.Join(r.own, "index"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	var idx index.Index
	if err := index.NewDecoder(f).Decode(&idx); err != nil {
		return nil, fmt.Errorf("read %s: %w", f.Name(), err)
	}
	return idx.Entries, nil
}

// follow returns the path that a file names after prefix, or otherwise if there is no such file.
func follow(file, prefix, otherwise string) string {
	switch target, ok := strings.CutPrefix(line(file), prefix); {
	case !ok || target == "":
		return otherwise
	case filepath.IsAbs(target):
		return filepath.Clean(target)
	default:
		return filepath.Join(filepath.Dir(file), target)
	}
}

// line is what one of git's one-line files holds, and empty if there is none.
func line(file string) string {
	text, _ := os.ReadFile(file)
	return strings.TrimSpace(string(text))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
