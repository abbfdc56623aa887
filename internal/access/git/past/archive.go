package past

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// An archive is an imported history, and where and when it came into the tree.
type archive struct {
	*imported.Archive
	dir workspace.Path
	// at is the commit that wrote it. Those before it, in its directory, are the loading of its files or what that overwrote.
	at workspace.Timestamp
	// damage, once it has been found, has the history passed over. History.mu guards it.
	damage error

	mu      sync.Mutex
	listing *listing // nil until it is needed
}

// A listing is the part of an imported commit that lies under the top.
type listing struct {
	top   imported.Entry // the directory that holds all the rest; zero if there is none
	files map[string]imported.Entry
	trees map[gitrepo.Hash][]object.TreeEntry
}

// findArchives looks for the nearest history at or above the top, and again where any has been seen under it.
func (l *look) findArchives() error {
	for dir := l.Top; len(l.archives) == 0 && !l.probed[dir]; dir = dir.Parent() {
		if err := l.probe(dir); err != nil {
			return err
		}
	}
	l.mu.Lock()
	seen := slices.Collect(maps.Keys(l.History.archives))
	l.mu.Unlock()
	for _, dir := range seen {
		if l.Top.Contains(dir) {
			if err := l.probe(dir); err != nil {
				return err
			}
		}
	}
	return nil
}

// probeTo looks for histories on the way from the top down to p.
func (l *look) probeTo(p workspace.Path) (err error) {
	for ; err == nil && p != l.Top; p = p.Parent() {
		err = l.probe(p)
	}
	return err
}

// probe looks for a history in dir. A token that may not read all of dir finds none, and so sees nothing of its past.
func (l *look) probe(dir workspace.Path) error {
	if l.probed[dir] {
		return nil
	}
	l.probed[dir] = true
	info, err := l.at(l.snapshot).Lstat(string(dir.Join(workspace.HistoryName)))
	if isAbsent(err) || errors.Is(err, workspace.Denied) || err == nil && !info.Mode().IsRegular() {
		return nil
	} else if err != nil {
		return err
	}
	a, err := l.open(dir, workspace.Timestamp(info.Sys().(*api.Entry).Version))
	if _, damaged := errors.AsType[*imported.DamagedError](err); damaged {
		l.warnings = append(l.warnings, err.Error())
		return nil
	} else if err != nil {
		return err
	}
	l.archives = append(l.archives, a)
	slices.SortFunc(l.archives, func(a, b *archive) int { return cmp.Compare(a.dir, b.dir) })
	return nil
}

func (l *look) open(dir workspace.Path, version workspace.Timestamp) (*archive, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if a := l.History.archives[dir]; a != nil && a.at == version {
		return a, a.damage
	}
	opened, err := imported.Open(l.Client.At(context.WithoutCancel(l.ctx), l.snapshot), dir) // it outlasts the request
	if err != nil {
		return nil, err
	}
	a := &archive{Archive: opened, dir: dir, at: version}
	l.History.archives[dir] = a
	return a, nil
}

// despiteDamage calls fn until it has met no damage that is new. Whoever may write a directory can
// put anything under the history's name there, and that must not stop git for everybody else.
func despiteDamage[T any](h *History, fn func() (T, error)) (T, error) {
	for {
		result, err := fn()
		if damage, ok := errors.AsType[*imported.DamagedError](err); !ok || !h.noteDamage(damage) {
			return result, err
		}
	}
}

func (h *History) noteDamage(damage *imported.DamagedError) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	a := h.archives[damage.Dir]
	if a != nil {
		a.damage = damage
	}
	return a != nil
}

