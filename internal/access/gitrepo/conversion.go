package gitrepo

import (
	"bytes"
	"errors"

	"github.com/go-git/go-git/v5/plumbing"
)

// A Conversion is what git does to a blob, short of a filter, on the way to a work tree.
type Conversion struct {
	CRLF       bool // lines end in CRLF
	OnlyIfText bool // but not if the blob looks binary
	Ident      bool // $Id$ gains the blob's hash
}

// largestConverted bounds the blobs that are read into memory to be converted.
const largestConverted = 16 << 20

// ChecksOutAs reports whether git is sure to turn one blob into the bytes of another. It says no for a blob that
// is not in the form that git add leaves, or is very large.
func (r *Repo) ChecksOutAs(blob Hash, c Conversion, want Hash) (bool, error) {
	if c == (Conversion{}) {
		return false, nil
	}
	size, err := r.Size(blob)
	if errors.Is(err, plumbing.ErrObjectNotFound) { // in a partial clone
		return false, nil
	} else if err != nil || size > largestConverted {
		return false, err
	}
	data, err := r.ReadBlob(blob, size)
	if err != nil || c.Ident && bytes.Contains(data, []byte("$Id:")) || c.CRLF && bytes.ContainsRune(data, '\r') {
		return false, err
	}
	if c.Ident {
		data = bytes.ReplaceAll(data, []byte("$Id$"), []byte("$Id: "+blob.String()+" $"))
	}
	if c.OnlyIfText && bytes.ContainsFunc(data, mayLookBinary) {
		return false, nil
	} else if c.CRLF {
		data = bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n"))
	}
	return plumbing.ComputeHash(plumbing.BlobObject, data) == want, nil
}

func mayLookBinary(c rune) bool {
	return c == 0x7f || c < ' ' && c != '\n' && c != '\t' && c != '\f' && c != '\b' && c != 0x1b
}
