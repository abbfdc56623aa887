package ignore

import "slices"

// Files is the text of one directory's .gitignore and .mewsignore, for a tree that is not on the local disk.
type Files struct{ Git, Mews string }

// Root returns the rules at the top of such a tree.
func Root(f Files) *Rules { return Rules{dir: "/"}.with(f) }

// Below is [Rules.Enter] for such a tree.
func (r *Rules) Below(name string, f Files) *Rules {
	sub := *r
	sub.dir, sub.excluded = r.dir+name+"/", r.match(name, true)
	return sub.with(f)
}

// Repository is [Rules.Below] for the top of another repository, which starts git's rules afresh.
func (r *Rules) Repository(name string, f Files) *Rules {
	return Rules{dir: r.dir + name + "/", mews: r.mews}.with(f)
}

func (r Rules) with(f Files) *Rules {
	r.git, r.mews = slices.Concat(r.git, parse(f.Git, r.dir)), slices.Concat(r.mews, parse(f.Mews, r.dir))
	return &r
}
