package api

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

// Whenever a diff says that a result is spared, searching both versions must agree.
func TestADiffSparesOnlyResultsThatAreTheSame(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"a", "b", "hit", "HIT", "\n", "\n", "\n", "\n", "é", "\r", "\x00", "\xff\xfe", strings.Repeat("filler\n", 1170)}
	text := func(most int) (s []byte) {
		for range r.IntN(most) {
			s = append(s, pieces[r.IntN(len(pieces)-3*min(r.IntN(12), 1))]...)
		}
		return s
	}
	spared := 0
	for range 30_000 {
		before := text(40)
		after := bytes.Clone(before)
		for range 1 + r.IntN(3) {
			at := r.IntN(len(after) + 1)
			after = slices.Replace(after, at, min(at+r.IntN(8), len(after)), text(4)...)
		}
		chunk := text(3*r.IntN(2)*20 + 1)
		versions := [2]*Content{{Data: before}, {Data: after}}
		if hash := workspace.HashOf(chunk); len(chunk) > 0 {
			versions[0].Chunks = []*Chunk{{Hash: hash[:], Size: uint32(len(chunk))}}
			versions[1].Chunks = versions[0].Chunks
		}
		flip := func() bool { return r.IntN(2) == 0 }
		m, err := (&Query{
			Pattern: []string{"hit", "^$", "b$", "^a.b"}[r.IntN(4)], IgnoreCase: flip(), LineNumbers: flip(), FilesOnly: r.IntN(4) == 0, Superset: flip(), Binary: flip(),
		}).Compile()
		if err != nil {
			t.Fatal(err)
		}
		var found [2][]*Match
		for i, v := range versions {
			found[i], _ = m.Matches(t.Context(), "f", Kind_FILE, v, func(*Chunk) ([]byte, error) { return chunk, nil })
		}
		if DiffLines(versions[0], versions[1]).Spares(t.Context(), m, found[0]) {
			if spared++; Digest(found[0]) != Digest(found[1]) {
				t.Fatalf("%s is said to find the same after %.200q in\n%.200q\n%.200q", m.Words(), chunk, before, after)
			}
		}
	}
	if spared < 5000 {
		t.Errorf("only %d results were spared", spared)
	}
}

func TestADiffOfRowsFarApartHoldsOnlyThose(t *testing.T) {
	between := strings.Repeat("another row\n", 50_000)
	d := DiffLines(&Content{Data: []byte("one\n" + between + "two\n")}, &Content{Data: []byte("1\n" + between + "2\nmore\n")})
	if d == nil || string(d.text) != "one\n1\ntwo\n2\nmore\n" || !d.renumbers || d.steady != 50_001 {
		t.Errorf("got %+v", d)
	}
}
