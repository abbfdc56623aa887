package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// longChains stores files with long paths, each as a whole version at 1 under empty appends from 2 up. That is how
// they stand once collection has passed the appends, which it must keep.
func (f *fixture) longChains(files, appends int) (paths []workspace.Path) {
	batch := f.db.NewBatch()
	for i := range files {
		path := workspace.Path(strings.Repeat(strings.Repeat("d", 254)+"/", 15) + fmt.Sprintf("%0254d", i))
		k, base := keys.Entry(path), &statepb.Version{Kind: api.Kind_FILE, Body: 1}
		statepb.Store(batch, keys.Version(k, 1), base)
		f.must(batch.Set(base.BodyKey(k), []byte("x"), nil))
		for j := range appends {
			statepb.Store(batch, keys.Version(k, workspace.Timestamp(2+j)), &statepb.Version{
				Kind: api.Kind_FILE, Partial: true, Patches: &api.Patches{List: []*api.Patch{{}}},
			})
		}
		paths = append(paths, path)
	}
	f.must(batch.Commit(nil))
	return paths
}

// collectCounting is collect, and also returns how many keys the command wrote or deleted.
func (f *fixture) collectCounting(floor uint64) (written int, more bool) {
	f.index++
	batch := f.db.NewBatch()
	applied, err := f.Apply(batch, f.index, statepb.Encode(&statepb.Command{
		Span: statepb.FromSpan(f.View().Span), Op: &statepb.Command_Collect{Collect: &statepb.Collect{Floor: floor}},
	}))
	f.must(err)
	f.must(applied.(Applied).Refusal)
	return int(batch.Count()), applied.(Applied).Result.More
}

func TestManyRemovalsOfAFileDropItsVersionsOnce(t *testing.T) {
	const appends, removals = 200, 20
	f := newFixtureWithMemTable(t, keys.Tree, 64<<20)
	paths := f.longChains(1, appends)
	for i := range uint64(removals) {
		f.commit(1000+2*i, api.Kind_NONE, paths...)
		f.commit(1001+2*i, api.Kind_FILE, paths...)
	}
	if written, more := f.collectCounting(2000); more || written > appends+10*removals {
		t.Errorf("one command wrote %d keys, and has left more: %v", written, more)
	}
	f.stores(1, 0)
}

// Steps end between the files of one commit and among the versions of one file. The shard restarts after each, and splits after the first.
func TestLongChainsAreCollectedInStepsThatChangeNoAnswer(t *testing.T) {
	const files, appends, most = 3, 800, collectBytes/4000 + 10
	for kind, want := range map[api.Kind]workspace.Timestamp{api.Kind_NONE: 0, api.Kind_FILE: 5000} {
		f := newFixtureWithMemTable(t, keys.Tree, 64<<20)
		paths := f.longChains(files, appends)
		f.commit(5000, kind, paths...)
		f.commit(7000, api.Kind_FILE, paths[1])

		step := func(f *fixture) (more bool) {
			written, more := f.collectCounting(6000)
			if written > most {
				t.Fatalf("one command wrote %d keys of 4 KB", written)
			}
			f = f.open(f.id, f.View().Span)
			for _, path := range paths {
				if !f.View().Span.Contains(keys.Entry(path)) {
					continue
				}
				if at, err := f.version(path, 6000); at != want || err != nil {
					t.Fatalf("a file has version %d and not %d, %v", at, want, err)
				}
			}
			return more
		}
		if !step(f) {
			t.Fatal("one step was enough")
		}
		right := keys.Span{Start: keys.Entry(paths[1]), End: keys.Tree.End}
		f.must(f.Split(f.db.NewBatch(), right.Start, 2))
		for id, span := range []keys.Span{f.View().Span, right} {
			for steps := 0; step(f.open(keys.ShardID(1+id), span)); steps++ {
				if steps > files {
					t.Fatal("collection does not end")
				}
			}
		}
		if kind == api.Kind_NONE {
			f.stores(1, 0)
		} else {
			f.stores(files+1, 0)
		}
	}
}
