package mvcc

import (
	"context"
	"errors"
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
		v := Validation{r, guards, keys.Tree, until, func(g *statepb.Guard, k keys.Key) (workspace.Conflict, bool, error) { return r.Breaks(g, k, until) }, nil}
		var naive []workspace.Conflict
		for _, g := range guards {
			for _, p := range somePaths {
				c, broken, err := v.Judge(g, keys.Entry(p))
				if check(t, err); broken && g.Span().Contains(keys.Entry(p)) {
					naive = append(naive, c)
				}
			}
		}
		slices.SortStableFunc(naive, workspace.Conflict.Compare)
		byChanges, _, err := v.fromChanges(t.Context(), 0, commits)
		check(t, err)
		byGuards, err := v.fromGuards(t.Context(), workspace.Timestamp(slices.MinFunc(guards, func(a, b *statepb.Guard) int { return int(a.Since) - int(b.Since) }).Since))
		check(t, err)
		for _, changed := range []keySet{byChanges, byGuards} {
			found, _, err := v.conflictsAmong(t.Context(), changed, 1<<20)
			check(t, err)
			if slices.SortStableFunc(found, workspace.Conflict.Compare); !slices.Equal(found, naive) {
				t.Fatalf("found %v, want %v", found, naive)
			}
		}
	})
}

func TestAValidationStopsOnceItsCallerHasGone(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	judged := 0
	v := Validation{Guards: []*statepb.Guard{{Below: true}}, Span: keys.Tree, Judge: func(*statepb.Guard, keys.Key) (c workspace.Conflict, broken bool, err error) {
		judged++
		cancel()
		return c, false, nil
	}}
	_, _, err := v.conflictsAmong(ctx, keySet{keys.Entry("a"): true, keys.Entry("b"): true, keys.Entry("c"): true}, 1)
	if !errors.Is(err, context.Canceled) || judged == 3 {
		t.Errorf("got %v after %d keys", err, judged)
	}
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
