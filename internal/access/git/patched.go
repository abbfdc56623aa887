package git

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/repo"
)

// addPatched gives a slice the ignored files that a patch names. They are local to the mount, and git patches them like any other.
func (s *session) addPatched(slice *repo.Slice) {
	work := slice.Base.With(slice.Work)
	for _, spec := range s.request.Pathspecs {
		name := filepath.Join(s.Top, spec.Path)
		if work[spec.Path].Exists() || isUnderFile(work, spec.Path) || strings.Contains("/"+spec.Path+"/", "/.git/") {
			continue
		} else if info, err := os.Lstat(name); err != nil || info.IsDir() || info.Size() > mini.MaxFile {
			continue
		}
		if f, err := mini.ReadFile(name); err == nil { // or else git says that it is missing
			if slice.Work == nil {
				slice.Work = mini.Files{}
			}
			slice.Work[spec.Path] = f
		}
	}
}
