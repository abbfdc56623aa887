package search

import "testing"

func TestWhatUgrepMatchesAcrossLinesIsRefused(t *testing.T) {
	for text, dialect := range map[string]Dialect{`(?s)a.b`: Perl, `(?is:a.)b`: Perl, `a\x{a}b`: Perl, `a\PLb`: Perl, `a[\t-z]b`: Basic, "a[x\x01-z]b": Extended} {
		if q, _, err := (Pattern{Texts: []string{text}, Dialect: dialect, ugrep: true}).Query(); err == nil {
			t.Errorf("%q has become %q, which is tried on one line at a time", text, q.Pattern)
		}
	}
	if _, _, err := (Pattern{Texts: []string{`(?i)a[ -~]\tb`}, Dialect: Perl, ugrep: true}).Query(); err != nil {
		t.Error(err)
	}
}
