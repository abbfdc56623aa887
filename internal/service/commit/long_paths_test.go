package commit_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/workspace"
)

// With their missing parents these are 81,680 entries, and no path is over 4,096 bytes.
func TestACommitMayHaveManyEntriesWithLongPaths(t *testing.T) {
	var changes []*api.Change
	for i := range 40 {
		changes = append(changes, put(fmt.Sprint(i, "/", strings.Repeat("d/", 2040), "f")))
	}
	_, err := connect(t).commit(changes...)
	knownbug.Expect(t, "a-commit-of-many-long-paths-is-refused", err, "64 MiB")
}

// A watcher is sent three bytes for each that is not UTF-8, and gets a commit whole.
func TestPathsCountAsTheyAreSent(t *testing.T) {
	r := connect(t)
	var changes []*api.Change
	for i := range 6000 {
		changes = append(changes, put(fmt.Sprint("d/", i)))
	}
	r.land(changes...)
	to := api.Escape("x" + strings.Repeat("/"+strings.Repeat("\xff", 255), 15))
	if _, err := r.commit(&api.Change{Path: to, Op: &api.Change_Move_{Move: &api.Change_Move{From: "d"}}}); !errors.Is(err, workspace.TooLarge) {
		t.Errorf("got %v", err)
	}
}
