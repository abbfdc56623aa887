package repo

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/git/mini"
)

// A dropped is work that git no longer reaches: a commit after a reset, a stash, or versions that a rebase has let go of.
// It lasts as long as the task. What the work tree lacks of it is in the archive, and a commit or a stash still answers to its ID.
type dropped struct {
	name  string     // of its directory in the archive
	files mini.Files // the versions that it made
	from  mini.Files // what those were made from

	id    string // empty if it cannot be named
	state State  // with the commits up to it, or with it as the only stash
}

// noteDropped keeps the commits and the stashes that the next state lacks. It needs r.mu held.
func (r *Repo) noteDropped(next *State, work func([]string) mini.Files) {
	old, has := r.state.clone(), map[string]bool{}
	for _, c := range next.Commits {
		has[c.ID] = true
	}
	for _, s := range next.Stashes {
		has[s.ID] = true
	}
	var gone []dropped
	parent := mini.Files{}
	for i, c := range old.Commits {
		if !has[c.ID] {
			from := old.Under.With(parent)
			gone = append(gone, dropped{"commit-" + c.ID[:7], old.Under.With(c.Files).Over(from).With(), from, c.ID, State{Commits: old.Commits[:i+1], Under: old.Under}})
		}
		parent = c.Files
	}
	for _, s := range old.Stashes {
		if has[s.ID] {
			continue
		}
		d := dropped{"stash-" + s.ID[:7], s.Work.Over(s.Head).With(s.Untracked), s.Head, s.ID, State{Stashes: []Stash{s}}}
		if next.Popped { // so what the work tree has of it is ordinary work again
			d.files = d.lackedBy(work(slices.Collect(maps.Keys(d.lackedBy(nil)))))
		}
		gone = append(gone, d, dropped{name: d.name + "-index", files: s.Index.Over(s.Head).With().Over(s.Work).With(), from: s.Head})
	}
	r.dropped = append(r.dropped, gone...)
}

// keepVersions keeps what the commits and the index hold of a path, but for one version that is safe elsewhere.
func (r *Repo) keepVersions(p string, safe mini.File) {
	for _, f := range r.state.versions(p) {
		if !f.Equal(safe) {
			r.keepVersion(p, f)
		}
	}
}

// keepVersion puts a file in the first directory of the archive that has none at its path.
func (r *Repo) keepVersion(p string, f mini.File) {
	for n := 1; ; n++ {
		name := fmt.Sprint("earlier-", n)
		i := slices.IndexFunc(r.dropped, func(d dropped) bool { return d.name == name })
		if i < 0 {
			i, r.dropped = len(r.dropped), append(r.dropped, dropped{name: name, files: mini.Files{}, from: mini.Files{}})
		}
		if d := r.dropped[i]; !d.files[p].Exists() || d.files[p].Equal(f) {
			d.files[p], d.from[p], r.unarchived = f, r.state.Under[p], true
			return
		}
	}
}

// lackedBy returns the files whose change the work tree does not have. A stand-in is no copy of anything.
func (d dropped) lackedBy(work mini.Files) mini.Files {
	lacked := maps.Clone(d.files)
	maps.DeleteFunc(lacked, func(p string, f mini.File) bool { return f.IsLarge() || hasChange(work[p], f, d.from[p]) })
	return lacked
}

// lost returns, by directory of the archive, the dropped work that is neither in the work tree nor in the last commit of s.
func (r *Repo) lost(s *State, work func([]string) mini.Files) map[string]mini.Files {
	var paths []string
	for _, d := range r.dropped {
		paths = slices.AppendSeq(paths, maps.Keys(d.files))
	}
	dirs, now := map[string]mini.Files{}, work(paths)
	for _, d := range r.dropped {
		files := d.lackedBy(now)
		maps.DeleteFunc(files, func(p string, f mini.File) bool { return hasChange(s.Head()[p], f, d.from[p]) })
		if len(files) > 0 {
			dirs[d.name] = dirs[d.name].With(files)
		}
	}
	return dirs
}

// forgetRecommitted stops watching over what the task has committed again, as by an amend. It is kept anew if that commit is dropped.
func (r *Repo) forgetRecommitted() {
	for _, d := range r.dropped {
		maps.DeleteFunc(d.files, func(p string, f mini.File) bool { return hasChange(r.state.Head()[p], f, d.from[p]) })
	}
}

// workTree returns a function that reads files of the work tree, and relies on nothing. One that cannot be read counts as absent, so more is kept.
// It must be called without r.mu, since the mount holds its own locks when it asks what is in the index.
func (r *Repo) workTree(ctx context.Context) func([]string) mini.Files {
	tx, err := r.Txn(control.Caller{})
	if err != nil {
		return func([]string) mini.Files { return nil }
	}
	return tree{ctx, r.Client, tx, r.Top}.peek
}

func (t tree) peek(paths []string) mini.Files {
	files := mini.Files{}
	_ = t.through(t.tx.Proxy().Unrelied()).readAll(paths, files)
	return files
}

// recall returns the dropped commit or stash whose ID starts with some digits, unless the state has that again. It needs r.mu held.
func (r *Repo) recall(digits string) (s State) {
	starts := func(id string) bool { return digits != "" && strings.HasPrefix(id, digits) }
	if slices.ContainsFunc(r.state.Commits, func(c mini.Commit) bool { return starts(c.ID) }) {
		return s
	}
	for _, d := range r.dropped {
		if starts(d.id) {
			s = d.state.clone()
		}
	}
	return s
}

// checkRecalled refuses a dropped commit that rests on a file which has changed. It cannot be shown or restored on this snapshot.
func (r *Repo) checkRecalled(s *Slice) error {
	if changed := changedSince(s.Recalled.Under, s.Base); len(changed) > 0 {
		return fmt.Errorf("nothing was changed: %s has changed in the tree since that commit was made. What the work tree lacks of it is in %s", changed[0], r.Archive)
	}
	return nil
}
