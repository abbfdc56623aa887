package keys

import (
	"bytes"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

func FuzzKey(f *testing.F) {
	for _, seed := range []Key{"", "c", "o\x80", "s", "t", Entry("a"), Entry("a/b/c"), Subtree("a").End, "t/a\x00b\x00c"} {
		f.Add(string(seed), uint64(7))
	}
	f.Fuzz(func(t *testing.T, raw string, at uint64) {
		k, ts := Key(raw), workspace.Timestamp(at)
		_, _ = k.String(), Comparer.Split([]byte(raw)) // these must take anything
		if boundary := k.IsBoundary(); !k.IsEntry() {
			return
		} else if !boundary || !Children(k.Path().Parent()).Contains(k) {
			t.Fatalf("the entry %q is not in its directory, or no page could start at it", raw)
		}
		stored := Version(k, ts)
		if key, got := ParseVersion(stored); Key(key) != k || got != ts {
			t.Fatalf("%q at %d comes back as %q at %d", raw, ts, key, got)
		}
		if prefix := stored[:Comparer.Split(stored)]; !bytes.Equal(prefix, append(Record(k), 0)) {
			t.Fatalf("the versions of %q do not share the prefix %q", raw, prefix)
		}
	})
}
