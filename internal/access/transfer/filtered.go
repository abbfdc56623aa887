package transfer

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/internal/access/ignore"
)

// An export runs no filter, and an import from disk takes files as a filter has left them. To commit those
// bytes would put a secret in git unencrypted, or a large file in place of its pointer.
// Overwrite does not lift that, since it is given for other reasons, such as a branch that has moved.

var errFiltered = errors.New("the branch's .gitattributes gives it a filter, such as LFS or git-crypt, and mews runs none; " +
	"commit it with git, or to export it as it is, give it -filter in git's info/attributes, and then give --overwrite")

var emptyBlob = plumbing.ComputeHash(plumbing.BlobObject, nil)

// wouldSkipFilter reports whether a file needs a filter, and may not be in the form that git stores. It is in that form
// if the branch has those very bytes there, or had those of the version that it follows. It needs r.mu held.
func (r *replay) wouldSkipFilter(file object.TreeEntry, follows bool) (bool, error) {
	if file.Mode == filemode.Symlink {
		return false, nil
	}
	filters, err := r.filtersIn(path.Dir(file.Name))
	if err != nil || !filters.With(r.localAttributes, "").Match(file.Name) {
		return false, err
	}
	own, err := cmp.Or(r.replaced, r.tree).InTheWay(file.Name)
	if err != nil || own.Name != file.Name || !own.Mode.IsFile() {
		return true, err
	} else if own.Hash == file.Hash || follows && own.Hash != emptyBlob { // filters leave an empty file as it is
		return false, nil
	}
	return true, r.tree.Set(own.Name, own.Mode, own.Hash)
}

// filtersIn goes by the attribute files of the branch, from its top down to dir.
func (r *replay) filtersIn(dir string) (f ignore.Filters, err error) {
	if f, known := r.filters[dir]; known {
		return f, nil
	}
	base := ""
	if dir == "." {
		local, _ := os.ReadFile(filepath.Join(r.repo.Dir, "info", "attributes")) // most repositories have none
		r.filters, r.localAttributes, r.base = map[string]ignore.Filters{}, string(local), r.objects.Edit(r.baseTree)
	} else if f, err = r.filtersIn(path.Dir(dir)); err != nil {
		return f, err
	} else {
		base = dir + "/"
	}
	text, err := r.attributesAt(base + ".gitattributes")
	if err == nil {
		f = f.With(text, base)
		r.filters[dir] = f
	}
	return f, err
}

func (r *replay) attributesAt(name string) (string, error) {
	e, err := r.base.InTheWay(name)
	if err != nil || e.Name != name || !e.Mode.IsFile() || e.Mode == filemode.Symlink {
		return "", err
	}
	size, err := r.repo.Size(e.Hash)
	if err != nil {
		return "", err
	}
	blob, err := r.repo.OpenBlob(e.Hash, size)
	if err != nil {
		return "", err
	}
	defer blob.Close()
	text, err := io.ReadAll(blob)
	return string(text), err
}
