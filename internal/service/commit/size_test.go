package commit_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestWhatACommitExpandsToIsBounded(t *testing.T) {
	r := connect(t)
	var changes []*api.Change
	for i := range 45 {
		changes = append(changes, put(fmt.Sprint(i, "/", strings.Repeat("a/", 2040), "f")))
	}
	if _, err := r.commit(changes...); !errors.Is(err, workspace.TooLarge) || !strings.Contains(err.Error(), "64 MiB") {
		t.Fatalf("got %v, want the limit on paths", err)
	}
	r.land(changes[0])
}

// outrun begins a transaction that makes the globs, and then has another commit make the files.
func outrun(t *testing.T, globs []string, files []string) *client.Txn {
	t.Helper()
	c, err := client.Dial(nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs())
	must(t, err)
	t.Cleanup(func() { _ = c.Close() })
	tx, err := c.Begin(t.Context())
	must(t, err)
	for _, glob := range globs {
		must(t, tx.Glob(glob, func(string, workspace.Kind) error { return nil }))
	}
	other, err := c.Begin(t.Context())
	must(t, err)
	for _, name := range files {
		must(t, other.WriteFile(name, nil, 0o644))
	}
	_, err = other.Commit("")
	must(t, err)
	return tx
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func numbered(format string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf(format, i))
	}
	return names
}

func TestASummaryIsClearedOnlyByAllItsSearchesOrAllItsDiffs(t *testing.T) {
	globs, files := numbered("*.{go,x%d}", 20), numbered("%03d.go", 200)
	var searches, diffs []client.View
	for _, glob := range globs {
		searches = append(searches, client.View{Kind: client.Matches, Query: client.Query{Glob: glob}})
	}
	for _, name := range files {
		diffs = append(diffs, client.View{Kind: client.Diff, Path: workspace.Path(name)})
	}
	tx, conflicts, err := outrun(t, globs, files).Retry()
	must(t, err)
	if paths := len(workspace.ByPath(conflicts)); paths != len(files) || len(conflicts) > 3*len(files) {
		t.Fatalf("%d conflicts name %d paths", len(conflicts), paths)
	}
	if len(tx.Ungiven(searches...))+len(tx.Ungiven(diffs...)) > 0 {
		t.Error("all the searches, or all the diffs, should clear everything")
	}
	// Everything is given but one search and the diff of the last file.
	for i := range searches {
		views := append(append(diffs[:len(diffs)-1:len(diffs)-1], searches[:i]...), searches[i+1:]...)
		if len(tx.Ungiven(views...)) == 0 {
			t.Errorf("it was cleared without %s", globs[i])
		}
	}
	for _, view := range searches {
		must(t, tx.Given(view))
	}
	_, err = tx.Commit("")
	must(t, err)
}

func TestConflictsThatFillSeveralPagesAreAllNamed(t *testing.T) {
	glob := "*.{go," + strings.Repeat("x/", 2000) + "}" // which each conflict repeats
	files := numbered("%d.go", api.ConflictPageBytes/3000)
	tx := outrun(t, []string{glob}, files)
	checked, err := tx.Check()
	must(t, err)
	_, err = tx.Commit("")
	if abort, ok := errors.AsType[*workspace.AbortError](err); !ok || len(abort.Conflicts) != len(files) || len(checked) != len(files) {
		t.Fatalf("of %d files, check named %d, and commit said %.200v", len(files), len(checked), err)
	}
}
