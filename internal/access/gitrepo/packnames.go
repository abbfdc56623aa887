package gitrepo

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/go-git/go-billy/v5"
)

// packNames shows go-git the packs that "git maintenance" calls loose-HASH as pack-HASH, which is the only name that it looks for.
type packNames struct{ billy.Filesystem }

const (
	packDir     = "objects/pack"
	usualPrefix = "pack-"
	loosePrefix = "loose-"
)

func (p packNames) ReadDir(dir string) ([]fs.FileInfo, error) {
	files, err := p.Filesystem.ReadDir(dir)
	if dir != packDir {
		return files, err
	}
	has := func(name string) bool {
		return slices.ContainsFunc(files, func(f fs.FileInfo) bool { return f.Name() == name })
	}
	for _, f := range files {
		rest, isLoose := strings.CutPrefix(f.Name(), loosePrefix)
		if hash, isPack := strings.CutSuffix(rest, ".pack"); isLoose && isPack && has(loosePrefix+hash+".idx") && !has(usualPrefix+rest) {
			files = append(files, renamed{f, usualPrefix + rest})
		}
	}
	return files, err
}

func (p packNames) Open(name string) (billy.File, error) {
	f, err := p.Filesystem.Open(name)
	if rest, ok := strings.CutPrefix(name, path.Join(packDir, usualPrefix)); ok && errors.Is(err, fs.ErrNotExist) {
		return p.Filesystem.Open(path.Join(packDir, loosePrefix+rest))
	}
	return f, err
}

// Chroot is how go-git reaches a repository from which this one borrows objects.
func (p packNames) Chroot(dir string) (billy.Filesystem, error) {
	under, err := p.Filesystem.Chroot(dir)
	return packNames{under}, err
}

type renamed struct {
	fs.FileInfo
	name string
}

func (r renamed) Name() string { return r.name }
