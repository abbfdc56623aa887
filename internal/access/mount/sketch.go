package mount

import (
	"context"
	"syscall"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A Sketcher is a [View] that can answer some lookups by itself, so that a walk of many entries needs no trip to the servers for each.
type Sketcher interface {
	// Sketch returns the kind of p, if the process needs no more of it, and may find a file there empty. Otherwise it is None.
	Sketch(p workspace.Path) workspace.Kind
	// Opened says that the process has opened a file of the transaction.
	Opened(tx *client.Txn, p workspace.Path) error
}

// sketched stands in for a snapshot in the node of a sketch. It is none, so any other view fetches the entry for itself.
const sketched = 1

// sketchOf is None for what the transaction has changed, which it may have done since the search.
func (m *Mount) sketchOf(v *viewer, p workspace.Path) workspace.Kind {
	if view, ok := v.view.(Sketcher); ok {
		if kind := view.Sketch(p); kind != workspace.None && m.tx.Proxy().Untouched(p) {
			return kind
		}
	}
	return workspace.None
}

// sketch makes a node of no more than a kind. A file's is empty, and has no fingerprint, so it never stands for the true entry.
func (n *node) sketch(ctx context.Context, name string, kind workspace.Kind) *node {
	child := &node{m: n.m, name: name, ino: n.inoOf(name), committed: true, known: true, mode: typeOf(kind) | 0o644, mtime: dirTime}
	if child.unreliedAt.Store(sketched); kind == workspace.Dir {
		child.mtime = n.m.layer.Times.OfDir(n.path().Join(name))
		child.mode, child.fingerprint = child.mode|0o111, fingerprintOf(&api.Entry{Kind: api.Kind_DIR})
	}
	return n.adopt(ctx, child)
}

// openCovered opens an unrelied file. The kernel has to look it up again, if it is a sketch that was made for another process.
func (n *node) openCovered(v *viewer) error {
	if n.unreliedAt.Load() == sketched && n.m.sketchOf(v, n.path()) != workspace.File {
		return syscall.ESTALE
	}
	_, err := n.content()
	return err
}

// tellOpened tells a view of each file that its process opens.
func (n *node) tellOpened(v *viewer) error {
	if view, ok := v.view.(Sketcher); ok && n.tracked() {
		return view.Opened(n.m.as(v, n.path(), false), n.path())
	}
	return nil
}
