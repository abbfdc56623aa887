package ignore

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// A pattern is one line of an ignore file.
type pattern struct {
	base     string // the directory that it applies in, ending in a slash
	glob     string
	anchored bool // it is matched against the path from base, and not the last name
	dirOnly  bool
	negated  bool
}

// parse reads a file in the format of gitignore(5).
func parse(text, base string) (patterns []pattern) {
	for line := range strings.Lines(strings.TrimPrefix(text, "\uFEFF")) {
		line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
		for strings.HasSuffix(line, " ") && !strings.HasSuffix(line, `\ `) {
			line = line[:len(line)-1]
		}
		if line == "" || line[0] == '#' {
			continue
		}
		p := pattern{base: base}
		line, p.negated = strings.CutPrefix(line, "!")
		line, p.dirOnly = strings.CutSuffix(line, "/")
		p.anchored = strings.Contains(line, "/")
		p.glob = translate(strings.TrimPrefix(line, "/"))
		patterns = append(patterns, p)
	}
	return patterns
}

var (
	special = regexp.MustCompile(`\\.|[{}]|\[:[a-z]+:\]`)
	meaning = map[string]string{
		"{": `\{`, "}": `\}`,
		"[:alnum:]": "0-9A-Za-z", "[:alpha:]": "A-Za-z", "[:digit:]": "0-9", "[:xdigit:]": "0-9A-Fa-f",
		"[:lower:]": "a-z", "[:upper:]": "A-Z", "[:blank:]": " \t", "[:space:]": " \t-\r",
	}
)

// translate bridges the dialects: git has named classes and no braces, and its "dir/**" does not match dir.
func translate(glob string) string {
	if strings.HasSuffix(glob, "/**") {
		glob += "/*"
	}
	return special.ReplaceAllStringFunc(glob, func(s string) string {
		if m, ok := meaning[s]; ok {
			return m
		}
		return s
	})
}

// matches is about name alone, which lies under the base. What its directories match is for the caller.
func (p pattern) matches(name string, isDir bool) bool {
	if name = name[len(p.base):]; !p.anchored {
		name = path.Base(name)
	}
	ok, _ := doublestar.Match(p.glob, name) // as in git, a bad pattern matches nothing
	return ok && (isDir || !p.dirOnly)
}

// judge returns what the last pattern to match says, or otherwise if none does.
func judge(patterns []pattern, name string, isDir, otherwise bool) bool {
	for _, p := range slices.Backward(patterns) {
		if p.matches(name, isDir) {
			return !p.negated
		}
	}
	return otherwise
}
