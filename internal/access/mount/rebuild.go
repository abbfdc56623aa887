package mount

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// The mount cannot tell that a product is fresh. A build may not know all that it depends on, and one that
// finds nothing to do reads nothing, so the commit would not rely on the sources. So while the work is being verified,
// the whole tree looks newer than every product, wherever that is, and a product whose source has gone is not there.
// Afterwards all is as it was, since an agent's harness takes a new time for an edit.

// A rebuild is that state. Mount.names guards it.
type rebuild struct {
	layer.Renewal
	snapshot workspace.Timestamp
	gone     map[workspace.Path]bool // has every source of a local file
	hidden   []*node
}

// Rebuilding calls build with the mount in that state. It reports whether that held to the
// end, which it does not if the snapshot has moved past the removal of a source meanwhile.
func (m *Mount) Rebuilding(build func()) (held bool, err error) {
	r, hidden, err := m.beginRebuild()
	if err != nil {
		return false, err
	}
	m.tellKernel(hidden)
	time.Sleep(time.Until(r.End()))
	m.layer.Times.Shown(r.End())
	m.tellTimes()
	build()
	shown := m.endRebuild()
	m.tellKernel(shown)
	m.tellTimes()
	return m.sourcesStayed(r)
}

func (m *Mount) beginRebuild() (r *rebuild, stale []outdated, err error) {
	m.names.Lock()
	defer m.names.Unlock()
	r = &rebuild{snapshot: m.tx.Snapshot(), gone: map[workspace.Path]bool{}}
	built := []time.Time{m.lastRenewal}
	m.root.eachProduct(func(sources []workspace.Path, at time.Time) {
		for _, p := range sources {
			r.gone[p] = false
		}
		if time.Since(at).Abs() < time.Second {
			built = append(built, at)
		}
	})
	for p := range r.gone {
		if r.gone[p], err = m.absent(p); err != nil {
			return nil, nil, err
		}
	}
	m.root.eachNode(func(n *node) {
		if n.local && r.withholds(n.parent, n.name, n.file().sources) {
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

// endRebuild shows again what was hidden, unless the build has put something else there.
func (m *Mount) endRebuild() (stale []outdated) {
	m.names.Lock()
	defer m.names.Unlock()
	for _, n := range m.rebuild.hidden {
		if dir := n.parent; dir.children[n.name] == nil && !dir.gone {
			dir.children[n.name], dir.listing, stale = n, nil, append(stale, outdated{dir: dir, name: n.name})
		} else if n.gone = true; n.linkTo != nil {
			n.linkTo.unlinked()
		}
	}
	m.rebuild = nil
	return stale
}

func (m *Mount) sourcesStayed(r *rebuild) (bool, error) {
	m.names.RLock()
	defer m.names.RUnlock()
	for p, gone := range r.gone {
		if gone || m.tx.Snapshot() == r.snapshot || !m.tx.Proxy().Untouched(p) {
			continue
		} else if gone, err := m.absent(p); gone || err != nil {
			return false, err
		}
	}
	return true, nil
}

// absent relies on nothing: a build that has a use for the source will read it.
func (m *Mount) absent(p workspace.Path) (bool, error) {
	_, err := m.tx.Proxy().Unrelied().Lstat(p.String())
	if errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.NotDir) || errors.Is(err, workspace.Denied) {
		return true, nil
	}
	return false, err
}

// withholds reports whether the product of that name in dir is to be done without, and if so says why. With no rebuild, none is.
func (r *rebuild) withholds(dir *node, name string, sources []workspace.Path) bool {
	for _, p := range sources {
		if r != nil && r.gone[p] {
			dir.m.Warn(fmt.Errorf("verifying without %s, which was made from %s, since that has gone; if it is still wanted, write it again", dir.path().Join(name), p))
			return true
		}
	}
	return false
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

// tellTimes has the kernel ask again for the attributes that a rebuild changes.
func (m *Mount) tellTimes() {
	var nodes []*node
	m.names.Lock()
	m.root.eachNode(func(n *node) {
		if !n.local || n.file().mtime.After(m.lastRenewal) {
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
func (n *node) eachProduct(visit func(sources []workspace.Path, built time.Time)) {
	var inherited func(*layer.Entry)
	inherited = func(e *layer.Entry) {
		if e.Content != "" {
			visit(e.Sources, time.Unix(0, e.ModTime))
		}
		for i := range e.Children {
			inherited(&e.Children[i])
		}
	}
	n.eachNode(func(n *node) {
		if n.local && n.kind() == syscall.S_IFREG {
			visit(n.file().sources, n.file().mtime)
		}
		for _, e := range n.saved {
			inherited(e)
		}
	})
}
