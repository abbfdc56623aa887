package mvcc

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

var somePaths = []workspace.Path{"a", "a/b", "a/b/c", "a/d", "a0", "e"}

// Which way a validation finds its keys depends on how busy the shard has been.
// Both must find what a look at every key would.
func TestBothWaysOfValidatingAgreeWithTheNaiveOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer, Logger: silent{}})
		check(t, err)
		defer db.Close()
		const commits = 12
		batch := db.NewBatch()
		for at := workspace.Timestamp(1); at <= commits; at++ {
			k := keys.Entry(rapid.SampledFrom(somePaths).Draw(t, "written"))
			kind := api.Kind(rapid.IntRange(0, 2).Draw(t, "kind"))
			statepb.Store(batch, keys.Version(k, at), &statepb.Version{Kind: kind})
			statepb.Store(batch, keys.Local(1, keys.Changes, uint64(at), 1), &statepb.Changes{Keys: [][]byte{[]byte(k)}})
		}
		check(t, batch.Commit(pebble.NoSync))
		r, err := Open(db, 1)
		check(t, err)
		defer r.Close()

		until := workspace.Timestamp(rapid.IntRange(1, commits).Draw(t, "until"))
		guards := rapid.SliceOfN(guardsUpTo(commits), 1, 4).Draw(t, "guards")
		naive, byGuards, byChanges := validation{r, keys.Tree, until, nil}, validation{r, keys.Tree, until, nil}, validation{r, keys.Tree, until, nil}
		for _, g := range guards {
			for _, p := range somePaths {
				if g.Span().Contains(keys.Entry(p)) {
					check(t, naive.judge(g, keys.Entry(p)))
				}
			}
		}
		changed, _, err := r.changedKeys(0, until, commits)
		check(t, err)
		check(t, byChanges.fromChanges(guards, changed))
		check(t, byGuards.fromGuards(guards))
		for _, v := range []*validation{&naive, &byGuards, &byChanges} {
			slices.SortStableFunc(v.found, workspace.Conflict.Compare)
			if !slices.Equal(v.found, naive.found) {
				t.Fatalf("found %v, want %v", v.found, naive.found)
			}
		}
	})
}

func guardsUpTo(latest int) *rapid.Generator[*statepb.Guard] {
	return rapid.Custom(func(t *rapid.T) *statepb.Guard {
		why := rapid.SampledFrom([]workspace.Dependency{workspace.Read, workspace.Listed, workspace.Walked, workspace.TookTree}).Draw(t, "why")
		return &statepb.Guard{
			Path: []byte(rapid.SampledFrom(somePaths).Draw(t, "path")), Why: string(why),
			Below: why != workspace.Read, Since: uint64(rapid.IntRange(0, latest).Draw(t, "since")),
		}
	})
}

func check(t *rapid.T, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

type silent struct{ pebble.Logger }

func (silent) Infof(string, ...any) {}
