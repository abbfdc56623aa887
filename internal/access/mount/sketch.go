package mount

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Sketcher is a [View] that can answer some lookups by itself, so that a walk of many entries needs no trip to the servers for each.
type Sketcher interface {
	// Sketch returns the kind of p, if the process needs no more of it and the transaction conflicts unless that is there. Otherwise it is None.
	Sketch(p workspace.Path) workspace.Kind
}

const (
	// sketched stands in for a snapshot in the node of a sketch. It is none, so any other view fetches the entry for itself.
	sketched = 1
	// sketchLife is how long the kernel may keep a sketched directory, and so spare itself a lookup of it for each
	// path below. Another process may find it there meanwhile, but learns nothing that is not relied on already.
	sketchLife = 100 * time.Millisecond
)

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
		child.mtime = n.m.timeOfDir(n.path().Join(name))
		child.mode, child.fingerprint = child.mode|0o111, fingerprintOf(&api.Entry{Kind: api.Kind_DIR})
	}
	return n.adopt(ctx, child)
}

// checkNoSketch has the kernel look a file up again, if it is about to be opened as a sketch.
func (n *node) checkNoSketch() error {
	if n.unreliedAt.Load() == sketched {
		return syscall.ESTALE
	}
	return nil
}

func (m *Mount) cacheSketch(out *fuse.EntryOut) {
	m.sketchedAt.Store(time.Now().UnixNano())
	out.SetEntryTimeout(sketchLife)
	out.SetAttrTimeout(sketchLife)
}

// outliveSketches is for a transaction that is taking over, in which those directories may be gone. It needs Mount.names for writing.
func (m *Mount) outliveSketches() {
	time.Sleep(min(time.Until(time.Unix(0, m.sketchedAt.Load()).Add(2*sketchLife)), 2*sketchLife))
}
