package repo

import (
	"path"
	"regexp"
	"strings"
)

// A Pathspec selects paths, from the top of the repository. It may select more than git
// does, since it only decides what goes into a miniature, where git has the last word.
type Pathspec struct {
	Path     string // "" is the top
	Wildcard bool
	AnyCase  bool
	ByName   bool // each of its parts matches one name, as in :(glob)a*/b*
	Guessed  bool // it is one of two paths that a word may mean
}

// ParsePathspec reads one as it is written in the directory prefix: see gitglossary(7).
// It reports false for one that selects nothing: an exclusion, or a path outside the repository.
func ParsePathspec(prefix, spec string) (_ Pathspec, ok bool) {
	var magic string
	if long, found := strings.CutPrefix(spec, ":("); found {
		magic, spec, _ = strings.Cut(long, ")")
	} else if short, found := strings.CutPrefix(spec, ":"); found {
		spec = strings.TrimLeft(short, "/!^")
		magic = strings.NewReplacer("/", "top,", "!", "exclude,", "^", "exclude,").Replace(short[:len(short)-len(spec)])
		spec = strings.TrimPrefix(spec, ":")
	}
	if strings.Contains(magic, "top") {
		prefix = ""
	}
	s := Pathspec{Path: path.Join(prefix, spec), AnyCase: strings.Contains(magic, "icase")}
	s.Wildcard = s.AnyCase || strings.ContainsAny(spec, wildcards) && !strings.Contains(magic, "literal")
	s.ByName = s.Wildcard && (strings.Contains(magic, "glob") || !strings.ContainsAny(spec, wildcards)) && !spansNames.MatchString(s.Path)
	if s.Path == "." {
		s.Path = ""
	}
	return s, !strings.Contains(magic, "exclude") && !path.IsAbs(spec) && s.Path != ".." && !strings.HasPrefix(s.Path, "../")
}

const wildcards = `*?[\`

var spansNames = regexp.MustCompile(`\*\*|\[[^\]]*/|\\/`)

// Dir is the deepest path that all of the selection is at or under.
func (s Pathspec) Dir() string {
	if s.AnyCase {
		return ""
	} else if i := strings.IndexAny(s.Path, wildcards); s.Wildcard && i >= 0 {
		return parent(s.Path[:i+1])
	}
	return s.Path
}

// suffix is plain text that the name of each file that matches a wildcard ends with.
func (s Pathspec) suffix() string {
	if s.AnyCase {
		return ""
	}
	return s.Path[strings.LastIndexAny(s.Path, wildcards+"]{}/")+1:]
}

var wildcard = regexp.MustCompile(`(?s)\*\*/|\*|\?|\[.+\]|\\.?|[^*?[\\]+|\[`)

// Matcher returns a test of whether a path is selected.
func (s Pathspec) Matcher() func(path string) bool {
	literally := func(p string) bool { return within(p, s.Path) }
	if !s.Wildcard {
		return literally
	}
	pattern := wildcard.ReplaceAllStringFunc(s.Path, func(token string) string {
		if strings.ContainsAny(token[:1], "*?[") {
			return ".*"
		}
		return regexp.QuoteMeta(strings.TrimPrefix(token, `\`))
	})
	if s.AnyCase {
		pattern = "(?i)" + pattern + "(/.*)?"
	}
	re, err := regexp.Compile("(?s)^" + pattern + "$")
	return func(p string) bool { return err != nil || literally(p) || re.MatchString(p) }
}

// within reports whether p is dir, or lies under it.
func within(p, dir string) bool {
	rest, ok := strings.CutPrefix(p, dir)
	return dir == "" || ok && (rest == "" || rest[0] == '/')
}

func parent(p string) string { return p[:max(strings.LastIndexByte(p, '/'), 0)] }
