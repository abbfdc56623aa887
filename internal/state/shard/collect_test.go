package shard

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// commit lands a version of the kind for each path. NONE is a tombstone.
func (f *fixture) commit(at uint64, kind api.Kind, paths ...workspace.Path) {
	p := &statepb.Prepare{Attempt: &statepb.Attempt{Id: at, Bound: at - 1}}
	for _, path := range paths {
		p.Writes = append(p.Writes, &statepb.Write{Key: []byte(keys.Entry(path)), Since: at - 1, Version: &statepb.Version{Kind: kind}})
	}
	f.must(f.apply(f.View().Span, &statepb.Command{Op: &statepb.Command_Prepare{Prepare: p}}).Refusal)
	f.resolve(at, at)
}

// collect applies one command, which may leave more to do.
func (f *fixture) collect(floor uint64) (more bool) {
	applied := f.apply(f.View().Span, &statepb.Command{Op: &statepb.Command_Collect{Collect: &statepb.Collect{Floor: floor}}})
	f.must(applied.Refusal)
	return applied.Result.More
}

// version is the commit whose file a snapshot has at path, or zero if it has none.
func (f *fixture) version(path workspace.Path, snapshot workspace.Timestamp) (workspace.Timestamp, error) {
	r, err := f.Read(keys.Entry(path).Only(), snapshot)
	if err != nil {
		return 0, err
	}
	defer r.Close()
	v, err := r.Get(keys.Entry(path), snapshot)
	if !v.Exists() {
		return 0, err
	}
	return v.At, err
}

func TestWhatHasBeenCollectedIsRefusedAndNotGuessed(t *testing.T) {
	f := newFixture(t, keys.Tree)
	f.commit(10, api.Kind_FILE, "edited", "removed")
	f.commit(20, api.Kind_FILE, "edited")
	f.commit(21, api.Kind_NONE, "removed")
	f.collect(30)

	if at, err := f.version("edited", 15); !errors.Is(err, workspace.Expired) {
		t.Errorf("a read below the floor was answered: version %d, %v", at, err)
	}
	if n, err := f.changes(keys.Tree, 15); !errors.Is(err, workspace.Expired) {
		t.Errorf("a validation below the floor was answered: %d conflicts, %v", n, err)
	}
	if applied := f.prepare(1, 15, "removed"); !errors.Is(applied.Refusal, workspace.Expired) {
		t.Errorf("a write from below the floor was answered: %+v", applied)
	}
	if at, err := f.version("edited", 30); at != 20 || err != nil {
		t.Errorf("at the floor: version %d, %v", at, err)
	}
}

func TestAReadThatWasAdmittedOutlastsCollection(t *testing.T) {
	f := newFixture(t, keys.Tree)
	f.commit(10, api.Kind_FILE, "f")
	f.commit(20, api.Kind_FILE, "f")
	r, err := f.Read(keys.Tree, 15)
	f.must(err)
	defer r.Close()
	f.collect(30)
	if v, err := r.Get(keys.Entry("f"), 15); v.At != 10 || err != nil {
		t.Errorf("got version %d, %v", v.At, err)
	}
}

// Each command is one write, so a crash leaves the store as it was between two of them.
func TestACrashDuringCollectionChangesNoAnswer(t *testing.T) {
	f := newFixture(t, keys.Tree)
	var paths []workspace.Path
	for i := range collectBound {
		paths = append(paths, workspace.Path(fmt.Sprintf("f%04d", i)))
	}
	kept, removed := paths[:collectBound/2], paths[collectBound/2:]
	f.commit(10, api.Kind_FILE, paths...)
	f.commit(20, api.Kind_FILE, paths...)
	f.commit(30, api.Kind_NONE, removed...)
	f.commit(50, api.Kind_FILE, paths...)

	crashes := 0
	for more := true; more; crashes++ {
		more = f.collect(40)
		f = f.open(f.id, keys.Tree)
		if _, err := f.version(kept[0], 39); !errors.Is(err, workspace.Expired) {
			t.Fatalf("after a crash, a read below the floor was answered: %v", err)
		}
		for i := range kept {
			if at, err := f.version(kept[i], 40); at != 20 || err != nil {
				t.Fatalf("%s has version %d, %v", kept[i], at, err)
			}
			if at, err := f.version(removed[i], 40); at != 0 || err != nil {
				t.Fatalf("a removed file has come back: %s has version %d, %v", removed[i], at, err)
			}
		}
	}
	if n, err := f.changes(keys.Tree, 40); n != len(removed) || err != nil || crashes < 3 {
		t.Errorf("after %d crashes, %d names are new since the floor, %v", crashes, n, err)
	}
}

// One command reads the store as it was before it, so it meets versions that it has itself dropped.
func TestARemovedFileStaysRemoved(t *testing.T) {
	for _, floors := range [][]uint64{{60}, {10, 20, 30, 40, 50, 60}, {25, 60}} {
		f := newFixture(t, keys.Tree)
		for i, kind := range []api.Kind{api.Kind_FILE, api.Kind_FILE, api.Kind_NONE, api.Kind_FILE, api.Kind_NONE} {
			f.commit(uint64(10*(i+1)), kind, "f")
		}
		for _, floor := range floors {
			f.collect(floor)
		}
		if at, err := f.version("f", 60); at != 0 || err != nil {
			t.Errorf("with floors %v, a removed file has come back: version %d, %v", floors, at, err)
		}
	}
}
