package txn

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A tree is the naive model: every path with its content, which for a directory is isDir.
type tree map[workspace.Path]string

const isDir = "/"

var paths = []workspace.Path{"a", "a/a", "a/b", "a/b/c", "b", "b/a", "b/b", "b/b/c", "c"}

func (m tree) kind(p workspace.Path) workspace.Kind {
	switch content, ok := m[p]; {
	case p == workspace.Root || content == isDir:
		return workspace.Dir
	case ok:
		return workspace.File
	}
	return workspace.None
}

func (m tree) remove(p workspace.Path) {
	maps.DeleteFunc(m, func(q workspace.Path, _ string) bool { return p.Contains(q) })
}

// put makes the parents too, and reports whether nothing was in the way.
func (m tree) put(p workspace.Path, content string) bool {
	above := slices.Collect(p.Ancestors())
	if slices.ContainsFunc(above, func(dir workspace.Path) bool { return m.kind(dir) == workspace.File }) ||
		m.kind(p) == workspace.Dir || content == isDir && m.kind(p) != workspace.None {
		return false
	}
	for _, dir := range above {
		m[dir] = isDir
	}
	m[p] = content
	return true
}

func (m tree) rename(from, to workspace.Path) bool {
	old := maps.Clone(m)
	if m.kind(from) == workspace.None || from.Contains(to) || !m.put(to, m[from]) {
		return from == to && m.kind(from) != workspace.None
	}
	m.remove(from)
	for p, content := range old {
		if from.Contains(p) {
			m[p.Rebase(from, to)] = content
		}
	}
	return true
}

// An op is one random operation, for the draft and for the model.
type op struct {
	plan  func(*Plan) error
	model func(tree) (ok bool)
}

func drawOp(t *rapid.T, content string) op {
	p, q := rapid.SampledFrom(paths).Draw(t, "path"), rapid.SampledFrom(paths).Draw(t, "to")
	put := Change{Path: p, Op: Put, Kind: workspace.File, Content: &api.Content{Data: []byte(content)}}
	return map[string]op{
		"put":   {func(pl *Plan) error { return pl.Put(put, true) }, func(m tree) bool { return m.put(p, content) }},
		"mkdir": {func(pl *Plan) error { return pl.Mkdir(p) }, func(m tree) bool { return m.put(p, isDir) }},
		"rm":    {func(pl *Plan) error { return pl.Remove(p, true) }, func(m tree) bool { m.remove(p); return true }},
		"mv":    {func(pl *Plan) error { return pl.Rename(p, q) }, func(m tree) bool { return m.rename(p, q) }},
	}[rapid.SampledFrom(strings.Fields("put put mkdir rm mv")).Draw(t, "verb")]
}

// A rig is a draft over a snapshot, and a second draft that gets the same edits through their encoding.
type rig struct {
	*rapid.T
	snapshot    tree
	draft, twin *Draft
	names       map[workspace.Hash][]workspace.Path // that each of our files has had
}

func (r *rig) apply(e Edit) {
	payload, err := e.Marshal()
	decoded, decodeErr := UnmarshalEdit(payload)
	if err = errors.Join(err, decodeErr); err != nil {
		r.Fatal(err)
	}
	r.draft.Apply(e)
	r.twin.Apply(decoded)
	summary := func(d *Draft) string { return fmt.Sprint(d.Changes(), d.Conflicts()) }
	if summary(r.draft) != summary(r.twin) || !reflect.DeepEqual(r.draft.reads, r.twin.reads) {
		r.Fatalf("the journal gives\n%s\nin place of\n%s", summary(r.twin), summary(r.draft))
	}
}

func (r *rig) do(o op) error {
	for facts := NewFacts(); ; {
		e, err := r.draft.Plan(&facts, o.plan)
		need, ok := errors.AsType[*Need](err)
		if !ok {
			r.apply(e)
			return err
		}
		facts.Learn(need.Path, &api.Entry{Kind: api.Kind(r.snapshot.kind(need.Path))})
	}
}

// shown is the tree as the draft shows it.
func (r *rig) shown() tree {
	m := tree{}
	var visit func(dir workspace.Path)
	visit = func(dir workspace.Path) {
		for _, name := range []string{"a", "b", "c"} {
			p := dir.Join(name)
			switch at := r.draft.Find(p); {
			case at.Staged != nil && at.Staged.Op == Mkdir:
				m[p] = isDir
			case at.Staged != nil:
				m[p] = string(at.Staged.Content.Data)
			case at.Shows && r.snapshot.kind(at.Source) != workspace.None:
				m[p] = r.snapshot[at.Source]
			}
			if m[p] == isDir {
				visit(p)
			}
		}
	}
	visit(workspace.Root)
	return m
}

// conflicts is the table of what conflicts, written out naively, for a snapshot that has become next.
func (r *rig) conflicts(next tree) (found []workspace.Conflict) {
	all := maps.Clone(next)
	maps.Copy(all, r.snapshot)
	for p := range all {
		if r.snapshot[p] == next[p] {
			continue
		}
		add := func(why workspace.Dependency, via workspace.Path) {
			found = append(found, workspace.Conflict{Path: p, Why: why, Via: via, At: r.draft.Snapshot + 1})
		}
		if r.draft.ReliesOn(Subject{Path: p}) {
			add(workspace.Read, p)
		}
		for c := range r.draft.Under(workspace.Root) {
			switch {
			case p == c.Path && !c.shared || p == c.From:
				add(workspace.Wrote, p)
			case p.Contains(c.Path) && next.kind(p) != workspace.Dir:
				add(workspace.MadeIn, p)
			}
			for _, taken := range []workspace.Path{c.Path, c.From} {
				if taken != p && taken != workspace.Root && taken.Contains(p) && !c.shared && r.snapshot.kind(taken) == workspace.Dir {
					add(workspace.TookTree, taken)
				}
			}
		}
	}
	return found
}

