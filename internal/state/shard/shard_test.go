package shard

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A fixture applies commands to one shard, as its log would.
type fixture struct {
	*testing.T
	*Shard
	index uint64
}

type silent struct{ pebble.Logger }

func (silent) Infof(string, ...any) {}

func newFixture(t *testing.T, span keys.Span) *fixture {
	return newFixtureWithMemTable(t, span, 256<<10)
}

func newFixtureWithMemTable(t *testing.T, span keys.Span, bytes uint64) *fixture {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer, Logger: silent{}, MemTableSize: bytes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	return (&fixture{T: t, Shard: &Shard{db: db}}).open(1, span)
}

// open loads a shard from the same store.
func (f *fixture) open(id keys.ShardID, span keys.Span) *fixture {
	s, err := Load(f.db, NewHeads(1<<20), id, span)
	f.must(err)
	return &fixture{f.T, s, f.index}
}

func (f *fixture) must(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) apply(span keys.Span, c *statepb.Command) Applied {
	f.index++
	c.Span = statepb.FromSpan(span)
	applied, err := f.Apply(f.db.NewBatch(), f.index, statepb.Encode(c))
	f.must(err)
	return applied.(Applied)
}

func (f *fixture) prepare(attempt, since uint64, paths ...workspace.Path) Applied {
	p := &statepb.Prepare{Attempt: &statepb.Attempt{Id: attempt, Bound: since}}
	for _, path := range paths {
		p.Writes = append(p.Writes, &statepb.Write{Key: []byte(keys.Entry(path)), Since: since, Version: &statepb.Version{Kind: api.Kind_FILE}})
	}
	span := keys.Span{Start: keys.Entry(paths[0]), End: keys.Entry(paths[len(paths)-1]).Only().End}
	return f.apply(span, &statepb.Command{Op: &statepb.Command_Prepare{Prepare: p}})
}

func (f *fixture) resolve(attempt, at uint64) {
	f.must(f.apply(f.View().Span, &statepb.Command{Op: &statepb.Command_Resolve{Resolve: &statepb.Resolve{Attempt: attempt, At: at}}}).Refusal)
}

// changes counts the names added anywhere in the shard after a snapshot.
func (f *fixture) changes(span keys.Span, since uint64) (int, error) {
	r, err := f.Read(span, workspace.Timestamp(since))
	if err != nil {
		return 0, err
	}
	defer r.Close()
	conflicts, _, err := mvcc.Validation{
		Reader: r, Guards: []*statepb.Guard{{Why: string(workspace.Walked), Below: true, Since: since}}, Span: span, Until: 100,
		Judge: func(g *statepb.Guard, k keys.Key) (workspace.Conflict, bool, error) { return r.Breaks(g, k, 100) },
	}.Conflicts(f.Context(), 1<<20)
	return len(conflicts), err
}

var rightHalf = keys.Span{Start: keys.Subtree("m").Start, End: keys.Tree.End}

func TestASplitDealsOutIntentsAndChanges(t *testing.T) {
	left := newFixture(t, keys.Tree)
	left.prepare(1, 5, "a/landed", "z/landed")
	left.resolve(1, 10)
	left.prepare(2, 5, "a/pending", "z/pending")
	left.must(left.Split(left.db.NewBatch(), rightHalf.Start, 2))

	if refusal := left.prepare(3, 5, "z/late").Refusal; !errors.Is(refusal, ErrNotOwned) {
		t.Errorf("the old owner answered a prepare with %v", refusal)
	}
	if _, err := left.changes(rightHalf, 5); !errors.Is(err, ErrNotOwned) {
		t.Errorf("the old owner answered a read with %v", err)
	}
	for _, half := range []*fixture{left.open(1, left.View().Span), left.open(2, rightHalf)} {
		if n := len(half.View().Unresolved()); n != 1 {
			t.Fatalf("shard %d has %d unresolved attempts", half.id, n)
		}
		half.resolve(2, 20)
		if n, err := half.changes(half.View().Span, 5); n != 2 || err != nil {
			t.Errorf("shard %d finds %d changes, %v", half.id, n, err)
		}
	}
}

func TestAValidationThatRacesASplitMissesNothing(t *testing.T) {
	root := newFixture(t, keys.Tree)
	root.prepare(1, 5, "z/f")
	root.resolve(1, 10)
	changed := &statepb.Changes{Keys: [][]byte{[]byte(keys.Entry("z/f"))}, Superseded: []*statepb.Superseded{{}}}
	for id := keys.ShardID(10); id < 2000 && !t.Failed(); id += 2 {
		root.must(root.db.Set(keys.Local(id, keys.Changes, 10, 1), statepb.Encode(changed), pebble.NoSync))
		f := root.open(id, keys.Tree)
		started, done := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(done)
			close(started)
			for n, err := 1, error(nil); err == nil; n, err = f.changes(rightHalf, 5) {
				if n != 1 {
					t.Error("a validation missed a committed write")
					return
				}
			}
		}()
		<-started
		f.must(f.Split(f.db.NewBatch(), rightHalf.Start, id+1))
		<-done
	}
}

func TestPrepareIsAllOrNothingAndSafeToRepeat(t *testing.T) {
	f := newFixture(t, keys.Tree)
	f.prepare(1, 5, "b")
	if !f.prepare(2, 5, "a", "b").Result.Blocked || f.prepare(1, 5, "b").Result.Blocked {
		t.Error("an intent must block other attempts, and only those")
	}
	f.resolve(1, 10)
	for attempt := range uint64(2) { // a late repeat of the winner's, and the loser's next try
		if conflicts := f.prepare(attempt+1, 5, "a", "b").Result.Conflicts; len(conflicts) != 1 || conflicts[0].Path != "b" {
			t.Errorf("conflicts: %v", conflicts)
		}
	}
	if !f.View().Quiet() {
		t.Error("a refused prepare has left an intent")
	}
}
