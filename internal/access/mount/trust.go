package mount

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/workspace"
)

// A link that a program makes may lead anywhere, but only if the text is that program's choice. One that cp or git
// makes from a link of the tree says what its committer chose, and is judged like that one: see links.go.

// trusted reports whether the link n may lead out of the tree.
func (n *node) trusted() bool { return n.madeHere && !n.textFromTree.Load() }

// linkTexts knows where the texts of links have come from.
type linkTexts struct {
	mu      sync.Mutex
	shown   map[string]bool     // of the untrusted links that programs have been let read
	byGit   map[placedLink]bool // that git has said it will make
	removed map[placedLink]bool // the trusted links that have gone, which git may put back
}

type placedLink struct {
	path   workspace.Path
	target string
}

func noteIn[K comparable](l *linkTexts, set *map[K]bool, key K) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if *set == nil {
		*set = map[K]bool{}
	}
	(*set)[key] = true
}

func (l *linkTexts) noteShown(target string) { noteIn(l, &l.shown, target) }

// noteRemoved is told of each entry that loses its name.
func (n *node) noteRemoved() {
	if l := &n.m.links; n.target != "" && n.trusted() {
		noteIn(l, &l.removed, placedLink{n.path(), n.target})
	}
}

// copiesTree reports whether a link that is being made in the directory n may have its text from the tree.
func (n *node) copiesTree(maker process, name, target string) bool {
	l, link := &n.m.links, placedLink{n.path().Join(name), target}
	l.mu.Lock()
	byGit, own, shown := l.byGit[link], l.removed[link], l.shown[target]
	delete(l.byGit, link)
	if l.mu.Unlock(); byGit || maker.isPatch() {
		return !own
	}
	// A second name for a link that the same process has just made, like python for python3, is its own whatever the tree has.
	beside := n.child(target)
	return shown && (beside == nil || !beside.trusted() || maker == 0 || process(beside.maker.Load()) != maker)
}

// isPatch reports whether p takes the texts of its links from a diff, which git may have printed from the tree.
func (p process) isPatch() bool {
	name, _, _ := p.stat()
	return name == "patch"
}

const treeLinkMethod = "mount.tree-link"

type treeLink struct{ Name, Target []byte }

// SymlinkFromTree is [os.Symlink] in a mount, for a program that has the target from the tree or its past, and not through the mount.
func SymlinkFromTree(target, name string) error {
	if err := control.Call(filepath.Dir(name), treeLinkMethod, treeLink{[]byte(filepath.Base(name)), []byte(target)}, io.Discard); err != nil {
		return err
	}
	return os.Symlink(target, name)
}

func (l *linkTexts) expect(_ context.Context, from control.Caller, link treeLink, _ io.Writer) error {
	noteIn(l, &l.byGit, placedLink{from.Dir.Join(string(link.Name)), string(link.Target)})
	return nil
}
