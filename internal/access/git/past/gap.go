package past

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// Two commits stand for something else. The gap has all that differs between the imported histories and
// the tree before the oldest kept commit. The join is the merge of those histories, if there are several.
const (
	gapName  = "gap"
	joinName = "join"

	gapMessage = `Earlier changes, which mews no longer keeps one by one

This is not one commit. It stands for all that happened before the oldest commit
that the cluster keeps, and after any imported history that you may read. Who made
those changes, and why, is not known. The date is that of the last of them.
`
	joinMessage = "Join the histories of the imported repositories\n"
)

// standIn describes the gap or the join.
func (h *History) standIn(p point) mini.Commit {
	who := mini.Signature{Name: "mews", Email: "mews@localhost", When: time.Unix(max(p.When.Unix(), 0), 0).UTC()}
	c := mini.Commit{ID: p.Text, Author: who, Committer: who, Message: gapMessage}
	if p.Text == h.madeUp(joinName) {
		c.Message = joinMessage
	}
	return c
}

// A ground is what a whole chain stands on.
type ground struct {
	known   point                 // the bottom, if that has been settled
	files   map[string]*api.Entry // otherwise, all in scope at the start
	changed []string              // and the paths that differ from the imported histories there
	renamed []workspace.Path      // imported files, out of scope, that the gap may have renamed into it
}

// settled remembers the bottom of the whole top's history, because finding it takes a listing of every file.
type settled struct {
	bottom   point
	at       workspace.Timestamp // a snapshot that has its tree
	archives []*archive
}

// end is a snapshot that has the tree of the last step's parent.
func (b *builder) end() workspace.Timestamp {
	if b.oldest == 0 {
		return b.start
	}
	return b.oldest - 1
}

// recall returns the bottom, unless it has to be found again.
func (b *builder) recall() point {
	b.mu.Lock()
	last := b.settled
	b.mu.Unlock()
	if last.at == 0 || last.at > b.end() || !slices.Equal(last.archives, b.archives) || !b.inScope(b.Top) {
		return point{}
	}
	b.Client.Log(b.ctx, b.Top.String(), last.at, b.end())(func(client.Commit, error) bool {
		last.bottom = point{} // a commit has expired since, or it is too long ago to tell
		return false
	})
	return last.bottom
}

// findGround compares the files in scope with the imported histories. It goes by their content, and so
// also finds what an import took from a work tree that git had not committed.
func (b *builder) findGround() (g ground, err error) {
	if !b.whole {
		return g, nil
	}
	if g.known = b.recall(); g.known.Text == b.madeUp(gapName) && b.Detail > imported.Commits {
		g.known = point{}
	}
	if g.known.Layer == nowhere {
		if g.files, err = b.scan(b.start, b.scope); err != nil {
			return g, err
		}
	}
	if g.known.Layer != nowhere && b.Detail == imported.Commits {
		return g, nil
	}
	for _, a := range b.joined() {
		if !b.reaches(a) {
			continue
		} else if l, err := a.list(b.Top); err != nil {
			return g, err
		} else if !l.top.Object.IsZero() {
			b.store.listings = append(b.store.listings, l)
		}
	}
	if g.known.Layer == nowhere {
		g.changed = b.compare(g.files)
	}
	if b.Follow && len(b.store.listings) > 0 {
		g.renamed, err = b.renamedInGap()
	}
	return g, err
}

// renamedInGap lists the whole top, but only if the gap has made a file that is in scope.
func (b *builder) renamedInGap() ([]workspace.Path, error) {
	files, err := b.scan(b.end(), b.scope)
	made := false
	for name := range files {
		was, _ := b.store.imported(name, nil)
		made = made || was.Path == ""
	}
	if !made || err != nil {
		return nil, err
	} else if files, err = b.scan(b.end(), []workspace.Path{b.Top}); err != nil {
		return nil, err
	}
	var removed []workspace.Path
	for _, l := range b.store.listings {
		for name := range l.files {
			if files[name] == nil {
				removed = append(removed, b.Top.Join(name))
			}
		}
	}
	return b.sources(removed), nil
}

func (b *builder) compare(files map[string]*api.Entry) (changed []string) {
	for name, e := range files {
		if was, same := b.store.imported(name, e); !same || was.Mode != modeOf(e) {
			changed = append(changed, name)
		}
	}
	for _, l := range b.store.listings {
		for name := range l.files {
			if files[name] == nil && b.inScope(b.Top.Join(name)) {
				changed = append(changed, name)
			}
		}
	}
	return changed
}

// writeGround adds the join and the gap if they are needed, and sets the bottom. It is given the tree of the last step's parent.
func (b *builder) writeGround(g ground, tree gitrepo.Hash, files versions) error {
	tips, err := b.borrow()
	if err != nil {
		return err
	}
	base := b.store.edit().apply(nil)
	if len(tips) > 0 {
		b.bottom = point{Layer: older, Text: tips[0]}
	}
	var when workspace.Timestamp
	for _, a := range b.archives {
		when = max(when, a.at)
	}
	if len(tips) > 1 || b.names(joinName) {
		b.bottom = point{Layer: gap, Text: b.madeUp(joinName), When: when.Time()}
		if err := b.commit(b.standIn(b.bottom), base, tips...); err != nil {
			return err
		}
	}
	if parent := b.bottom.Text; tree != base && g.known.Layer == nowhere || g.known.Text == b.madeUp(gapName) || b.needsGap || b.names(gapName) {
		for _, v := range files {
			when = max(when, v.written)
		}
		if b.bottom = (point{Layer: gap, Text: b.madeUp(gapName), When: when.Time()}); g.known.Text == b.bottom.Text {
			b.bottom = g.known
		}
		err = b.commit(b.standIn(b.bottom), tree, parent)
	}
	if b.inScope(b.Top) && b.start == b.snapshot {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.settled = settled{b.bottom, b.end(), slices.Clone(b.archives)}
	}
	return err
}

// names reports whether a point of the query is a commit that stands for something, or is counted from it.
func (b *builder) names(standIn string) bool {
	return slices.ContainsFunc(b.Points, func(p point) bool { return strings.HasPrefix(p.Text, b.madeUp(standIn)) })
}

// borrow lets the miniature use imported histories, and returns their newest commits.
// One that is out of reach is not fetched. An empty commit takes its place, so that the join has all its parents.
func (b *builder) borrow() (tips []string, _ error) {
	for _, a := range b.joined() {
		if !b.reaches(a) {
			empty, err := b.store.pack.Encode(new(object.Tree))
			if tips = append(tips, a.Tip.String()); err != nil {
				return nil, err
			} else if err := b.commit(b.standIn(point{Text: a.Tip.String()}), empty); err != nil {
				return nil, err
			}
			continue
		}
		view, err := a.View(b.ctx, b.Cache, b.Detail, a.dir, b.Top)
		if err != nil {
			return nil, err
		}
		b.out.Borrows, b.out.Shallow = append(b.out.Borrows, view.Objects...), b.out.Shallow+imported.Lines(a.Shallow)
		if view.Refs != "" {
			b.out.RefFiles = append(b.out.RefFiles, view.Refs)
		}
		if !view.Tip.IsZero() {
			tips = append(tips, view.Tip.String())
		}
		for name, h := range a.Tags {
			if a == b.principal() {
				fmt.Fprintf(&b.refs, "%s refs/tags/%s\n", h, name)
			}
		}
	}
	return tips, nil
}
