package mount

import (
	"fmt"
	"maps"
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
		if content := n.file().localContent(); n.local && content != "" {
			contents[n.path()] = content
		}
		for name, e := range n.saved {
			inherited(n.path().Join(name), e)
		}
	})
	return contents
}

// localContent is the same for one file.
func (n *node) localContent() string {
	if n.size > 0 && n.copied {
		return n.scratchPath()
	} else if n.size > 0 && n.lasting != "" {
		return n.m.layer.Path(n.lasting)
	}
	return ""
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
	if err := layer.KeepCopies(m.copiesAt(r.Start), lost, isData); err != nil {
		m.AbandonLocal()
		m.Warn(fmt.Errorf("this task's ignored files are not kept for the next, because those that the verification replaced could not be copied: %w", err))
		return
	}
	for _, p := range slices.Sorted(maps.Keys(r.addedTo)) {
		if replaced(p) && !strings.HasSuffix(string(p), "-shm") { // which is only an index that SQLite makes again
			m.Warn(fmt.Errorf("%s was hidden from the verification, which began it again; see --verify-with. What it replaced is under %s. "+
				"Before you copy a database back, remove the -wal, -shm, -journal and .wal files beside it", p, m.Replaced))
			return
		}
	}
}
