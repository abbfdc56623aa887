package past

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// A builder makes the miniature for one query.
type builder struct {
	chain
	store store
	out   miniature
	refs  strings.Builder

	local  []mini.Commit // from the oldest, and then the index or the work tree if one is asked for
	bottom point         // the parent of the last step, if the chain is whole
}

func (h *History) miniature(ctx context.Context, tx *client.Txn, q query) (miniature, error) {
	l, err := h.look(ctx, q.Snapshot)
	if err != nil {
		return miniature{}, err
	}
	b, err := l.build(q)
	if err != nil {
		return miniature{}, err
	}
	for _, s := range slices.Backward(b.steps) {
		if s.at != 0 {
			h.shown.Add(s.ID, s.at)
		}
	}
	if b.out.Work, err = h.guides(ctx, tx); err != nil {
		return miniature{}, err
	}
	b.out.Refs, b.out.Warnings, b.out.StandIns = b.refs.String(), l.warnings, b.store.standIns
	b.out.InIndex = len(q.Files) == 1 && h.InIndex(h.Top.Join(q.Files[0]))
	b.out.Pack, b.out.Index, err = b.store.pack.Finish()
	return b.out, err
}

// guides returns the files at the top that bear on how git prints the past. With no configuration, they can name no program.
func (h *History) guides(ctx context.Context, tx *client.Txn) (mini.Files, error) {
	files := mini.Files{}
	for _, name := range []string{".gitattributes", ".mailmap"} {
		e, content, err := tx.Content(string(h.Top.Join(name)))
		if err != nil && !isAbsent(err) && !errors.Is(err, workspace.IsDir) {
			return nil, err
		} else if e.GetKind() == api.Kind_FILE && e.Size <= mini.MaxFile {
			var data bytes.Buffer
			if err := h.Client.Download(ctx, content, &data); err != nil {
				return nil, err
			}
			files[name] = mini.File{Mode: modeOf(e), Data: data.Bytes()}
		}
	}
	return files, nil
}

func (l *look) build(q query) (*builder, error) {
	b := &builder{chain: chain{look: l, query: q}, store: store{look: l, detail: q.Detail, pack: gitrepo.NewPack()}}
	return b, b.run()
}

func (b *builder) run() error {
	if err := b.begin(); err != nil {
		return err
	} else if b.Head != "" {
		fmt.Fprintf(&b.refs, "%s %s\n", b.Head, mini.Branch)
	}
	if a := b.principal(); a != nil && a.dir.Contains(b.Top) {
		b.out.Abbrev = (bits.Len64(uint64(a.Objects)) + 1) / 2 // git's own rule
	}
	if !slices.ContainsFunc(b.Points, func(p point) bool { return p.Layer != older }) {
		tips, err := b.borrow()
		b.out.Tips = tips
		return err
	} else if err := b.collect(); err != nil {
		return err
	}
	b.squash()
	return b.write()
}

// begin settles where the chain starts, and what is in scope.
func (b *builder) begin() error {
	for _, name := range b.Scope {
		p, err := b.pathOf(name)
		if err == nil {
			err = b.probeTo(p)
		}
		if err != nil {
			return err
		}
		b.scope = append(b.scope, p)
	}
	if len(b.scope) == 0 {
		b.scope = []workspace.Path{b.Top}
	}
	for _, p := range b.Points {
		if b.start = max(b.start, p.At); p.Current || p.Layer == gap {
			b.start = b.snapshot
		}
	}
	if !slices.ContainsFunc(b.Points, func(p point) bool { return p.Layer == own }) {
		return nil
	}
	return b.addLocal()
}

func (b *builder) addLocal() error {
	commits, index, work, err := b.Overlays(b.ctx)
	if err != nil {
		return err
	}
	b.local = slices.Clone(commits)
	for name, files := range map[string]mini.Files{indexName: index, workName: work} {
		if who := (mini.Signature{Name: "mews", When: time.Now()}); b.names(name) {
			b.local = append(b.local, mini.Commit{ID: b.madeUp(name), Author: who, Committer: who, Files: files})
		}
	}
	removed := map[workspace.Path]bool{}
	for _, c := range b.local {
		for name, f := range c.Files {
			if b.Follow && !f.Exists() {
				removed[b.Top.Join(name)] = true
			}
		}
	}
	_, err = b.widen(slices.Sorted(maps.Keys(removed)))
	return err
}

