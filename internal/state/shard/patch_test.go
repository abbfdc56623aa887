package shard

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/workspace"
)

const patched = workspace.Path("z/log")

// patch prepares, from a snapshot at 5, a swap or with no old text an append. The attempt is a transaction's only one.
func (f *fixture) patch(attempt uint64, old, text string) *statepb.Result {
	applied := f.apply(f.View().Span, &statepb.Command{Op: &statepb.Command_Prepare{Prepare: &statepb.Prepare{
		Attempt: &statepb.Attempt{Id: attempt, Txn: []byte{byte(attempt)}, Bound: 5},
		Writes: []*statepb.Write{{Key: []byte(keys.Entry(patched)), Since: 5, Version: &statepb.Version{
			Kind: api.Kind_FILE, Partial: true, Patches: &api.Patches{List: []*api.Patch{{Old: []byte(old), New: []byte(text)}}},
		}}},
	}}})
	f.must(applied.Refusal)
	return applied.Result
}

// appends lands one letter at each of 10, 20 and so on.
func (f *fixture) appends(letters string) {
	for i, letter := range letters {
		at := uint64(10 * (i + 1))
		f.patch(at, "", string(letter))
		f.resolve(at, at)
	}
}

func (f *fixture) fold(at uint64, text string) (refusal error) {
	return f.apply(f.View().Span, &statepb.Command{Op: &statepb.Command_Fold{Fold: &statepb.Fold{
		Key: []byte(keys.Entry(patched)), At: at, Body: f.index + 1000, Content: &api.Content{Data: []byte(text)}, Touched: 100,
	}}}).Refusal
}

// holds checks what a snapshot reads, and how many patches it must apply for that.
func (f *fixture) holds(snapshot workspace.Timestamp, want string, patches int) {
	f.Helper()
	r, err := f.Read(keys.Entry(patched).Only(), snapshot)
	f.must(err)
	defer r.Close()
	chain, err := r.Chain(keys.Entry(patched), snapshot)
	f.must(err)
	data := chain.Content.GetData()
	for _, v := range chain.Patches {
		data, err = v.Patches.Apply(data)
		f.must(err)
	}
	if string(data) != want || len(chain.Patches) != patches {
		f.Errorf("snapshot %d reads %q with %d patches, want %q with %d", snapshot, data, len(chain.Patches), want, patches)
	}
}

func (f *fixture) stores(versions, bodies int) {
	f.Helper()
	count := func(e keys.Extent) (n int) {
		f.must(statepb.Each(f.db, e, func(_, _ []byte) error { n++; return nil }))
		return n
	}
	if v, b := count(keys.Records(keys.Tree)), count(keys.Bodies(keys.Tree)); v != versions || b != bodies {
		f.Errorf("%d versions and %d bodies are stored, want %d and %d", v, b, versions, bodies)
	}
}

func TestOnlyIndependentPatchesShareAKey(t *testing.T) {
	f := newFixture(t, keys.Tree)
	f.appends("12")
	if f.patch(1, "1", "a").Blocked || f.patch(2, "2", "b").Blocked || f.patch(3, "", "c").Blocked {
		t.Error("an independent patch must wait")
	}
	if !f.patch(4, "1", "d").Blocked || !f.patch(5, "", "2").Blocked || !f.prepare(6, 25, patched).Result.Blocked {
		t.Error("a write that could undo a swap need not wait")
	}
	f.resolve(3, 50)
	f.resolve(1, 30)
	f.resolve(2, 40)
	f.holds(35, "a2", 3)
	f.holds(50, "abc", 5)
}

func TestCollectionKeepsWhatPatchesRestOn(t *testing.T) {
	f := newFixture(t, keys.Tree)
	f.appends("abcde")
	f.must(errors.Join(f.fold(40, "abcd"), f.fold(20, "ab"), f.fold(20, "ab"))) // late, and repeated
	f.holds(10, "a", 1)
	f.collect(35)
	f.holds(35, "abc", 1)
	f.stores(4, 2)
	f.collect(60)
	f.holds(60, "abcde", 1)
	f.stores(2, 1)

	f.commit(70, api.Kind_NONE, patched)
	f.collect(80)
	f.stores(0, 0)
}

func TestAFoldThatCollectionHasPassedIsRefused(t *testing.T) {
	f := newFixture(t, keys.Tree)
	f.appends("abc")
	f.collect(20)
	if err := f.fold(20, "ab"); !errors.Is(err, workspace.Expired) {
		t.Errorf("the fold was answered with %v", err)
	}
	f.holds(30, "abc", 3)
	f.must(f.fold(30, "abc"))
	f.collect(30)
	f.stores(1, 1)
}

