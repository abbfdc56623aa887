package mount

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A local entry lives in the mount alone, and is never staged. An entry is local only while an ignore
// rule matches its path and the snapshot lacks that path. That is decided in one place, keepsLocal,
// and asked again whenever either could have changed: after a rename, and before a commit if the rules have.
//
// Pipes and sockets are local too, since the tree cannot hold them. One that is left behind at any other path is an error.

func storable(kind uint32) bool {
	return kind == syscall.S_IFREG || kind == syscall.S_IFDIR || kind == syscall.S_IFLNK
}

// keepsLocal reports whether an entry of the directory n is to stay out of the tree.
func (n *node) keepsLocal(name string, kind uint32) (bool, error) {
	if n.isMask() {
		return false, syscall.EROFS
	} else if !n.tracked() || n.m.hides(name) {
		return true, nil
	}
	p := n.path().Join(name)
	ignored, err := n.m.ignored(p, kind == syscall.S_IFDIR)
	if ignored || !isIgnoreFile(name) {
		n.m.ignores.decided.Store(true)
	}
	if err != nil || !ignored {
		return false, err
	}
	// This goes beneath the staged changes, and need not be recorded. Either the kernel's lookup
	// has read p, or the transaction has changed p or something above it, which conflicts with more.
	_, err = n.m.client.At(n.m.ctx, n.m.tx.Snapshot()).Lstat(p.String())
	if errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.NotDir) {
		return true, nil
	}
	return false, err
}

// addsFreely reports whether an entry of the directory n is in the transaction because no rule matches it, and not in spite of one.
func (n *node) addsFreely(name string, kind uint32) bool {
	if !n.tracked() {
		return false
	}
	ignored, err := n.m.ignored(n.path().Join(name), kind == syscall.S_IFDIR)
	return err == nil && !ignored
}

// From here on, each function needs or takes Mount.names for writing.

// untrack takes n out of the transaction, with all that is under it, and keeps the content.
func (n *node) untrack(ctx context.Context) error {
	nodes, err := n.fetchAll(ctx)
	if err == nil {
		err = n.m.tx.RemoveAll(n.path().String())
	}
	if err != nil {
		return err
	}
	for _, n := range nodes {
		n.local, n.added, n.listing = true, false, nil
	}
	return nil
}

// fetchAll gives n and all that is under it what they need to do without the transaction, and returns them.
func (n *node) fetchAll(ctx context.Context) ([]*node, error) {
	nodes := []*node{n}
	if n.linkTo != nil {
		return nodes, nil
	} else if err := n.rely(); err != nil {
		return nil, err
	}
	switch n.kind() {
	case syscall.S_IFLNK:
		_, err := n.linkTarget()
		return nodes, err
	case syscall.S_IFREG:
		err := n.ensureCopy(n.size)
		if n.opens == 0 {
			n.closeFiles()
		}
		return nodes, err
	}
	entries, err := n.m.tx.ReadDir(n.path().String())
	if history, err := n.find(ctx, workspace.HistoryName); err == nil { // which no listing shows
		if _, err := history.fetchAll(ctx); err != nil {
			return nil, err
		}
		nodes = append(nodes, history)
	} else if !isDeadEnd(err) {
		return nil, err
	}
	for _, e := range entries {
		if n.m.hides(e.Name()) {
			return nil, syscall.EXDEV // so that mv copies the rest, and then says that it cannot remove the directory
		}
		child, err := n.find(ctx, e.Name())
		if err != nil {
			return nil, err
		}
		under, err := child.fetchAll(ctx)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, under...)
	}
	return nodes, err
}

// track stages what was local, and whatever under it may not stay so. What is inherited
// goes in only if a program has moved it there, and not because a rule has gone.
func (n *node) track(moved bool) error {
	name := n.path().String()
	var err error
	n.added = n.parent.addsFreely(n.name, n.kind())
	switch n.kind() {
	case syscall.S_IFREG:
		return n.trackFile()
	case syscall.S_IFLNK:
		err = n.m.tx.Symlink(n.target, name)
	default:
		err = cmp.Or(n.reviveAll(n.m.ctx), n.m.tx.Mkdir(name))
	}
	if err != nil {
		return err
	}
	n.local, n.listing = false, nil
	return n.trackUnder(moved || !n.inherited)
}

