package mcp

import (
	"path"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/kestrel-works/mews/workspace"
)

// A root is the one allowed directory: the absolute path at which the client sees the tree.
type root string

// parse takes an absolute path under the root, or one that is relative to it.
func (r root) parse(name string) (workspace.Path, error) {
	if name == "" {
		return "", workspace.Errorf(workspace.Invalid, "a path cannot be empty; the top directory is %s", r)
	}
	rel, inside := name, true
	if path.IsAbs(name) {
		rel, inside = strings.CutPrefix(path.Clean(name)+"/", strings.TrimSuffix(string(r), "/")+"/")
	}
	if rel = path.Clean(rel); !inside || strings.HasPrefix(rel+"/", "../") {
		return "", workspace.Errorf(workspace.Invalid, "%s is outside the allowed directory, %s", name, r)
	}
	return workspace.ParsePath(rel)
}

func (r root) show(p string) string { return workspace.OneLine(asText(path.Join(string(r), p))) }

// asText quotes a name that is not UTF-8, which JSON would turn into another name.
func asText(name string) string {
	if !utf8.ValidString(name) {
		return strconv.Quote(name)
	}
	return name
}

var globEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`, `]`, `\]`, `{`, `\{`, `}`, `\}`)

// globIn makes a pattern that starts at dir into one that starts at the top.
func globIn(dir workspace.Path, pattern string) string {
	return path.Join(globEscaper.Replace(string(dir)), pattern)
}

// exclusions are globs. Each hides what it matches at any depth, and all that is under that.
type exclusions []string

func (e exclusions) check() error {
	for _, pattern := range e {
		if !doublestar.ValidatePattern(pattern) {
			return workspace.Errorf(workspace.Invalid, "the pattern %q has a bracket that is not closed", pattern)
		}
	}
	return nil
}

func (e exclusions) hide(top, p workspace.Path) bool {
	rel := string(p.Rebase(top, workspace.Root))
	for _, pattern := range e {
		if doublestar.MatchUnvalidated(path.Join("**", pattern), rel) || doublestar.MatchUnvalidated(path.Join("**", pattern, "**"), rel) {
			return true
		}
	}
	return false
}