func TestAFoldFollowsItsKeyThroughASplit(t *testing.T) {
	left := newFixture(t, keys.Tree)
	left.appends("abc")
	left.must(left.Split(left.db.NewBatch(), rightHalf.Start, 2))
	right := left.open(2, rightHalf)
	if left.fold(20, "ab") == nil {
		t.Error("the old owner has folded")
	}
	right.must(right.fold(20, "ab"))
	right.collect(30)
	right.holds(30, "abc", 1)
	right.stores(2, 1)
}

// A request may be delivered again at any time, and a patch's own version is no conflict for it.
func TestALateRepeatOfAPatchLaysNoIntent(t *testing.T) {
	f := newFixture(t, keys.Tree)
	f.appends("abc")
	f.must(f.fold(20, "ab"))
	for _, attempt := range []uint64{10, 20} {
		if f.patch(attempt, "", "x"); !f.View().Quiet() {
			t.Fatalf("attempt %d is about to land a second time", attempt)
		}
	}
	f.collect(30)
	f.holds(30, "abc", 1)
}

// nearlyFull writes, at 5, a file that has room for so many more bytes.
func (f *fixture) nearlyFull(room uint64) {
	f.must(f.apply(f.View().Span, &statepb.Command{Op: &statepb.Command_Prepare{Prepare: &statepb.Prepare{
		Attempt: &statepb.Attempt{Id: 100},
		Writes:  []*statepb.Write{{Key: []byte(keys.Entry(patched)), Version: &statepb.Version{Kind: api.Kind_FILE, Size: workspace.MaxFileBytes - room}}},
	}}}).Refusal)
	f.resolve(100, 5)
}

// fits prepares an append of so many bytes, and reports whether the limit on a file's size allows it.
func (f *fixture) fits(attempt uint64, txn byte, size int) bool {
	applied := f.apply(f.View().Span, &statepb.Command{Op: &statepb.Command_Prepare{Prepare: &statepb.Prepare{
		Attempt: &statepb.Attempt{Id: attempt, Txn: []byte{txn}, Bound: 5},
		Writes: []*statepb.Write{{Key: []byte(keys.Entry(patched)), Since: 5, Version: &statepb.Version{
			Kind: api.Kind_FILE, Partial: true, Patches: &api.Patches{List: []*api.Patch{{New: make([]byte, size)}}},
		}}},
	}}})
	if errors.Is(applied.Refusal, workspace.TooLarge) {
		return false
	}
	f.must(applied.Refusal)
	return f.View().Holds(Intent{Key: keys.Entry(patched), Attempt: &statepb.Attempt{Id: attempt}})
}

func TestAppendsUnderWayCountTowardsAFilesLimit(t *testing.T) {
	f := newFixture(t, keys.Tree)
	f.nearlyFull(10)
	if !f.fits(1, 1, 4) || !f.fits(2, 2, 6) || !f.fits(2, 2, 6) {
		t.Fatal("appends that just fit together are refused, or a repeat of one is")
	}
	if f = f.open(1, keys.Tree); f.fits(3, 3, 1) {
		t.Fatal("an append too many is let in")
	}
	if !f.fits(4, 2, 6) {
		t.Error("a transaction's second attempt is refused because of its first")
	}
	f.resolve(2, 0)
	if f.resolve(4, 0); !f.fits(5, 5, 6) {
		t.Error("an append that was aborted still counts")
	}
}

func TestAppendsThatLandInAnyOrderCountTowardsAFilesLimit(t *testing.T) {
	for _, order := range [][]uint64{{1, 2, 3}, {1, 3, 2}, {2, 1, 3}, {2, 3, 1}, {3, 1, 2}, {3, 2, 1}} {
		f := newFixture(t, keys.Tree)
		f.nearlyFull(10)
		if !f.fits(1, 1, 1) || !f.fits(2, 2, 2) || !f.fits(3, 3, 4) {
			t.Fatal("an append that fits is refused")
		}
		for _, attempt := range order {
			f.resolve(attempt, 10*attempt)
			f.resolve(attempt, 10*attempt) // a repeat
			f = f.open(1, keys.Tree)
		}
		if f.fits(4, 4, 4) || !f.fits(5, 5, 3) {
			t.Errorf("after they landed in the order %v, the room is not 3 bytes", order)
		}
	}
}

