package mount

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// What a verification writes under the name of a withheld file stays, since its other products may say that this one is up to date.
// But nothing shows whether the old one was a product, or a database that the command would have left alone had it been there.
// So no withheld file is destroyed: one that does not come back is copied out of the mount.

// localContents returns where the content is of each local file at or under top, unless it is empty. It needs Mount.names for writing.
func (m *Mount) localContents(top workspace.Path) map[workspace.Path]string {
	contents := map[workspace.Path]string{}
	var inherited func(workspace.Path, *layer.Entry)
	inherited = func(p workspace.Path, e *layer.Entry) {
		if !top.Contains(p) && !p.Contains(top) {
			return
		} else if file := m.shared[e.Ino]; file != nil && file.copied { // it has been changed by another of its names
			contents[p] = file.scratchPath()
		} else if e.Content != "" && e.Size > 0 {
			contents[p] = m.layer.Path(e.Content)
		}
		for i := range e.Children {
			inherited(p.Join(e.Children[i].Name), &e.Children[i])
		}
	}
	var visit func(workspace.Path, *node)
	visit = func(p workspace.Path, n *node) {
		if !top.Contains(p) { // so only one of its entries matters
			name, _, _ := strings.Cut(strings.TrimPrefix(string(top[len(p):]), "/"), "/")
			if child := n.children[name]; child != nil {
				visit(p.Join(name), child)
			} else if e := n.saved[name]; e != nil {
				inherited(p.Join(name), e)
			}
			return
		} else if content := n.file().localContent(); n.local && content != "" {
			contents[p] = content
		}
		for name, child := range n.children {
			if !n.unlisted(name) {
				visit(p.Join(name), child)
			}
		}
		for name, e := range n.saved {
			inherited(p.Join(name), e)
		}
	}
	visit(workspace.Root, m.root)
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
	now := m.localContents(workspace.Root)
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

// keepDisplaced comes before a change that was not made through the mount takes the place of the local files at or under its path.
// It copies them, but for packages, a file that the task has itself written over, and the output of a verification that is being taken back.
// It needs Mount.names for writing.
func (m *Mount) keepDisplaced(c client.Change, cause string) {
	lost, overwrites := m.localContents(c.Path), c.Op != "" && c.Op != client.Patch && c.Op != client.Mkdir
	maps.DeleteFunc(lost, func(p workspace.Path, content string) bool {
		if _, n := m.nodeAt(p); m.tookBack && n != nil && n.madeSinceMark() {
			return true
		}
		return m.displaced[content] || isPackage(p) || p == c.Path && overwrites
	})
	for _, content := range lost {
		m.displaced[content] = true
	}
	if len(lost) > 0 {
		m.keepCopies(lost, fmt.Errorf("the ignored files at %s, such as %s, are gone, because %s",
			c.Path, slices.Min(slices.Collect(maps.Keys(lost))), cause))
	}
}

func isPackage(p workspace.Path) bool {
	return strings.Contains("/"+string(p), "/node_modules/") || strings.Contains(string(p), "/site-packages/")
}

// keepCopies copies local files that are about to go, and warns of that. Only databases, settings and the smallest files may exceed the room for copies.
func (m *Mount) keepCopies(contents map[workspace.Path]string, warning error) {
	if m.Replaced != "" {
		small := smallest(contents)
		err := layer.KeepCopies(m.copiesAt(time.Now()), contents, func(p workspace.Path) bool {
			return small[p] || isDatabase(contents[p]) || isLog(p, contents[p]) || strings.HasPrefix(p.Name(), ".env")
		})
		warning = fmt.Errorf("%w; %w", warning, cmp.Or(err, fmt.Errorf("a copy is under %s", m.Replaced)))
	}
	m.Warn(warning)
}

// smallest returns as many of the files as fit in a mebibyte, smallest first. What was written by hand is most likely among them.
func smallest(contents map[workspace.Path]string) map[workspace.Path]bool {
	sizes, chosen, room := map[workspace.Path]int64{}, map[workspace.Path]bool{}, int64(1<<20)
	for p, content := range contents {
		if info, err := os.Stat(content); err == nil {
			sizes[p] = info.Size()
		}
	}
	for _, p := range slices.SortedFunc(maps.Keys(sizes), func(a, b workspace.Path) int { return cmp.Or(cmp.Compare(sizes[a], sizes[b]), cmp.Compare(a, b)) }) {
		room -= max(sizes[p], 4096)
		chosen[p] = room >= 0
	}
	return chosen
}

// copiesAt is the directory for the copies of the files that were replaced at some time.
func (m *Mount) copiesAt(at time.Time) string {
	return filepath.Join(m.Replaced, at.UTC().Format("20060102T150405.000000000Z"))
}
