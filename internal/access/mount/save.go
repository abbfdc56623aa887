package mount

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// AbandonLocal has the mount leave its layer as it found it. That is for a command that was cut short, perhaps in the middle of an install.
func (m *Mount) AbandonLocal() { m.abandoned.Store(true) }

// AbandonIfBusy is [Mount.AbandonLocal] if the end of the mount is about to cut one of the programs off in the middle of a job.
// An install in a terminal takes input as an editor does, so only a shell at its prompt is let off for that.
func (m *Mount) AbandonIfBusy(left []Process) {
	self := ProcessOf(os.Getpid())
	jobs := those(m.jobsAmong(left), func(p Process) bool { return p.Exe != self.Exe && (!p.atPrompt(left) || m.builders.hasWrittenLocal(p)) })
	if len(jobs) > 0 && m.saves() {
		m.Warn(fmt.Errorf("this task's ignored files are not kept for the next, because %s may not have finished", jobs[0].Name()))
		m.AbandonLocal()
	}
}

// saves reports whether the local entries are to last. After a request has failed, a product may rest on a wrong answer.
func (m *Mount) saves() bool { return m.Layer != "" && !m.abandoned.Load() && m.Failure() == nil }

// A survey is one walk over all the nodes of a mount that has closed. It needs Mount.names for writing.
type survey struct {
	m          *Mount
	unfinished map[*node]bool
	files      map[workspace.Path]layer.File
}

// saveLayer only warns if it fails: the next task will have more to build.
func (m *Mount) saveLayer(unfinished []*node) {
	m.unsaved = map[workspace.Path]layer.Change{}
	present := map[uint64]bool{}
	m.root.eachNode(func(n *node) {
		if n.local {
			present[n.file().ino] = true
		}
	})
	if m.root.findChanges(workspace.Root, m.layer.Entries, present, m.unsaved); !m.saves() {
		return
	}
	changes := slices.Clone(m.tx.Changes()) // since the next step may discard them
	m.keepRemovedLogs()
	s := survey{m, map[*node]bool{}, map[workspace.Path]layer.File{}}
	for _, n := range unfinished {
		s.unfinished[n] = true
	}
	m.builders.mu.Lock()
	defer m.builders.mu.Unlock()
	entries := m.keepMoved(s.directory(m.root), changes)
	if m.layer.Task = m.tx.Proxy().Task(); m.undone {
		m.layer.Task = workspace.TxnID{}
	}
	m.layer.Times.Close(s.files, m.tx.Snapshot())
	if err := m.layer.Save(entries, m.serial.Add(2), m.Scratch); err != nil {
		m.Warn(fmt.Errorf("the ignored files could not be kept for the next task: %w", err))
		return
	}
	if m.saved, m.unsaved = true, nil; len(m.tx.Changes()) == 0 && !m.undone && !m.discarded {
		m.layer.Landed()
	}
}

// findChanges adds those of the entries, which the directory n has inherited, that it has removed or rewritten, and the local ones that it has made.
// If n has gone, it is nil. An entry whose inode is still present has only moved.
func (n *node) findChanges(dir workspace.Path, entries []layer.Entry, present map[uint64]bool, changes map[workspace.Path]layer.Change) {
	var made map[string]*node
	if n != nil {
		made = maps.Clone(n.children)
	}
	for _, e := range entries {
		delete(made, e.Name)
		var child *node
		if n != nil {
			if child = n.children[e.Name]; child == nil && n.saved[e.Name] != nil {
				continue
			}
		}
		p := dir.Join(e.Name)
		if child == nil && !e.InTree && present[e.Ino] {
			changes[p] = layer.Written
		} else if child.findChanges(p, e.Children, present, changes); child == nil {
			changes[p] = layer.Removed
		} else if f := child.file(); !e.InTree && (f.kind() != e.Mode&syscall.S_IFMT || f.lasting != e.Content || f.target != e.Target) {
			changes[p] = layer.Written
		}
	}
	for name, child := range made {
		if child.local && !n.unlisted(name) {
			changes[dir.Join(name)] = layer.Written
		}
	}
}

