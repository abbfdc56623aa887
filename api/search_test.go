package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/kestrel-works/mews/workspace"
)

// The plain way to search, a line at a time, is the model.
func FuzzGrep(f *testing.F) {
	for _, pattern := range []string{"b", "^b+$", "a.c", "(?i)ÉbK", "x|b", "(?i:ab)c|bb|@", `(ab)+\w`, "^$", "\n", "\uFFFDb"} {
		f.Add(pattern, false, []byte("abc\n\nbb\néB\u212A\n\xffb\nxABc"), uint8(3))
		f.Add(pattern, true, []byte("abc\n\nBB\nABAB_\n"), uint8(100))
	}
	f.Fuzz(func(t *testing.T, pattern string, fold bool, text []byte, chunkBytes uint8) {
		m, err := (&Query{Pattern: pattern, IgnoreCase: fold, LineNumbers: true}).Compile()
		if err != nil || len(text) > workspace.MaxShownLineBytes || bytes.Contains(text, []byte{0}) {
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
		matches, err := m.Matches(t.Context(), "f", Kind_FILE, content, func(c *Chunk) ([]byte, error) { return c.Hash, nil })
		for _, match := range matches {
			got = append(got, fmt.Sprintf("%d:%s", match.Line, match.Text))
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("got %q (%v), want %q", got, err, want)
		}
	})
}

// A shallow glob is sent only one directory, so it must match nothing deeper.
func FuzzGlob(f *testing.F) {
	for _, glob := range []string{"*", "**", "a/**", "**/*.go", "a/**/b", "{a,b/{c,d}}/?", "a[!x]b", "a[+-9]b", "[a-c]*", `\[*`, "a**", "a,b"} {
		for _, path := range []string{"a", "a/b", "a/x/b", "b/d/é", "x.go", "a/x.go", "[", "a,b"} {
			f.Add(glob, path)
		}
	}
	f.Fuzz(func(t *testing.T, glob, path string) {
		m, err := (&Query{Glob: glob}).Compile()
		p, bad := workspace.ParsePath(path)
		if err != nil || bad != nil || p == workspace.Root {
			return
		}
		got := m.Wants(p, Kind_FILE)
		if got && m.Shallow(workspace.Root) && p.Parent() != workspace.Root {
			t.Errorf("%q is shallow, and matches %q", glob, p)
		}
		if plainGlob.MatchString(glob) && plainGlob.MatchString(string(p)) && got != doublestar.MatchUnvalidated(glob, string(p)) {
			t.Errorf("%q on %q: got %v", glob, p, got)
		}
	})
}

// plainGlob stays clear of the corners in which matchers differ.
var plainGlob = regexp.MustCompile(`^((\*\*/)?(\*?[\w.?é,]+|\{\w+(,\w+)*\}|\[[a-c](-[d-z])?\])+/)*(\*\*/)?(\*|\*?[\w.?é,]+)$`)

func TestHostileQueriesAreBounded(t *testing.T) {
	run := func(ctx context.Context, q *Query, p workspace.Path, text string) ([]*Match, error) {
		m, err := q.Compile()
		if err != nil || !m.Wants(p, Kind_FILE) {
			return nil, err
		}
		return m.Matches(ctx, p, Kind_FILE, &Content{Data: []byte(text)}, nil)
	}
	stars := &Query{Glob: strings.Repeat("*{a,a,a,a,a,a,a,a,a}", 4) + "b"}
	if found, err := run(t.Context(), stars, workspace.Path(strings.Repeat("a", 255)), ""); len(found) > 0 || err != nil {
		t.Errorf("stars and braces: %v, %v", found, err)
	}
	if _, err := run(t.Context(), &Query{Pattern: strings.Repeat(".{1000}", 1000)}, "f", ""); !errors.Is(err, workspace.TooLarge) {
		t.Errorf("a million repeats: %v", err)
	}
	if found, err := run(t.Context(), &Query{Pattern: "^"}, "f", strings.Repeat("\n", 1<<20)); len(found) != 1 || found[0].PassedOver == "" {
		t.Errorf("a million empty matches: %d, %v", len(found), err)
	}
	slow := &Query{Pattern: strings.Repeat("[ab]{0,1000}", 8) + "[cd]"}
	if _, err := run(&endsAfter{t.Context(), 100}, slow, "f", strings.Repeat("a", 16<<20)); !errors.Is(err, context.Canceled) {
		t.Errorf("a search of one long line, given up: %v", err)
	}
}

// endsAfter is a context that ends once it has been asked so often.
type endsAfter struct {
	context.Context
	asks int
}

func (c *endsAfter) Err() error {
	if c.asks--; c.asks < 0 {
		return context.Canceled
	}
	return nil
}

func TestTheLongestLineIsTheSameInAnyChunks(t *testing.T) {
	m, err := (&Query{Pattern: "needle"}).Compile()
	if err != nil {
		t.Fatal(err)
	}
	for _, over := range []int{0, 1} {
		text := []byte("needle\n" + strings.Repeat("x", mostResultBytes+over) + "\nneedle")
		for _, chunks := range []int{0, 32} {
			c := &Content{Data: text[chunks*1_000_000:]}
			for i := range chunks {
				c.Chunks = append(c.Chunks, &Chunk{Hash: []byte{byte(i)}, Size: 1_000_000})
			}
			found, err := m.Matches(t.Context(), "f", Kind_FILE, c, func(c *Chunk) ([]byte, error) { return text[int(c.Hash[0])*1_000_000:][:c.Size], nil })
			if err != nil || len(found) != 2-over || (found[0].PassedOver != "") != (over == 1) {
				t.Errorf("%d over the limit, in %d chunks: %v, %v", over, chunks, found, err)
			}
		}
	}
}

func TestAFileTooLargeToSearchInOneCallIsPassedOver(t *testing.T) {
	huge := &Content{Chunks: slices.Repeat([]*Chunk{{Size: workspace.MaxChunkBytes}}, 257)}
	for pattern, passed := range map[string]bool{"text": false, "t.xt": true} {
		m, err := (&Query{Pattern: pattern, FilesOnly: true}).Compile()
		if err != nil {
			t.Fatal(err)
		}
		found, err := m.Matches(t.Context(), "f", Kind_FILE, huge, func(*Chunk) ([]byte, error) { return []byte("text\n"), nil })
		if err != nil || len(found) != 1 || (found[0].PassedOver != "") != passed {
			t.Errorf("%s: %v, %v", pattern, found, err)
		}
	}
}

func TestASupersetLeavesDoubtsToTheTool(t *testing.T) {
	const doubtful = "?"
	for _, c := range []struct {
		name    string
		query   *Query
		content string
		want    string
	}{
		{"plain lines are matched exactly", &Query{Pattern: `\bab.\b`}, "abc\nabcd\n", "abc"},
		{"a dot may be a byte", &Query{Pattern: `^a..b$`}, "aéb\ncéd\n", "aéb"},
		{"a line may end before its CR", &Query{Pattern: `a$`}, "a\r\nb\r\n", "a\r"},
		{"i has four cases", &Query{Pattern: `pin`, IgnoreCase: true}, "pın\n", "pın"},
		{"a late NUL", &Query{Pattern: `a`, FilesOnly: true}, "a\n" + strings.Repeat("b\n", 8<<10) + "\x00", doubtful},
		{"a match before an early NUL", &Query{Pattern: `a`}, "a\n\x00", doubtful},
		{"a match after it", &Query{Pattern: `a`}, "\x00a\n", ""},
		{"the same, as binary", &Query{Pattern: `a`, Binary: true}, "\x00a\n", doubtful},
		{"not UTF-8", &Query{Pattern: `a`}, "a\n\xff\n", doubtful},
		{"not UTF-8, and no match", &Query{Pattern: `a`}, "b\n\xff\n", ""},
		{"UTF-16", &Query{Pattern: `ab`}, "\xff\xfea\x00b\x00", doubtful},
		{"a long match", &Query{Pattern: `a`}, strings.Repeat("a", 5000), doubtful},
		{"a name for a loose match", &Query{Pattern: `\ba`, FilesOnly: true}, "éa\n", doubtful},
	} {
		c.query.Superset = true
		m, err := c.query.Compile()
		if err != nil {
			t.Fatal(err)
		}
		matches, err := m.Matches(t.Context(), "f", Kind_FILE, &Content{Data: []byte(c.content)}, nil)
		got := ""
		for _, match := range matches {
			if got += string(match.Text); match.PassedOver != "" {
				got += doubtful
			}
		}
		if got != c.want || err != nil {
			t.Errorf("%s: got %q, %v; want %q", c.name, got, err, c.want)
		}
	}
}
