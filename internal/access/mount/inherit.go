package mount

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// A mount inherits the local entries that the last one left in its layer. Each becomes a node when a program first comes
// upon it, and only if it could have been made here and now: its path is absent, which is relied on, and a rule matches.
// Otherwise it is forgotten. So an inherited entry hides nothing in the tree.

// openLayer gives the root its entries, and takes in what was staged before the mount.
func (m *Mount) openLayer() {
	m.layer = layer.Open(m.Layer, m.tx.Snapshot())
	m.serial.Store(m.layer.Serial)
	staged := m.tx.Changes()
	resumes := m.Resumes != (workspace.TxnID{}) && m.Resumes == m.layer.Task
	if !resumes && (len(staged) == 0 || m.layer.Task != m.tx.Proxy().Task() || slices.ContainsFunc(staged, func(c client.Change) bool { return c.SetAside })) {
		m.dropStamps()
	}
	m.root.inherit(m.layer.Entries)
	m.noteChangedDatabases()
	for _, c := range staged {
		if c.Op == client.Put {
			m.layer.Times.Staged(c.Path)
		} else {
			m.changedBy(c)
		}
	}
	m.compareNames(workspace.Root)
	m.root.mtime = m.layer.Times.OfDir(workspace.Root)
}

// changedBy is for a change that was not made through the mount. A directory that is made has no files to outdate.
func (m *Mount) changedBy(c client.Change) {
	m.unannounced.Store(uint64(Now()))
	if c.Op != client.Mkdir {
		m.layer.Times.Changed(c.Path)
	}
}

func (n *node) inherit(entries []layer.Entry) {
	n.saved = make(map[string]*layer.Entry, len(entries))
	for i := range entries {
		n.saved[entries[i].Name] = &entries[i]
	}
}

// supersede is for a new child, with n locked. If both are directories, it inherits what the layer has under that name.
func (n *node) supersede(child *node) {
	if e := n.saved[child.name]; e != nil && child.kind() == syscall.S_IFDIR && (child.inherited || !child.madeHere || n.m.rebuild.withholds(child)) {
		child.inherit(e.Children)
	}
	delete(n.saved, child.name)
}

// revivesFor keeps a background scan from causing those reads. It does without the entries that would take them.
func (n *node) revivesFor(v *viewer) bool { return v.view != (scan{}) || !n.tracked() }

// An entryName tells an inherited entry from the others, wherever its directory has moved.
type entryName struct {
	name string
	ino  uint64
}

// revive makes a node of the inherited entry of that name, if there is one and it may be shown.
func (n *node) revive(ctx context.Context, name string) error {
	n.mu.Lock()
	e := n.saved[name]
	n.mu.Unlock()
	if e == nil || e.InTree {
		return nil
	}
	if n.tracked() {
		if _, err := n.findShown(ctx, name); !errors.Is(err, workspace.NotExist) {
			return err
		}
	}
	local, err := n.keepsLocal(name, e.Mode&syscall.S_IFMT)
	if r := n.m.rebuild; local && r != nil && r.withheld[n.path().Join(name)] {
		return nil
	} else if err != nil {
		return err
	}
	if isOutdated, err := n.isOutdatedLog(ctx, e); err != nil {
		return err
	} else if isOutdated {
		n.m.keepOutdatedLog(n.path().Join(name), n.m.layer.Path(e.Content))
	} else if local {
		n.adopt(ctx, n.m.nodeOf(ctx, e))
		return nil
	} else if outer, err := n.m.ignoredFromOutside(n.path().Join(name), e.Mode&syscall.S_IFMT == syscall.S_IFDIR); err != nil {
		return err
	} else if n.m.ignores.passedOver.Store(entryName{name, e.Ino}, outer); outer {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.saved, name)
	return nil
}

func (n *node) savedNames() []string {
	if n.kind() != syscall.S_IFDIR {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Keys(n.saved))
}

func (n *node) reviveAll(ctx context.Context) error {
	for _, name := range n.savedNames() {
		if err := n.revive(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mount) nodeOf(ctx context.Context, e *layer.Entry) *node {
	n := &node{
		m: m, name: e.Name, ino: e.Ino, local: true, inherited: true, known: true, mode: e.Mode, size: e.Size,
		mtime: time.Unix(0, e.ModTime), lasting: e.Content, target: e.Target, madeHere: e.Trusted,
		sources: e.Sources(), stamp: stamp{inherited: e.Stamp, edited: e.Edited}, earlier: !e.New, installedFrom: e.InstalledFrom, logOf: e.LogOf,
	}
	if e.Links < 2 {
		return n
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.shared[e.Ino] == nil {
		n.links, m.shared[e.Ino] = e.Links, n
		m.register(ctx, n)
	}
	return (&node{name: e.Name, local: true, inherited: true}).pointTo(m.shared[e.Ino])
}

func (n *node) openLasting() error {
	file, err := os.Open(n.m.layer.Path(n.lasting))
	if err != nil {
		return fmt.Errorf("%s was kept from an earlier task, and cannot be read; start again with --clean: %w", n.path(), err)
	}
	if n.source = file; n.parent != nil && n.parent.tracked() {
		n.m.openedInherited.Store(n.path(), true)
	}
	return nil
}

// From here on, each function needs Mount.names for writing.

// reviveDeep is for a directory that is about to move, and finds the inherited entries in all that the tree has of it.
func (n *node) reviveDeep(ctx context.Context) error {
	for name := range n.saved {
		if _, err := n.find(ctx, name); err != nil && !isDeadEnd(err) {
			return err
		}
	}
	for _, child := range n.children {
		if !child.local {
			if err := child.reviveDeep(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// leftover reports whether n and all that is under it are as an earlier mount left them.
func (n *node) leftover() bool {
	for _, child := range n.children {
		if !child.leftover() {
			return false
		}
	}
	return n.inherited && n.file().inherited && (n.kind() != syscall.S_IFREG || n.file().lasting != "")
}

// checkLeftover fails while a program can see a leftover that no rule matches any more. To commit that could publish
// what this task knows nothing of, and to leave it out would land a tree that the task and its tests never had.
func (m *Mount) checkLeftover() error {
	if m.passedOver == nil {
		return nil
	}
	return workspace.Errorf(workspace.Invalid, "it is no longer ignored, but an earlier task made it; touch it to commit it, or else remove it, or start with --clean").At(m.passedOver.path())
}
