package search

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// A view is the tree as one run of a tool is shown it.
type view struct {
	*plan
	tool, mount, cwd string
	output           string // the path of its standard output
	warn             func(error)

	searching sync.Mutex
	refusal   error // what was not understood, or why the servers would not search; guarded by searching

	mu    sync.RWMutex
	trees []*tree // one for each root. None changes once it is here
}

// List implements [mount.View].
func (v *view) List(tx *client.Txn, dir workspace.Path) ([]mount.Entry, bool, error) {
	t, err := v.treeOf(tx, dir)
	if t == nil || err != nil {
		return nil, false, err
	}
	entries, err := t.list(tx, dir, v.ignoreFiles)
	return entries, true, err
}

// Covers implements [mount.View].
func (v *view) Covers(p workspace.Path) (covered bool) {
	for _, t := range v.searched() {
		found, shown := t.dirs[p.Parent()][p.Name()]
		if !t.root.Contains(p.Parent()) {
			continue
		} else if slices.Contains(v.ignoreFiles, p.Name()) {
			return t.ignoreFiles != nil && t.ignoreFiles[p] == workspace.None // a search has shown that there is none
		} else if found.read {
			return false
		}
		covered = covered || shown || t.sample.kindOf(p) != workspace.None
	}
	return covered
}

// Sketch implements [mount.Sketcher].
func (v *view) Sketch(p workspace.Path) workspace.Kind {
	t := v.treeOver(p.Parent())
	if t == nil {
		return workspace.None
	} else if found := t.dirs[p.Parent()][p.Name()]; found.sketch {
		return found.kind
	}
	return t.sample.kindOf(p)
}

// Opened implements [mount.Sketcher]. An ignore file may have been opened only for its rules.
func (v *view) Opened(tx *client.Txn, p workspace.Path) error {
	t := v.treeOver(p.Parent())
	if t == nil || t.sample == nil || slices.Contains(v.ignoreFiles, p.Name()) {
		return nil
	}
	_, inResult := t.dirs[p.Parent()][p.Name()]
	return t.sample.searches(tx, p, inResult)
}

// SeeksMarker implements [mount.MarkerSeeker]. Newer ripgreps obey no .gitignore unless a listing has shown them a .git.
func (v *view) SeeksMarker() bool { return v.tool == "rg" }

func (v *view) searched() []*tree {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.trees
}

func (v *view) treeOver(dir workspace.Path) *tree {
	for _, t := range v.searched() {
		if t.root.Contains(dir) {
			return t
		}
	}
	return nil
}

// treeOf searches dir, unless it has been searched already. It returns nil if the process has to see everything.
func (v *view) treeOf(tx *client.Txn, dir workspace.Path) (*tree, error) {
	if t := v.treeOver(dir); t != nil {
		return t, nil
	}
	v.searching.Lock()
	defer v.searching.Unlock()
	t, err := v.treeOver(dir), error(nil)
	if t == nil && v.refusal == nil {
		t, err = v.search(tx, v.rootAt(tx, dir))
	}
	if refused(err) {
		v.refusal, err = err, nil
	}
	if t == nil && err == nil {
		v.warn(fmt.Errorf("%s goes through all the files itself, and so the transaction relies on them all: %w", v.tool, v.refusal))
	}
	return t, err
}

// refused tells a search that the servers will not make from one that has failed.
func refused(err error) bool {
	kind := workspace.KindOf(err)
	return kind == workspace.TooLarge || kind == workspace.Invalid || kind == workspace.Denied
}

func (v *view) search(tx *client.Txn, r root) (*tree, error) {
	t, queries := newTree(r.dir), v.queries(r)
	if v.follows { // the process reads each link, and what that leads to is searched in its turn
		queries = append(queries, client.Query{Kind: workspace.Symlink})
	}
	for _, q := range queries {
		if err := v.ask(tx, t, q); err != nil {
			return nil, err
		}
	}
	if p, ok := v.locate(v.output); ok && v.meetsOutput && r.dir.Contains(p) && kindOf(tx, p) == workspace.File {
		t.add(p, finding{kind: workspace.File, read: true})
	}
	err := t.findIgnoreFiles(tx, v.ignoreFiles)
	if err == nil && v.searches != nil { // last, since the snapshot may be unable to advance while a sample holds all the names
		t.sample, err = newSample(tx, r.dir, v.searches(r))
	}
	if err != nil {
		return nil, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.trees = append(v.trees, t)
	return t, nil
}

func (v *view) ask(tx *client.Txn, t *tree, q client.Query) error {
	found := func(name string, kind workspace.Kind) {
		read := kind != workspace.Dir && v.readsFiles || kind == workspace.Symlink && v.follows
		sketch := kind == workspace.Dir || kind == workspace.File && q.Pattern == "" && !read && !v.follows
		t.add(workspace.Path(name), finding{kind, read, sketch})
	}
	if q.Pattern == "" {
		return tx.Find(t.root.String(), q, func(name string, kind workspace.Kind) error { found(name, kind); return nil })
	}
	err := tx.Grep(t.root.String(), q, func(m client.Match) error { found(m.Path, workspace.File); return nil })
	if passed, ok := errors.AsType[*client.PassedOverError](err); ok {
		for _, file := range passed.Files {
			t.add(workspace.Path(file.Path), finding{kind: workspace.File, read: true})
		}
		return nil
	}
	return err
}
