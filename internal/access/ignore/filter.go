package ignore

import (
	"maps"
	"regexp"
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

	anyConversions bool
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
	macros := map[string][]string{"binary": {"-text"}}
	maps.Copy(macros, f.macros)
	f.rules, f.macros, f.anyFilters = slices.Clip(f.rules), macros, f.anyFilters || strings.Contains(text, "filter=") || strings.Contains(text, "encoding=")
	f.anyConversions = f.anyConversions || strings.Contains(text, "eol=crlf") || strings.Contains(text, "ident")
	for line := range strings.Lines(strings.TrimPrefix(text, "\uFEFF")) {
		fields := strings.Fields(line)
		if quoted, err := strconv.QuotedPrefix(strings.TrimSpace(line)); err == nil && quoted[0] == '"' {
			name, _ := strconv.Unquote(quoted)
			fields = append([]string{name}, strings.Fields(strings.TrimSpace(line)[len(quoted):])...)
		}
		if len(fields) == 0 || strings.HasPrefix(fields[0], "!") || slices.ContainsFunc(fields[1:], isInvalid) {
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

var validWord = regexp.MustCompile(`^[-!]?[._0-9A-Za-z][-._0-9A-Za-z]*(=|$)`)

// isInvalid reports whether a word names no attribute, so that git passes over its whole line.
func isInvalid(word string) bool { return !validWord.MatchString(word) }

// Match reports whether a file has a value for an attribute: filter, or working-tree-encoding. It must lie under every base.
func (f Filters) Match(name, attribute string) bool {
	if !f.anyFilters {
		return false
	}
	_, value, _ := strings.Cut(f.lastWord(name, attribute), "=")
	return gitrepo.Converts(attribute, value)
}

// Conversion returns what git does to a file's line ends and $Id$ by these attributes, whatever its settings. It is zero for a file that has a filter.
func (f Filters) Conversion(name string) (c gitrepo.Conversion) {
	if !f.anyConversions || f.Match(name, "filter") || f.Match(name, "working-tree-encoding") {
		return c
	}
	if c.Ident = f.lastWord(name, "ident") == "ident"; f.lastWord(name, "eol") != "eol=crlf" {
		return c
	}
	for _, attribute := range []string{"text", "crlf"} { // the latter is its old name
		switch f.lastWord(name, attribute) {
		case "-" + attribute:
			return c
		case attribute, attribute + "=input":
			c.CRLF = true
			return c
		case attribute + "=auto":
			c.CRLF, c.OnlyIfText = true, true
			return c
		}
	}
	c.CRLF = true
	return c
}

// lastWord returns an attribute of a file as it is written in the rule that decides it, such as -text or eol=crlf. It is empty if none does.
func (f Filters) lastWord(name, attribute string) string {
	decided := map[string]bool{}
	for _, r := range slices.Backward(f.rules) {
		if !r.matches(name, false) {
			continue
		} else if word := f.lastIn(r.attributes, attribute, decided); word != "" {
			return word
		}
	}
	return ""
}

// lastIn does that for one rule. A macro counts wherever it was defined, but only if the last word on the macro itself sets it.
func (f Filters) lastIn(attributes []string, wanted string, decided map[string]bool) string {
	for _, a := range slices.Backward(attributes) {
		name, _, _ := strings.Cut(strings.TrimLeft(a, "-!"), "=")
		if name == wanted && !strings.HasPrefix(a, name) {
			return a[:1+len(name)] // a value does not set what is unset
		} else if name == wanted {
			return a
		} else if decided[name] {
			continue
		}
		decided[name] = true
		if word := f.lastIn(f.macros[a], wanted, decided); word != "" {
			return word
		}
	}
	return ""
}
