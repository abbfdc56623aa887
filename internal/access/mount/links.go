package mount

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Whoever commits a link or a .git chooses what it says, and programs here act on that with this
// user's rights. So unless Options.UnsafeLinks is set, neither may lead them out of the tree.

// hides reports whether the tree's entry of that name is not shown. Git would obey its config and
// its hooks. It stays in the tree untouched, and a program that makes that name gets a local one.
func (m *Mount) hides(name string) bool { return name == ".git" && !m.UnsafeLinks }

// Readlink is asked each time that the kernel follows a link, so the link is judged where it is now.
// A program that only wants the text asks in the same way, and is refused too.
func (n *node) Readlink(ctx context.Context) ([]byte, syscall.Errno) {
	v := n.lockFor(ctx)
	judged := !n.trusted() && !n.m.UnsafeLinks
	n.m.names.RUnlock()
	by, paths := n.m.author(v), []givenPath(nil)
	if judged {
		paths = callerOf(ctx).pathsThatClimb()
	}
	n.m.names.RLock()
	defer n.m.names.RUnlock()
	target, err := n.linkTarget()
	if err == nil && n.tracked() {
		n.mu.Lock()
		n.noteRead(by)
		n.mu.Unlock()
	}
	out := false
	if err == nil && judged {
		if out, err = n.parent.leadsOut(ctx, target, false); !out {
			n.m.links.noteShown(target)
		}
	}
	for _, way := range n.climbsAfter(paths) {
		if err == nil && !out {
			if out, err = n.parent.leadsOut(ctx, target+"/"+way, true); out {
				target += "/" + way
			}
		}
	}
	if out {
		n.m.Warn(fmt.Errorf("%s is a link, and leads by %q out of the tree or to its very top; if you trust it, mount with --unsafe-links", n.path(), target))
		return nil, syscall.EACCES
	}
	return []byte(target), n.errno(err)
}

func (n *node) linkTarget() (_ string, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.target == "" && !n.tracked() {
		err = syscall.ENOENT
	} else if n.target == "" {
		var target string
		if err = n.fetchContent(func(tx *client.Txn) (err error) {
			target, err = tx.ReadLink(n.path().String())
			return err
		}); err == nil {
			n.target = target
		}
	}
	return n.target, err
}

// maxHops is more links than the kernel follows for one path.
const maxHops = 64

// leadsOut walks a link's target from the directory n, as the kernel is about to. One that ends at the top
// counts too: a program that goes on from there with "..", as in "cd build && cmake ..", is out before the mount hears of it.
// That does not hold if the target has the rest of the program's path, and so is whole.
//
// The names on the way are reads, or a snapshot could advance to a link between the two walks. The last
// is not: if the tree has a link there, that will be judged in its turn, and one made here is a node already.
func (n *node) leadsOut(ctx context.Context, target string, whole bool) (bool, error) {
	dir, rest := n, strings.Split(target, "/")
	for hops := 0; len(rest) > 0 && hops < maxHops && !path.IsAbs(target); {
		name := rest[0]
		if rest = rest[1:]; name == "" || name == "." {
			continue
		} else if name == ".." {
			if dir = dir.parent; dir == nil {
				return true, nil
			}
			continue
		}
		next, err := dir.step(ctx, name, len(rest) == 0)
		switch {
		case err != nil && !isDeadEnd(err):
			return false, err
		case next == nil || next.kind() != syscall.S_IFDIR && next.kind() != syscall.S_IFLNK:
			return slices.Contains(rest, ".."), nil // or a mkdir between the two walks could open the way
		case next.kind() == syscall.S_IFDIR:
			dir = next
		case len(rest) == 0 && !next.trusted():
			return false, nil
		default:
			if target, err = next.linkTarget(); err != nil {
				return false, err
			}
			rest, hops = append(strings.Split(target, "/"), rest...), hops+1
		}
	}
	return path.IsAbs(target) || dir.parent == nil && len(rest) == 0 && !whole, nil
}

// step finds a name on a link's way. The last is found only if it is a node, or inherited.
func (n *node) step(ctx context.Context, name string, last bool) (*node, error) {
	if !last {
		return n.find(ctx, name)
	}
	err := n.revive(ctx, name)
	return n.child(name), err
}

func isDeadEnd(err error) bool {
	return errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.Denied) || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENAMETOOLONG)
}
