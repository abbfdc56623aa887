package api

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/kestrel-works/mews/workspace"
)

// compileGlob turns a glob into an expression, which takes linear time. A matcher
// that backtracks can be kept at one long name for hours by a few stars and braces.
func compileGlob(glob string) (*regexp.Regexp, error) {
	if !doublestar.ValidatePattern(glob) {
		return nil, workspace.Errorf(workspace.Invalid, "the glob %q has a bracket that is not closed; put \\ before one that is part of a name", glob)
	}
	var expr strings.Builder
	depth, starts := 0, true // in braces; at the start of a name
	ends := func(rest string) bool { return rest == "" || depth > 0 && (rest[0] == ',' || rest[0] == '}') }
	for rest := glob; rest != ""; {
		part, n := "", 1
		switch c := rest[0]; {
		case starts && strings.HasPrefix(rest, "**/"):
			part, n = `(?:.*/)?`, 3
		case starts && strings.HasPrefix(rest, "**") && ends(rest[2:]):
			part, n = `.*`, 2
		case strings.HasPrefix(rest, "/**") && ends(rest[3:]):
			part, n = `(?:/.*)?`, 3
		case c == '*':
			part = `[^/]*`
		case c == '?':
			part = `[^/]`
		case c == '[':
			part, n = globClass(rest)
		case c == '{':
			part, depth = `(?:`, depth+1
		case c == ',' && depth > 0:
			part = `|`
		case c == '}' && depth > 0:
			part, depth = `)`, depth-1
		default:
			var r rune
			r, n = globRune(rest)
			part = regexp.QuoteMeta(string(r))
		}
		expr.WriteString(part)
		starts, rest = rest[n-1] == '/' || part == `(?:` && starts || part == `|`, rest[n:]
	}
	re, err := regexp.Compile(`(?s)^(?:` + expr.String() + `)$`)
	if err != nil {
		return nil, workspace.Errorf(workspace.Invalid, "the glob %q has a range that runs backwards, or is nested too deeply", glob)
	}
	return re, nil
}

// globClass translates the [...] that glob starts with, and says how long that is. No class has the slash in it.
func globClass(glob string) (expr string, n int) {
	expr, n = `[\x00`, 1 // no path has a NUL, so this only keeps it from being empty
	if strings.HasPrefix(glob, "[!") || strings.HasPrefix(glob, "[^") {
		expr, n = `[^/`, 2
	}
	for n < len(glob) && glob[n] != ']' {
		lo, size := globRune(glob[n:])
		hi := lo
		if n += size; n+1 < len(glob) && glob[n] == '-' && glob[n+1] != ']' {
			hi, size = globRune(glob[n+1:])
			n += 1 + size
		}
		if lo < '/' || lo > hi {
			expr += fmt.Sprintf(`\x{%x}-\x{%x}`, lo, min(hi, '/'-1))
		}
		if hi > '/' {
			expr += fmt.Sprintf(`\x{%x}-\x{%x}`, max(lo, '/'+1), hi)
		}
	}
	return expr + `]`, min(n+1, len(glob))
}

func globRune(glob string) (r rune, n int) {
	if len(glob) > 1 && glob[0] == '\\' {
		n = 1
	}
	r, size := utf8.DecodeRuneInString(glob[n:])
	return r, n + size
}
