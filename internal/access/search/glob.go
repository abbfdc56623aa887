package search

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// anything is the glob of every path.
const anything = "**"

// A filter passes at least the entries that a tool is interested in. Its globs start at the directory that is searched.
type filter struct {
	only   []string // nil for any
	except []string
	pruned []string // directories whose contents are left out
}

func (f filter) and(g filter) filter {
	if f.only == nil {
		f.only = g.only
	}
	return filter{f.only, slices.Concat(f.except, g.except), slices.Concat(f.pruned, g.pruned)}
}

// within leaves out what is more than some levels down.
func (f filter) within(depth int) filter {
	const deepest = 64
	if depth > deepest {
		return f
	} else if depth > 1 {
		return f.and(filter{pruned: []string{strings.Repeat("*/", depth-1) + "*"}})
	}
	names := []string{} // with no slash in the glob, the servers look at one directory only
	for _, glob := range f.only {
		if name := strings.TrimPrefix(glob, "**/"); strings.Contains(name, "/") || name == anything {
			names = append(names, "*")
		} else {
			names = append(names, name)
		}
	}
	if f.only == nil {
		names = []string{"*"}
	}
	return filter{only: names, except: f.except}
}

// apply narrows a search from r.
func (f filter) apply(r root, q client.Query) client.Query {
	under := func(globs []string) string {
		if len(globs) == 0 {
			return ""
		}
		return string(workspace.Path(EscapeGlob(string(r.dir))).Join(AnyOf(globs)))
	}
	except := slices.Clone(f.except)
	if len(f.pruned) > 0 && r.known() { // or a link or another operand might lead into one
		except = append(except, AnyOf(f.pruned)+"/**/*")
	}
	if !slices.Contains(f.only, anything) {
		q.Glob = under(f.only)
	}
	q.Except = under(except)
	return q
}

// AnyOf is a glob of what any of globs matches, in one spelling whatever their order. For none, it is empty.
func AnyOf(globs []string) string {
	if globs = slices.Compact(slices.Sorted(slices.Values(globs))); len(globs) <= 1 {
		return strings.Join(globs, "")
	}
	start := "**/"
	if slices.ContainsFunc(globs, func(glob string) bool { return !strings.HasPrefix(glob, start) }) {
		start = ""
	}
	for i := range globs {
		if !doublestar.ValidatePattern(globs[i]) {
			return globs[i] // to be refused, since another might close its bracket
		}
		globs[i] = escapeCommas(globs[i][len(start):])
	}
	return start + "{" + strings.Join(globs, ",") + "}"
}

var globSyntax = regexp.MustCompile(`(?s)\\.|\[(\\.|[^\]\\])*\]|[{},]`)

// escapeCommas makes a valid glob mean the same inside braces.
func escapeCommas(glob string) string {
	depth := 0
	return globSyntax.ReplaceAllStringFunc(glob, func(part string) string {
		switch {
		case part == "{":
			depth++
		case part == "}":
			depth--
		case part == "," && depth == 0:
			return `\,`
		}
		return part
	})
}

var globSpecial = regexp.MustCompile(`[*?\[\]{},\\]`)

// EscapeGlob returns the glob of one path.
func EscapeGlob(path string) string { return globSpecial.ReplaceAllString(path, `\$0`) }

// A piece of a shell pattern is a star, or stands for one character.
type piece struct{ glob, expr string }

var (
	star        = piece{"*", ".*"}
	simpleClass = regexp.MustCompile(`^\[(0-9|[[:alnum:]_.])+\]`)
)

