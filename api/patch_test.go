package api

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

// Short texts over three letters meet in every way that texts can.
func TestIndependentPatchesCannotAffectEachOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func(least, most int) (b []byte) {
		for range least + random.IntN(most-least+1) {
			b = append(b, "abc"[random.IntN(3)])
		}
		return b
	}
	patches := func() *Patches {
		ps := new(Patches)
		for range 1 + random.IntN(2) {
			ps.List = append(ps.List, &Patch{Old: text(0, 3), New: text(0, 3)})
		}
		return ps
	}
	tried := 0
	for range 500_000 {
		file, ours, theirs := text(0, 8), patches(), patches()
		patched, err := theirs.Apply(bytes.Clone(file))
		if err != nil || !ours.Swaps() || !ours.Independent(theirs) {
			continue
		}
		tried++
		_, alone := ours.Apply(bytes.Clone(file))
		if _, after := ours.Apply(patched); (alone == nil) != (after == nil) {
			t.Fatalf("in %q, %v gives %v alone, but %v after %v", file, ours, alone, after, theirs)
		}
	}
	if tried < 1000 {
		t.Errorf("only %d pairs were independent", tried)
	}
}

func TestRowsOfABoardAreIndependent(t *testing.T) {
	claim := func(row, by string) *Patches {
		return &Patches{List: []*Patch{{Old: []byte("row " + row + " free\n"), New: []byte("row " + row + " " + by + "\n")}}}
	}
	if !claim("1", "ann").Independent(claim("11", "bob")) || claim("1", "ann").Independent(claim("1", "bob")) {
		t.Error("claims on two rows should be independent, and claims on one should not")
	}
}

func TestOverlappingOccurrencesCountTwice(t *testing.T) {
	if got, err := (&Patches{List: []*Patch{{Old: []byte("aa")}}}).Apply([]byte("aaa")); err == nil {
		t.Errorf("the swap gave %q", got)
	}
}

func TestSpillingKeepsTheHash(t *testing.T) {
	c := &Content{Data: bytes.Repeat([]byte("0123456789"), 250_000)}
	spilled, _ := c.Spill(func(data []byte) (*Chunk, error) {
		hash := workspace.HashOf(data)
		return &Chunk{Hash: hash[:], Size: uint32(len(data))}, nil
	})
	if len(spilled.Chunks) != 3 || spilled.Hash() != c.Hash() {
		t.Errorf("%d chunks hash to %s, and their bytes to %s", len(spilled.Chunks), spilled.Hash(), c.Hash())
	}
}

// A replica may start from its last result or from the base, and must name the file the same.
func TestAppendsGiveOneHashHoweverTheyAreGrouped(t *testing.T) {
	get := func(c *Chunk) ([]byte, error) { return make([]byte, c.Size), nil }
	grow := func(c *Content, text string) *Content {
		opened, _ := c.Open(false, get)
		opened.Data = append(opened.Data, text...)
		return opened
	}
	half := &Chunk{Hash: make([]byte, 32), Size: 1 << 19}
	base := &Content{Chunks: []*Chunk{half, half, half}}
	if grow(grow(base, "a"), "b").Hash() != grow(base, "ab").Hash() {
		t.Error("the hashes differ")
	}
}

func TestPatchesThatAreCostlyToCompareTakeTurns(t *testing.T) {
	swaps := new(Patches)
	for range 256 {
		swaps.List = append(swaps.List, &Patch{Old: []byte("x")})
	}
	if swaps.Independent(&Patches{List: []*Patch{{New: make([]byte, workspace.MaxPatchBytes)}}}) {
		t.Error("it searched 4 MiB for each of 256 texts")
	}
}
