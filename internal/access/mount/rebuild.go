package mount

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// A build may not know all that it depends on, and one that finds nothing to do reads nothing, so the commit would not
// rely on the sources. So while the work is being verified, the whole tree looks newer than every product, wherever
// that is. A local product is there only if all that it was made from is still the same, and if it is used, that is relied on.
// Afterwards all is as it was, since an agent's harness takes a new time for an edit.

// A rebuild is that state. Mount.names guards it.
type rebuild struct {
	layer.Renewal
	snapshot workspace.Timestamp
	withheld map[workspace.Path]bool
	hidden   []*node                   // those of them that were nodes
	contents map[workspace.Path]string // where the content is of those that have some
	// The lock of Mount.builders guards these.
	fresh, used map[*layer.Sources]bool
	standIns    map[workspace.Path]standIn
	addedTo     map[workspace.Path]bool // it was made again by an open that would have kept the old content
	packages    map[*node]bool          // that have been used
}

// A standIn is a file that the build has made in the place of a withheld one, by an open that would have read what that held, as a database's does.
// If it stays empty where there was a database, it was only opened, and does not outlast the build. Otherwise it must, since other products may say that it is up to date.
type standIn struct {
	*node
	saved *layer.Entry // the withheld one, if it was not a node
}

// watchStandIn comes before a file is made in the directory n, and what it returns comes after. It needs Mount.names.
func (n *node) watchStandIn(name string, flags uint32) (made func(*node)) {
	r := n.m.rebuild
	if r == nil || r.contents[n.path().Join(name)] == "" || flags&(syscall.O_TRUNC|syscall.O_EXCL) != 0 {
		return func(*node) {}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	p, saved := n.path().Join(name), n.saved[name]
	return func(child *node) {
		n.m.builders.mu.Lock()
		defer n.m.builders.mu.Unlock()
		if r.addedTo[p] = true; flags&syscall.O_ACCMODE == syscall.O_RDWR {
			r.standIns[p] = standIn{child, cmp.Or(saved, r.standIns[p].saved)}
		}
	}
}

// removeStandIns needs Mount.names for writing.
func (m *Mount) removeStandIns() (stale []outdated) {
	for p, s := range m.rebuild.standIns {
		dir, n := m.nodeAt(p)
		if n == s.node && n.local && n.size == 0 && isDatabase(m.rebuild.contents[p]) {
			n.orphan()
			stale = append(stale, outdated{dir: dir, name: p.Name()})
		}
		if dir != nil && dir.children[p.Name()] == nil && s.saved != nil {
			dir.inheritToo(s.saved)
		}
	}
	return stale
}

// isDatabase knows only SQLite's and DuckDB's. A build that makes one again gives it some table, but any other product may rightly be empty.
func isDatabase(content string) bool {
	return hasAt(content, 0, "SQLite format 3\x00") || hasAt(content, 8, "DUCK")
}

func hasAt(content string, offset int64, header string) bool {
	file, err := os.Open(content)
	if err != nil {
		return false
	}
	defer file.Close()
	first := make([]byte, len(header))
	_, err = file.ReadAt(first, offset)
	return err == nil && string(first) == header
}

// Rebuilding calls build with the mount in that state, and tells it which entries it goes without. It reports whether that state held
// to the end, which it does not if the snapshot has moved past a change to a source meanwhile. Those reads are credited to reader.
func (m *Mount) Rebuilding(reader string, build func(without []workspace.Path)) (held bool, err error) {
	r, hidden, err := m.beginRebuild()
	if err != nil {
		return false, err
	}
	m.tellKernel(hidden)
	time.Sleep(time.Until(r.End()))
	m.tellTimes()
	build(slices.DeleteFunc(slices.Sorted(maps.Keys(r.withheld)), func(p workspace.Path) bool { return r.withheld[p.Parent()] }))
	shown := m.endRebuild()
	m.tellKernel(shown)
	m.tellTimes()
	return m.sourcesStayed(r, reader)
}

func (m *Mount) beginRebuild() (r *rebuild, stale []outdated, err error) {
	m.names.Lock()
	defer m.names.Unlock()
	r = &rebuild{snapshot: m.tx.Snapshot(), fresh: map[*layer.Sources]bool{}, used: map[*layer.Sources]bool{}}
	r.addedTo, r.standIns, r.packages = map[workspace.Path]bool{}, map[workspace.Path]standIn{}, map[*node]bool{}
	if r.withheld, err = m.staleProducts(r); err != nil {
		return nil, nil, err
	}
	r.contents = m.localContents(workspace.Root)
	r.joinLogs(m.verifiesWith)
	maps.DeleteFunc(r.contents, func(p workspace.Path, _ string) bool { return !r.withheld[p] })
	built := []time.Time{m.lastRenewal, m.builders.compiled} // which Python may have put outside the mount
	m.root.eachProduct(func(at time.Time) {
		if time.Since(at).Abs() < time.Second {
			built = append(built, at)
		}
	})
	m.root.eachNode(func(n *node) {
		if n.local && r.withholds(n) {
			n.file().logOf = n.databaseHash() // since the build may change that database without it
			delete(n.parent.children, n.name)
			n.parent.listing, r.hidden, stale = nil, append(r.hidden, n), append(stale, outdated{dir: n.parent, name: n.name})
		}
	})
	// Python tells that a source has changed by its size, and its time in whole seconds.
	if r.Start = time.Now(); slices.ContainsFunc(built, func(at time.Time) bool { return at.Unix() == r.Start.Unix() }) {
		r.Start = r.Start.Truncate(time.Second).Add(time.Second)
	}
	m.rebuild, m.lastRenewal = r, r.End()
	return r, stale, nil
}

func (r *rebuild) withholds(n *node) bool {
	return r != nil && r.withheld[n.parent.path().Join(n.name)]
}

// noteUsed is told that a program has learned of an entry with these sources, if only that it is there. It needs the lock of Mount.builders.
func (r *rebuild) noteUsed(sources *layer.Sources) {
	if r != nil && r.fresh[sources] {
		r.used[sources] = true
	}
}

// useListed does that for all that is local in the directory n. It needs Mount.names.
func (n *node) useListed() {
	if n.m.rebuild == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.m.builders.mu.Lock()
	defer n.m.builders.mu.Unlock()
	for _, child := range n.children {
		if child.local {
			n.m.rebuild.noteUsed(child.file().sources)
		}
	}
}

// staleProducts relies on nothing, since the build may have no use for them.
func (m *Mount) staleProducts(r *rebuild) (map[workspace.Path]bool, error) {
	m.builders.mu.Lock()
	defer m.builders.mu.Unlock()
	tree := presentTree{tx: m.tx.Proxy().Unrelied()}
	entries := m.root.localEntries()
	stamped := layer.Stamped(entries, m.verifiesWith)
	stale := layer.Withheld(entries, m.verifiesWith, func(p workspace.Path, e *layer.Entry) bool {
		return m.undone && stamped[p] || !e.Sources().Hold(r.fresh, tree.has)
	})
	return stale, tree.err
}

func (m *Mount) verifiesWith(p workspace.Path) bool {
	return slices.ContainsFunc(m.VerifyWith, func(pattern string) bool {
		names, depth := strings.Split(string(p), "/"), 1+strings.Count(path.Clean(pattern), "/")
		matches, _ := path.Match(path.Clean(pattern), path.Join(names[max(len(names)-depth, 0):]...))
		return matches
	})
}

// localEntries describes what is local under the directory n, as far as a rebuild needs.
func (n *node) localEntries() (entries []layer.Entry) {
	for _, e := range n.saved {
		entries = append(entries, *e)
	}
	for name, child := range n.children {
		e := layer.Entry{Name: name, InTree: child.file().tracked(), Size: child.file().size, Stamp: child.mayBeStamp(), New: !child.file().earlier}
		if e.SetSources(child.file().sources); e.InTree || !layer.Installed(name) {
			e.Children = child.localEntries()
		}
		if !e.InTree || len(e.Children) > 0 {
			entries = append(entries, e)
		}
	}
	return entries
}

// endRebuild shows again what was withheld, unless the build has put something else there. A directory that it has made again has both.
func (m *Mount) endRebuild() (stale []outdated) {
	m.names.Lock()
	defer m.names.Unlock()
	r, madeAgain := m.rebuild, map[*node]*node{}
	if !m.builders.compiled.IsZero() {
		m.layer.Times.Shown(r.End())
	}
	stale = m.removeStandIns()
	for _, n := range slices.Backward(r.hidden) {
		dir := cmp.Or(madeAgain[n.parent], n.parent)
		if now := dir.children[n.name]; now == nil && !dir.gone {
			if dir.children == nil {
				dir.children = map[string]*node{}
			}
			n.parent, dir.children[n.name], dir.listing, stale = dir, n, nil, append(stale, outdated{dir: dir, name: n.name})
		} else if n.gone = true; n.linkTo != nil {
			n.linkTo.unlinked()
		} else if now != nil && now.local && now.kind() == syscall.S_IFDIR && n.kind() == syscall.S_IFDIR {
			madeAgain[n] = now
			for _, e := range n.saved {
				now.inheritToo(e)
			}
		}
	}
	for p := range r.withheld {
		if dir, _ := m.nodeAt(p); dir != nil && dir.saved[p.Name()] != nil {
			if dir.listing = nil; dir.absent[p.Name()] {
				stale = append(stale, outdated{dir: dir, name: p.Name()})
			}
		}
	}
	m.rebuild = nil
	m.keepReplaced(r)
	return append(stale, m.removeStrayLogs(r)...)
}

// inheritToo gives the directory n an entry from the layer, as far as it has nothing else there.
func (n *node) inheritToo(e *layer.Entry) {
	if child := n.children[e.Name]; child == nil && n.saved == nil {
		n.saved = map[string]*layer.Entry{e.Name: e}
	} else if child == nil {
		n.saved[e.Name] = e
	} else if child.kind() == syscall.S_IFDIR {
		for i := range e.Children {
			child.inheritToo(&e.Children[i])
		}
	}
}

// sourcesStayed relies on the sources of the products that the build has used, and reports whether another has changed any since it began.
func (m *Mount) sourcesStayed(r *rebuild, reader string) (bool, error) {
	m.names.RLock()
	defer m.names.RUnlock()
	m.builders.mu.Lock()
	defer m.builders.mu.Unlock()
	tree, known, same := presentTree{tx: m.tx.As(reader)}, map[*layer.Sources]bool{}, true
	for sources := range r.used {
		sources.Hold(known, func(read layer.Read) bool {
			same = (tree.has(read) || read.Kind != workspace.Dir && !m.tx.Proxy().Untouched(read.Path)) && same
			return true
		})
	}
	return same || m.tx.Snapshot() == r.snapshot, cmp.Or(tree.err, m.checkPackages(r, reader))
}

// A presentTree compares reads with what a transaction has now. After an error, none holds.
type presentTree struct {
	tx   *client.Txn
	seen map[workspace.Path]layer.Read
	sums map[client.Question]client.Sum
	err  error
}

func (t *presentTree) has(r layer.Read) bool {
	if t.seen == nil {
		t.seen, t.sums = map[workspace.Path]layer.Read{}, map[client.Question]client.Sum{}
	}
	switch {
	case t.err != nil:
		return false
	case r.Question != nil:
		return r.Answer != 0 && r.Answer == t.ask(*r.Question)
	case r.Absent:
		_, err := t.tx.Proxy().Lookup(r.Path.String())
		return t.fails(err) && t.err == nil
	case r.Stat.Found:
		e, err := t.tx.Proxy().Lookup(r.Path.String())
		return !t.fails(err) && workspace.Kind(e.Kind) == r.Kind && (r.Kind != workspace.File || r.Stat.Fits(e.Executable, e.Size == 0))
	case r.Kind != workspace.Dir && r.Hash == nil:
		return false
	}
	now := t.seen[r.Path]
	if now.Kind != r.Kind {
		var err error
		if now, err = t.read(r.Path, r.Kind); t.fails(err) {
			return false
		}
		t.seen[r.Path] = now
	}
	return now.Kind == r.Kind && bytes.Equal(now.Hash, r.Hash) && r.Lists(now.Names, func(dir string) (names []string) {
		t.fails(t.tx.Walk(r.Path.Join(strings.TrimSuffix(dir, "/")).String(), func(name string, kind workspace.Kind) error {
			names = append(names, listedName(path.Base(name), kind == workspace.Dir))
			return nil
		}))
		return names
	})
}

func (t *presentTree) ask(q client.Question) client.Sum {
	if _, asked := t.sums[q]; !asked {
		sum, err := t.tx.Proxy().Ask(q)
		t.sums[q] = sum
		t.fails(err)
	}
	return t.sums[q]
}

// fails reports whether there is an error, and keeps one that is no answer.
func (t *presentTree) fails(err error) bool {
	if err != nil && !isDeadEnd(err) && !errors.Is(err, workspace.NotDir) {
		t.err = err
	}
	return err != nil
}

// read returns the content only if p is of the kind that is wanted.
func (t *presentTree) read(p workspace.Path, want workspace.Kind) (layer.Read, error) {
	e, err := t.tx.Proxy().Lookup(p.String())
	if err != nil || workspace.Kind(e.Kind) != want {
		return layer.Read{}, err
	}
	now := layer.Read{Kind: want}
	switch want {
	case workspace.Symlink:
		var target string
		target, err = t.tx.ReadLink(p.String())
		now.Hash = []byte(target)
	case workspace.Dir:
		var entries []Entry
		entries, err = readDir(t.tx, p)
		for _, e := range entries {
			now.Names = append(now.Names, listedName(e.Name, e.Kind == workspace.Dir))
		}
	default:
		now.Hash = e.Hash
	}
	return now, err
}

// shownTime needs n locked. A time that n has been given since the rebuild began is shown as it is.
func (n *node) shownTime() time.Time {
	r := n.m.rebuild
	switch {
	case r == nil, n.timeSet.After(r.Start), n.mtime.After(r.End()) && !n.mtime.After(time.Now()):
		return n.mtime
	case n.tracked():
		return r.Of(n.mtime)
	case n.mtime.After(r.Start): // a product that is dated in the future
		return r.Start
	}
	return n.mtime
}

// tellTimes has the kernel ask again for the attributes that a rebuild changes, and for those of products, so that a look at one is noticed.
func (m *Mount) tellTimes() {
	var nodes []*node
	m.names.Lock()
	m.root.eachNode(func(n *node) {
		if !n.local || n.file().sources != nil || n.file().mtime.After(m.lastRenewal) {
			nodes = append(nodes, n.file())
		}
	})
	m.names.Unlock()
	for _, n := range nodes {
		_ = n.NotifyContent(-1, 0) // it fails for what the kernel has not cached
	}
}

// eachNode visits n and all under it. It needs Mount.names for writing, and so does eachProduct.
func (n *node) eachNode(visit func(*node)) {
	for _, child := range n.children {
		child.eachNode(visit)
	}
	visit(n)
}

// eachProduct visits the local files under n, and the inherited ones that are not nodes yet.
func (n *node) eachProduct(visit func(built time.Time)) {
	var inherited func(*layer.Entry)
	inherited = func(e *layer.Entry) {
		if e.Content != "" {
			visit(time.Unix(0, e.ModTime))
		}
		for i := range e.Children {
			inherited(&e.Children[i])
		}
	}
	n.eachNode(func(n *node) {
		if n.local && n.kind() == syscall.S_IFREG {
			visit(n.file().mtime)
		}
		for _, e := range n.saved {
			inherited(e)
		}
	})
}
