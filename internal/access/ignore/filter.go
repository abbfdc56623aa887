package ignore

import (
	"slices"
	"strconv"
	"strings"
)

// Filters says which files git passes through a filter, such as LFS or git-crypt. Attribute files share their patterns with ignore files.
type Filters struct {
	patterns []pattern
	macros   map[string][]string
}

// With adds a file in the format of gitattributes(5), which has the last word. Its base is empty or ends in a slash.
func (f Filters) With(text, base string) Filters {
	f.patterns = slices.Clip(f.patterns)
	if f.macros == nil {
		f.macros = map[string][]string{}
	}
	for line := range strings.Lines(strings.TrimPrefix(text, "\uFEFF")) {
		fields := strings.Fields(line)
		if quoted, err := strconv.QuotedPrefix(strings.TrimSpace(line)); err == nil && quoted[0] == '"' {
			name, _ := strconv.Unquote(quoted)
			fields = append([]string{name}, strings.Fields(strings.TrimSpace(line)[len(quoted):])...)
		}
		if len(fields) < 2 || strings.HasPrefix(fields[0], "!") {
			continue
		} else if name, isMacro := strings.CutPrefix(fields[0], "[attr]"); isMacro && base == "" {
			f.macros[name] = fields[1:]
		} else if on, said := f.setsFilter(fields[1:], 0); said {
			for _, p := range parse(fields[0], base) {
				p.negated = !on
				f.patterns = append(f.patterns, p)
			}
		}
	}
	return f
}

// setsFilter returns the last word of some attributes on the filter, if they have one.
func (f Filters) setsFilter(attributes []string, depth int) (on, said bool) {
	const deepest = 4 // macros may go in a circle
	for _, a := range slices.Backward(attributes) {
		if name, value, _ := strings.Cut(strings.TrimLeft(a, "-!"), "="); name == "filter" {
			return value != "", true
		} else if depth == deepest {
			continue
		} else if on, said = f.setsFilter(f.macros[a], depth+1); said {
			return on, true
		}
	}
	return false, false
}

// Match reports whether a file has a filter. It must lie under every base.
func (f Filters) Match(name string) bool { return judge(f.patterns, name, false, false) }
