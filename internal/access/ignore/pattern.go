package ignore

import (
	"path"
	"slices"
	"strings"
)

// A pattern is one line of an ignore file.
type pattern struct {
	base     string // the directory that it applies in, ending in a slash
	glob     glob
	anchored bool // it is matched against the path from base, and not the last name
	dirOnly  bool
	negated  bool
}

// parse reads a file in the format of gitignore(5).
func parse(text, base string) (patterns []pattern) {
	for line := range strings.Lines(strings.TrimPrefix(text, "\uFEFF")) {
		line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
		if line = trimSpaces(line); line == "" || line[0] == '#' {
			continue
		}
		p := pattern{base: base}
		line, p.negated = strings.CutPrefix(line, "!")
		line, p.dirOnly = strings.CutSuffix(line, "/")
		p.anchored = strings.Contains(line, "/")
		var ok bool
		if p.glob, ok = parseGlob(strings.TrimPrefix(line, "/")); ok { // as in git, a bad pattern matches nothing
			patterns = append(patterns, p)
		}
	}
	return patterns
}

// trimSpaces takes the spaces off the end of a line, but for one that is escaped.
func trimSpaces(line string) string {
	trimmed := strings.TrimRight(line, " ")
	if backslashes := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); backslashes%2 == 1 && trimmed != line {
		return trimmed + " "
	}
	return trimmed
}

// matches is about name alone, which lies under the base. What its directories match is for the caller.
func (p pattern) matches(name string, isDir bool) bool {
	if name = name[len(p.base):]; !p.anchored {
		name = path.Base(name)
	}
	return (isDir || !p.dirOnly) && p.glob.matches(name)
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
