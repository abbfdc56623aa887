package mount

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"syscall"

	"github.com/kestrel-works/mews/workspace"
)

// A Marker is a .git that tells programs where the top of their repository is. It is local, and is found by its
// name but never listed, so a program that copies or walks the tree meets only what is in the tree.
type Marker struct {
	Dir   workspace.Path
	Files map[string]string // by their paths in it
}

// plantMarker comes before each lookup. It makes the marker at the first lookup of its name, so a program can remove it.
func (n *node) plantMarker(ctx context.Context, name string) error {
	if name != ".git" || n.m.Marker == nil || n.path() != n.m.Marker.Dir || n.marked.Swap(true) || n.child(name) != nil {
		return nil
	} else if !n.m.hides(name) { // so that the tree's own is shown, if it has one
		if _, err := n.m.tx.Proxy().Unrelied().Lstat(n.path().Join(name).String()); !errors.Is(err, workspace.NotExist) {
			return err
		}
	}
	var err error
	for p, text := range n.m.Marker.Files {
		dir, names := n, strings.Split(name+"/"+p, "/")
		for _, name := range names[:len(names)-1] {
			dir = dir.adoptLocal(ctx, name, syscall.S_IFDIR|0o755)
		}
		file := dir.adoptLocal(ctx, names[len(names)-1], syscall.S_IFREG|0o644)
		file.mu.Lock()
		err = cmp.Or(err, file.copyUp(strings.NewReader(text), int64(len(text))), file.release())
		file.mu.Unlock()
	}
	return err
}

func (n *node) adoptLocal(ctx context.Context, name string, mode uint32) *node {
	return n.adopt(ctx, &node{name: name, ino: 1 + n.m.serial.Add(1), local: true, madeHere: true, known: true, mode: mode, mtime: dirTime})
}

// unlisted reports whether n's local entry of that name is the marker, or has taken its place.
func (n *node) unlisted(name string) bool { return name == ".git" && n.marked.Load() }
