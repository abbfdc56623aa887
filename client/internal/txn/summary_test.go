package txn

import (
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

func TestDroppingEveryPathClearsASummary(t *testing.T) {
	walked := func(p workspace.Path, more workspace.More) workspace.Conflict {
		return workspace.Conflict{Path: p, Why: workspace.Walked, Via: "d", More: more}
	}
	// The second comes of a page that ended before the summary's paths, which the next page then listed in full.
	for _, last := range []workspace.More{workspace.MoreReasons, ""} {
		d := New(1)
		d.applyToConflicts(Edit{Open: []workspace.Conflict{walked("d/a", ""), walked("d/a", workspace.MorePaths), walked("d/b", last)}})
		for _, p := range []workspace.Path{"d/a", "d/b"} {
			e, err := d.Drop(p)
			if d.applyToConflicts(e); err != nil || d.InConflict() != (p == "d/a") {
				t.Errorf("with %q, dropping %s left %v, %v", last, p, d.Conflicts(), err)
			}
		}
	}
}
