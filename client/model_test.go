package client_test

import (
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// The model is mews done the naive way. A commit is a whole new tree, a transaction
// works on its own whole copy, and conflicts come from comparing trees in turn.
// It has no overlay, no moves, no versions and no shards.

type path = workspace.Path

// A modelNode is never modified, so a path has changed if its pointer has.
type modelNode struct {
	kind       workspace.Kind
	executable bool
	content    string
}

type modelTree map[path]*modelNode

func (t modelTree) kind(p path) workspace.Kind {
	if p == workspace.Root {
		return workspace.Dir
	}
	if n := t[p]; n != nil {
		return n.kind
	}
	return workspace.None
}

// cut removes p and all under it from m, and returns them.
func cut[M ~map[path]V, V any](m M, p path) M {
	taken := maps.Clone(m)
	maps.DeleteFunc(taken, func(q path, _ V) bool { return !p.Contains(q) })
	maps.DeleteFunc(m, func(q path, _ V) bool { return p.Contains(q) })
	return taken
}

func moveKeys[M ~map[path]V, V any](m M, from, to path) {
	for q, v := range cut(m, from) {
		m[q.Rebase(from, to)] = v
	}
}

type modelTxn struct {
	began int // how many trees there were
	base  modelTree
	view  modelTree

	read, listed, walked map[path]bool
	wrote                map[path]bool
	parents              map[path]bool // directories made only because they were missing
	looked               []path        // by the current step
}

func newModelTxn(history []modelTree) *modelTxn {
	base := history[len(history)-1]
	return &modelTxn{
		began: len(history), base: base, view: maps.Clone(base),
		read: map[path]bool{}, listed: map[path]bool{}, walked: map[path]bool{}, wrote: map[path]bool{}, parents: map[path]bool{},
	}
}

// owns reports whether the transaction has written p or a directory above it.
func (m *modelTxn) owns(p path) bool {
	return p != workspace.Root && (m.wrote[p] || m.owns(p.Parent()))
}

func (m *modelTxn) look(p path) workspace.Kind {
	if !m.owns(p) && !m.parents[p] {
		m.looked = append(m.looked, p)
	}
	return m.view.kind(p)
}

// step is the model's perform. A step that changes nothing has read what it looked at.
func (m *modelTxn) step(step string) (string, workspace.ErrorKind) {
	args := append(strings.Fields(step), "")
	p, _ := workspace.ParsePath(args[1])
	view, wrote, parents := maps.Clone(m.view), maps.Clone(m.wrote), maps.Clone(m.parents)
	m.looked = nil
	result, refusal := m.do(args[0], p, args[2])
	if refusal != "" {
		m.view, m.wrote, m.parents = view, wrote, parents
	}
	if maps.Equal(view, m.view) || args[0] == "chmod+x" {
		for _, q := range m.looked {
			m.read[q] = true
		}
	}
	return result, refusal
}

func (m *modelTxn) do(verb string, p path, arg string) (string, workspace.ErrorKind) {
	switch verb {
	case "ls", "walk", "scan":
		return m.list(verb, p)
	case "mkdir-p":
		return "", m.makeDirs(p)
	case "mv":
		return "", m.rename(p, path(arg))
	}
	kind := m.look(p)
	switch creates := verb == "put" || verb == "mkdir" || verb == "ln"; {
	case verb == "put" && kind == workspace.Dir, verb == "read" && kind == workspace.Dir:
		return "", workspace.IsDir
	case verb == "put":
		return "", m.write(p, modelNode{workspace.File, kind == workspace.File && m.view[p].executable, arg})
	case creates && kind != workspace.None:
		return "", workspace.Exist
	case verb == "mkdir":
		return "", m.write(p, modelNode{kind: workspace.Dir})
	case verb == "ln":
		return "", m.write(p, modelNode{kind: workspace.Symlink, content: arg})
	case verb == "rm-r" && kind == workspace.None:
	case kind == workspace.None, verb == "read" && kind == workspace.Symlink: // every link dangles
		return "", workspace.NotExist
	case verb == "read":
		return m.view[p].content, ""
	case verb == "stat":
		return kind.String(), ""
	case verb == "chmod+x" && kind == workspace.Symlink:
		return "", workspace.Invalid
	case verb == "chmod+x" && kind == workspace.File && !m.view[p].executable:
		m.view[p], m.wrote[p] = &modelNode{kind, true, m.view[p].content}, true
	case verb == "rm", verb == "rm-r":
		return "", m.remove(p, verb == "rm-r")
	}
	return "", ""
}

func (m *modelTxn) write(p path, n modelNode) workspace.ErrorKind {
	m.view[p], m.wrote[p] = &n, true
	return m.makeDirs(p.Parent())
}

func (m *modelTxn) makeDirs(p path) workspace.ErrorKind {
	switch m.look(p) {
	case workspace.Dir:
		return ""
	case workspace.None:
		m.view[p], m.parents[p] = &modelNode{kind: workspace.Dir}, !m.wrote[p]
		return m.makeDirs(p.Parent())
	}
	return workspace.NotDir
}

func (m *modelTxn) remove(p path, all bool) workspace.ErrorKind {
	if children := m.under(p, false); len(children) > 0 && !all {
		// A name of our own would have been there whatever others did.
		ours := slices.ContainsFunc(children, func(q path) bool { return m.owns(q) || m.parents[q] })
		m.listed[p] = m.listed[p] || !ours
		return workspace.NotEmpty
	}
	cut(m.view, p)
	cut(m.wrote, p)
	cut(m.parents, p)
	m.wrote[p] = true
	return ""
}

func (m *modelTxn) rename(from, to path) workspace.ErrorKind {
	if from != to && from.Contains(to) {
		return workspace.Invalid
	}
	source := m.look(from)
	if source == workspace.None {
		return workspace.NotExist
	}
	switch target := m.look(to); {
	case from == to:
		return ""
	case target == workspace.Dir && source == workspace.Dir:
		return workspace.Exist
	case target == workspace.Dir:
		return workspace.IsDir
	case target != workspace.None && source == workspace.Dir:
		return workspace.NotDir
	}
	moveKeys(m.view, from, to)
	moveKeys(m.wrote, from, to)
	moveKeys(m.parents, from, to)
	m.wrote[from], m.wrote[to], m.parents[to] = true, true, false
	return m.makeDirs(to.Parent())
}

func (m *modelTxn) under(dir path, deep bool) (paths []path) {
	for q := range m.view {
		if q.Parent() == dir || deep && q != dir && dir.Contains(q) {
			paths = append(paths, q)
		}
	}
	return paths
}

func (m *modelTxn) list(verb string, dir path) (string, workspace.ErrorKind) {
	if m.view.kind(dir) != workspace.Dir {
		if kind := m.look(dir); kind == workspace.None || kind == workspace.Symlink && verb == "ls" {
			return "", workspace.NotExist
		}
		return "", workspace.NotDir
	}
	if !m.owns(dir) {
		m.listed[dir], m.walked[dir] = true, m.walked[dir] || verb != "ls"
	}
	var shown []string
	for _, q := range m.under(dir, verb != "ls") {
		switch n := m.view[q]; verb {
		case "ls":
			shown = append(shown, describe(q.Name(), n.kind, false, ""))
		case "walk":
			shown = append(shown, describe(string(q), n.kind, false, ""))
		default:
			shown = append(shown, describe(string(q), n.kind, n.executable, n.content))
			if n.kind != workspace.Dir {
				m.look(q)
			}
		}
	}
	slices.Sort(shown)
	return strings.Join(shown, " "), ""
}

// conflicts lists the paths whose changes, since the transaction began, abort it.
func (m *modelTxn) conflicts(history []modelTree) string {
	found := map[string]bool{}
	for i := m.began; i < len(history); i++ {
		before, after := history[i-1], history[i]
		for _, p := range slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after)) {
			if before[p] != after[p] && m.brokenBy(p, before.kind(p), after.kind(p)) {
				found[string(p)] = true
			}
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(found)), " ")
}

// brokenBy is the table of conflicts, for one change to p.
func (m *modelTxn) brokenBy(p path, was, is workspace.Kind) bool {
	if m.read[p] || m.wrote[p] || m.listed[p] || m.listed[p.Parent()] && was != is {
		return true
	}
	for _, dir := range append(slices.Collect(p.Ancestors()), workspace.Root) {
		if m.walked[dir] && was != is || m.wrote[dir] && m.base.kind(dir) == workspace.Dir {
			return true
		}
	}
	madeIn := m.parents[p]
	for q := range m.wrote {
		madeIn = madeIn || q.Parent() == p && m.base[q] == nil
	}
	for q, made := range m.parents {
		madeIn = madeIn || made && q.Parent() == p
	}
	return madeIn && !m.owns(p) && (was != workspace.None || is != workspace.Dir)
}

// applyTo returns the tree after a commit that has no conflicts.
func (m *modelTxn) applyTo(latest modelTree) modelTree {
	next := maps.Clone(latest)
	for p := range m.wrote {
		cut(next, p)
	}
	for p, n := range m.view {
		if m.owns(p) || m.parents[p] && next[p] == nil {
			next[p] = new(*n)
		}
	}
	return next
}
