package ignore

import (
	"cmp"
	"slices"
	"strings"
)

// Files is the text of one directory's .gitignore and .mewsignore, for a tree that is not on the local disk.
type Files struct{ Git, Mews string }

// Root returns the rules at the top of such a tree.
func Root(f Files) *Rules { return Rules{dir: "/"}.with(f) }

// Below is [Rules.Enter] for such a tree.
func (r *Rules) Below(name string, f Files) *Rules {
	sub := *r
	sub.dir, sub.excluded = r.dir+name+"/", r.match(name, true)
	if r.outside != nil {
		sub.outside = r.outside.Below(name, f)
	}
	return sub.with(f)
}

// Repository is [Rules.Below] for the top of another repository, in which git's rules of the one around it only exempt from those above that.
// That one's top is outer, a path from the top of the tree.
func (r *Rules) Repository(name, outer string, f Files) *Rules {
	top := strings.TrimSuffix("/"+outer, "/") + "/"
	own := len(r.git) // where the outer one's rules begin
	for own > 0 && strings.HasPrefix(r.git[own-1].base, top) {
		own--
	}
	above, around := slices.Concat(r.above, r.git[:own]), slices.Concat(r.around, r.git[own:])
	return Rules{dir: r.dir + name + "/", above: above, around: around, mews: r.mews, outside: cmp.Or(r.outside, r).Below(name, f)}.with(f)
}

// IgnoresFromOutside reports whether a name in an inner repository would be ignored, were that a plain directory.
func (r *Rules) IgnoresFromOutside(name string, isDir bool) bool {
	return r.outside != nil && r.outside.match(name, isDir)
}

func (r Rules) with(f Files) *Rules {
	r.git, r.mews = slices.Concat(r.git, parse(f.Git, r.dir)), slices.Concat(r.mews, parse(f.Mews, r.dir))
	return &r
}
