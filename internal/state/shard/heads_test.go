package shard

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// twins are replicas of one shard. The first keeps heads, and the second has no room for any.
type twins struct {
	*rapid.T
	warm, cold *fixture
	now        uint64
	// fates has, for each attempt with intents, the timestamp that it will land at, or zero if it has taken none.
	fates map[uint64]uint64
	// readers have read the store, and have yet to keep what they found.
	readers []func()
}

var contended = []keys.Key{keys.Entry("d/a"), keys.Entry("d/b"), keys.Entry("e")}

func TestHeadsChangeNothing(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		w := &twins{T: rt, warm: newFixture(t, keys.Tree), cold: newFixture(t, keys.Tree), now: 1, fates: map[uint64]uint64{}}
		w.warm.heads, w.cold.heads = NewHeads(rapid.SampledFrom([]int64{1 << 20, 1 << 20, 64 * 150}).Draw(rt, "room")), NewHeads(0)
		steps := []func(){w.prepare, w.prepare, w.prepare, w.resolve, w.resolve, w.stamp, w.read, w.read, w.keep, w.fold, w.collect}
		for _, step := range rapid.SliceOfN(rapid.IntRange(0, len(steps)-1), 150, 150).Draw(rt, "steps") {
			steps[step]()
			w.compare()
		}
		w.leavesNoGarbage()
	})
}

func (w *twins) tick() uint64 { w.now++; return w.now }

func (w *twins) key() keys.Key { return rapid.SampledFrom(contended).Draw(w.T, "key") }

func (w *twins) apply(c *statepb.Command) Applied {
	warm, cold := w.warm.apply(keys.Tree, c), w.cold.apply(keys.Tree, c)
	if !proto.Equal(warm.Result, cold.Result) || fmt.Sprint(warm.Refusal) != fmt.Sprint(cold.Refusal) {
		w.Fatalf("%v was answered with %v and with %v", c, warm, cold)
	}
	return warm
}

func (w *twins) prepare() {
	id := w.tick()
	write := &statepb.Write{Key: []byte(w.key()), Since: id - rapid.Uint64Range(0, min(id-1, 2)).Draw(w.T, "age"), Version: new(statepb.Version)}
	switch v := write.Version; rapid.SampledFrom([]string{"file", "shared", "append", "remove", "chunked", "empty"}).Draw(w.T, "write") {
	case "file":
		v.Kind, v.Size, write.Body = api.Kind_FILE, id, (&api.Content{Data: fmt.Append(nil, id)}).Pack()
	case "chunked":
		v.Kind, v.Chunked, write.Body = api.Kind_FILE, true, (&api.Content{Chunks: []*api.Chunk{{Size: uint32(id)}}}).Pack()
	case "empty":
		v.Kind, v.Executable = api.Kind_FILE, true
	case "shared":
		v.Kind, v.Shared = api.Kind_DIR, true
	case "append":
		v.Kind, v.Partial, v.Patches = api.Kind_FILE, true, &api.Patches{List: []*api.Patch{{New: []byte("+")}}}
	}
	txn := workspace.NewTxnID(workspace.Timestamp(id))
	p := &statepb.Prepare{Attempt: &statepb.Attempt{Id: id, Txn: txn[:], Bound: id}, Writes: []*statepb.Write{write}}
	if a := w.apply(&statepb.Command{Op: &statepb.Command_Prepare{Prepare: p}}); a.Refusal == nil && !a.Result.Blocked && len(a.Result.Conflicts) == 0 {
		w.fates[id] = 0
	}
}

func (w *twins) anAttempt() (id uint64, ok bool) {
	if len(w.fates) == 0 {
		return 0, false
	}
	return rapid.SampledFrom(slices.Sorted(maps.Keys(w.fates))).Draw(w.T, "attempt"), true
}

// stamp lets attempts land in another order than that of their timestamps.
func (w *twins) stamp() {
	for _, id := range slices.Sorted(maps.Keys(w.fates)) {
		if w.fates[id] == 0 {
			w.fates[id] = w.tick()
		}
	}
}

func (w *twins) resolve() {
	id, ok := w.anAttempt()
	if !ok {
		return
	}
	if w.fates[id] == 0 && rapid.IntRange(0, 4).Draw(w.T, "abort") < 4 {
		w.stamp()
	}
	w.apply(&statepb.Command{Op: &statepb.Command_Resolve{Resolve: &statepb.Resolve{Attempt: id, At: w.fates[id]}}})
	delete(w.fates, id)
}

// settled is a snapshot at or below which nothing more will land.
func (w *twins) settled() workspace.Timestamp {
	return w.cold.View().Settled(keys.Tree, workspace.Timestamp(w.now))
}

func (w *twins) fold() {
	k := w.key()
	if v, _ := w.cold.stored(k, w.settled()); v.GetPartial() {
		w.apply(&statepb.Command{Op: &statepb.Command_Fold{Fold: &statepb.Fold{
			Key: []byte(k), At: uint64(v.At), Body: w.tick(), Content: &api.Content{Data: []byte("folded")}, Touched: w.now,
		}}})
	}
}

