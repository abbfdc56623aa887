package workspace

import (
	"strings"
	"testing"
)

func FuzzParsePath(f *testing.F) {
	for _, seed := range []string{"", "/", "a/b.go", "./a//b/", "a/../b", "a\x00b", "\xff", strings.Repeat("n/", 2049)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, s string) {
		p, err := ParsePath(s)
		if err != nil {
			if kind := KindOf(err); kind != Invalid && kind != TooLarge {
				t.Fatalf("refused as %s: %v", kind, err)
			}
			return
		}
		if again, err := ParsePath(string(p)); again != p || err != nil {
			t.Fatalf("%q is not clean: it parses as %q, %v", p, again, err)
		}
		if !p.Parent().Contains(p) || p.Parent().Join(p.Name()) != p {
			t.Fatalf("%q is not %q in %q", p, p.Name(), p.Parent())
		}
	})
}

func FuzzParseTxnID(f *testing.F) {
	for _, seed := range []string{"", "mine", "000123456789abcdefABCDEF01234567", strings.Repeat("0", 33)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if id, err := ParseTxnID(s); err == nil && id.String() != strings.ToLower(s) {
			t.Fatalf("%q parses as %s", s, id)
		}
	})
}
