package mount

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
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
	m.root.inherit(m.layer.Entries)
	for _, c := range m.tx.Changes() {
		if c.Op == client.Put {
			m.layer.Times.Staged(c.Path)
		} else {
			m.changedBy(c)
		}
	}
}

// changedBy is for a change that was not made through the mount. A directory that is made has no files to outdate.
func (m *Mount) changedBy(c client.Change) {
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
	if e := n.saved[child.name]; e != nil && child.kind() == syscall.S_IFDIR && (child.inherited || !child.madeHere) {
		child.inherit(e.Children)
	}
	delete(n.saved, child.name)
}

// revivesFor keeps a background scan from causing those reads. It does without the entries that would take them.
func (n *node) revivesFor(v *viewer) bool { return v.view != (scan{}) || !n.tracked() }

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
	if local {
		n.adopt(ctx, n.m.nodeOf(ctx, e))
	} else if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.saved, name)
	}
	return err
}

func (n *node) savedNames() []string {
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

// holders returns the directories of the tree, at or under n, that have local entries. It revives all of those entries.
func (n *node) holders(ctx context.Context) (dirs []workspace.Path, _ error) {
	for _, name := range n.savedNames() {
		if _, err := n.find(ctx, name); err != nil && !isDeadEnd(err) {
			return nil, err
		}
	}
	n.mu.Lock()
	children := slices.Collect(maps.Values(n.children))
	n.mu.Unlock()
	if slices.ContainsFunc(children, func(child *node) bool { return child.local }) {
		dirs = append(dirs, n.path())
	}
	for _, child := range children {
		if !child.local && child.kind() == syscall.S_IFDIR {
			under, err := child.holders(ctx)
			if err != nil {
				return nil, err
			}
			dirs = append(dirs, under...)
		}
	}
	return dirs, nil
}

// localHolders is for a directory that is being listed, and so is a node already.
func (m *Mount) localHolders(dir workspace.Path) ([]workspace.Path, error) {
	n := m.root
	for name := range strings.FieldsFuncSeq(string(dir), func(r rune) bool { return r == '/' }) {
		if n = n.child(name); n == nil {
			return nil, nil
		}
	}
	return n.holders(m.ctx)
}

func (m *Mount) nodeOf(ctx context.Context, e *layer.Entry) *node {
	n := &node{
		m: m, name: e.Name, ino: e.Ino, local: true, inherited: true, known: true, mode: e.Mode, size: e.Size,
		mtime: time.Unix(0, e.ModTime), lasting: e.Content, target: e.Target, madeHere: e.Trusted,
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
	n.source = file
	return nil
}

// From here on, each function needs Mount.names for writing.

// leftover reports whether n and all that is under it are as an earlier mount left them.
func (n *node) leftover() bool {
	for _, child := range n.children {
		if !child.leftover() {
			return false
		}
	}
	return n.inherited && (n.kind() != syscall.S_IFREG || n.file().lasting != "")
}

// passOver is for a leftover that no rule matches any more. It stays local, unless the task goes on to change it.
func (n *node) passOver() {
	n.m.passedOver = true
	n.m.Warn(fmt.Errorf("%s is no longer ignored, but an earlier task made it, so it is not committed; to commit it, make it again", n.path()))
}
