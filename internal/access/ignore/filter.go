package ignore

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-works/mews/internal/access/gitrepo"
)

// Filters says which files git passes through a filter, such as LFS or git-crypt. Attribute files share their patterns with ignore files.
type Filters struct {
	// IgnoreCase is git's core.ignoreCase, for the files that are added from now on.
	IgnoreCase bool

	rules      []rule
	macros     map[string][]string
	anyFilters bool
}

// A rule is one line of an attribute file.
type rule struct {
	pattern
	attributes []string
}

// With adds a file in the format of gitattributes(5), which has the last word. Its base is empty or ends in a slash.
func (f Filters) With(text, base string) Filters {
	if text == "" {
		return f
	}
	macros := map[string][]string{}
	maps.Copy(macros, f.macros)
	f.rules, f.macros, f.anyFilters = slices.Clip(f.rules), macros, f.anyFilters || strings.Contains(text, "filter=") || strings.Contains(text, "encoding=")
	for line := range strings.Lines(strings.TrimPrefix(text, "\uFEFF")) {
		fields := strings.Fields(line)
		if quoted, err := strconv.QuotedPrefix(strings.TrimSpace(line)); err == nil && quoted[0] == '"' {
			name, _ := strconv.Unquote(quoted)
			fields = append([]string{name}, strings.Fields(strings.TrimSpace(line)[len(quoted):])...)
		}
		if len(fields) == 0 || strings.HasPrefix(fields[0], "!") {
			continue
		} else if name, isMacro := strings.CutPrefix(fields[0], "[attr]"); isMacro && base == "" {
			f.macros[name] = fields[1:]
			continue
		}
		for _, p := range parse(fields[0], base) {
			if f.IgnoreCase {
				p.glob.foldCase()
			}
			f.rules = append(f.rules, rule{p, fields[1:]})
		}
	}
	return f
}

// Match reports whether a file has a value for an attribute: filter, or working-tree-encoding. It must lie under every base.
func (f Filters) Match(name, attribute string) bool {
	if !f.anyFilters {
		return false
	}
	decided := map[string]bool{}
	for _, r := range slices.Backward(f.rules) {
		if !r.matches(name, false) {
			continue
		} else if on, said := f.sets(attribute, r.attributes, decided); said {
			return on
		}
	}
	return false
}

// sets returns the last word of some attributes on the wanted one, if they have one. A macro counts
// wherever it was defined, but only if the last word on the macro itself sets it.
func (f Filters) sets(wanted string, attributes []string, decided map[string]bool) (on, said bool) {
	for _, a := range slices.Backward(attributes) {
		name, value, _ := strings.Cut(strings.TrimLeft(a, "-!"), "=")
		if name == wanted {
			return gitrepo.Converts(name, value), true
		} else if decided[name] {
			continue
		}
		decided[name] = true
		if on, said = f.sets(wanted, f.macros[a], decided); said {
			return on, true
		}
	}
	return false, false
}
