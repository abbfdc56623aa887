package given

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

// An aspect is what a command shows of a path, or relies on there.
type aspect string

const (
	nothing    aspect = ""
	attributes aspect = "attributes"
	content    aspect = "content"
	listing    aspect = "listing"
	subtree    aspect = "subtree"
	matches    aspect = "matches" // of the lines that start with "head"
	names      aspect = "names"   // of the paths whose names start with "n"
	newest     aspect = "newest"
	diffs      aspect = "diffs"
	// These are relied on by changes.
	written  aspect = "written"
	appended aspect = "appended"
	swapped  aspect = "swapped"
)

// A use is something that the caller has done, and that the conflict table says another commit can break.
// Where it is unclear what a command relied on, the oracle assumes the least, so it raises no false alarm.
type use struct {
	aspect aspect
	path   string
	// partner is the other end of a rename.
	partner string
	tree    bool             // the change removed or renamed a directory
	waived  bool             // a drop may have given the change up, so it need not be made again
	lost    bool             // another's change has come and gone there, for which ours may have been set aside
	debts   map[string]*debt // by the path that has changed
}

// A debt is another's change that has broken a use. It ends once the
// caller has seen it and, if the use is a change, has made that again.
type debt struct {
	was  string // what the caller takes the path to hold
	seen bool
}

func (u *use) isChange() bool {
	return u.aspect == written || u.aspect == appended || u.aspect == swapped
}

// view is what the use depends on at p, given what p holds.
func (u *use) view(p, entry string) string {
	switch a := u.aspect; {
	case p == u.path && (a == attributes || a == content || a == written), u.tree && within(p, u.path):
		return entry
	case p == u.path && a == swapped:
		return lineOf(entry, "slot")
	case p == u.path && a == appended, a == listing && (p == u.path || path.Dir(p) == u.path), a == subtree && within(p, u.path):
		return kindOf(entry)
	case a == matches && within(p, u.path) && !strings.Contains(entry, "\x00"):
		return lineOf(entry, "head")
	case a == names && within(p, u.path) && path.Base(p)[0] == 'n' && entry != "":
		return "found"
	}
	return ""
}

// An oracle decides whether a commit may land, and what the tree must hold if it does.
type oracle struct {
	snapshot tree
	theirs   []string // the paths that others have changed since the snapshot
	uses     []*use
	// reshaped has each path that we have changed, where what we see may not be the snapshot.
	reshaped []string
	renames  [][2]string
	removed  []string
	// tangled says that we have done more at a rename's source, or have renamed twice.
	tangled bool
	work    map[string]*work // by marker
	// expendable has the others' markers that were in the snapshot when we wrote over their files.
	expendable map[string]bool
	// discarded has the markers of ours that we have surely dropped, and that must not land.
	discarded map[string]bool
}

// A work is a marked line of ours, which must land unless we ourselves give it up.
type work struct {
	path      string
	contested bool // another has changed its path, so any later change there may be its replacement
	patch     bool // it is an append or a swap, and the only change at its path
	tied      bool // it may have been set aside with a tangled rename or a removal above it, so its own path may be changed again or dropped
}

func (o *oracle) rely(a aspect, p string) *use {
	at := slices.IndexFunc(o.uses, func(u *use) bool { return u.aspect == a && u.path == p })
	if at < 0 {
		at, o.uses = len(o.uses), append(o.uses, &use{aspect: a, path: p, debts: map[string]*debt{}})
	}
	return o.uses[at]
}

// pristine reports whether p surely shows what the snapshot has.
func (o *oracle) pristine(p string) bool {
	return !slices.ContainsFunc(o.reshaped, func(q string) bool { return within(p, q) || within(q, p) && o.snapshot[p] != directory })
}

// aliases returns the names that p may have had or may get, as our renames are made or set aside.
func (o *oracle) aliases(p string) []string {
	all := []string{p}
	for range o.renames {
		for _, ends := range o.renames {
			for _, q := range all {
				for i, end := range ends {
					if alias := ends[1-i] + strings.TrimPrefix(q, end); within(q, end) && !slices.Contains(all, alias) {
						all = append(all, alias)
					}
				}
			}
		}
	}
	return all
}

func (o *oracle) anyAlias(p string, related func(p, q string) bool, q string) bool {
	return slices.ContainsFunc(o.aliases(p), func(alias string) bool { return related(alias, q) })
}

