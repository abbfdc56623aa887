package repo

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/workspace"
)

// What the commits and the index hold of a file was made from some version of it. Once another commit has replaced that
// version, a checkout or a reset would put the old one back. So they must then let go of it, and all that they let go of is kept.

// rebase brings the state up to a slice's snapshot. Work is the work tree's overlay on that. It needs r.mu held.
func (r *Repo) rebase(slice *Slice, work mini.Files) {
	s, base := &r.state, slice.Base
	changed := changedSince(s.Under, base)
	r.followCopies(work)
	r.findCopies(changed, base)
	rescue := Stash{Head: mini.Files{}, Index: mini.Files{}, When: time.Now()}
	letGo := func(p string) {
		if mine := s.unlanded(p); slices.Contains(s.Stranded, p) && !mine.Equal(base[p]) {
			rescue.Head[p], rescue.Index[p], r.rescued = s.Under[p], mine, append(r.rescued, p)
		}
		r.keepVersions(p, rescue.Index[p])
	}
	for _, p := range changed {
		if !s.reapply(p, base[p], work[p], slice.patches[p]) {
			letGo(p)
			s.forget(p)
			delete(r.copies, p)
			delete(r.outdated, p)
		}
	}
	// A copy is harmless while the work tree has it too, since it lands anyway. After that, git takes the work
	// tree's version in its place. To forget the path would make the file untracked, and "git clean" would remove it.
	// A file that only resembles the changed one may have nothing to do with it, so git keeps its versions, and refuses to write some of them.
	for p, c := range r.copies {
		now := work[p]
		isThere := now.Exists() && !IsStandIn(now)
		if isThere && !c.renamed && !slices.ContainsFunc(c.changes, func(theirs change) bool { return theirs.path == r.origin(p) }) {
			r.noteOutdated(p, now, c.changes)
		} else if !isThere || !now.Equal(c.held) {
			letGo(p)
			if delete(r.copies, p); isThere {
				s.replace(p, now)
			} else {
				s.forget(p)
			}
		}
	}
	if len(rescue.Index) > 0 {
		rescue.ID = workspace.HashOf(fmt.Append(nil, rescue.When, r.rescued)).String()[:40]
		rescue.Message, rescue.Work, rescue.Under = "On main: staged, and then changed by somebody else", rescue.Index, maps.Clone(r.originals)
		maps.Copy(rescue.Under, rescue.Head)  // so it is outdated from the start, even if it has only a copy: it can be shown, but not popped
		s.Stashes = append(s.Stashes, rescue) // last, so that the others keep their numbers
	}
}

// A copied is a file that may have been made from the old version of another.
type copied struct {
	held    mini.File // as git had it when that other changed
	renamed bool      // so it is certain
	changes []change  // to the files that it may be a copy of
}

// A change is another commit's, to a file that the task has removed.
type change struct {
	path     string
	old, now mini.File
}

// noteOutdated lists the versions of a path that lack a part of some changes which its file in the work tree may have been given.
func (r *Repo) noteOutdated(p string, now mini.File, changes []change) {
	var outdated []mini.File
	for _, f := range slices.Concat(r.outdated[p], r.state.versions(p)) {
		if !f.Equal(now) && !slices.ContainsFunc(outdated, f.Equal) && slices.ContainsFunc(changes, func(c change) bool { return c.mayBeIn(f, now) }) {
			outdated = append(outdated, f)
		}
	}
	r.outdated[p] = outdated
}

// mayBeIn reports whether the edit from one file to another has some of the change: its mode, or a line gained or lost.
// Blank lines and brackets count only if it has no others. If it has just reordered lines, any edit may have it.
func (c change) mayBeIn(from, to mini.File) bool {
	if !c.now.Exists() {
		return false
	} else if c.old.Mode != c.now.Mode && from.Mode != to.Mode && to.Mode == c.now.Mode {
		return true
	}
	old, now, had, has := countLines(c.old), countLines(c.now), countLines(from), countLines(to)
	hasWords, sharesBlank := false, false
	for _, lines := range []map[string]int{old, now} {
		for line := range lines {
			moved, isBlank := now[line]-old[line], strings.Trim(line, " \t\r\n(){}[];,") == ""
			isShared := moved*(has[line]-had[line]) > 0
			if isShared && !isBlank {
				return true
			}
			hasWords, sharesBlank = hasWords || moved != 0 && !isBlank, sharesBlank || isShared
		}
	}
	return sharesBlank && !hasWords || maps.Equal(old, now) && !bytes.Equal(c.old.Data, c.now.Data)
}