// DropChanged is for a mount that has closed, and some of whose work is in the tree. Even if it
// has not saved its layer, a stamp that it removed must not come back.
func (m *Mount) DropChanged() {
	m.names.RLock()
	defer m.names.RUnlock()
	if len(m.unsaved) == 0 {
		return
	}
	if err := m.layer.Drop(m.unsaved); err != nil {
		m.Warn(fmt.Errorf("the ignored files that this task changed may come back as they were; start the next with --clean: %w", err))
	}
}

// Landed is for a mount that has closed, and whose work is now in the tree. Without it, the next task takes every product for stale.
func (m *Mount) Landed() {
	m.DropChanged()
	m.names.RLock()
	defer m.names.RUnlock()
	if m.saved && len(m.movedFrom) > 0 {
		_ = m.layer.Forget(m.movedFrom) // or they stay, at paths that the tree lacks
	}
	if m.saved && !m.undone {
		m.layer.Landed()
	}
}

// directory returns what is to last under n. A .git in a directory of the tree does not: its hooks and settings would rule the
// next task's git. Nor then does the rest of that clone, in which the run's git would act on the task's own tree.
func (s survey) directory(n *node) (entries []layer.Entry) {
	clone := false
	if n.tracked() {
		for name := range n.vacated {
			s.m.layer.Times.Changed(n.path().Join(name))
		}
	}
	for _, e := range n.saved {
		entries = s.appendUnseen(entries, *e)
	}
	for name, child := range n.children {
		e, lasts := s.entry(child.file())
		e.Edited = child.isEdited()
		switch e.Name, e.Stamp, e.LogOf = name, child.mayBeStamp(), child.databaseHash(); {
		case name == ".git" && n.tracked():
			clone = child.local && s.m.Marker != nil && !n.unlisted(name)
			continue
		case child.masked:
			continue
		case child.kind() == syscall.S_IFDIR:
			e.InTree, e.Children = !child.local, s.directory(child)
			lasts = child.local || len(e.Children) > 0
		case !child.local:
			s.noteTime(child)
			continue
		}
		if lasts {
			entries = append(entries, e)
		}
	}
	if clone {
		return nil
	}
	return entries
}

// appendUnseen is for an inherited entry that never became a node. A file under it may have been changed by another of its names.
func (s survey) appendUnseen(entries []layer.Entry, e layer.Entry) []layer.Entry {
	if len(s.m.shared) == 0 {
		return append(entries, e)
	} else if file := s.m.shared[e.Ino]; file != nil {
		now, lasts := s.entry(file)
		if now.Name, now.Stamp, now.Edited = e.Name, e.Stamp, file.stamp.edited; lasts {
			return append(entries, now)
		}
		return entries
	}
	children := e.Children
	e.Children = nil
	for _, child := range children {
		e.Children = s.appendUnseen(e.Children, child)
	}
	return append(entries, e)
}

// entry describes n, but for its name and its children. A pipe does not last, and nor does a file that may be half written.
func (s survey) entry(n *node) (_ layer.Entry, lasts bool) {
	e := layer.Entry{Ino: n.ino, Links: n.links, Mode: n.mode, Size: n.size, ModTime: n.mtime.UnixNano(), Content: n.lasting, Target: n.target, Trusted: n.trusted(), New: !n.earlier}
	e.InstalledFrom = n.installedFrom
	e.SetSources(n.sources)
	if n.links > 0 {
		e.SetSources(n.withOwnContent())
	}
	if n.copied {
		e.Content = filepath.Base(n.scratchPath())
	}
	if n.ino >= treeInodes { // the next mount will give that number to the path that it came from
		e.Ino = 1 + n.StableAttr().Gen
	}
	whole := e.Content != "" && !n.torn && !n.unfinished && !s.unfinished[n]
	return e, n.kind() == syscall.S_IFLNK || n.kind() == syscall.S_IFREG && whole
}

func (s survey) noteTime(name *node) {
	n := name.file()
	f := layer.File{ModTime: n.mtime, Edited: name.linkTo != nil || !n.mtime.Equal(n.checkedOut)}
	if f.Edited { // which is no older than the edit, whatever time cp -p or mv has brought along
		f.ModTime = slices.MaxFunc([]time.Time{n.mtime, n.timeSet, n.moved}, time.Time.Compare)
	}
	if n.known {
		f.Hash = n.hash
	}
	s.files[name.path()] = f
}