// retry moves to a snapshot that another has changed, and checks that nothing that was written is lost.
// Nor may a file of the snapshot go that was still there, as it would if only half of a rename were left.
func (r *rig) retry(next tree) {
	before, shown, e := r.draft.Changes(), r.shown(), r.draft.Retry(r.conflicts(next))
	r.snapshot, r.draft, r.twin = next, New(r.draft.Snapshot+2), New(r.draft.Snapshot+2)
	r.apply(e)
	for _, c := range before {
		if c.Op == Put && !r.keeps(c) {
			r.Fatalf("what was written to %s is neither staged nor set aside", c.Path)
		}
	}
	for p, content := range next {
		if content != isDir && shown.holds(content) && !r.shown().holds(content) {
			r.Fatalf("the retry has removed %s", p)
		}
	}
}

func (m tree) holds(content string) bool {
	return slices.Contains(slices.Collect(maps.Values(m)), content)
}

func (r *rig) keeps(c Change) bool {
	return slices.ContainsFunc(r.draft.Changes(), func(k Change) bool { return k.Op == Put && k.Content.Hash() == c.Content.Hash() })
}

// checkRedone demands that a file which was set aside is let go only for one that is written, or by a removal.
func (r *rig) checkRedone(before []Change) {
	for _, c := range before {
		if !c.SetAside || c.Op != Put || r.keeps(c) {
			continue
		}
		now := r.draft.Get(c.Path)
		renamed := slices.ContainsFunc(r.draft.Changes(), func(k Change) bool { return k.Op == Put && k.From == c.Path })
		if !renamed && (now == nil || now.Op == Move || now.Op == Mkdir || now.Op == Remove && now.vacated) {
			r.Fatalf("what was set aside at %s has gone for a rename", c.Path)
		}
	}
}

// noteNames adds to the names that each staged file has: its path, and the one that it had before each rename.
func (r *rig) noteNames() {
	for c := range r.draft.Under(workspace.Root) {
		if c.Op != Put {
			continue
		}
		names := append(r.names[c.Content.Hash()], c.Path)
		for _, p := range append(slices.Collect(c.Path.Ancestors()), c.Path) {
			if moved := r.draft.Get(p); moved != nil && moved.isRenamed() {
				names = append(names, c.Path.Rebase(p, moved.From))
			}
		}
		r.names[c.Content.Hash()] = names
	}
}

// drop checks that it throws away only files that have been at, above or under p.
func (r *rig) drop(p workspace.Path) {
	before := r.draft.Changes()
	if e, err := r.draft.Drop(p); err == nil {
		r.apply(e)
	}
	for _, c := range before {
		if c.Op == Put && !r.keeps(c) && !slices.ContainsFunc(r.names[c.Content.Hash()], func(q workspace.Path) bool { return p.Contains(q) || q.Contains(p) }) {
			r.Fatalf("to drop %s has thrown away what was written to %s", p, c.Path)
		}
	}
}

func TestADraftAgreesWithANaiveModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rig{t, tree{"a": isDir, "a/a": "1", "a/b": isDir, "a/b/c": "2", "c": "3"}, New(1), New(1), map[workspace.Hash][]workspace.Path{}}
		want, step := maps.Clone(r.snapshot), 0
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				o, ungiven := drawOp(t, fmt.Sprint("mine ", step)), r.draft.Ungiven()
				defer r.checkRedone(r.draft.Changes())
				if err := r.do(o); errors.Is(err, workspace.Conflicted) && len(ungiven) > 0 {
					return
				} else if ok := o.model(want); ok != (err == nil) {
					t.Fatalf("the model says %v, and the draft %v", ok, err)
				} else if !slices.Equal(ungiven, r.draft.Ungiven()) {
					t.Fatalf("a change has cleared a conflict")
				}
			},
			"read": func(t *rapid.T) {
				before := r.draft.Conflicts()
				if at := r.draft.Find(rapid.SampledFrom(paths).Draw(t, "path")); at.Shows {
					r.apply(Edit{Reads: []Read{ReadOf(at.Source, Whole)}})
				}
				if !slices.Equal(before, r.draft.Conflicts()) {
					t.Fatalf("a read has cleared a conflict")
				}
			},
			"retry": func(t *rapid.T) {
				next := maps.Clone(r.snapshot)
				drawOp(t, fmt.Sprint("theirs ", step)).model(next)
				r.retry(next)
				want = r.shown()
			},
			"given": func(t *rapid.T) {
				r.apply(r.draft.Given(View{Kind: Diff, Path: rapid.SampledFrom(paths).Draw(t, "path")}))
			},
			"drop": func(t *rapid.T) {
				r.drop(rapid.SampledFrom(paths).Draw(t, "path"))
				want = r.shown()
			},
			"": func(t *rapid.T) {
				r.noteNames()
				shown := r.shown()
				if step++; !maps.Equal(shown, want) {
					t.Fatalf("the draft shows %v, and the model %v", shown, want)
				}
				for _, c := range r.draft.Ungiven() {
					if shown[c.Path] != r.snapshot[c.Path] {
						t.Fatalf("%s is in conflict, and shows %q in place of the snapshot's %q", c.Path, shown[c.Path], r.snapshot[c.Path])
					}
				}
			},
		})
	})
}