// followCopies finds where "git mv" has taken a copy, since the index has the same version under the new name.
func (r *Repo) followCopies(work mini.Files) {
	for from, c := range maps.Clone(r.copies) {
		if work[from].Exists() {
			continue
		}
		versions := r.state.versions(from)
		for p, f := range r.state.Index {
			if _, known := r.copies[p]; !known && len(f.Data) > 0 && (f.Equal(c.held) || slices.ContainsFunc(versions, f.Equal)) {
				r.copies[p] = copied{held: f, changes: c.changes}
			}
		}
	}
}

// findCopies notes the paths at which git may hold the old version of a changed file under another name: where the task
// has renamed that file to, and, since a rename may be a copy and a removal, whatever resembles one that it has removed.
func (r *Repo) findCopies(changed []string, base mini.Files) {
	if len(changed) == 0 {
		return
	}
	s := &r.state
	var changes []change
	others := map[string]bool{} // the contents of the removed files that are still current
	for _, p := range slices.Compact(slices.Sorted(slices.Values(s.Removed))) {
		if _, isChanged := slices.BinarySearch(changed, p); isChanged {
			changes, r.originals[p] = append(changes, change{p, s.Under[p], base[p]}), s.Under[p]
		} else {
			others[string(s.Under[p].Data)] = true
		}
	}
	for p, was := range s.Under {
		origin, versions, c := r.origin(p), s.versions(p), r.copies[p]
		_, isRenamed := slices.BinarySearch(changed, origin)
		resembled := slices.DeleteFunc(slices.Clone(changes), func(theirs change) bool {
			return !slices.ContainsFunc(versions, func(f mini.File) bool {
				if origin != p && resembles(f, s.Under[origin]) { // it is known to come from another file
					return false
				}
				return resembles(f, theirs.old) && !resembles(f, was) && (!others[string(f.Data)] || bytes.Equal(f.Data, theirs.old.Data))
			})
		})
		if isRenamed && origin != p {
			resembled = append(resembled, change{origin, s.Under[origin], base[origin]})
		}
		if len(versions) > 0 && len(resembled) > 0 {
			if r.copies[p] = (copied{versions[0], c.renamed || isRenamed && origin != p, append(c.changes, resembled...)}); isRenamed {
				r.originals[origin] = s.Under[origin]
			}
		}
	}
}

// RestOnSources is for a new stash that holds only one half of a rename. It makes the stash rest on each
// file that the work tree has removed and one of its new files resembles, so that it is outdated once that changes.
func (s *Stash) RestOnSources(base, work mini.Files) {
	const mostPairs = 10_000 // past which only files of one name are compared
	made, removed := s.Work.With(s.Index, s.Untracked), base.With()
	maps.DeleteFunc(made, func(p string, _ mini.File) bool { return base[p].Exists() })
	maps.DeleteFunc(removed, func(p string, _ mini.File) bool { return work[p].Exists() || s.Under[p].Exists() })
	for source, old := range removed {
		for p, f := range made {
			if (len(made)*len(removed) <= mostPairs || path.Base(p) == path.Base(source)) && resembles(f, old) {
				s.Under[source] = old
			}
		}
	}
}

// noteChanges remembers a transaction's renames, which a stash or a retry may take out of it, and gives a slice its patches.
func (r *Repo) noteChanges(t tree, s *Slice) {
	s.patches = map[string][]*api.Patch{}
	for _, c := range s.changes {
		p, inside := t.relative(c.Path)
		if from, ok := t.relative(c.From); inside && ok && c.From != workspace.Root {
			r.renamed[p] = from
		} else if inside && c.Op == client.Patch && !c.SetAside {
			s.patches[p] = c.Patches.GetList()
		}
	}
}

