package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A storedFile is the versions of one file, at the timestamps from one up.
type storedFile struct {
	t     *testing.T
	db    *pebble.DB
	key   keys.Key
	count uint64
	text  []byte
}

func newStoredFile(t *testing.T, text []byte) *storedFile {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer, Logger: quietLog{}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	f := &storedFile{t: t, db: db, key: keys.Entry("board"), text: text}
	f.add(nil, true)
	return f
}

type quietLog struct{ pebble.Logger }

func (quietLog) Infof(string, ...any) {}

// add stores the next version, unless its patches do not apply. A whole one with patches is one that has been folded.
func (f *storedFile) add(patches *api.Patches, whole bool) bool {
	text, err := patches.Apply(bytes.Clone(f.text))
	if err != nil {
		return false
	}
	f.text, f.count = text, f.count+1
	v, batch := &statepb.Version{Kind: api.Kind_FILE, Size: uint64(len(text)), Patches: patches, Partial: !whole}, f.db.NewBatch()
	if whole && len(text) > 0 {
		v.Body = f.count
		_ = batch.Set(v.BodyKey(f.key), (&api.Content{Data: text}).Pack(), nil)
	}
	statepb.Store(batch, keys.Version(f.key, workspace.Timestamp(f.count)), v)
	if err := batch.Commit(pebble.NoSync); err != nil {
		f.t.Fatal(err)
	}
	return true
}

// brokenAt validates the guards together, and returns the timestamp that each blames, or zero.
func (f *storedFile) brokenAt(guards []*statepb.Guard) (blamed []workspace.Timestamp) {
	reader, err := mvcc.Open(f.db, 1)
	if err != nil {
		f.t.Fatal(err)
	}
	defer reader.Close()
	j := judge{Server: &Server{assembler: newAssembler(nil)}, reader: reader, until: workspace.Timestamp(f.count)}
	for _, g := range guards {
		c, _, err := j.breaks(f.t.Context(), g, f.key)
		if err != nil {
			f.t.Fatal(err)
		}
		blamed = append(blamed, c.At)
	}
	return blamed
}

func swapOf(old, text string) *api.Patches {
	return &api.Patches{List: []*api.Patch{{Old: []byte(old), New: []byte(text)}}}
}

// Memory stands in for time, which a busy machine would blur: each version that is searched must first be made.
func TestSearchesOfABusyBoardDoNotEachGoThroughEveryVersionOfIt(t *testing.T) {
	const rows, claims, searches = 1000, 300, 30
	row := func(i int, state string) string { return fmt.Sprintf("task %04d: %-50s\n", i, state) }
	var board []byte
	for i := range rows {
		board = append(board, row(i, "open")...)
	}
	f := newStoredFile(t, board)
	for i := range claims {
		f.add(swapOf(row(i, "open"), row(i, "taken")), i%100 == 99)
	}
	for name, own := range map[string]*api.Patches{"as it is": nil, "with the searcher's own claim": swapOf(row(rows-1, "open"), row(rows-1, "mine"))} {
		var guards []*statepb.Guard
		for i := range searches {
			guards = append(guards, &statepb.Guard{Since: 1, Below: own == nil, Patches: own, Query: &api.Query{Pattern: fmt.Sprint("Symbol", i), LineNumbers: true, Superset: i%2 == 0}})
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		blamed := f.brokenAt(guards)
		runtime.ReadMemStats(&after)
		if copies := int(after.TotalAlloc-before.TotalAlloc) / len(board); copies > 2*claims || fmt.Sprint(blamed) != fmt.Sprint(make([]int, searches)) {
			t.Errorf("%s: the board was made %d times for %d versions, and the searches blame %v", name, copies, claims, blamed)
		}
	}
}

// That includes a result which changes and then changes back.
func TestValidationBlamesWhatSearchingEveryVersionWould(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	word := func() string {
		return []string{"", "\n", "x\n", "hit", "\x00", "y"}[r.IntN(2+r.IntN(1+r.IntN(5)))] + fmt.Sprintf("<%d>", r.IntN(40)) + []string{"\n", "\n", ""}[r.IntN(3)]
	}
	patch := func() *api.Patches {
		if r.IntN(3) == 0 {
			return swapOf("", word())
		}
		return swapOf(fmt.Sprintf("<%d>", r.IntN(40)), word())
	}
	for range 150 {
		f := newStoredFile(t, []byte("hit <0>\n<1>\n<2>\n<3>\n<4>\n<5>\n<6>\n<7>\n"))
		texts := [][]byte{nil, f.text}
		for range r.IntN(300) {
			if r.IntN(40) == 0 {
				f.text = append([]byte(word()), f.text...)
				f.add(nil, true)
			} else if !f.add(patch(), r.IntN(10) == 0) {
				continue
			}
			texts = append(texts, f.text)
		}
		var guards []*statepb.Guard
		var want []workspace.Timestamp
		for range 12 {
			g := &statepb.Guard{Since: 1 + uint64(r.IntN(2))*(f.count/2), Query: &api.Query{
				Pattern: []string{"hit", "<7>", "nothing", "^y"}[r.IntN(4)], LineNumbers: r.IntN(2) == 0, FilesOnly: r.IntN(3) == 0, Superset: r.IntN(2) == 0,
			}}
			if r.IntN(3) == 0 {
				g.Patches = patch()
			}
			guards, want = append(guards, g), append(want, firstChange(t, g, texts))
		}
		if got := f.brokenAt(guards); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("the guards %v\nblame %v\nwant  %v\nin %q", guards, got, want, texts)
		}
	}
}

func firstChange(t *testing.T, g *statepb.Guard, texts [][]byte) workspace.Timestamp {
	m, _ := g.Query.Compile()
	result := func(at uint64) string {
		text, err := g.Patches.Apply(bytes.Clone(texts[at]))
		if err != nil {
			return "an error"
		}
		found, _ := m.Matches(t.Context(), "board", api.Kind_FILE, &api.Content{Data: text}, nil)
		return api.Digest(found)
	}
	for at := g.Since + 1; at < uint64(len(texts)); at++ {
		if result(at) != result(g.Since) {
			return workspace.Timestamp(at)
		}
	}
	return 0
}