// list returns the listing as it is seen from top, which must always be the same.
func (a *archive) list(top workspace.Path) (*listing, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.listing != nil {
		return a.listing, nil
	}
	all, err := a.Listing()
	if err != nil {
		return nil, err
	}
	a.listing = &listing{files: make(map[string]imported.Entry, len(all)), trees: map[gitrepo.Hash][]object.TreeEntry{}}
	filling := map[workspace.Path]gitrepo.Hash{} // of identical directories, only the first
	for _, e := range all {
		p := workspace.Path(e.Path).Rebase(workspace.Root, a.dir)
		if !top.Contains(p) {
			continue
		} else if tree, ok := filling[p.Parent()]; ok {
			a.listing.trees[tree] = append(a.listing.trees[tree], object.TreeEntry{Name: p.Name(), Mode: e.Mode, Hash: e.Object})
		}
		e.Path = string(p.Rebase(top, workspace.Root))
		if _, seen := a.listing.trees[e.Object]; e.Mode == filemode.Dir && !seen {
			a.listing.trees[e.Object], filling[p] = nil, e.Object
		} else if e.Mode.IsFile() {
			a.listing.files[e.Path] = e
		}
		if e.Mode == filemode.Dir && a.listing.top.Object.IsZero() {
			a.listing.top = e
		}
	}
	return a.listing, nil
}

// describeImported returns an imported commit.
func (l *look) describeImported(id string) (c mini.Commit, err error) {
	for _, a := range l.archives {
		if c, err = a.Commit(l.ctx, l.Cache, plumbing.NewHash(id)); !errors.Is(err, plumbing.ErrObjectNotFound) {
			break
		}
	}
	return c, err
}

// loaded reports whether what happened to p at a timestamp is told by an imported history instead.
func (l *look) loaded(p workspace.Path, at workspace.Timestamp) bool {
	return slices.ContainsFunc(l.archives, func(a *archive) bool { return at <= a.at && a.dir.Contains(p) })
}

// principal is the history whose tags are shown, if there is one: that which has the top in it, or else the only one.
func (l *look) principal() *archive {
	if len(l.archives) == 1 || len(l.archives) > 1 && l.archives[0].dir.Contains(l.Top) {
		return l.archives[0]
	}
	return nil
}

// isImported reports whether word is a tag or starts the hash of a commit, in a history that has been found.
func (l *look) isImported(word string) (found bool, err error) {
	if a := l.principal(); a != nil {
		if _, found = a.Tags[strings.TrimPrefix(strings.TrimPrefix(word, "refs/"), "tags/")]; found {
			return true, nil
		}
	}
	for _, a := range l.archives {
		if !found && err == nil && isHash.MatchString(word) {
			found, err = a.HasCommit(l.ctx, l.Cache, word)
		}
	}
	return found, err
}

// survey finds every history under the top, unless that has been done. It lists the whole of it.
func (l *look) survey() error {
	l.mu.Lock()
	done := l.surveyed
	l.mu.Unlock()
	if done {
		return nil
	}
	_, err := l.scan(l.snapshot, []workspace.Path{l.Top})
	return err
}

// scan returns the files and links at or under some paths, by their paths from the top. It takes note of the histories that it meets.
func (l *look) scan(at workspace.Timestamp, scope []workspace.Path) (map[string]*api.Entry, error) {
	tx, files := l.at(at), map[string]*api.Entry{}
	note := func(path string, e *api.Entry) error {
		if p := workspace.Path(path); p.IsHistory() && e.Kind == api.Kind_FILE {
			return l.probe(p.Parent())
		} else if isBlob(workspace.Kind(e.Kind)) && l.tracks(p) {
			files[l.nameOf(p)] = e
		}
		return nil
	}
	for _, p := range scope {
		info, err := tx.Lstat(p.String())
		if err == nil && info.IsDir() {
			err = tx.ScanAll(p.String(), note)
		} else if err == nil {
			err = note(string(p), info.Sys().(*api.Entry))
		}
		if err != nil && !isAbsent(err) {
			return nil, err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.surveyed = l.surveyed || slices.Contains(scope, l.Top)
	return files, nil
}

func isBlob(k workspace.Kind) bool { return k == workspace.File || k == workspace.Symlink }

// tracks reports whether git could know of p. A mount hides whatever is called .git.
func (l *look) tracks(p workspace.Path) bool {
	return p != l.Top && !strings.Contains("/"+l.nameOf(p)+"/", "/.git/")
}