// write puts the task's own commits, the steps and what lies below them in the pack.
func (b *builder) write() error {
	under, err := b.findGround()
	if err != nil {
		return err
	}
	now, undos, err := b.fetch(under)
	if err != nil {
		return err
	}
	tree, commits := b.store.edit(), slices.Clone(b.local)
	slices.Reverse(commits)
	var trees []gitrepo.Hash // of each commit, and then of the last one's parent
	tree.apply(now)
	for _, c := range commits {
		changed := b.overlay(c.Files, now)
		trees = append(trees, tree.apply(changed))
		for name := range changed {
			changed[name] = now[name]
		}
		tree.apply(changed)
	}
	trees = append(trees, tree.apply(nil))
	for i, s := range b.steps {
		commits, trees = append(commits, s.Commit), append(trees, tree.apply(undos[i]))
		maps.Copy(now, undos[i])
	}
	if tree.err != nil {
		return tree.err
	} else if !b.whole {
		b.out.Boundary, b.out.Oldest = commits[len(commits)-1].ID, b.oldest
	} else if err := b.writeGround(under, trees[len(trees)-1], now); err != nil {
		return err
	}
	for i, c := range commits {
		parent := b.bottom.Text
		if i+1 < len(commits) {
			parent = commits[i+1].ID
		}
		if err := b.commit(c, trees[i], parent); err != nil {
			return err
		}
	}
	return nil
}

// fetch returns the version at the start of each path that has another in some commit, and what each step's undoing leaves.
func (b *builder) fetch(under ground) (now versions, undos []versions, _ error) {
	now = versions{}
	var wants []want
	wantNow := func(name string) {
		if _, ok := now[name]; !ok {
			now[name], wants = version{}, append(wants, want{name, b.start, under.files[name], now})
		}
	}
	for _, s := range b.steps {
		undos = append(undos, versions{})
		for name, at := range s.undo {
			wantNow(name)
			wants = append(wants, want{name, at, nil, undos[len(undos)-1]})
		}
	}
	for _, c := range b.local {
		for name := range c.Files {
			if b.Detail > imported.Commits && b.inScope(b.Top.Join(name)) {
				wantNow(name)
			}
		}
	}
	for _, name := range slices.Concat(under.changed, b.Files) {
		if name != "." {
			wantNow(name)
		}
	}
	for _, p := range under.renamed {
		now[b.nameOf(p)] = version{}
	}
	if err := b.store.fetch(wants); err != nil {
		return nil, nil, err
	}
	return now, undos, b.store.addNames(b.Files, b.start, now)
}

// overlay adds those of the task's own files whose versions in the snapshot have been fetched.
func (b *builder) overlay(files mini.Files, now versions) versions {
	changed := versions{}
	for name, f := range files {
		if _, fetched := now[name]; fetched {
			changed[name] = b.store.add(f)
		}
	}
	return changed
}

// commit adds c as the replacement of its ID. An empty parent is none.
func (b *builder) commit(c mini.Commit, tree gitrepo.Hash, parents ...string) error {
	commit := object.Commit{TreeHash: tree, Author: object.Signature(c.Author), Committer: object.Signature(c.Committer), Message: c.Message}
	for _, p := range parents {
		if p != "" {
			commit.ParentHashes = append(commit.ParentHashes, plumbing.NewHash(p))
		}
	}
	h, err := b.store.pack.Encode(&commit)
	if h.String() != c.ID {
		b.store.pack.Reserve(plumbing.NewHash(c.ID))
		fmt.Fprintf(&b.refs, "%s refs/replace/%s\n", h, c.ID)
	}
	return err
}