// appendToEach prepares an append of so many bytes to each of so many files.
func (f *fixture) appendToEach(attempt uint64, files, size int) {
	p := &statepb.Prepare{Attempt: &statepb.Attempt{Id: attempt, Txn: []byte{byte(attempt)}, Bound: 5}}
	for i := range files {
		p.Writes = append(p.Writes, &statepb.Write{Key: []byte(keys.Entry(workspace.Path(fmt.Sprintf("f%03d", i)))), Since: 5, Version: &statepb.Version{
			Kind: api.Kind_FILE, Partial: true, Patches: &api.Patches{List: []*api.Patch{{New: make([]byte, size)}}},
		}})
	}
	f.must(f.apply(f.View().Span, &statepb.Command{Op: &statepb.Command_Prepare{Prepare: p}}).Refusal)
}

func TestAppendsThatLandBeneathLargeOnesWriteLittle(t *testing.T) {
	const files, large = 40, 100 << 10
	f := newFixtureWithMemTable(t, keys.Tree, 64<<20)
	f.appendToEach(1, files, 1)
	f.appendToEach(2, files, large)
	f.resolve(2, 20)

	batch := f.db.NewBatch()
	_, err := f.Apply(batch, f.index+1, statepb.Encode(&statepb.Command{
		Span: statepb.FromSpan(keys.Tree), Op: &statepb.Command_Resolve{Resolve: &statepb.Resolve{Attempt: 1, At: 10}},
	}))
	if f.must(err); batch.Len() > 4*large {
		t.Errorf("to land %d bytes, it wrote %d", files, batch.Len())
	}
	r, err := f.Read(keys.Tree, 20)
	f.must(err)
	defer r.Close()
	chain, err := r.Chain(keys.Entry("f039"), 20)
	if f.must(err); len(chain.Patches) != 2 || chain.Patches[0].Patches.Growth() != 1 || chain.Patches[1].Patches.Growth() != large {
		t.Errorf("the last file has %d patches, or the wrong ones", len(chain.Patches))
	}
}

// overfills reports whether a file that two appends have filled takes one more. The first lands last, beneath the second.
func overfills(t *testing.T, first, second int) bool {
	f := newFixtureWithMemTable(t, keys.Tree, 64<<20)
	f.nearlyFull(uint64(first + second))
	if !f.fits(1, 1, first) || !f.fits(2, 2, second) {
		t.Fatal("an append that fits is refused")
	}
	f.resolve(2, 20)
	f.resolve(1, 10)
	return f.fits(3, 3, 1)
}

func TestAnAppendBeneathALargeOneCountsTowardsAFilesLimit(t *testing.T) {
	if overfills(t, 1, 200<<10) || overfills(t, 3<<20, 3<<20) {
		t.Error("an append too many is let in")
	}
	var breach error
	if overfills(t, 1, 1<<20) {
		breach = errors.New("an append too many is let in")
	}
	knownbug.Expect(t, "appends-can-take-a-file-just-past-its-limit", breach, "too many")
}

func TestASplitCountsTheIntentsThatItWritesAgain(t *testing.T) {
	for _, at := range []workspace.Path{"a", "f005", "z"} {
		f := newFixtureWithMemTable(t, keys.Tree, 64<<20)
		f.appendToEach(1, 10, 100<<10)
		foreseen, err := f.SplitBytes(keys.Entry(at), 1<<30)
		f.must(err)
		batch := f.db.NewBatch()
		if f.must(f.Split(batch, keys.Entry(at), 2)); int64(batch.Len()) > foreseen+1000 {
			t.Errorf("a split at %s wrote %d bytes, and foresaw %d", at, batch.Len(), foreseen)
		}
	}
}

// Each of a shard's replicas keeps its intents decoded, at about 100 bytes for an empty append.
func TestAShardBoundsThePatchesOfItsIntents(t *testing.T) {
	const commits, files = 8, 250
	f := newFixtureWithMemTable(t, keys.Tree, 64<<20)
	patches := &api.Patches{List: slices.Repeat([]*api.Patch{{}}, workspace.MaxPatches)}
	breach := fmt.Errorf("it holds %d patches", commits*files*workspace.MaxPatches)
	for attempt := range uint64(commits) {
		p := &statepb.Prepare{Attempt: &statepb.Attempt{Id: 1 + attempt, Txn: []byte{byte(attempt)}, Bound: 5}}
		for i := range files {
			p.Writes = append(p.Writes, &statepb.Write{
				Key: []byte(keys.Entry(workspace.Path(fmt.Sprintf("%d-%03d", attempt, i)))), Since: 5,
				Version: &statepb.Version{Kind: api.Kind_FILE, Partial: true, Patches: patches},
			})
		}
		if applied := f.apply(f.View().Span, &statepb.Command{Op: &statepb.Command_Prepare{Prepare: p}}); applied.Refusal != nil || applied.Result.Blocked {
			breach = nil
		}
	}
	knownbug.Expect(t, "pending-appends-from-many-nodes-exhaust-a-replica", breach, "2000000 patches")
}
