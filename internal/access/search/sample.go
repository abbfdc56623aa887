package search

import (
	"cmp"
	"errors"
	"path"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A sample is a few files in which a search finds nothing, and which are shown all the same. A ripgrep that is given
// no path fails if it has not searched a single file, and says so, which would turn "no match" into an error.
//
// They are of several sorts, since ripgrep may pass some over. Which they are is not relied on.
type sample struct {
	query client.Query // of files that it might search
	loose bool         // it may search few of them, so some of every sort are needed
}

var errEnough = errors.New("the sample is large enough")

func (s sample) addTo(tx *client.Txn, t *tree) error {
	const enough, ofEachSort, mostSeen = 8, 5, 5000
	sorts, visible, seen := map[[2]string]int{}, 0, 0
	err := tx.Proxy().Unrelied().Find(t.root.String(), s.query, func(name string, kind workspace.Kind) error {
		rest := string(workspace.Path(name).Rebase(t.root, workspace.Root))
		top, _, _ := strings.Cut(path.Dir(rest), "/")
		hidden := strings.Contains("/"+rest, "/.")
		if hidden {
			top = "/"
		}
		if sort := [2]string{top, cmp.Or(path.Ext(rest), path.Base(rest))}; sorts[sort] < ofEachSort {
			t.add(workspace.Path(name), finding{kind: kind}, false)
			if sorts[sort]++; sorts[sort] == 1 && !hidden {
				visible++
			}
		}
		if seen++; !s.loose && (visible >= enough || visible > 0 && seen >= mostSeen) {
			return errEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return err
	} else if visible > 0 {
		return nil
	}
	// It will probably fail, and that is a result like any other.
	return tx.Find(t.root.String(), s.query, func(name string, kind workspace.Kind) error {
		t.add(workspace.Path(name), finding{kind: kind}, false)
		return nil
	})
}