func (n *node) trackFile() error {
	file := n.file()
	if err := file.ensureCopy(file.size); err != nil {
		return err
	} else if file != n && !slices.Contains(file.treeNames, n) {
		file.treeNames = append(file.treeNames, n)
	}
	n.local, n.inherited = false, false
	_ = file.mark(file.unfinished) // before it is staged. moveMarkers reports a failure
	if !file.dirty && len(file.trackedNames()) > 1 {
		return file.stageAt(n)
	}
	file.dirty = true
	if n.m.markUnstaged(file, true); file.opens == 0 {
		return file.release()
	}
	return file.stage()
}

// trackUnder stages what is local under n, and may no longer be.
func (n *node) trackUnder(moved bool) error {
	return n.eachLocal(func(child *node) error {
		if !storable(child.kind()) {
			return nil
		} else if local, err := child.parent.keepsLocal(child.name, child.kind()); err != nil || local {
			return err
		} else if outer, _ := n.m.ignores.passedOver.Load(entryName{child.name, child.file().ino}); outer == true && moved && child.leftover() {
			return nil // it came along with its directory: see revive
		} else if !moved && child.leftover() {
			n.m.passedOver = cmp.Or(n.m.passedOver, child)
			return nil
		}
		return child.track(moved)
	})
}

// eachLocal visits the local entries of the tracked directories at and under n.
func (n *node) eachLocal(visit func(*node) error) (err error) {
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		if child := n.children[name]; child.isMask() {
			continue
		} else if child.local {
			err = visit(child)
		} else {
			err = child.eachLocal(visit)
		}
		if err != nil {
			break
		}
	}
	return err
}

// noteCarried is for a mount that takes on earlier work. What that has added, and no rule matches now, counts as added here.
func (m *Mount) noteCarried() (err error) {
	for _, c := range m.tx.Changes() {
		if c.Was != workspace.None || c.From != workspace.Root || c.SetAside || c.Op == client.Patch {
			continue
		}
		ignored, ruleErr := m.ignored(c.Path, c.Kind == workspace.Dir)
		if err = cmp.Or(err, ruleErr); ruleErr == nil && !ignored {
			m.ignores.decided.Store(true)
			m.ignores.carried.Store(c.Path, true)
		}
	}
	return err
}

// addedPaths returns those that are in the transaction only because no rule has matched them, and have nodes.
func (m *Mount) addedPaths() (paths []workspace.Path) {
	m.root.eachNode(func(n *node) {
		if n.added {
			paths = append(paths, n.path())
		}
	})
	return paths
}

// findCarried gives nodes to those of them that have none yet. A node then knows it, wherever it is moved.
func (m *Mount) findCarried() (err error) {
	m.ignores.carried.Range(func(key, _ any) bool {
		n := m.root
		for name := range strings.SplitSeq(string(key.(workspace.Path)), "/") {
			if n, err = n.findShown(m.ctx, name); err != nil {
				break
			}
		}
		if isDeadEnd(err) || errors.Is(err, workspace.NotDir) {
			err = nil
		}
		return err == nil
	})
	if err == nil {
		m.ignores.carried.Clear()
	}
	return err
}

// applyNewRules comes before a commit, so that what lands is what the rules say then, in whatever order they and the files were written.
func (m *Mount) applyNewRules() error {
	err := m.trackUnignored()
	if err == nil && m.ignores.shifted.Load() {
		err = cmp.Or(m.findCarried(), m.root.untrackIgnored(), m.moveMarkers())
	}
	if err == nil {
		m.rulesApplied()
	}
	return err
}

// trackUnignored stages what is no longer ignored, which may include more ignore files.
func (m *Mount) trackUnignored() error {
	m.ignores.failed = false
	for again := m.passedOver != nil; m.ignores.outdated.Swap(false) || again; again = false {
		m.passedOver = nil
		if err := cmp.Or(m.root.trackUnder(false), m.moveMarkers()); err != nil {
			m.ignores.outdated.Store(true)
			m.ignores.failed = true
			return err
		}
	}
	return nil
}