// piecesOf reads a pattern as fnmatch does. Where the tools or their locales may differ, it matches more, and is not exact.
func piecesOf(pattern string, fold bool) (pieces []piece, exact bool) {
	exact = !fold
	for pattern != "" {
		r, size := utf8.DecodeRuneInString(pattern)
		next := piece{EscapeGlob(string(r)), regexp.QuoteMeta(string(r))}
		switch class := simpleClass.FindString(pattern); {
		case r == '*':
			next = star
		case r == '?', fold && r >= utf8.RuneSelf: // a character may be a byte, or several
			next, exact = star, false
		case class != "" && !fold:
			next, size = piece{class, class}, len(class)
		case r == '[' || r == '\\' || r == utf8.RuneError:
			next, size, exact = star, len(pattern), false
		case fold && 'a' <= r|0x20 && r|0x20 <= 'z':
			class = "[" + string(r|0x20) + string(r&^0x20) + map[rune]string{'i': "İ", 'k': "\u212a"}[r|0x20] + "]"
			next = piece{class, class}
		}
		if pattern = pattern[size:]; next != star || len(pieces) == 0 || pieces[len(pieces)-1] != star {
			pieces = append(pieces, next)
		}
	}
	return pieces, exact
}

func spell(pieces []piece) string {
	var glob strings.Builder
	for _, p := range pieces {
		glob.WriteString(p.glob)
	}
	return glob.String()
}

// nameGlob is a glob of the entries, at any depth, whose names match a shell pattern.
func nameGlob(pattern string, fold bool) (glob string, exact bool) {
	if pattern == "" || pattern == "." || pattern == ".." || strings.Contains(pattern, "/") {
		return anything, false
	}
	pieces, exact := piecesOf(pattern, fold)
	return "**/" + spell(pieces), exact
}

// pathGlobs are globs of the paths that match a pattern of find's -path, once they have the prefix before them.
func pathGlobs(pattern string, fold bool, prefix string) (globs []string, exact bool) {
	pieces, exact := piecesOf(pattern, fold)
	consumed := ""
	for i, p := range pieces {
		if p == star { // which may begin in the prefix and go on past it
			consumed += p.expr
		}
		if ok, _ := regexp.MatchString(`(?s)^`+consumed+`$`, prefix); ok && p.glob != "/" {
			globs = append(globs, spellPath(pieces[i:]))
		}
		if p != star {
			consumed += p.expr
		}
	}
	return globs, exact
}

// spellPath is spell for stars that match slashes too.
func spellPath(pieces []piece) string {
	pieces = slices.Clone(pieces)
	for i, p := range pieces {
		if p == star && (i == 0 || pieces[i-1].glob == "/") {
			pieces[i].glob = "**/*"
		} else if p == star {
			pieces[i].glob = "{*,*/**/*}"
		}
	}
	return spell(pieces)
}

var (
	alternatives = regexp.MustCompile(`\{[^{}/]*\}`)
	unsureGlob   = regexp.MustCompile(`^#|^!|\s$|\\|\{,|,,|,\}|\{\}|[^/]\*\*|\*\*[^/]`)
)

// gitGlob translates one of ripgrep's globs, which are like those of .gitignore but have braces. It returns nothing for one that it cannot.
func gitGlob(text string, fold bool) (glob string, exact bool) {
	if unsureGlob.MatchString(text) || strings.ContainsAny(alternatives.ReplaceAllString(text, ""), "{}") ||
		strings.Count(text, "[") != len(anySimpleClass.FindAllString(text, -1)) {
		return "", false
	}
	exact = true
	literal := func(text string) string {
		pieces, same := piecesOf(text, fold)
		exact = exact && same
		return spell(pieces)
	}
	names := strings.Split(text, "/")
	for i, name := range names {
		switch name {
		case "", ".", "..":
			return "", false
		case "**":
			if i == len(names)-1 {
				names[i] = "**/*"
			}
		default:
			names[i] = spellAlternatives(name, literal)
		}
	}
	return strings.Join(names, "/"), exact
}

var anySimpleClass = regexp.MustCompile(strings.TrimPrefix(simpleClass.String(), "^"))

func spellAlternatives(name string, literal func(string) string) string {
	at := alternatives.FindStringIndex(name)
	if at == nil {
		return literal(name)
	}
	choices := strings.Split(name[at[0]+1:at[1]-1], ",")
	for i, choice := range choices {
		choices[i] = literal(choice)
	}
	return literal(name[:at[0]]) + "{" + strings.Join(choices, ",") + "}" + spellAlternatives(name[at[1]:], literal)
}
