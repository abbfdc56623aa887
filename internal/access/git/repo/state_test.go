package repo

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/git/mini"
)

func noTxn(control.Caller) (*client.Txn, error) { return nil, errors.ErrUnsupported }

// A caller in a sandbox can send any state, and a git that is outside it will then lay that out on disk.
func TestAStateCannotLeadOutOfAMiniature(t *testing.T) {
	r, id := New(Options{Txn: noTxn, Archive: filepath.Join(t.TempDir(), "archive")}), strings.Repeat("a", 40)
	for _, p := range []string{"../x", "/x", "a/../../x", ".git/config", "a/.GIT/hooks/x", "", "fine"} {
		files := mini.Files{p: StandIn}
		for _, s := range []State{
			{Index: files}, {Under: files}, {Commits: []mini.Commit{{ID: id, Files: files}}}, {Stashes: []Stash{{ID: id, Untracked: files}}}, {Stranded: []string{p}},
		} {
			if err := r.save(t.Context(), s); (err == nil) != (p == "fine") {
				t.Errorf("saving %+v: got %v", s, err)
			}
		}
	}
	for _, s := range []State{{Commits: []mini.Commit{{ID: "../../config"}}}, {Stashes: []Stash{{ID: "../../config"}}}} {
		if r.save(t.Context(), s) == nil {
			t.Errorf("%+v was saved", s)
		}
	}
}

func TestTheArchiveIsOnDiskBeforeTheStateIsSaved(t *testing.T) {
	r, files := New(Options{Txn: noTxn, Archive: filepath.Join(t.TempDir(), "unlanded", "archive")}), mini.Files{"f": {Mode: filemode.Regular, Data: []byte("mine")}}
	var synced []string
	realSync := syncPath
	syncPath = func(name string) error { synced = append(synced, name); return realSync(name) }
	defer func() { syncPath = realSync }()
	if err := r.save(t.Context(), State{Stashes: []Stash{{ID: strings.Repeat("a", 40), Work: files}}}); err != nil {
		t.Fatal(err)
	}
	if dir := filepath.Dir(r.Archive); !slices.Equal(synced, []string{r.Archive + ".new", dir, filepath.Dir(dir)}) {
		t.Errorf("it synced %q", synced)
	}
}
