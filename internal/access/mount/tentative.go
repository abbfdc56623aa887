package mount

import (
	"context"
	"sync"

	"github.com/kestrel-works/mews/workspace"
)

// Every lookup is recorded as a read. But the kernel also looks a name up for "echo done >> log" and
// for "mkdir -p dir", which show the program nothing, and should not conflict with others who do the same.
//
// So a path's first lookup is tentative, and the kernel may not cache it. The read is withdrawn if the
// lookup turns out to have been for one of those two, made by a program that provably learned nothing
// from it (see process.go). A second lookup, or a request for attributes or content, makes it firm.
type tentativeReads struct {
	mu     sync.Mutex
	byPath map[workspace.Path]tentativeRead
}

type tentativeRead struct {
	firm        bool
	unexplained bool // a lookup has come, and nothing has claimed it yet
	claims      int  // those that may yet withdraw it. Files are released in the background, so two can overlap.
}

func (t *tentativeReads) update(p workspace.Path, change func(*tentativeRead)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.byPath[p]
	change(&r)
	t.byPath[p] = r
}

// lookedUp notes a lookup, and reports whether the read is now firm.
func (t *tentativeReads) lookedUp(p workspace.Path) (firm bool) {
	t.update(p, func(r *tentativeRead) {
		firm = r.firm || r.unexplained
		r.firm, r.unexplained = firm, true
	})
	return firm
}

func (t *tentativeReads) confirm(p workspace.Path) {
	t.update(p, func(r *tentativeRead) { r.firm = true })
}

// claim reports whether the only lookup of p is the one that led to the present request.
func (t *tentativeReads) claim(p workspace.Path) (ok bool) {
	t.update(p, func(r *tentativeRead) {
		if ok = r.unexplained && !r.firm; ok {
			r.unexplained, r.claims = false, r.claims+1
		}
	})
	return ok
}

// withdraw ends a claim, and reports whether the read went with it. It holds off the next lookup meanwhile.
func (m *Mount) withdraw(p workspace.Path) (withdrawn bool) {
	m.tentative.update(p, func(r *tentativeRead) {
		r.claims--
		withdrawn = *r == tentativeRead{} && m.tx.Proxy().Withdraw(p.String()) == nil
	})
	return withdrawn
}

// A blindAppend is a shell's ">>", for as long as nobody else is known to have had the descriptor.
//
// The offset of that descriptor is the file's size, and the kernel tells it to whoever asks without
// telling us. So the read stands while the file is open. Every process that had the descriptor flushes
// it when it closes it or exits. If only the shell that opened it ever did, no one can have asked.
type blindAppend struct {
	path  workspace.Path
	shell shellState
}

// claimAppend returns nil unless an open of p is a shell's ">>", and nothing else has looked at p.
func (m *Mount) claimAppend(ctx context.Context, p workspace.Path, flags uint32) *blindAppend {
	if !onlyAppends(flags) {
		return nil
	}
	if shell, ok := callerOf(ctx).asShell(); ok && m.tentative.claim(p) {
		return &blindAppend{p, shell}
	}
	return nil
}

// checkBlind is told of each flush.
func (m *Mount) checkBlind(ctx context.Context, b *blindAppend) {
	if shell, _ := callerOf(ctx).asShell(); shell != b.shell {
		m.tentative.confirm(b.path)
	}
}

// endBlind is for the release of the file.
func (n *node) endBlind(b *blindAppend) {
	if !n.tracked() || n.path() != b.path {
		n.m.tentative.confirm(b.path)
	}
	if n.m.withdraw(b.path) {
		n.known, n.withdrawn = false, true // nothing relies on it, so the snapshot may advance past a change
	}
}

// current returns a child of n as the transaction now has it. If its read was withdrawn and its size has changed
// since, that is a new node. The kernel would not always take a new size for an inode that it knows: it
// throws away the answer to a lookup that overlapped a write. The next append would then go at the old end.
func (n *node) current(ctx context.Context, child *node) (*node, error) {
	child.mu.Lock()
	err := child.refresh()
	fresh := &node{m: n.m, name: child.name, ino: child.ino, mode: child.mode, atime: child.atime}
	stale := child.outgrown && child.tracked() && child.opens == 0 && !child.copied
	child.mu.Unlock()
	if err != nil || !stale {
		return child, err
	}
	n.mu.Lock()
	if n.children[child.name] == child {
		delete(n.children, child.name)
	}
	n.mu.Unlock()
	return n.current(ctx, n.adopt(ctx, fresh))
}
