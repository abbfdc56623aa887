package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/kestrel-works/mews/workspace"
)

// NamesLike starts the words of a query that has no pattern.
const NamesLike = "names like"

// Words describes q. No two queries have the same words, and nil has none.
func (q *Query) Words() string {
	if q == nil {
		return ""
	}
	var words []string
	say := func(set bool, word string) {
		if set {
			words = append(words, word)
		}
	}
	if q.Pattern == "" {
		words = []string{NamesLike, strconv.Quote(q.Glob)}
		say(q.Kind != Kind_NONE, "of kind "+strings.ToLower(q.Kind.String()))
	} else {
		words = []string{strconv.Quote(q.Pattern)}
		for i, set := range []bool{q.Fixed, q.IgnoreCase, q.LineNumbers, q.FilesOnly} {
			say(set, "-"+"Finl"[i:i+1])
		}
		say(q.Glob != "", "in files like "+strconv.Quote(q.Glob))
	}
	say(q.Except != "", "except "+strconv.Quote(q.Except))
	say(q.Superset, "in any encoding")
	say(q.Binary, "and in binary files")
	return strings.Join(words, " ")
}

// Shallow reports that q can match nothing deeper than the names in dir.
func (q *Query) Shallow(dir workspace.Path) bool {
	rest, ok := strings.CutPrefix(q.GetGlob(), strings.TrimPrefix(string(dir)+"/", "/"))
	return ok && rest != "" && !strings.Contains(rest, "/") && !strings.Contains(rest, "**") && !strings.ContainsAny(string(dir), `*?[{\`)
}

// A Matcher is a query made ready. Servers and the SDK use the same, so they agree on every result.
type Matcher struct {
	*Query
	line    *regexp.Regexp // nil for a glob
	loose   *regexp.Regexp // for the lines that are not plain, in a superset
	glob    *regexp.Regexp // nil for any path
	except  *regexp.Regexp // nil for none
	needles needles
	weight  int
}

// Weight is about how much memory m takes, at most.
func (m *Matcher) Weight() int { return m.weight }

// What a compiled expression takes for each step of its program, and for each range of characters in its classes.
const bytesPerStep, bytesPerRange = 128, 16

// Compile checks q.
func (q *Query) Compile() (_ *Matcher, err error) {
	m, pattern := &Matcher{Query: q}, q.GetPattern()
	switch {
	case pattern == "" && q.GetGlob() == "":
		return nil, workspace.Errorf(workspace.Invalid, "there is nothing to search for; give a pattern")
	case len(pattern)+len(q.Glob)+len(q.Except) > workspace.MaxPatternBytes:
		return nil, workspace.Errorf(workspace.TooLarge, "the pattern is over the limit of %d bytes", workspace.MaxPatternBytes)
	case !utf8.ValidString(pattern + "\n" + q.Glob + "\n" + q.Except):
		return nil, workspace.Errorf(workspace.Invalid, "a pattern must be UTF-8; match other bytes with . or ?")
	}
	m.weight = 1<<10 + 4*bytesPerStep*(len(q.Glob)+len(q.Except))
	if q.Glob != "" {
		if m.glob, err = compileGlob(q.Glob); err != nil {
			return nil, err
		}
	}
	if q.Except != "" {
		if m.except, err = compileGlob(q.Except); err != nil {
			return nil, err
		}
	}
	if pattern == "" {
		return m, nil
	}
	return m, m.compileLine(pattern)
}

func (m *Matcher) compileLine(pattern string) error {
	const mostSteps = 2 * workspace.MaxPatternBytes // for each byte that is searched
	const mostRanges, mostParseWork = 128 << 10, 1 << 20
	if m.Fixed {
		pattern = regexp.QuoteMeta(pattern)
	}
	if m.IgnoreCase {
		pattern = "(?i)" + pattern
	}
	if !m.Fixed && parseWork(pattern) > mostParseWork {
		return workspace.Errorf(workspace.TooLarge, "the pattern's classes are over the limit of %d characters to spell out; use fewer such as \\pL, and narrower ranges if case is ignored", mostParseWork)
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err == nil && steps(parsed) > mostSteps {
		return workspace.Errorf(workspace.TooLarge, "with its repeats written out, the pattern is over the limit of %d parts; use smaller counts", mostSteps)
	} else if err == nil && ranges(parsed) > mostRanges {
		return workspace.Errorf(workspace.TooLarge, "the pattern's classes are over the limit of %d ranges of characters; use fewer such as \\pL", mostRanges)
	} else if err == nil {
		m.line, err = m.compileLean(pattern, parsed)
	}
	if err == nil && m.Superset {
		parsed = loosen(parsed)
		m.loose, err = m.compileLean(parsed.String(), parsed)
	}
	if err != nil {
		return workspace.Errorf(workspace.Invalid, "%v; to look for plain text, say that it is fixed (-F)", err)
	}
	if m.needles = needlesOf(parsed); m.needles.folded {
		if m.Superset {
			m.needles.texts = append(m.needles.texts, turkishIs...)
		}
		for i, text := range m.needles.texts {
			m.needles.texts[i] = fold(nil, text)
		}
	}
	return nil
}

// compileLean compiles a pattern, and adds to m's weight. For a pattern that starts with ^, package regexp gives each step
// a table of all the ranges that may come next. An empty group in front changes no match, and keeps it from making large ones.
func (m *Matcher) compileLean(pattern string, parsed *syntax.Regexp) (*regexp.Regexp, error) {
	const mostInTables = 1 << 10
	inTables := steps(parsed) * ranges(parsed)
	if inTables > mostInTables {
		pattern, inTables = "()"+pattern, 0
	}
	m.weight += bytesPerStep*steps(parsed) + bytesPerRange*(ranges(parsed)+inTables)
	return regexp.Compile(pattern)
}

var patternChars = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?s)\\x\{([[:xdigit:]]+)\}|\\?(.)`) })

