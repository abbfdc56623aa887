// Package ignore says which files of a local tree to pass over: those that git would, going by
// .gitignore and .git/info/exclude, and those in .mewsignore, which has the same format and the
// last word. A file that git tracks is never passed over.
package ignore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/internal/access/gitrepo"
)

// Rules are those in force in one directory.
type Rules struct {
	dir       string // absolute, and ending in a slash
	git, mews []pattern
	excluded  bool   // the directory is ignored, so nothing in it counts unless it is tracked
	outside   *Rules // see [Rules.IgnoresFromOutside]
	// In an inner repository, git's rules from above every repository, and of those around this one: see [Rules.Repository].
	above, around []pattern

	top     string // of the work tree
	tracked func() ([]string, error)
}

// At returns the rules for a directory, with those that it inherits from a work tree around it.
// If that ignores the directory itself, it is taken to stand alone: somebody has asked for it.
func At(dir string) (*Rules, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, err
	}
	top := dir
	for top != filepath.Dir(top) && !hasGit(top) {
		top = filepath.Dir(top)
	}
	if !hasGit(top) {
		top = dir
	}
	r, err := Rules{}.load(top)
	for name := range strings.FieldsFuncSeq(dir[len(top):], func(r rune) bool { return r == '/' }) {
		if err == nil {
			r, err = r.Enter(name)
		}
	}
	if err == nil && r.excluded {
		return Rules{top: r.top, tracked: r.tracked}.load(dir)
	}
	return r, err
}

// Enter returns the rules for a subdirectory.
func (r *Rules) Enter(name string) (*Rules, error) {
	sub := *r
	sub.excluded = r.match(name, true)
	return sub.load(r.dir + name)
}

// load adds the files in dir. The top of a work tree starts git's rules afresh.
func (r Rules) load(dir string) (_ *Rules, err error) {
	r.dir = strings.TrimSuffix(dir, "/") + "/"
	if hasGit(dir) {
		if repo, err := gitrepo.Open(dir); err == nil { // or else it is only something called .git
			r.top, r.tracked, r.excluded = r.dir, sync.OnceValues(repo.Tracked), false
			if r.git, err = extend(nil, filepath.Join(repo.Dir, "info", "exclude"), r.dir, os.Stat); err != nil {
				return nil, err
			}
		}
	}
	if r.git, err = extend(r.git, r.dir+".gitignore", r.dir, os.Lstat); err != nil {
		return nil, err
	}
	r.mews, err = extend(r.mews, r.dir+".mewsignore", r.dir, os.Lstat)
	return &r, err
}

// extend fails on a file that it cannot read, since that may be what keeps a secret out.
func extend(patterns []pattern, file, base string, stat func(string) (fs.FileInfo, error)) ([]pattern, error) {
	if info, err := stat(file); errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
		return patterns, nil
	}
	text, err := os.ReadFile(file)
	return slices.Concat(patterns, parse(string(text), base)), err
}

func hasGit(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, ".git"))
	return err == nil
}

func (r *Rules) match(name string, isDir bool) bool {
	name = r.dir + name
	fromAbove := judge(r.above, name, isDir, false) && judge(r.around, name, isDir, true)
	return r.excluded || judge(r.mews, name, isDir, judge(r.git, name, isDir, fromAbove))
}

// Ignores reports whether to pass over an entry of the directory, and all that is under it.
func (r *Rules) Ignores(name string, isDir bool) (bool, error) {
	if matched := r.match(name, isDir); !matched || r.tracked == nil {
		return matched, nil
	}
	tracked, err := r.tracked()
	name = r.dir[len(r.top):] + name
	_, found := slices.BinarySearch(tracked, name)
	if i, _ := slices.BinarySearch(tracked, name+"/"); isDir && i < len(tracked) {
		found = found || strings.HasPrefix(tracked[i], name+"/")
	}
	return !found, err
}