// moved notes that the transaction has a new snapshot.
func (o *oracle) moved(next tree) {
	for _, p := range o.theirs {
		for _, u := range o.uses {
			u.lost = u.lost || u.aspect == written && within(u.path, p) && o.snapshot[p] == next[p]
		}
		for _, w := range o.work {
			w.tied = w.tied || o.tangled && len(o.aliases(w.path)) > 1 || slices.ContainsFunc(o.removed, func(dir string) bool { return within(w.path, dir) })
			w.contested = w.contested || o.anyAlias(w.path, overlap, p)
		}
	}
	for _, p := range o.snapshot.changedIn(next) {
		was, now := o.snapshot[p], next[p]
		for _, u := range o.uses {
			switch d := u.debts[p]; {
			case !o.breaks(u, p, was, now):
			case d == nil || d.seen:
				u.debts[p] = &debt{was: was}
			case u.view(p, d.was) == u.view(p, now) && u.view(p, was) != u.view(p, now): // it has come and gone
				delete(u.debts, p)
				u.lost = u.aspect == written
			}
		}
	}
	o.snapshot, o.theirs = next, nil
}

func (o *oracle) breaks(u *use, p, was, now string) bool {
	switch {
	case u.isChange() && p == path.Dir(u.path):
		return was == directory && o.snapshot[u.path] == "" // we made a name in it
	case u.tree && p != u.path && o.snapshot[u.path] != directory: // a new directory there is named only by its top
		return false
	case u.aspect == appended && was == "" && isFile(now):
		return false
	case !u.isChange() && p != u.path && !o.pristine(p): // our own change may have hidden it
		return false
	}
	return u.view(p, was) != u.view(p, now)
}

// looked notes what a command that was pointed at p has relied on. Its output is empty if it failed.
func (o *oracle) looked(a aspect, p, output string, ok bool) {
	if a == content {
		places := o.snapshot.places()
		for _, m := range markers(output) {
			if file := places[m]; file != "" {
				o.rely(content, file)
			}
		}
	}
	switch entry := o.snapshot[p]; {
	case !o.pristine(p) || o.snapshot[path.Dir(p)] != directory:
	case a == content || a == attributes:
		if ok || entry == "" {
			o.rely(attributes, p)
		}
	case ok && (entry == directory || a == matches && isFile(entry)) && slices.Contains([]aspect{listing, subtree, matches, names}, a):
		o.rely(a, p)
	}
}

// handed notes output that has reached the caller. If the command
// promises a complete view of p, then what it lacks is known to be gone.
func (o *oracle) handed(complete aspect, p, output string) {
	for _, u := range o.uses {
		for changed, d := range u.debts {
			d.seen = d.seen || o.printed(u, changed, d.was, output) || o.implied(u, changed, complete, p, output)
			if d.seen && (!u.isChange() || u.waived) {
				delete(u.debts, changed)
			}
		}
	}
}

// printed reports whether the output has every marker that is new to the caller.
func (o *oracle) printed(u *use, changed, was, output string) bool {
	now := o.snapshot[changed]
	switch u.aspect {
	case listing, subtree, names:
		return now != "" && was == "" && path.Base(changed)[0] == 'n' && strings.Contains(output, path.Base(changed))
	case matches:
		was, now = u.view(changed, was), u.view(changed, now)
	}
	fresh := slices.DeleteFunc(markers(now), func(m string) bool { return strings.Contains(was, m) })
	return len(fresh) > 0 && !slices.ContainsFunc(fresh, func(m string) bool { return !strings.Contains(output, m) })
}

// implied is for the changes that no marker can show: a removal, a new directory, or a file's attributes.
func (o *oracle) implied(u *use, changed string, complete aspect, p, output string) bool {
	now := o.snapshot[changed]
	named := strings.Contains(output, path.Base(changed))
	switch u.aspect {
	case listing, subtree, names:
		covers := complete == listing && path.Dir(changed) == p || (complete == subtree || complete == names && u.aspect == names) && within(changed, p)
		if covers && (named || now == "") || complete == diffs && strings.Contains(output, "/"+changed) {
			return true
		}
	case matches:
		if complete == matches && within(changed, p) && u.view(changed, now) == "" {
			return true
		}
		now = u.view(changed, now)
	case attributes:
		// Our own append or swap changes the size that a stat shows.
		if complete == attributes && p == changed && (strings.Contains(output, fmt.Sprint(len(now))) || !o.pristine(p)) {
			return true
		}
	case appended, swapped:
		if complete == newest && p == changed {
			return true
		}
	}
	return !isFile(now) && (complete == diffs && strings.Contains(output, "/"+changed) || complete != nothing && complete != diffs && p == changed)
}

// mayHaveChanged notes a command that may have changed p, and excuses whatever it may have replaced.
func (o *oracle) mayHaveChanged(p string, destroys bool) {
	for m, w := range o.work {
		if destroys && o.anyAlias(w.path, within, p) || w.contested && o.anyAlias(w.path, overlap, p) || w.tied && slices.Contains(o.aliases(w.path), p) {
			delete(o.work, m)
		}
		w.patch = w.patch && !overlap(w.path, p)
	}
	for m, file := range o.snapshot.places() {
		o.expendable[m] = o.expendable[m] || destroys && o.anyAlias(file, within, p)
	}
	o.uses = slices.DeleteFunc(o.uses, func(u *use) bool { // this takes the place of a change that has lost
		if len(u.debts) == 0 {
			return u.path == p && (u.partner != "" || u.lost) // it may have lost with the other end of its rename
		} else if !u.isChange() || !overlap(u.path, p) && u.partner != p {
			return false
		}
		maps.DeleteFunc(u.debts, func(_ string, d *debt) bool { return d.seen })
		return len(u.debts) == 0
	})
	o.tangled = o.tangled || slices.ContainsFunc(o.renames, func(ends [2]string) bool { return overlap(ends[0], p) })
	o.reshaped = append(o.reshaped, p)
}

