package mount

import (
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/kestrel-works/mews/workspace"
)

// No time can make a product look stale once its source has gone: make takes an f.o that has no f.c as it is. So the mount
// notes which files of the tree a local file was compiled from, and a verification goes without it if one has gone: see rebuild.go.
//
// To go without all local files would fail every task that needs its node_modules. So a file counts as compiled from another
// only if the two names have one stem, and its writer had read the other, or was told by its command line to write this one.

// openedFiles is the files of the tree that programs have read, by their stems.
type openedFiles struct {
	mu     sync.Mutex
	byStem map[string][]*node
}

func stemOf(name string) string {
	stem, _, _ := strings.Cut(name, ".")
	return stem
}

// noteOpened needs n locked.
func (n *node) noteOpened(v *viewer, h *handle) {
	stem := stemOf(n.name)
	if h.writes() || h.covered || v.PID == 0 || stem == "" || !n.tracked() {
		return
	}
	if o := &n.m.opened; n.readBy == 0 {
		o.mu.Lock()
		if o.byStem == nil {
			o.byStem = map[string][]*node{}
		}
		o.byStem[stem] = append(o.byStem[stem], n)
		o.mu.Unlock()
	}
	n.readBy = v.PID
}

// noteRenamed is for a compiler that writes under another name first.
func (n *node) noteRenamed(by process, name string) {
	n.m.names.RLock()
	child := n.child(name)
	if n.m.names.RUnlock(); child != nil && child.kind() == syscall.S_IFREG {
		child.noteSources(by, false)
	}
}

// noteSources is told that a process has given n its name, or begun to write it. The caller holds no lock: see [ProcessOf].
func (n *node) noteSources(by process, written bool) {
	var sources []workspace.Path
	if p, readers := n.likelySources(); len(readers) > 0 {
		writer, name := ProcessOf(int(by)), path.Join(n.m.point.dir, p.String())
		named := writer.names(name) || writer.Parent().names(name) // the parent may be the shell that has redirected it
		for source, reader := range readers {
			if named || reader == writer.PID && source.Name() != p.Name() {
				sources = append(sources, source)
			}
		}
		sources = nearest(sources, p)
	}
	if written || len(sources) > 0 {
		defer n.lock()()
		n.sources = sources
	}
}

// installed names the directories of packages, in which many a file shares a stem with one of the tree by chance.
var installed = []string{"node_modules", "site-packages"}

// likelySources returns the path of n, and if that is local, who last read each file of the tree that has its stem.
func (n *node) likelySources() (p workspace.Path, readers map[workspace.Path]int) {
	n.m.names.RLock()
	defer n.m.names.RUnlock()
	p = n.path()
	if n.tracked() || slices.ContainsFunc(strings.Split(string(p), "/"), func(name string) bool { return slices.Contains(installed, name) }) {
		return p, nil
	}
	n.m.opened.mu.Lock()
	files := n.m.opened.byStem[stemOf(n.name)]
	n.m.opened.mu.Unlock()
	readers = map[workspace.Path]int{}
	for _, file := range files {
		if file.tracked() {
			file.mu.Lock()
			readers[file.path()] = file.readBy
			file.mu.Unlock()
		}
	}
	return p, readers
}

// names reports whether a word of p's command line is that file.
func (p Process) names(file string) bool {
	dir, _ := os.Readlink(process(p.PID).file("cwd"))
	words := strings.FieldsFunc(strings.Join(p.Args, " "), func(r rune) bool { return strings.ContainsRune(" \t\n<>=;&|()'\"", r) })
	return slices.ContainsFunc(words, func(word string) bool { return path.Clean(word) == file || path.Join(dir, word) == file })
}

// nearest keeps the sources whose directories are most like the product's, as src/a is like dist/a. A project may have an index.ts in each.
func nearest(sources []workspace.Path, product workspace.Path) []workspace.Path {
	distance := func(source workspace.Path) int {
		a, b := source.Parent(), product.Parent()
		for a != workspace.Root && b != workspace.Root && a.Name() == b.Name() {
			a, b = a.Parent(), b.Parent()
		}
		steps := 0
		for ; a != b; steps++ {
			if len(a) < len(b) {
				a, b = b, a
			}
			a = a.Parent()
		}
		return steps
	}
	if len(sources) < 2 {
		return sources
	}
	least := distance(slices.MinFunc(sources, func(a, b workspace.Path) int { return distance(a) - distance(b) }))
	return slices.Clone(slices.DeleteFunc(sources, func(source workspace.Path) bool { return distance(source) > least }))
}
