package search

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// A view is the tree as one run of a tool is shown it.
type view struct {
	*plan
	tool, mount, cwd string
	warn             func(error)
	holders          func(workspace.Path) ([]workspace.Path, error)

	searching sync.Mutex
	refusal   error // what was not understood, or why the servers would not search; guarded by searching

	mu    sync.RWMutex
	trees []*tree // one for each root
}

// List implements [mount.View].
func (v *view) List(tx *client.Txn, dir workspace.Path) ([]mount.Entry, bool, error) {
	if entries, ok := v.listed(dir); ok {
		return entries, true, nil
	}
	v.searching.Lock()
	defer v.searching.Unlock()
	if entries, ok := v.listed(dir); ok {
		return entries, true, nil
	} else if v.refusal != nil {
		return v.refuse()
	}
	t, err := v.search(tx, v.rootAt(tx, dir))
	if kind := workspace.KindOf(err); kind == workspace.TooLarge || kind == workspace.Invalid || kind == workspace.Denied {
		v.refusal = err
		return v.refuse()
	} else if err != nil {
		return nil, false, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.trees = append(v.trees, t)
	return t.entries(dir), true, nil
}

func (v *view) refuse() ([]mount.Entry, bool, error) {
	v.warn(fmt.Errorf("%s goes through all the files itself, and so the transaction relies on them all: %w", v.tool, v.refusal))
	return nil, false, nil
}

func (v *view) listed(dir workspace.Path) ([]mount.Entry, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for _, t := range v.trees {
		if t.dirs[dir] != nil {
			return t.entries(dir), true
		}
	}
	return nil, false
}

// UseLocal implements [mount.Pruning].
func (v *view) UseLocal(holders func(workspace.Path) ([]workspace.Path, error)) { v.holders = holders }

// Covers implements [mount.View].
func (v *view) Covers(p workspace.Path) (covered bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for _, t := range v.trees {
		names := t.dirs[p.Parent()]
		if found, shown := names[p.Name()]; shown && found.read {
			return false
		} else if shown || names != nil && slices.Contains(v.ignoreFiles, p.Name()) { // whose absence is relied on already
			covered = true
		}
	}
	return covered
}

// A tree is what has been found under one root, with the directories that lead there.
type tree struct {
	root workspace.Path
	dirs map[workspace.Path]map[string]finding
}

type finding struct {
	kind workspace.Kind
	read bool // if the process looks at it, that is a read
}

func (t *tree) add(p workspace.Path, f finding) {
	if dir := p.Parent(); t.dirs[dir] == nil {
		t.add(dir, finding{kind: workspace.Dir})
	}
	if f.kind == workspace.Dir && t.dirs[p] == nil {
		t.dirs[p] = map[string]finding{}
	}
	names := t.dirs[p.Parent()]
	names[p.Name()] = finding{f.kind, f.read || names[p.Name()].read}
}

func (t *tree) entries(dir workspace.Path) []mount.Entry {
	entries := make([]mount.Entry, 0, len(t.dirs[dir]))
	for _, name := range slices.Sorted(maps.Keys(t.dirs[dir])) {
		entries = append(entries, mount.Entry{Name: name, Kind: t.dirs[dir][name].kind})
	}
	return entries
}

func (v *view) search(tx *client.Txn, r root) (*tree, error) {
	t := &tree{root: r.dir, dirs: map[workspace.Path]map[string]finding{r.dir: {}}}
	queries := v.queries(r)
	if v.follows { // the process reads each link, and searches afresh where that leads out of what has been found
		queries = append(queries, client.Query{Kind: workspace.Symlink})
	}
	for _, q := range queries {
		if err := v.ask(tx, t, q); err != nil {
			return nil, err
		}
	}
	if v.holders != nil && v.ignoreFiles == nil { // the servers know nothing of local files, which this tool does not pass over
		dirs, err := v.holders(r.dir)
		if err != nil {
			return nil, err
		}
		for _, dir := range dirs {
			if dir != r.dir {
				t.add(dir, finding{kind: workspace.Dir})
			}
		}
	}
	if v.sample != nil {
		if err := t.addSample(tx, v.sample(r)); err != nil {
			return nil, err
		}
	}
	return t, t.addIgnoreFiles(tx, v.ignoreFiles)
}

func (v *view) ask(tx *client.Txn, t *tree, q client.Query) error {
	found := func(name string, kind workspace.Kind) error {
		t.add(workspace.Path(name), finding{kind, kind != workspace.Dir && v.readsFiles || kind == workspace.Symlink && v.follows})
		return nil
	}
	if q.Pattern == "" {
		return tx.Find(t.root.String(), q, found)
	}
	err := tx.Grep(t.root.String(), q, func(m client.Match) error { return found(m.Path, workspace.File) })
	if passed, ok := errors.AsType[*client.PassedOverError](err); ok {
		for _, file := range passed.Files {
			t.add(workspace.Path(file.Path), finding{workspace.File, true})
		}
		return nil
	}
	return err
}

// addSample shows a few files for which the tool prints nothing, since a ripgrep that has searched none calls that an error.
// They are of different directories and types, in case an ignore file rules some out. Which they are is not relied on.
func (t *tree) addSample(tx *client.Txn, q client.Query) error {
	const enough, mostSeen = 8, 5000
	errEnough, seen := errors.New("enough"), 0
	sorts := map[string]bool{}
	err := tx.Proxy().Unrelied().Find(t.root.String(), q, func(name string, kind workspace.Kind) error {
		rest := "/" + string(workspace.Path(name).Rebase(t.root, workspace.Root))
		top, _, _ := strings.Cut(path.Dir(rest)[1:], "/")
		if sort := fmt.Sprint(top, path.Ext(rest), strings.Contains(rest, "/.")); !sorts[sort] && (len(sorts) < enough/2 || !strings.Contains(rest, "/.")) {
			sorts[sort] = true
			t.add(workspace.Path(name), finding{kind: kind})
		}
		if seen++; len(sorts) >= enough || seen >= mostSeen {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// addIgnoreFiles shows those of each directory in t, and relies on there being no others. Newer ripgreps do not look
// for them, but learn of them from the listing. For many directories one more search is quicker than asking of each.
func (t *tree) addIgnoreFiles(tx *client.Txn, names []string) error {
	const fewDirs, atOnce = 100, 16
	var mu sync.Mutex
	found := func(name string, kind workspace.Kind) error {
		mu.Lock()
		defer mu.Unlock()
		if p := workspace.Path(name); t.dirs[p.Parent()] != nil && kind != workspace.Dir {
			t.add(p, finding{kind, true})
		}
		return nil
	}
	if len(t.dirs) > fewDirs && names != nil {
		return tx.Find(t.root.String(), client.Query{Glob: "**/" + AnyOf(names)}, found)
	}
	var lookups errgroup.Group
	lookups.SetLimit(atOnce)
	for _, dir := range slices.Collect(maps.Keys(t.dirs)) {
		for _, name := range names {
			lookups.Go(func() error {
				p := dir.Join(name).String()
				entry, err := tx.Proxy().Lookup(p)
				if errors.Is(err, workspace.NotExist) {
					return nil
				} else if err != nil {
					return err
				}
				return found(p, workspace.Kind(entry.Kind))
			})
		}
	}
	return lookups.Wait()
}
