package api

import (
	"bytes"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/kestrel-works/mews/workspace"
)

// Words describes q. No two queries have the same words, and nil has none.
func (q *Query) Words() string {
	switch {
	case q == nil:
		return ""
	case q.Pattern == "":
		return "names like " + strconv.Quote(q.Glob)
	}
	words := strconv.Quote(q.Pattern)
	for i, set := range []bool{q.Fixed, q.IgnoreCase, q.LineNumbers, q.FilesOnly} {
		if set {
			words += " -" + "Finl"[i:i+1]
		}
	}
	if q.Glob != "" {
		words += " in files like " + strconv.Quote(q.Glob)
	}
	return words
}

// Shallow reports that q can match nothing deeper than the names in dir.
func (q *Query) Shallow(dir workspace.Path) bool {
	rest, ok := strings.CutPrefix(q.GetGlob(), strings.TrimPrefix(string(dir)+"/", "/"))
	return ok && rest != "" && !strings.Contains(rest, "/") && !strings.Contains(rest, "**") && !strings.ContainsAny(string(dir), `*?[{\`)
}

// A Matcher is a query made ready. Servers and the SDK use the same, so they agree on every result.
type Matcher struct {
	*Query
	line *regexp.Regexp // nil for a glob
	// needle is in every line that matches. Looking for it is many times quicker than the expression.
	needle []byte
	folded bool // it is in lower case, and so must the text be
}

// Compile checks q.
func (q *Query) Compile() (*Matcher, error) {
	m, pattern := &Matcher{Query: q}, q.GetPattern()
	switch {
	case pattern == "" && q.GetGlob() == "":
		return nil, workspace.Errorf(workspace.Invalid, "there is nothing to search for; give a pattern")
	case len(pattern)+len(q.Glob) > workspace.MaxPatternBytes:
		return nil, workspace.Errorf(workspace.TooLarge, "the pattern is over the limit of %d bytes", workspace.MaxPatternBytes)
	case !utf8.ValidString(pattern + "\n" + q.Glob):
		return nil, workspace.Errorf(workspace.Invalid, "a pattern must be UTF-8; match other bytes with . or ?")
	case !doublestar.ValidatePattern(q.Glob):
		return nil, workspace.Errorf(workspace.Invalid, "the glob %q has a bracket that is not closed; put \\ before one that is part of a name", q.Glob)
	case strings.Count(q.Glob, "**") > 4 || strings.Count(q.Glob, "{") > 4 || strings.Count(q.Glob, ",") > 32:
		return nil, workspace.Errorf(workspace.TooLarge, "a glob may have at most 4 of ** and of {, and 32 commas")
	case pattern == "":
		return m, nil
	case q.Fixed:
		pattern = regexp.QuoteMeta(pattern)
	}
	if q.IgnoreCase {
		pattern = "(?i)" + pattern
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err == nil {
		m.line, err = regexp.Compile(pattern)
	}
	if err != nil {
		return nil, workspace.Errorf(workspace.Invalid, "%v; to look for plain text, say that it is fixed (-F)", err)
	}
	m.needle, m.folded = needleOf(parsed)
	return m, nil
}

// needleOf finds the longest text that every match of re has in it.
func needleOf(re *syntax.Regexp) (needle []byte, folded bool) {
	switch re.Op {
	case syntax.OpLiteral:
		folded = re.Flags&syntax.FoldCase != 0
		// U+FFFD also matches broken bytes, and K and S also match letters outside ASCII.
		for run := range strings.FieldsFuncSeq(string(re.Rune), func(r rune) bool {
			return r == utf8.RuneError || folded && (r >= utf8.RuneSelf || strings.ContainsRune("kKsS", r))
		}) {
			if len(run) > len(needle) {
				needle = []byte(run)
			}
		}
		if folded {
			needle = lower(needle)
		}
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, sub := range re.Sub {
			if n, f := needleOf(sub); len(n) > len(needle) {
				needle, folded = n, f
			}
		}
	}
	return needle, folded
}

func lower(text []byte) []byte {
	lowered := make([]byte, len(text))
	for i, c := range text {
		if lowered[i] = c; 'A' <= c && c <= 'Z' {
			lowered[i] += 'a' - 'A'
		}
	}
	return lowered
}

// Greps reports whether m looks at content.
func (m *Matcher) Greps() bool { return m.line != nil }

// Wants reports whether an entry of this path and kind could match.
func (m *Matcher) Wants(p workspace.Path, kind Kind) bool {
	return kind != Kind_NONE && (kind == Kind_FILE || !m.Greps()) && (m.Glob == "" || doublestar.MatchUnvalidated(m.Glob, string(p)))
}

const (
	sniffBytes, shownBytes = 8 << 10, 4 << 10
	mostResultBytes        = 32 << 20 // of one file, and so the longest line too
)

// Matches is the result for one entry that m wants. get fetches a chunk.
func (m *Matcher) Matches(p workspace.Path, kind Kind, c *Content, get func(*Chunk) ([]byte, error)) ([]*Match, error) {
	if !m.Greps() {
		return []*Match{{Path: Escape(p), Kind: kind}}, nil
	}
	g := grep{Matcher: m, path: p}
	var rest []byte // the start of a line
	for i, seen := 0, 0; i <= len(c.GetChunks()); i++ {
		piece, last := c.GetData(), i == len(c.GetChunks())
		if !last {
			var err error
			if piece, err = get(c.Chunks[i]); err != nil {
				return nil, err
			}
		}
		if bytes.IndexByte(piece[:min(len(piece), max(sniffBytes-seen, 0))], 0) >= 0 {
			return nil, nil
		}
		if seen += len(piece); len(rest) > 0 {
			piece = append(rest, piece...)
		}
		whole := len(piece)
		if !last {
			whole = bytes.LastIndexByte(piece, '\n') + 1
			rest = bytes.Clone(piece[whole:])
		}
		if g.lines(piece[:whole]); g.size+len(rest) > mostResultBytes {
			return nil, workspace.Errorf(workspace.TooLarge, "its matches, or one of its lines, are over the limit of %d MiB; leave it out with a glob", mostResultBytes>>20).At(p)
		}
	}
	return g.found, nil
}

// A grep is a search of one file.
type grep struct {
	*Matcher
	path   workspace.Path
	passed uint64 // lines
	found  []*Match
	size   int
}

func (g *grep) lines(text []byte) {
	hay := text
	if g.folded {
		hay = lower(text)
	}
	at := 0
	for at < len(text) && (!g.FilesOnly || len(g.found) == 0) {
		hit := bytes.Index(hay[at:], g.needle)
		if hit < 0 {
			break
		}
		start := at + bytes.LastIndexByte(text[at:at+hit], '\n') + 1
		line, _, _ := bytes.Cut(text[start:], newline)
		if g.count(text[at:start]); g.line.Match(line) {
			g.add(line)
		}
		g.passed, at = g.passed+1, start+len(line)+1
	}
	g.count(text[min(at, len(text)):])
}

var newline = []byte("\n")

func (g *grep) count(text []byte) {
	if g.LineNumbers {
		g.passed += uint64(bytes.Count(text, newline))
	}
}

func (g *grep) add(line []byte) {
	match := &Match{Path: Escape(g.path), Kind: Kind_FILE}
	if !g.FilesOnly {
		if match.Text = bytes.Clone(line[:min(len(line), shownBytes)]); g.LineNumbers {
			match.Line = g.passed + 1
		}
	}
	g.found, g.size = append(g.found, match), g.size+match.SizeVT()
}

// Digest is the same for two results only if they are equal.
func Digest(matches []*Match) string {
	var b []byte
	for _, m := range matches {
		b = fmt.Appendf(b, "%d %d %d %s", m.Kind, m.Line, len(m.Text), m.Text)
	}
	hash := workspace.HashOf(b)
	return string(hash[:])
}
