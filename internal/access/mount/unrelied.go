package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// What a [View] covers is looked up without being recorded, and its node is unrelied. Nothing keeps the snapshot from
// advancing past a change to it. So the kernel may cache neither its name nor its attributes, and must ask again for each
// process. To any other process the node does not exist: its lookup reads the transaction, and takes over
// the node only if the entry is still the same. Otherwise it gets a new inode, and none of the old one's pages.

func (n *node) unrelied() bool { return n.unreliedAt.Load() != 0 }

// fingerprintOf is the same for two entries only if one node can stand for both.
func fingerprintOf(e *api.Entry) string { return fmt.Sprint(e.Kind, e.Executable, string(e.Hash)) }

// lookupUnrelied answers a lookup that a view covers. It returns false if that takes a read after all.
func (n *node) lookupUnrelied(ctx context.Context, v *viewer, name string, out *fuse.EntryOut) (_ *fs.Inode, answered bool, err error) {
	child, at := n.child(name), uint64(n.m.tx.Snapshot())
	kind, stale := n.m.sketchOf(v, n.path().Join(name)), child == nil || child.unrelied() && child.unreliedAt.Load() != at
	if stale && kind != workspace.None {
		child = n.sketch(ctx, name, kind)
	} else if stale {
		out.SetEntryTimeout(time.Nanosecond) // with none, go-fuse would have its absence cached
		if child, err = n.fetchAs(ctx, n.m.tx.Proxy().UnreliedAt(workspace.Timestamp(at)), name, at); err != nil {
			return nil, true, err
		}
	}
	child = child.file()
	child.mu.Lock()
	defer child.mu.Unlock()
	if !child.known {
		return nil, false, nil
	}
	inode := child.entry(out, false)
	child.hideTime(v, &out.Attr)
	return inode, true, nil
}

// hideTime shows a search one time for all the committed files that it does not rely on, as a fresh clone has.
// It may sort by time, and their order would then rest on commits that it will not conflict with.
func (n *node) hideTime(v *viewer, a *fuse.Attr) {
	if n.unrelied() && n.committed && v != nil && v.view != (scan{}) {
		a.SetTimes(&dirTime, &dirTime, &dirTime)
	}
}

// relyAfterAll is for a process that has come to an unrelied node without a lookup, by a descriptor or its working directory.
func (n *node) relyAfterAll(tx *client.Txn) error {
	if !n.unrelied() || !n.tracked() {
		return nil
	}
	err := n.checkSame(tx)
	if err == nil {
		n.unreliedAt.Store(0)
	}
	return err
}

// checkSame fails in the way that has the kernel look the name up again, if the transaction no longer has n there.
func (n *node) checkSame(tx *client.Txn) error {
	e, err := tx.Proxy().Lookup(n.path().String())
	if errors.Is(err, workspace.NotExist) || err == nil && fingerprintOf(e) != n.fingerprint {
		return syscall.ESTALE
	}
	return err
}

// fetchContent calls fetch with the transaction in which to read what n holds.
func (n *node) fetchContent(fetch func(*client.Txn) error) error {
	at := n.unreliedAt.Load()
	if at == 0 || at == sketched { // a sketch has nothing to fetch
		return fetch(n.m.tx)
	}
	tx := n.m.tx.Proxy().UnreliedAt(workspace.Timestamp(at)) // another search may have advanced the snapshot since the lookup
	err := fetch(tx)
	if uint64(tx.Snapshot()) != at {
		err = cmp.Or(n.checkSame(tx), err)
	}
	return err
}

// dropUnrelied forgets a child that is not relied on.
func (n *node) dropUnrelied(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if child := n.children[name]; child != nil && child.unrelied() {
		delete(n.children, name)
	}
}
