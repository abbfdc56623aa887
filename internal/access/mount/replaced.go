package mount

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// What a verification writes under the name of a withheld file stays, since its other products may say that this one is up to date.
// But nothing shows whether the old one was a product, or a database that the command would have left alone had it been there.
// So no withheld file is destroyed: one that does not come back is copied out of the mount.

// localContents returns where the content of each local file is, unless it is empty. It needs Mount.names for writing.
func (m *Mount) localContents() map[workspace.Path]string {
	contents := map[workspace.Path]string{}
	var inherited func(workspace.Path, *layer.Entry)
	inherited = func(p workspace.Path, e *layer.Entry) {
		if e.Content != "" && e.Size > 0 {
			contents[p] = m.layer.Path(e.Content)
		}
		if file := m.shared[e.Ino]; file != nil && file.copied { // it has been changed by another of its names
			contents[p] = file.scratchPath()
		}
		for i := range e.Children {
			inherited(p.Join(e.Children[i].Name), &e.Children[i])
		}
	}
	m.root.eachNode(func(n *node) {
		if file := n.file(); n.local && file.size > 0 && file.copied {
			contents[n.path()] = file.scratchPath()
		} else if n.local && file.size > 0 && file.lasting != "" {
			contents[n.path()] = m.layer.Path(file.lasting)
		}
		for name, e := range n.saved {
			inherited(n.path().Join(name), e)
		}
	})
	return contents
}

// keepReplaced comes once the withheld files are back, and copies those that are not. It needs Mount.names for writing.
func (m *Mount) keepReplaced(r *rebuild) {
	if m.Replaced == "" || len(r.contents) == 0 {
		return
	}
	now := m.localContents()
	replaced := func(p workspace.Path) bool { return r.contents[p] != "" && r.contents[p] != now[p] }
	lost := maps.Clone(r.contents)
	maps.DeleteFunc(lost, func(p workspace.Path, _ string) bool { return !replaced(p) && !replaced(databaseOf(p)) })
	isData := func(p workspace.Path) bool {
		return r.addedTo[p] || r.addedTo[databaseOf(p)] || isDatabase(r.contents[databaseOf(p)])
	}
	if len(lost) == 0 {
		return
	}
	if err := layer.KeepCopies(filepath.Join(m.Replaced, r.Start.UTC().Format("20060102T150405.000000000Z")), lost, isData); err != nil {
		m.AbandonLocal()
		m.Warn(fmt.Errorf("this task's ignored files are not kept for the next, because those that the verification replaced could not be copied: %w", err))
		return
	}
	for _, p := range slices.Sorted(maps.Keys(r.addedTo)) {
		if replaced(p) {
			m.Warn(fmt.Errorf("%s was hidden from the verification, which began it again; see --verify-with. What it replaced is under %s. "+
				"Before you copy a database back, remove the -wal, -shm and -journal files beside it", p, m.Replaced))
			return
		}
	}
}

// databaseOf returns the path of the SQLite database whose log would be at p, or else p.
func databaseOf(p workspace.Path) workspace.Path {
	return workspace.Path(strings.TrimSuffix(strings.TrimSuffix(string(p), "-wal"), "-journal"))
}

// isLog reports whether p has an SQLite log. That corrupts any database but the one that it was written for, in the state that it had then.
func (r *rebuild) isLog(p workspace.Path) bool {
	const writeAhead, rollback = "\x37\x7f\x06", "\xd9\xd5\x05\xf9"
	return databaseOf(p) != p && (beginsWith(r.contents[p], writeAhead) || beginsWith(r.contents[p], rollback))
}

// joinLogs withholds the log of a local database only if that is withheld, or its directory.
// One in the tree may have been replaced since the log was written, so its log is judged like any other file.
func (r *rebuild) joinLogs() {
	for p := range r.contents {
		switch {
		case !r.isLog(p):
		case r.withheld[databaseOf(p)] || r.withheld[p.Parent()]:
			r.withheld[p] = true
		case r.contents[databaseOf(p)] != "":
			delete(r.withheld, p)
		}
	}
}

// removeStrayLogs follows keepReplaced, and removes the logs that have come back without their databases. It needs Mount.names for writing.
func (m *Mount) removeStrayLogs(r *rebuild) (stale []outdated) {
	logs := slices.DeleteFunc(slices.Collect(maps.Keys(r.contents)), func(p workspace.Path) bool { return !r.isLog(p) })
	if len(logs) == 0 {
		return nil
	}
	now := m.localContents()
	for _, p := range logs {
		dir, n := m.nodeAt(p)
		if database := databaseOf(p); dir == nil || now[p] != r.contents[p] || now[database] == r.contents[database] {
			continue
		}
		if delete(dir.saved, p.Name()); n != nil {
			n.orphan()
		}
		dir.listing, stale = nil, append(stale, outdated{dir: dir, name: p.Name()})
	}
	return stale
}