func (w *twins) collect() {
	floor := rapid.Uint64Range(0, uint64(w.settled())).Draw(w.T, "floor")
	w.apply(&statepb.Command{Op: &statepb.Command_Collect{Collect: &statepb.Collect{Floor: floor}}})
}

func (w *twins) read() {
	k, memo := w.key(), w.warm.Memo()
	v, packed := w.warm.stored(k, mvcc.Latest)
	w.readers = append(w.readers, func() { memo.Entry(k, v, packed) })
	if rapid.Bool().Draw(w.T, "quick") {
		w.keep()
	}
}

func (w *twins) keep() {
	if last := len(w.readers) - 1; last >= 0 {
		w.readers[last]()
		w.readers = w.readers[:last]
	}
}

func (f *fixture) stored(k keys.Key, ts workspace.Timestamp) (mvcc.Version, []byte) {
	r, err := mvcc.Open(f.db, f.id)
	f.must(err)
	defer r.Close()
	v, err := r.Get(k, ts)
	f.must(err)
	packed, err := r.Packed(k, v) // which fails if it has been collected too soon
	f.must(err)
	return v, bytes.Clone(packed)
}

func (f *fixture) dump() (all [][]byte) {
	f.must(statepb.Each(f.db, keys.Extent{}, func(key, value []byte) error {
		all = append(all, slices.Concat(key, value))
		return nil
	}))
	return all
}

func (w *twins) compare() {
	view := w.warm.View()
	for _, k := range contended {
		for _, ts := range []workspace.Timestamp{view.Floor, (view.Floor + w.settled()) / 2, mvcc.Latest} {
			want, packed := w.cold.stored(k, ts)
			if want.At > max(view.Landed, view.Floor) {
				w.Fatalf("%s has landed above the mark: at %d, over %d", k, want.At, view.Landed)
			}
			h := w.warm.Head(k, ts)
			if h == nil {
				continue
			}
			same := !want.Exists() && !h.Version().Exists() || h.At == want.At && proto.Equal(h.Version().Version, want.Version)
			if !same || h.Inline && !bytes.Equal(h.Packed(), packed) || !bytes.Equal(h.Response(), statepb.Encode(&api.ReadResponse{Entry: want.Entry()})) {
				w.Fatalf("the head of %s is wrong at %d: %v at %d, and not %v at %d", k, ts, h.Version().Version, h.At, want.Version, want.At)
			}
		}
	}
	if !slices.EqualFunc(w.warm.dump(), w.cold.dump(), bytes.Equal) {
		w.Fatal("the replicas have diverged")
	}
}

// leavesNoGarbage writes each key once more, or removes it, and then collects everything.
func (w *twins) leavesNoGarbage() {
	for len(w.fates) > 0 {
		w.resolve()
	}
	w.warm.commit(w.tick(), api.Kind_FILE, contended[0].Path(), contended[1].Path())
	w.warm.commit(w.tick(), api.Kind_NONE, contended[2].Path())
	w.warm.collect(w.now)
	if left := w.warm.dump(); len(left) != 3 {
		w.Fatalf("more is left than two versions and the floor: %q", left)
	}
}

// A reader at 15 may have been admitted before the collection, and look for a head after it.
func TestAHeadServesNoSnapshotThatHasBeenCollected(t *testing.T) {
	f, k := newFixture(t, keys.Tree), keys.Entry("f")
	f.commit(10, api.Kind_FILE, "f")
	f.commit(20, api.Kind_NONE, "f")
	f.collect(30)
	absence, _ := f.stored(k, mvcc.Latest)
	if f.Memo().Entry(k, absence, nil); f.Head(k, 30) == nil {
		t.Fatal("the absence was not kept")
	}
	if f.Head(k, 15) != nil {
		t.Error("the file is absent at 15")
	}
	if f.Close(); f.Head(k, 15) != nil {
		t.Error("once the replica is closed, the file is absent at 15")
	}
}

// A snapshot brings versions that never landed here.
func TestAReplicaThatIsReplacedLeavesNoHeads(t *testing.T) {
	f, k := newFixture(t, keys.Tree), keys.Entry("f")
	f.Memo().Entry(k, mvcc.Version{}, nil)
	f.Close()
	successor, err := Load(f.db, f.heads, f.id, keys.Tree)
	if f.must(err); successor.Head(k, 10) != nil {
		t.Error("a head has outlived its replica")
	}
}

func TestHeadsStayWithinTheirRoom(t *testing.T) {
	const room = 1 << 20
	f := newFixture(t, keys.Tree)
	f.heads = NewHeads(room)
	for i := range 5000 {
		k := keys.Entry(workspace.Path(fmt.Sprint(i % 3000)))
		f.Memo().Entry(k, mvcc.Version{Version: &statepb.Version{Kind: api.Kind_FILE, Body: 1}}, make([]byte, i))
		f.Head(k, 10)
	}
	held := 0
	for i := range f.heads.stripes {
		for _, h := range f.heads.stripes[i].byHash {
			held += h.bytes()
		}
	}
	if held > room || held < room/2 {
		t.Errorf("%d bytes are held in room for %d", held, room)
	}
}
