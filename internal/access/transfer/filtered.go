package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path"
	"path/filepath"
	"unicode/utf8"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/ignore"
	"github.com/kestrel-works/mews/workspace"
)

// An export runs no filter, and an import from disk takes files as a filter has left them. To commit those
// bytes would put a secret in git unencrypted, or a large file in place of its pointer.
// Overwrite does not lift that, since it is given for other reasons, such as a branch that has moved.

var errFiltered = errors.New("its .gitattributes gives it a filter, such as LFS or git-crypt, or a working-tree-encoding, and mews converts nothing; " +
	"commit it with git, or to export it as it is, give it -filter -working-tree-encoding in git's info/attributes, and then give --overwrite")

// isFilterOutput knows what LFS and git-crypt store by how it starts.
func isFilterOutput(data []byte) bool {
	return bytes.HasPrefix(data, []byte("version https://git-lfs.github.com/spec/")) || bytes.HasPrefix(data, []byte("\x00GITCRYPT\x00"))
}

// isPlainUTF8 reports whether data is in the form in which git stores a file that has another encoding in the work tree.
// UTF-16 has zero bytes, and ISO 2022 has escapes.
func isPlainUTF8(file object.TreeEntry, data []byte) bool {
	if len(data) == 0 { // the data of a large file is not at hand
		return file.Hash == plumbing.ComputeHash(plumbing.BlobObject, nil)
	}
	return utf8.Valid(data) && !bytes.ContainsAny(data, "\x00\x1b")
}

// wouldSkipFilter reports whether a file needs a filter, and may not be in the form that git stores. It is in that form
// if its data says so, or the branch has those very bytes there or in another filtered file. It needs r.mu held.
func (r *replay) wouldSkipFilter(file object.TreeEntry, data []byte) (bool, error) {
	if file.Mode == filemode.Symlink || isFilterOutput(data) {
		return false, nil
	}
	attribute := "filter"
	filtered, err := r.has(file.Name, attribute)
	if err == nil && !filtered && !isPlainUTF8(file, data) {
		attribute = "working-tree-encoding"
		filtered, err = r.has(file.Name, attribute)
	}
	if err != nil || !filtered {
		return false, err
	}
	own, err := cmp.Or(r.replaced, r.tree).InTheWay(file.Name)
	isThere := own.Name == file.Name && own.Mode.IsFile()
	if err != nil || isThere && own.Hash == file.Hash {
		return false, err
	} else if err := r.findStored(attribute); err != nil || r.stored[attribute][file.Hash] {
		return false, err
	} else if isThere {
		return true, r.tree.Set(own.Name, own.Mode, own.Hash)
	}
	return true, nil
}

// has reports whether a file has an attribute. It asks git too, which alone knows every rule that held for the files on disk, but none that this export brings.
func (r *replay) has(name, attribute string) (bool, error) {
	filters, err := r.filtersIn(path.Dir(name))
	if err != nil || filters.before.With(r.localAttributes, "").Match(name, attribute) || filters.after.With(r.localAttributes, "").Match(name, attribute) {
		return err == nil, err
	}
	return r.onDisk.Has(name, attribute)
}

// findStored lists, once, the blobs of the branch's files that have an attribute.
func (r *replay) findStored(attribute string) error {
	if r.stored[attribute] != nil {
		return nil
	}
	r.stored[attribute] = map[gitrepo.Hash]bool{}
	return r.repo.Compare([]gitrepo.Hash{r.baseTree}, func(t []gitrepo.Hash) bool { return t[0].IsZero() }, func(p string, e []object.TreeEntry) error {
		filtered, err := r.has(p, attribute)
		if filtered {
			r.stored[attribute][e[0].Hash] = true
		}
		return err
	})
}

// addAttributes takes in a change that this export is about to make, if it is to a file of attributes. That must come before any put of the same commit.
func (r *replay) addAttributes(tx *client.Txn, p workspace.Path, kind workspace.Kind) (err error) {
	if p.Name() != ".gitattributes" {
		return nil
	}
	var text []byte
	if kind == workspace.File {
		text, err = tx.ReadFile(string(p))
	}
	r.attributes[r.nameOf(p)] = string(text)
	clear(r.filters)
	return err
}

// dirFilters are those in force in a directory, as the branch has them and as this export leaves them. Either counts.
type dirFilters struct{ before, after ignore.Filters }

// filtersIn reads the attribute files from the top down to dir.
func (r *replay) filtersIn(dir string) (f dirFilters, err error) {
	if f, known := r.filters[dir]; known {
		return f, nil
	}
	base := ""
	if dir == "." {
		local, _ := os.ReadFile(filepath.Join(r.repo.Dir, "info", "attributes")) // most repositories have none
		r.filters, r.localAttributes, r.base = map[string]dirFilters{}, string(local), r.objects.Edit(r.baseTree)
		f.before = ignore.Filters{IgnoreCase: r.repo.IgnoresCase()}.With(gitrepo.SystemAttributes(), "").With(r.repo.UserAttributes(), "")
		f.after = f.before
	} else if f, err = r.filtersIn(path.Dir(dir)); err != nil {
		return f, err
	} else {
		base = dir + "/"
	}
	name := base + ".gitattributes"
	before, err := r.attributesAt(r.base, name)
	if err != nil {
		return f, err
	}
	after, changed := r.attributes[name]
	if isSnapshot := r.replaced != nil; !changed && (!isSnapshot || r.came.hasLeftOut(name)) {
		after = before
	}
	f = dirFilters{f.before.With(before, base), f.after.With(after, base)}
	r.filters[dir] = f
	return f, nil
}

func (r *replay) attributesAt(tree *gitrepo.Tree, name string) (string, error) {
	e, err := tree.InTheWay(name)
	if err != nil || e.Name != name || !e.Mode.IsFile() || e.Mode == filemode.Symlink {
		return "", err
	}
	size, err := r.repo.Size(e.Hash)
	if err != nil {
		return "", err
	}
	text, err := r.repo.ReadBlob(e.Hash, size)
	return string(text), err
}