// parseWork is at least about how many characters the parser will visit in the classes of a pattern. To ignore case it goes
// through each range one character at a time, which can take seconds and cannot be interrupted. So this goes by the text alone.
func parseWork(pattern string) (work int) {
	const perNamedClass, lastWithCase = 4 << 10, 0x1e943
	work = perNamedClass * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	first, last := strings.IndexByte(pattern, '['), strings.LastIndexByte(pattern, ']')
	if first < 0 || last < first || !strings.Contains(pattern, "(?") {
		return work
	}
	chars := patternChars().FindAllStringSubmatch(pattern[first:last], -1)
	value := func(char []string) int {
		if n, err := strconv.ParseUint(char[1], 16, 31); err == nil {
			return int(n)
		}
		r, _ := utf8.DecodeRuneInString(char[2])
		return int(r)
	}
	for i := 1; i+1 < len(chars); i++ {
		if chars[i][0] == "-" {
			work += max(min(value(chars[i+1]), lastWithCase)-value(chars[i-1]), 0)
		}
	}
	return work
}

// ranges counts those in the classes of re. Repeats share them.
func ranges(re *syntax.Regexp) (n int) {
	if re.Op == syntax.OpCharClass {
		n = len(re.Rune) / 2
	}
	for _, sub := range re.Sub {
		n += ranges(sub)
	}
	return n
}

// steps is about how long a program re makes.
func steps(re *syntax.Regexp) int {
	n := 1
	if re.Op == syntax.OpLiteral {
		n = len(re.Rune)
	}
	for _, sub := range re.Sub {
		n += steps(sub) * max(re.Min, re.Max, 1)
	}
	return n
}

// Greps reports whether m looks at content.
func (m *Matcher) Greps() bool { return m.line != nil }