// origin is the path that the task last renamed to p, by itself or with a directory. It is p if there is none.
func (r *Repo) origin(p string) string {
	for dir := p; dir != ""; dir = parent(dir) {
		if from, ok := r.renamed[dir]; ok {
			return path.Join(from, p[len(dir):])
		}
	}
	return p
}

// reapply moves the versions of a path onto a new base, if each is the old one with some of the transaction's patches or
// with more at its end, and the work tree still has the patches or that change. Appends and swaps meet no conflict, so nobody will make them again.
func (s *State) reapply(p string, base, work mini.File, patches []*api.Patch) bool {
	old, moved := s.Under[p], map[int]mini.File{}
	if !work.Exists() || !base.Exists() || !old.Exists() || old.IsLarge() || base.IsLarge() {
		return false
	}
	overlays := s.overlays()
	for i, files := range overlays {
		f, held := files[p]
		if !held {
			continue
		}
		data, ok := repatch(f.Data, old.Data, base.Data, patches)
		if moved[i] = (mini.File{Mode: base.Mode, Data: data}); !ok || f.Mode != old.Mode || len(patches) == 0 && !hasChange(work, moved[i], base) {
			return false
		}
	}
	for i, f := range moved {
		overlays[i][p] = f
	}
	return true
}

// repatch finds the longest run of patches, from the first, that turns old into the start of mine. It does the same to base, and adds the rest of mine.
func repatch(mine, old, base []byte, patches []*api.Patch) (result []byte, ok bool) {
	old, base = slices.Clone(old), slices.Clone(base)
	for i := 0; ; i++ {
		if rest, found := bytes.CutPrefix(mine, old); found {
			result, ok = slices.Concat(base, rest), true
		}
		if i == len(patches) {
			return result, ok
		}
		one := api.Patches{List: patches[i : i+1]}
		var oldErr, baseErr error
		old, oldErr = one.Apply(old)
		if base, baseErr = one.Apply(base); oldErr != nil || baseErr != nil {
			return result, ok
		}
	}
}

// versions returns the files that the index and the commits have at a path, from the newest.
func (s *State) versions(p string) (files []mini.File) {
	overlays := s.overlays()
	slices.Reverse(overlays[1:])
	for _, overlay := range overlays {
		if f := overlay[p]; f.Exists() && !slices.ContainsFunc(files, f.Equal) {
			files = append(files, f)
		}
	}
	return files
}

func (s *State) forget(p string) {
	s.Intended = slices.DeleteFunc(s.Intended, func(q string) bool { return q == p })
	for _, files := range s.overlays() {
		delete(files, p)
	}
}

// replace puts f in the place of each of a path's versions.
func (s *State) replace(p string, f mini.File) {
	for i, files := range s.overlays() {
		if files[p].Exists() && (i > 0 || !slices.Contains(s.Intended, p)) {
			files[p] = f
		}
	}
}

func countLines(f mini.File) map[string]int {
	counts := map[string]int{}
	for line := range bytes.Lines(f.Data) {
		counts[string(line)]++
	}
	return counts
}

// resembles reports whether f has at least half of old, by the bytes of their lines.
func resembles(f, old mini.File) bool {
	lines, common := countLines(f), 0
	for line, n := range countLines(old) {
		common += min(n, lines[line]) * len(line)
	}
	return common > 0 && 2*common >= len(old.Data)
}

// hasChange reports whether work has the change from base to mine, and perhaps more: mine's mode, the lines that it added, and none that it removed.
func hasChange(work, mine, base mini.File) bool {
	if work.Equal(mine) || mine.Equal(base) {
		return true
	} else if work.Mode != mine.Mode {
		return false
	}
	has, wants, had := countLines(work), countLines(mine), countLines(base)
	for _, lines := range []map[string]int{wants, had} {
		for line := range lines {
			if n := wants[line]; n > had[line] && has[line] < n || n < had[line] && has[line] > n {
				return false
			}
		}
	}
	return !maps.Equal(wants, had) || bytes.Equal(mine.Data, base.Data) // or the change is in the order of the lines
}
