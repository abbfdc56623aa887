package transfer

import (
	"bytes"
	"io"
	"path"
	"regexp"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
)

// An import from disk takes a file as git has converted it for the work tree: with CRLF, or with $Id$ filled in.
// To git that is still the branch's file, so a snapshot must not commit it as a change.

// largestConverted bounds the files that are read again to find that out.
const largestConverted = 16 << 20

var filledID = regexp.MustCompile(`\$Id:[^$\n]*\$`)

// storedAs returns the branch's blob if a file of a snapshot is only that, converted. Otherwise it returns the file's own.
func (r *replay) storedAs(file object.TreeEntry, size uint64, content *api.Content) (gitrepo.Hash, error) {
	if r.replaced == nil || file.Mode == filemode.Symlink || size > largestConverted || !r.repo.HasWorkTree() {
		return file.Hash, nil
	}
	var own object.TreeEntry
	err := r.edit(func() (err error) { own, err = r.replaced.InTheWay(file.Name); return err })
	if err != nil || own.Name != file.Name || !own.Mode.IsFile() || own.Hash == file.Hash {
		return file.Hash, err
	}
	data := content.GetData()
	if len(content.GetChunks()) > 0 {
		if data, err = r.readBlob(file.Hash, int64(size)); err != nil {
			return file.Hash, err
		}
	}
	if !mayBeConverted(data, own.Hash) {
		return file.Hash, nil
	}
	if may, err := r.mayAskGit(file.Name); err != nil || !may || r.repo.WouldStore(file.Name, data) != own.Hash {
		return file.Hash, err
	}
	return own.Hash, nil
}

// mayAskGit is false if git would run a filter, or go by attributes that this snapshot changes.
// A snapshot that is only compared with the branch's place goes by the attributes of that time.
func (r *replay) mayAskGit(name string) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if filtered, err := r.has(name, "filter"); filtered || err != nil {
		return false, err
	}
	for dir := name; dir != "." && r.mayDiffer == nil; {
		dir = path.Dir(dir)
		file := path.Join(dir, ".gitattributes")
		before, err := r.attributesAt(file)
		if err != nil || !r.came.hasLeftOut(file) && before != r.attributes[file] && before != strings.ReplaceAll(r.attributes[file], "\r\n", "\n") {
			return false, err
		}
	}
	return true, nil
}

// mayBeConverted spares a call of git for each file that has really changed.
func mayBeConverted(data []byte, blob gitrepo.Hash) bool {
	for _, text := range [][]byte{data, bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n"))} {
		for _, text := range [][]byte{text, filledID.ReplaceAllLiteral(text, []byte("$Id$"))} {
			if len(text) < len(data) && plumbing.ComputeHash(plumbing.BlobObject, text) == blob {
				return true
			}
		}
	}
	return false
}

func (r *replay) readBlob(blob gitrepo.Hash, size int64) ([]byte, error) {
	from, err := r.repo.OpenBlob(blob, size)
	if err != nil {
		return nil, err
	}
	defer from.Close()
	return io.ReadAll(from)
}
