package git

import (
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/repo"
)

// addPatched gives a slice what the mount has at the paths that a patch names, and the transaction did not tell of.
// That is an ignored file, which git patches like any other, or a file or a link on the way, which makes git refuse.
func (s *session) addPatched(slice *repo.Slice) {
	work := slice.Base.With(slice.Work)
	for _, spec := range s.request.Pathspecs {
		if p := s.firstFile(spec.Path); p != "" && !work[p].Exists() && !work.IsAbove(p) {
			if f, err := mini.ReadFile(filepath.Join(s.Top, p)); err == nil { // or else git says that it is missing
				slice.Work[p] = f
			}
		}
	}
}

// firstFile is the first part of a path that is not a directory, if a miniature can hold that.
func (s *session) firstFile(whole string) (p string) {
	for name := range strings.SplitSeq(whole, "/") {
		p = path.Join(p, name)
		if info, err := os.Lstat(filepath.Join(s.Top, p)); err != nil || name == ".git" || info.Size() > mini.MaxFile {
			break
		} else if !info.IsDir() {
			return p
		}
	}
	return ""
}