// Wants reports whether an entry of this path and kind could match.
func (m *Matcher) Wants(p workspace.Path, kind Kind) bool {
	only := m.Kind
	if m.Greps() {
		only = Kind_FILE
	}
	return kind != Kind_NONE && (only == Kind_NONE || kind == only) && (kind != Kind_FILE || !p.IsHistory()) && m.WantsPath(p)
}

// WantsPath reports whether an entry of some kind could match at p.
func (m *Matcher) WantsPath(p workspace.Path) bool {
	return (m.glob == nil || m.glob.MatchString(string(p))) && (m.except == nil || !m.except.MatchString(string(p)))
}

const (
	sniffBytes      = 8 << 10
	mostResultBytes = 32 << 20 // of one file, and the longest line too
)

// Matches is the result for one entry that m wants. get fetches a chunk.
//
// For a file that is past a limit, it is one Match with PassedOver set. That is a result like any other, so
// a commit validates it. It depends only on the file's bytes, and not on how they are cut into chunks.
func (m *Matcher) Matches(ctx context.Context, p workspace.Path, kind Kind, c *Content, get func(*Chunk) ([]byte, error)) ([]*Match, error) {
	return m.MatchesIfRoom(ctx, p, kind, c, get, nil)
}

// MatchesIfRoom is [Matcher.Matches], but calls large once the matches, or a line, have grown to
// some megabytes. That may wait until there is room, or fail the search.
func (m *Matcher) MatchesIfRoom(ctx context.Context, p workspace.Path, kind Kind, c *Content, get func(*Chunk) ([]byte, error), large func() error) ([]*Match, error) {
	if !m.Greps() {
		return []*Match{{Path: Escape(p), Kind: kind}}, nil
	}
	g := grep{Matcher: m, path: p, large: large}
	if most := m.mostFileMiB(); c.Len() > uint64(most)<<20 {
		g.passOver("it is over the limit of %d MiB for such a pattern", most)
	}
	for i, seen := 0, 0; i <= len(c.GetChunks()) && (!g.done() || seen < sniffBytes); i++ {
		piece, last := c.GetData(), i == len(c.GetChunks())
		if !last {
			var err error
			if piece, err = get(c.Chunks[i]); err != nil {
				return nil, err
			}
		}
		if m.Superset {
			g.sniff(piece)
		}
		if nul := bytes.IndexByte(piece[:min(len(piece), max(sniffBytes-seen, 0))], 0); nul >= 0 && !m.Superset {
			return nil, nil
		} else if nul >= 0 && !m.Binary {
			piece, last, i = piece[:nul+1], true, len(c.GetChunks())
		}
		seen += len(piece)
		for part := range slices.Chunk(piece, workspace.MaxChunkBytes) {
			g.feed(ctx, part)
		}
		if last {
			g.lines(ctx, g.rest)
		}
		if err := cmp.Or(ctx.Err(), g.noRoom); err != nil {
			return nil, err
		}
	}
	if m.Superset {
		g.settle()
	}
	return g.found, nil
}

// mostFileMiB is how much m can search in several seconds. One file is searched in one call, so a larger one
// would time the whole search out, and a commit of a few kilobytes can make one by repeating a chunk.
func (m *Matcher) mostFileMiB() int {
	if _, plain := m.line.LiteralPrefix(); plain {
		return 4 << 10
	}
	return leastFileLimitMiB
}

const leastFileLimitMiB = 256

// A grep is a search of one file.
type grep struct {
	*Matcher
	path   workspace.Path
	passed uint64 // lines
	found  []*Match
	size   int
	rest   []byte       // the start of a line
	large  func() error // nil once it has been called
	noRoom error
	doubts
}

func (g *grep) noteSize() {
	const largeBytes = 2 << 20
	if large := g.large; large != nil && g.size+len(g.rest) > largeBytes {
		g.large, g.noRoom = nil, large()
	}
}

var haystacks = sync.Pool{New: func() any { return new([]byte) }}