// changed notes a put, an append or a swap that has succeeded.
func (o *oracle) changed(a aspect, p, mark string) {
	tangled := len(o.aliases(p)) > 1 || slices.ContainsFunc(o.reshaped, func(q string) bool { return q != p && within(p, q) })
	if o.mayHaveChanged(p, a != appended); !tangled {
		o.rely(a, p)
	}
	if mark != "" {
		o.work[mark] = &work{path: p}
	}
}

// tookAway notes a removal, or a rename if to is set. Our earlier changes there are no longer changes of those paths.
func (o *oracle) tookAway(from, to string) {
	simple := o.pristine(from) && o.snapshot[from] != "" && (to == "" || o.pristine(to))
	// To move a file away is not to make our edit of it again, so that edit is still owed.
	owed := maps.Clone(o.work)
	maps.DeleteFunc(owed, func(_ string, w *work) bool {
		return w.path != from || w.tied || len(o.renames) > 0 || !isFile(o.snapshot[from]) || overlap(from, to)
	})
	if o.mayHaveChanged(from, to == ""); to != "" {
		o.mayHaveChanged(to, true)
		maps.Copy(o.work, owed)
		o.renames = append(o.renames, [2]string{from, to})
		o.tangled = o.tangled || len(o.renames) > 1
	} else {
		o.removed = append(o.removed, from)
	}
	o.uses = slices.DeleteFunc(o.uses, func(u *use) bool {
		return u.isChange() && len(u.debts) == 0 && (within(u.path, from) || within(u.partner, from) || to != "" && within(u.path, to))
	})
	if simple {
		u := o.rely(written, from)
		if u.partner, u.tree = to, o.snapshot[from] == directory; to != "" {
			o.rely(written, to).partner = from
		}
	}
}

// droppedPatches notes that no append or swap to p may land, now that p itself has been dropped.
func (o *oracle) droppedPatches(p string) {
	for m, w := range o.work {
		o.discarded[m] = w.patch && w.path == p
	}
}

// dropped notes that the caller has given up p: the changes to it or in conflict over it, and what it had read there.
func (o *oracle) dropped(p string) {
	var undone []string
	o.uses = slices.DeleteFunc(o.uses, func(u *use) bool {
		hit := u.path == p || u.partner == p || u.isChange() && u.debts[p] != nil || u.tree && within(p, u.path) || within(u.path, p) && o.snapshot[p] != directory
		if delete(u.debts, p); hit && u.isChange() {
			undone = append(undone, u.path)
		}
		return hit
	})
	o.uses = slices.DeleteFunc(o.uses, func(u *use) bool { return slices.Contains(undone, u.partner) })
	for _, u := range o.uses {
		if u.isChange() && (overlap(u.path, p) || overlap(u.partner, p)) {
			u.waived = true
			maps.DeleteFunc(u.debts, func(_ string, d *debt) bool { return d.seen })
		}
	}
	for m, w := range o.work {
		if slices.Contains(o.aliases(w.path), p) || (w.contested || w.tied) && o.anyAlias(w.path, overlap, p) {
			delete(o.work, m)
		}
	}
}

// landed returns what is wrong with a commit that has turned one tree into another.
func (o *oracle) landed(before, after tree) (wrong []string) {
	o.moved(before)
	for _, u := range o.uses {
		for p, d := range u.debts {
			if d.seen {
				wrong = append(wrong, fmt.Sprintf("%s was %s, and not changed again after the change to %.20s was seen", u.path, u.aspect, p))
			} else {
				wrong = append(wrong, fmt.Sprintf("the change to %.20s was never given, and it broke a use of %s (%s)", p, u.path, u.aspect))
			}
		}
	}
	places := after.places()
	for m, w := range o.work {
		if !slices.Contains(o.aliases(w.path), places[m]) {
			wrong = append(wrong, fmt.Sprintf("our work %s is not in %s", m, w.path))
		}
	}
	for m, discarded := range o.discarded {
		if discarded && places[m] != "" {
			wrong = append(wrong, fmt.Sprintf("our work %s has landed in %s, although it was dropped", m, places[m]))
		}
	}
	for m, p := range before.places() {
		if places[m] == "" && !o.expendable[m] {
			wrong = append(wrong, fmt.Sprintf("their work %s in %.20s is lost to a change that is older than it", m, p))
		}
	}
	slices.Sort(wrong)
	return wrong
}
