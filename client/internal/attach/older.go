package attach

import (
	"os"
	"path/filepath"

	"github.com/kestrel-works/mews/workspace"
)

// An older version's mount has no socket here. It keeps a directory of its own locked, with a file that names each path that is half written.

func (p Place) older() Place {
	return Place(filepath.Join(filepath.Dir(filepath.Dir(string(p))), "writing", filepath.Base(string(p))))
}

// CheckOlder fails while such a mount is running. If one was killed, it passes what that left half written to taint, until that has taken it.
func (p Place) CheckOlder(taint func(path string) error) (running bool, _ error) {
	dir := string(p.older())
	markers, err := os.ReadDir(dir)
	if err != nil {
		return false, nil //nolint:nilerr // there has been none
	} else if p.older().Claimed() {
		return true, workspace.Errorf(workspace.Invalid, "transaction %s is mounted by an older version of mews; use that version, or end the mount first", filepath.Base(dir))
	}
	for _, marker := range markers {
		if path, _ := os.ReadFile(filepath.Join(dir, marker.Name())); len(path) > 0 { // or else it died before it made the change
			if err := taint(string(path)); err != nil {
				return false, err
			}
		}
	}
	return false, os.RemoveAll(dir)
}