// done is false for a superset that has its one match, since a later byte may yet make the file binary.
func (g *grep) done() bool {
	return g.noRoom != nil || len(g.found) > 0 && (g.FilesOnly && !g.Superset || g.found[0].PassedOver != "")
}

func (g *grep) wantsLines() bool { return len(g.found) == 0 || !g.FilesOnly && !g.done() }

func (g *grep) passOver(why string, limit int) {
	g.found = []*Match{{Path: Escape(g.path), Kind: Kind_FILE, PassedOver: fmt.Sprintf(why, limit)}}
}

// feed searches the lines that end in part. A part is shorter than the limit on a line, so only its first can be too long.
func (g *grep) feed(ctx context.Context, part []byte) {
	first, _, ends := bytes.Cut(part, newline)
	switch {
	case g.done():
	case len(g.rest)+len(first) > mostResultBytes:
		g.passOver("one of its lines is over the limit of %d MiB", mostResultBytes>>20)
	case !ends:
		g.rest = append(g.rest, part...)
		g.noteSize()
	default:
		whole := bytes.LastIndexByte(part, '\n') + 1
		text := part[:whole]
		if len(g.rest) > 0 {
			text = append(g.rest, text...)
		}
		g.lines(ctx, text)
		g.rest = append(g.rest[:0], part[whole:]...)
	}
}

func (g *grep) lines(ctx context.Context, text []byte) {
	if g.Superset && !g.notText {
		g.notText = bytes.IndexByte(text, 0) >= 0 || !utf8.Valid(text)
	}
	hay := text
	if g.needles.folded {
		buf := haystacks.Get().(*[]byte)
		defer haystacks.Put(buf)
		*buf = fold((*buf)[:0], text)
		hay = *buf
	}
	at, find := 0, g.needles.finder(hay)
	for at < len(text) && g.wantsLines() && ctx.Err() == nil {
		hit := find(at)
		if hit == len(text) {
			break
		}
		start := at + bytes.LastIndexByte(text[at:hit], '\n') + 1
		line, _, _ := bytes.Cut(text[start:], newline)
		if g.count(text[at:start]); g.Superset && !plain(line) {
			g.tryLoosely(ctx, line)
		} else if matches(ctx, g.line, line) {
			g.add(line)
		}
		g.passed, at = g.passed+1, start+len(line)+1
	}
	g.count(text[min(at, len(text)):])
}

// matches can be cut short on a long line, where a large expression could take minutes.
func matches(ctx context.Context, re *regexp.Regexp, line []byte) bool {
	const long = 16 << 10
	if len(line) < long {
		return re.Match(line)
	}
	return re.MatchReader(&runesUntil{ctx, bytes.NewReader(line)})
}

type runesUntil struct {
	ctx  context.Context
	text *bytes.Reader
}

func (r *runesUntil) ReadRune() (rune, int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, 0, err
	}
	return r.text.ReadRune()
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
		g.cut = g.cut || len(line) > workspace.MaxShownLineBytes
		if match.Text = bytes.Clone(line[:min(len(line), workspace.MaxShownLineBytes)]); g.LineNumbers {
			match.Line = g.passed + 1
		}
	}
	if g.found, g.size = append(g.found, match), g.size+match.Weight(); g.size > mostResultBytes {
		g.passOver("its matches are over the limit of %d MiB", mostResultBytes>>20)
	}
	g.noteSize()
}

// Weight is about how much memory m takes.
func (m *Match) Weight() int {
	const overhead = 128
	return overhead + len(m.Path) + len(m.Text)
}

// Digest is the same for two results only if they are equal.
func Digest(matches []*Match) string {
	var b []byte
	for _, m := range matches {
		b = fmt.Appendf(b, "%d %d %d %s%s", m.Kind, m.Line, len(m.Text), m.Text, m.PassedOver)
	}
	hash := workspace.HashOf(b)
	return string(hash[:])
}
