// Package workspace is the vocabulary that every other part of mews shares:
// paths, timestamps, transaction IDs, conflicts, errors and limits.
package workspace

import (
	"fmt"
	"iter"
	"strconv"
	"strings"
)

// A Path names an entry of the tree: its names from the root, joined by "/",
// with no slash at either end. Names are bytes and need not be UTF-8.
type Path string

// Root is the directory that always exists.
const Root Path = ""

// HistoryName is that of the file in which an import keeps a git repository's history, at the repository's top.
// It is stored, guarded, moved and backed up like any file. But it is nobody's work, so no search finds it,
// no listing shows it or conflicts over it, and it goes when its directory is removed.
// A tree may have any name in it, so this one ends in random digits that nobody would choose for a file of their own.
const HistoryName = ".mews-history-7c1f9a4e52d8b360"

// IsHistory reports whether p is a file called [HistoryName].
func (p Path) IsHistory() bool { return p.Name() == HistoryName }

// ParsePath accepts a path as people write it. Every path starts at the root,
// so "/a/b", "./a/b/" and "a//b" are all the same one.
func ParsePath(s string) (Path, error) {
	clean := true
	for name := range strings.SplitSeq(s, "/") {
		switch {
		case name == "" || name == ".":
			clean = false
		case name == "..":
			return "", Errorf(Invalid, `".." is not allowed; write the path from the root`).At(Path(s))
		case strings.IndexByte(name, 0) >= 0:
			return "", Errorf(Invalid, "a name cannot contain a NUL byte").At(Path(s))
		case len(name) > MaxNameBytes:
			return "", Errorf(TooLarge, "a name of %d bytes is over the limit of %d", len(name), MaxNameBytes).At(Path(s))
		}
	}
	p := Path(s)
	if !clean {
		p = dropEmptyNames(s)
	}
	return p, p.CheckLength()
}

func dropEmptyNames(s string) Path {
	var names []string
	for name := range strings.SplitSeq(s, "/") {
		if name != "" && name != "." {
			names = append(names, name)
		}
	}
	return Path(strings.Join(names, "/"))
}

// CheckLength reports a path that has outgrown the limit, as one may by Join or Rebase.
func (p Path) CheckLength() error {
	if len(p) > MaxPathBytes {
		return Errorf(TooLarge, "a path of %d bytes is over the limit of %d", len(p), MaxPathBytes).At(p[:64] + "...")
	}
	return nil
}

// Parent is the directory that holds p. The root is its own parent.
func (p Path) Parent() Path {
	return p[:max(strings.LastIndexByte(string(p), '/'), 0)]
}

// Name is the last name of p, and empty for the root.
func (p Path) Name() string {
	return string(p[strings.LastIndexByte(string(p), '/')+1:])
}

// Join appends a name, or a clean relative path, to p.
func (p Path) Join(rel string) Path {
	if p == Root || rel == "" {
		return p + Path(rel)
	}
	return p + "/" + Path(rel)
}

// Contains reports whether q is p or lies under it.
func (p Path) Contains(q Path) bool {
	return p == Root || p == q || len(q) > len(p) && q[len(p)] == '/' && q[:len(p)] == p
}

// Common is the longest path that contains both.
func (p Path) Common(q Path) Path {
	for !p.Contains(q) {
		p = p.Parent()
	}
	return p
}

// Rebase is where p ends up when from, which must contain it, moves to to.
func (p Path) Rebase(from, to Path) Path {
	return to.Join(strings.TrimPrefix(string(p[len(from):]), "/"))
}

// Ancestors yields the directories above p, nearest first, without the root.
func (p Path) Ancestors() iter.Seq[Path] {
	return func(yield func(Path) bool) {
		for dir := p.Parent(); dir != Root && yield(dir); {
			dir = dir.Parent()
		}
	}
}

// String shows the root as ".", and every other path as it is.
func (p Path) String() string {
	if p == Root {
		return "."
	}
	return string(p)
}

// Format prints p as [Path.String] does, but through [OneLine], so that no message need remember to.
func (p Path) Format(f fmt.State, verb rune) {
	text := p.String()
	if verb == 's' || verb == 'v' {
		text = OneLine(text)
	}
	fmt.Fprintf(f, fmt.FormatString(f, verb), text)
}

// OneLine quotes a name that has a line break in it, with which it could forge a line of output. Any other is unchanged.
func OneLine(name string) string {
	if strings.ContainsAny(name, "\n\r") {
		return strconv.Quote(name)
	}
	return name
}
