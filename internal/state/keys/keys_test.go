package keys

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/workspace"
)

// paths uses the bytes that lie next to the separators.
var paths = rapid.Custom(func(t *rapid.T) workspace.Path {
	name := rapid.SampledFrom([]string{"a", "a\x01", "\x01", "a.", "a0", "\xff", "ab"})
	return workspace.Path(strings.Join(rapid.SliceOfN(name, 1, 3).Draw(t, "names"), "/"))
})

func TestSpansHoldExactlyTheirEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, other := paths.Draw(t, "p"), paths.Draw(t, "other")
		dir, k := other.Parent(), Entry(p)
		stored := Version(k, workspace.Timestamp(rapid.Uint64().Draw(t, "at")))
		for name, c := range map[string]struct {
			span Span
			want bool
		}{
			"children": {Children(dir), p.Parent() == dir},
			"subtree":  {Subtree(dir), dir.Contains(p) && p != dir},
			"only":     {Entry(other).Only(), p == other},
		} {
			inStore := bytes.Compare(Record(c.span.Start), stored) <= 0 && bytes.Compare(stored, Record(c.span.End)) < 0
			if c.span.Contains(k) != c.want || inStore != c.want {
				t.Fatalf("%s: has the key %v and its version %v, want %v", name, c.span.Contains(k), inStore, c.want)
			}
		}
		if k.Path() != p || !k.IsEntry() {
			t.Fatalf("%q does not decode", k)
		}
	})
}

func TestPebbleAcceptsTheComparer(t *testing.T) {
	var prefixes [][]byte
	for i, p := range []workspace.Path{"a", "a/b", "a\x01"} {
		stored := Version(Entry(p), workspace.Timestamp(i*1000))
		n := Comparer.Split(stored)
		if n != len(stored)-8 {
			t.Fatalf("the suffix of %q starts at %d", stored, n)
		}
		prefixes = append(prefixes, stored[:n])
	}
	for _, prefix := range append(prefixes, Record("sc"), Record(Subtree("a").Start)) {
		next := Comparer.ImmediateSuccessor(nil, prefix)
		if Comparer.Split(next) != len(next) || pebble.DefaultComparer.Compare(prefix, next) >= 0 {
			t.Errorf("%q is no successor of %q", next, prefix)
		}
	}
}
