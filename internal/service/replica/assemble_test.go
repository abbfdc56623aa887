package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Swaps that move the rows after them, and appends, land out of order while readers ask at any timestamp.
func TestTheAssemblerAgreesWithApplyingEveryPatch(t *testing.T) {
	const rows = 300
	r := rand.New(rand.NewPCG(1, 1))
	var base []byte
	var coming []mvcc.Version
	for i, row := range r.Perm(rows) {
		base = fmt.Appendf(base, "<%d>\n", i)
		patch := &api.Patch{Old: fmt.Appendf(nil, "<%d>", row), New: fmt.Appendf(nil, "[%d%s]", row, strings.Repeat("!", r.IntN(9)))}
		if r.IntN(4) == 0 {
			patch.Old = nil
		}
		coming = append(coming, mvcc.Version{At: workspace.Timestamp(i + 2), Version: &statepb.Version{Patches: &api.Patches{List: []*api.Patch{patch}}}})
	}
	a := newAssembler(nil)
	var landed []mvcc.Version
	for len(coming) > 0 {
		next := r.IntN(min(len(coming), 3*checkpointLag))
		landed, coming = append(landed, coming[next]), slices.Delete(coming, next, next+1)
		slices.SortFunc(landed, func(a, b mvcc.Version) int { return int(a.At) - int(b.At) })
		for _, seen := range [][]mvcc.Version{landed, landed[:1+r.IntN(len(landed))], landed} {
			want := bytes.Clone(base)
			for _, v := range seen {
				want, _ = v.Patches.Apply(want)
			}
			got, err := a.assemble(t.Context(), "board", mvcc.Chain{Base: mvcc.Version{At: 1}, Content: &api.Content{Data: base}, Patches: seen})
			if err != nil || !bytes.Equal(got.Data, want) {
				t.Fatalf("after %d of %d patches: %v\ngot  %q\nwant %q", len(seen), len(landed), err, got.GetData(), want)
			}
			clear(got.Data) // it is the caller's
		}
	}
	if kept, _ := a.checkpoints.Get("board"); kept.patches <= rows-2*checkpointLag {
		t.Errorf("the checkpoint is at %d of %d patches", kept.patches, rows)
	}
}

func TestAReaderOfAppendsKeepsTheChunksThatALaterSwapOpened(t *testing.T) {
	a := newAssembler(nil)
	a.checkpoints.Add("log", assembly{base: 1, last: 1, swapped: true, content: &api.Content{Data: []byte("opened")}})
	base := &api.Content{Chunks: []*api.Chunk{{Size: 5}}, Data: []byte("d")}
	appended := mvcc.Version{At: 2, Version: &statepb.Version{Patches: &api.Patches{List: []*api.Patch{{New: []byte("!")}}}}}
	got, err := a.assemble(t.Context(), "log", mvcc.Chain{Base: mvcc.Version{At: 1}, Content: base, Patches: []mvcc.Version{appended}})
	if err != nil || len(got.Chunks) != 1 {
		t.Errorf("got %v, %v", got, err)
	}
}