// untrackIgnored makes local what has been added under n, and is ignored by now. As in git, a rule
// does not take back what the tree had under another name, or what is in the index.
func (n *node) untrackIgnored() error {
	for _, child := range n.copyOfChildren() {
		if child.local {
			continue
		} else if err := child.untrackIgnored(); err != nil {
			return err
		} else if !child.added {
			continue
		}
		local, err := child.mayBecomeLocal()
		if local && err == nil {
			err = child.takeBackAdded()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeBackAdded must remove nothing of another's. After "mkdir -p" or an append, nothing relies on the path's absence, so a transaction
// that follows may yet move to a snapshot that has it. So it decides again once it has read all that it would remove.
func (n *node) takeBackAdded() error {
	if _, err := n.fetchAll(n.m.ctx); err != nil {
		return err
	} else if local, err := n.mayBecomeLocal(); err != nil || !local {
		return err
	} else if err := n.untrack(n.m.ctx); err != nil || n.kind() != syscall.S_IFDIR {
		return err
	} else if local, err := n.parent.keepsLocal(n.name, n.kind()); err != nil || local { // another's empty directory changes no listing
		return err
	}
	return n.track(true)
}

func (n *node) mayBecomeLocal() (bool, error) {
	if local, err := n.parent.keepsLocal(n.name, n.kind()); err != nil || !local {
		return false, err
	} else if n.kind() != syscall.S_IFDIR {
		return n.m.InIndex == nil || !n.m.InIndex(n.path()), nil
	}
	staying, err := readDir(n.m.tx.Proxy().Unrelied(), n.path())
	return len(staying) == 0, err
}

// Unignored returns the files that the next commit will stage because a rule has gone. They are not staged
// before that, since the rule may come back, as it does when the change that added it has only been stashed.
func (m *Mount) Unignored() (files []workspace.Path, _ error) {
	if !m.ignores.outdated.Load() {
		return nil, nil
	}
	m.names.Lock()
	defer m.names.Unlock()
	var visit func(*node) error
	visit = func(n *node) error {
		if !storable(n.kind()) || m.hides(n.name) {
			return nil
		} else if ignored, err := m.ignored(n.path(), n.kind() == syscall.S_IFDIR); err != nil || ignored || n.leftover() {
			return err
		} else if n.kind() != syscall.S_IFDIR {
			files = append(files, n.path())
		}
		return n.eachLocal(visit)
	}
	err := m.root.eachLocal(visit)
	return files, err
}

// Locals returns the topmost entries that are to stay local, each with whether it is a directory. Of what the layer has left and nobody
// has looked at yet, it knows only the directory on the way.
func (m *Mount) Locals() map[workspace.Path]bool {
	m.names.Lock()
	defer m.names.Unlock()
	locals := map[workspace.Path]bool{}
	var visit func(*node)
	visit = func(n *node) {
		n.mu.Lock()
		for name, e := range n.saved {
			locals[n.path().Join(name)] = e.Content == ""
		}
		n.mu.Unlock()
		for name, child := range n.children {
			switch {
			case child.isMask() || name == ".git" || !storable(child.kind()):
			case child.local && child.staysLocal():
				locals[child.path()] = child.kind() == syscall.S_IFDIR
			default:
				visit(child)
			}
		}
	}
	visit(m.root)
	return locals
}

// staysLocal is false of a local entry that the next commit will stage, because its rule has gone.
func (n *node) staysLocal() bool {
	if !n.m.ignores.outdated.Load() {
		return true
	}
	ignored, err := n.m.ignored(n.path(), n.kind() == syscall.S_IFDIR)
	return ignored || err != nil || n.leftover()
}

// checkLocal follows applyNewRules, and fails if anything is still local that may not be.
func (m *Mount) checkLocal() error {
	return cmp.Or(m.checkLeftover(), m.root.eachLocal((*node).checkPipe))
}

func (n *node) checkPipe() error {
	if storable(n.kind()) {
		return nil
	} else if local, err := n.parent.keepsLocal(n.name, n.kind()); err != nil || local {
		return err
	}
	return workspace.Errorf(workspace.Invalid, "it is a pipe or a socket, which the tree cannot hold; remove it when done, or ignore it").At(n.path())
}
