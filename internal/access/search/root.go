package search

import (
	"path"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A root is a directory at which a tool starts a walk.
//
// Options such as -maxdepth and -path depend on which operand it is. That is known only if each directory can be
// reached in just one way. Otherwise a search is narrowed only by options that hold for a name wherever it is met.
type root struct {
	dir     workspace.Path
	spelled string // as the operand has it
	isCwd   bool   // and paths are matched as from there
}

func (r root) known() bool { return r.spelled != "" }

// rootAt finds the operand that led the process to dir.
func (v *view) rootAt(tx *client.Txn, dir workspace.Path) root {
	unknown, found := root{dir: dir}, root{dir: dir}
	operands := v.operands
	if len(operands) == 0 {
		operands = []string{"."}
	}
	for _, operand := range operands {
		p, ok := v.locate(operand)
		if !ok || v.follows {
			return unknown
		} else if p == dir && !found.known() {
			found.spelled, found.isCwd = operand, operand == "." || operand == "./" || operand == v.cwd
		} else if kind := kindOf(tx, p); kind != workspace.File && (kind != workspace.Dir || p.Contains(dir) || dir.Contains(p)) {
			return unknown // it overlaps, or it may lead anywhere: what the tree lacks may be a local link
		}
	}
	return found
}

// locate is the path that an operand names, if it is spelled plainly, supposing that it passes through no link.
func (v *view) locate(operand string) (_ workspace.Path, ok bool) {
	plain := strings.TrimSuffix(strings.TrimPrefix(operand, "./"), "/")
	if operand != "./" && (plain != path.Clean(plain) || path.IsAbs(plain) != path.IsAbs(operand)) {
		return "", false
	}
	if !path.IsAbs(operand) {
		plain = path.Join(v.cwd, plain)
	}
	if !inside(v.mount, plain) {
		return "", false
	}
	p, err := workspace.ParsePath(plain[len(v.mount):])
	return p, err == nil
}

// kindOf relies on nothing, since the process looks its operands up for itself.
func kindOf(tx *client.Txn, p workspace.Path) workspace.Kind {
	entry, err := tx.Proxy().Unrelied().Proxy().Lookup(p.String())
	if err != nil {
		return workspace.None
	}
	return workspace.Kind(entry.Kind)
}
