// Package mini builds miniatures: throwaway git repositories that hold only the few paths and commits
// that one command is about. The real git runs there, so what it prints and does is exactly git's,
// at a cost that does not grow with the tree.
//
// A miniature's commits have other trees than the ones they stand for, and so other hashes. Each is
// therefore installed as the replacement (see git-replace) of the ID that the user knows it by.
package mini

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/go-git/go-git/v5/plumbing/filemode"
)

// A File is a regular file or a symbolic link. The zero File stands for one that is absent.
type File struct {
	Mode filemode.FileMode
	Data []byte
}

// Exists reports whether f is more than an absence.
func (f File) Exists() bool { return f.Mode != filemode.Empty }

// Equal reports whether git would see no difference.
func (f File) Equal(g File) bool { return f.Mode == g.Mode && bytes.Equal(f.Data, g.Data) }

// MaxFile is the size of the largest file that is copied into a miniature.
const MaxFile = 16 << 20

const largeMark = "\x00mews: a large file, with the hash "

// Large stands in for a file of over [MaxFile] bytes. Git takes it for binary, and can tell its versions apart.
func Large(mode filemode.FileMode, hash []byte) File {
	return File{mode, fmt.Appendf(nil, "%s%x", largeMark, hash)}
}

// IsLarge reports whether f is only a stand-in.
func (f File) IsLarge() bool { return bytes.HasPrefix(f.Data, []byte(largeMark)) }

// Files are by their paths from the top of the repository.
type Files map[string]File

// With returns the files that exist once each overlay has been laid over fs in turn.
func (fs Files) With(overlays ...Files) Files {
	result := make(Files, len(fs))
	for _, layer := range append([]Files{fs}, overlays...) {
		for path, f := range layer {
			if result[path] = f; !f.Exists() {
				delete(result, path)
			}
		}
	}
	return result
}

// Over returns the overlay that turns base into fs.
func (fs Files) Over(base Files) Files {
	overlay := Files{}
	for _, layer := range []Files{base, fs} {
		for path := range layer {
			if !fs[path].Equal(base[path]) {
				overlay[path] = fs[path]
			}
		}
	}
	return overlay
}

// Dirs returns the directories that the files are in, at any depth.
func (fs Files) Dirs() map[string]bool {
	dirs := map[string]bool{}
	for p := range fs {
		for dir := filepath.Dir(p); dir != "." && !dirs[dir]; dir = filepath.Dir(dir) {
			dirs[dir] = true
		}
	}
	return dirs
}

// IsAbove reports whether one of the files is where a path needs a directory.
func (fs Files) IsAbove(p string) bool {
	for dir := filepath.Dir(p); dir != "."; dir = filepath.Dir(dir) {
		if fs[dir].Exists() {
			return true
		}
	}
	return false
}

// A Signature says who made a commit, and when.
type Signature struct {
	Name, Email string
	When        time.Time
}

// A Commit is one of a miniature's.
type Commit struct {
	ID                string // that git is to show for it; if empty, its own hash
	Parents           []string
	Author, Committer Signature
	Message           string
	Files             Files
}

// Branch is the only one that a miniature has.
const Branch = "refs/heads/main"

// A Repo is a miniature. It is not safe for concurrent use.
type Repo struct {
	Dir        string // its work tree
	UserConfig bool   // git is to read the user's configuration after all: see [Repo.Git]
	objects    objects
	work       Files // as it was set
}

// The tree holds a file's bytes as they are, so no attribute may convert them. And a miniature is not
// worth syncing, or watching for changes: a file is known to be unchanged by its time, which is long past.
const (
	attributes = "* -text -eol -ident -filter -working-tree-encoding\n"
	config     = `[core]
	repositoryformatversion = 0
	filemode = true
	logallrefupdates = true
	checkstat = minimal
	trustctime = false
	fsync = none
	abbrev = 7
	excludesfile = /dev/null
	attributesfile = /dev/null
[gc]
	auto = 0
[maintenance]
	auto = false
[log]
	excludedecoration = refs/replace/
`
)

// makeTemp prefers memory, in which a miniature takes half the time, if there is plenty. A sandbox may allow only one of the two.
func makeTemp() (dir string, err error) {
	const memory, plenty = "/dev/shm", 1 << 30
	places, room := []string{os.TempDir(), memory}, syscall.Statfs_t{}
	if syscall.Statfs(memory, &room) == nil && room.Bavail*uint64(room.Bsize) >= plenty {
		slices.Reverse(places)
	}
	for _, place := range places {
		if dir, err = os.MkdirTemp(place, "mews-git-"); err == nil {
			return dir, nil
		}
	}
	return "", fmt.Errorf("git in a mount needs a temporary directory; set TMPDIR to one that may be written: %w", err)
}

// New makes an empty miniature.
func New() (*Repo, error) {
	dir, err := makeTemp()
	if err != nil {
		return nil, err
	}
	r := &Repo{Dir: dir}
	if real, err := filepath.EvalSymlinks(dir); err == nil {
		r.Dir = real // as git will spell it
	}
	r.objects = newObjects(r.Path("objects"))
	if err := errors.Join(os.MkdirAll(r.Path("objects"), 0o700), os.Mkdir(r.Path("refs"), 0o700),
		r.Write("HEAD", "ref: "+Branch+"\n"), r.Write("config", config), r.Write("info/attributes", attributes)); err != nil {
		r.Remove()
		return nil, err
	}
	return r, nil
}

// Remove deletes the miniature.
func (r *Repo) Remove() { _ = os.RemoveAll(r.Dir) }

// Path is where a file of the git directory is.
func (r *Repo) Path(name string) string { return filepath.Join(r.Dir, ".git", name) }

// Write sets a file of the git directory.
func (r *Repo) Write(name, text string) error { return writeFile(r.Path(name), []byte(text), 0o600) }

// SetRef points a reference, such as [Branch], at a commit.
func (r *Repo) SetRef(name, id string) error { return r.Write(name, id+"\n") }

// Ref returns the commit that a reference points at, or "".
func (r *Repo) Ref(name string) string {
	id, _ := os.ReadFile(r.Path(name))
	return string(bytes.TrimSpace(id))
}

func writeFile(name string, data []byte, perm os.FileMode) error {
	err := os.WriteFile(name, data, perm)
	if errors.Is(err, os.ErrNotExist) {
		err = errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, data, perm))
	}
	return err
}
