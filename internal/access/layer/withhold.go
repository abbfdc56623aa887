package layer

import (
	"path"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// These are made from files of the tree as products are, but no build makes them again, so they are never withheld.
var (
	installed = []string{"node_modules", "site-packages", "pyvenv.cfg", "vendor", "Pods", ".terraform", ".git", ".env"}
	included  = []string{".deps", "compiler_depend.make", "compiler_depend.ts", "depend.make"} // by automake's and CMake's makefiles, which then write them anew
)

// Installed reports whether a local entry's name is that of packages or settings.
func Installed(name string) bool {
	return slices.Contains(installed, name) || slices.Contains(included, name) || strings.HasPrefix(name, ".env.")
}

// installedIn is the same for an entry that is known by what is in it, or beside it.
func (e *Entry) installedIn(dir []Entry) bool {
	return Installed(e.Name) || has(e.Children, ".git") || has(e.Children, "conda-meta") || has(e.Children, "*.dist-info") ||
		slices.Contains([]string{"bin", "include", "lib", "lib64", "share"}, e.Name) && has(dir, "pyvenv.cfg")
}

func has(entries []Entry, pattern string) bool {
	return slices.ContainsFunc(entries, func(e Entry) bool { ok, _ := path.Match(pattern, e.Name); return ok })
}

// Withheld returns the paths of the local entries that judge lets go. Nothing at or under a path that is kept does.
// A directory goes only once it is empty, and then also if it was made along with the products in it.
func Withheld(entries []Entry, kept func(workspace.Path) bool, judge func(workspace.Path, *Entry) bool) map[workspace.Path]bool {
	paths := map[workspace.Path]bool{}
	var visit func(workspace.Path, []Entry) bool
	visit = func(dir workspace.Path, entries []Entry) (emptied bool) {
		emptied = true
		for i := range entries {
			e, p := &entries[i], dir.Join(entries[i].Name)
			stays := kept(p) || !e.InTree && e.installedIn(entries) || e.Name == ".gitignore" || e.Name == ".mewsignore"
			if stays || !visit(p, e.Children) || e.InTree || (len(e.Children) == 0 || e.sources == nil) && !judge(p, e) {
				emptied = false
			} else {
				paths[p] = true
			}
		}
		return emptied
	}
	visit(workspace.Root, entries)
	return paths
}

// Stamped returns the paths of the entries that may be stamps, and of all that shares an ignored directory with one. What was left of that
// could pass for a whole install. A Python environment is whole without its stamps, and loses only those.
// A directory that holds packages or settings, and anything of an earlier task's, keeps both.
func Stamped(entries []Entry, kept func(workspace.Path) bool) map[workspace.Path]bool {
	paths := Withheld(entries, kept, func(_ workspace.Path, e *Entry) bool { return e.Stamp })
	if len(paths) == 0 {
		return paths
	}
	added := Withheld(entries, kept, func(_ workspace.Path, e *Entry) bool { return e.New })
	var visit func(workspace.Path, []Entry)
	visit = func(dir workspace.Path, entries []Entry) {
		for _, e := range entries {
			p := dir.Join(e.Name)
			if e.InTree {
				visit(p, e.Children)
			} else if all := pathsAt(nil, p, e); slices.ContainsFunc(all, func(p workspace.Path) bool { return paths[p] }) && !has(e.Children, "pyvenv.cfg") {
				whole := !e.holdsPackages(entries) && !slices.ContainsFunc(all, kept) || e.allNew()
				for _, p := range all {
					if whole || added[p] {
						paths[p] = true
					}
				}
			}
		}
	}
	visit(workspace.Root, entries)
	return paths
}

// holdsPackages goes by what no build makes. A build directory's own ignore file and included makefiles go with the rest of it.
func (e *Entry) holdsPackages(dir []Entry) bool {
	return e.installedIn(dir) && !slices.Contains(included, e.Name) ||
		slices.ContainsFunc(e.Children, func(child Entry) bool { return child.holdsPackages(e.Children) })
}

func (e *Entry) allNew() bool {
	return e.New && !slices.ContainsFunc(e.Children, func(child Entry) bool { return !child.allNew() })
}

// pathsAt appends p, where e is, and the paths of all under it.
func pathsAt(paths []workspace.Path, p workspace.Path, e Entry) []workspace.Path {
	for _, child := range e.Children {
		paths = pathsAt(paths, p.Join(child.Name), child)
	}
	return append(paths, p)
}

// without returns the entries of dir, but for those at the paths.
func without(dir workspace.Path, entries []Entry, paths map[workspace.Path]bool) (left []Entry) {
	for _, e := range entries {
		if p := dir.Join(e.Name); !paths[p] {
			e.Children = without(p, e.Children, paths)
			left = append(left, e)
		}
	}
	return left
}
