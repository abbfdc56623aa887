package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/workspace"
)

// A Marker is a .git that tells programs where the top of their repository is. It is local, and is found by its
// name but not listed, so a program that copies or walks the tree meets only what is in the tree.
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

// A MarkerSeeker is a [View] whose process may look for the marker in a listing, and not by its name.
type MarkerSeeker interface{ SeeksMarker() bool }

// withMarker adds the marker to a listing of n, for a process that would otherwise take the tree for no repository.
func (n *node) withMarker(ctx context.Context, v *viewer, listing []fuse.DirEntry) ([]fuse.DirEntry, syscall.Errno) {
	if view, ok := v.view.(MarkerSeeker); !ok || !view.SeeksMarker() {
		return listing, 0
	}
	n.m.names.RLock()
	defer n.m.names.RUnlock()
	if err := n.plantMarker(ctx, ".git"); err != nil {
		return nil, n.errno(err)
	} else if marker := n.child(".git"); marker != nil && marker.local && n.unlisted(".git") {
		listing = append(slices.Clip(listing), fuse.DirEntry{Name: ".git", Mode: marker.kind(), Ino: marker.ino})
	}
	return listing, 0
}
