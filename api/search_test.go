package api

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"testing"
)

// The plain way to search, a line at a time, is the model.
func FuzzGrep(f *testing.F) {
	for _, pattern := range []string{"b", "^b+$", "a.c", "(?i)ÉbK", "x|b", `(ab)+\w`, "^$", "\n", "\uFFFDb"} {
		f.Add(pattern, false, []byte("abc\n\nbb\néB\u212A\n\xffb\nxABc"), uint8(3))
		f.Add(pattern, true, []byte("abc\n\nBB\nABAB_\n"), uint8(100))
	}
	f.Fuzz(func(t *testing.T, pattern string, fold bool, text []byte, chunkBytes uint8) {
		m, err := (&Query{Pattern: pattern, IgnoreCase: fold, LineNumbers: true}).Compile()
		if err != nil || len(text) > shownBytes || bytes.Contains(text, []byte{0}) {
			return
		}
		re := regexp.MustCompile(map[bool]string{true: "(?i)"}[fold] + pattern)
		var want, got []string
		for i, line := range slices.Collect(bytes.Lines(text)) {
			if line = bytes.TrimSuffix(line, newline); re.Match(line) {
				want = append(want, fmt.Sprintf("%d:%s", i+1, line))
			}
		}
		content := new(Content)
		for piece := range slices.Chunk(text, 1+int(chunkBytes)) {
			content.Chunks = append(content.Chunks, &Chunk{Hash: piece})
		}
		matches, err := m.Matches("f", Kind_FILE, content, func(c *Chunk) ([]byte, error) { return c.Hash, nil })
		for _, match := range matches {
			got = append(got, fmt.Sprintf("%d:%s", match.Line, match.Text))
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("got %q (%v), want %q", got, err, want)
		}
	})
}
