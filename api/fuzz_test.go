package api

import (
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzEscape(f *testing.F) {
	for _, seed := range []string{"a/b", "caf\xe9", "\xef\xbf\xbd\xff", "\x00e9", "\x002f", "\x0000", "a\x00f"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if strings.Count(Unescape(s), "/") != strings.Count(s, "/") {
			t.Fatalf("%q smuggles in a slash", s)
		}
		escaped := Escape(s)
		if !utf8.ValidString(escaped) {
			t.Fatalf("%q is not UTF-8", escaped)
		}
		if !strings.Contains(s, "\x00") && Unescape(escaped) != s { // no name has a NUL
			t.Fatalf("%q comes back as %q", s, Unescape(escaped))
		}
	})
}
