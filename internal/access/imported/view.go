package imported

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

// A View is a history as it is seen from a task's top directory, which need not be the repository's.
// If it is not, each commit is replaced (see git-replace) by one whose tree starts there. Its hash is still the real one.
type View struct {
	Tip     gitrepo.Hash // zero if no commit has anything under the top
	Objects []string     // directories, for a repository to borrow from
	Refs    string       // the path of a file with the lines of packed-refs that make the replacements, if there are any
}

// View fetches the parts up to last of the history that is kept in dir, and shows it from top. One must contain the other.
func (a *Archive) View(ctx context.Context, cache string, last Part, dir, top workspace.Path) (View, error) {
	var r reroot
	if top.Contains(dir) {
		r.above = string(dir.Rebase(top, workspace.Root))
	} else {
		r.below, last = string(top.Rebase(dir, workspace.Root)), max(last, Trees)
	}
	objects, err := a.Fetch(ctx, cache, last)
	if err == nil {
		_, err = a.Commit(ctx, cache, a.Tip) // to find damage here, and not in the caller's git
	}
	if r.most = a.mostDecoded(mostCommits); err != nil || dir == top {
		return View{Tip: a.Tip, Objects: []string{objects}}, err
	}
	home := filepath.Join(objects, fmt.Sprintf("view-%.32s", workspace.HashOf([]byte(r.above+"\x00"+r.below))))
	if err := os.MkdirAll(filepath.Join(home, "pack"), 0o700); err != nil {
		return View{}, err
	}
	err = once(ctx, filepath.Join(home, "tip"), func(w io.Writer) (err error) {
		if r.borrower, err = a.borrow(ctx, objects); err != nil {
			return err
		}
		defer r.remove()
		if err := r.run(a.Tip); err != nil {
			return a.blame(ctx, err)
		}
		_, err = io.WriteString(w, r.standsFor[a.Tip].String())
		return errors.Join(err, r.save(ctx, home))
	})
	if err != nil {
		return View{}, fmt.Errorf("show the history of %s from %s: %w", dir, top, err)
	}
	tip, err := os.ReadFile(filepath.Join(home, "tip"))
	return View{plumbing.NewHash(string(tip)), []string{objects, home}, filepath.Join(home, "refs")}, err
}

// A reroot gives every commit of a history another top.
//
// Seen from below, most commits change nothing. Those are cut out of the line of parents, as "git log -- dir"
// would pass over them, so that HEAD~1 is the second commit that git log shows. They can still be named.
type reroot struct {
	borrower
	above string // the path from the new top to the old, if that lies under it
	below string // or the path from the old top to the new
	most  int64  // bytes of commits

	pack      *gitrepo.Pack
	refs      strings.Builder
	trees     map[gitrepo.Hash]gitrepo.Hash // of each commit, from the new top
	standsFor map[gitrepo.Hash]gitrepo.Hash // for each commit, the nearest that is not cut out
}

func (r *reroot) run(tip gitrepo.Hash) error {
	r.pack, r.trees, r.standsFor = gitrepo.NewPack(), map[gitrepo.Hash]gitrepo.Hash{}, map[gitrepo.Hash]gitrepo.Hash{}
	commits, err := r.output("", "rev-list", "--topo-order", "--reverse", tip.String())
	if err != nil {
		return err
	} else if r.below != "" {
		if err := r.findSubtrees(strings.Fields(commits)); err != nil {
			return err
		}
	}
	return r.each(commits, func(_ int, h gitrepo.Hash, from io.Reader, size int64) error {
		text, err := readCommit(from, size)
		if r.most -= size; err != nil || r.most < 0 {
			return cmp.Or(err, errors.New("its commits are too large"))
		}
		return r.replace(h, string(text))
	})
}

func (r *reroot) findSubtrees(commits []string) error {
	empty, err := r.pack.Encode(new(object.Tree))
	if err != nil {
		return err
	} else if strings.Contains(r.below, "\n") {
		return workspace.Errorf(workspace.Invalid, "git cannot be asked about a name with a line break; run from another directory")
	}
	suffix := ":" + r.below + "\n"
	found, err := r.output(strings.Join(commits, suffix)+suffix, "cat-file", "--buffer", "--batch-check=%(objecttype) %(objectname)")
	for i, line := range slices.Collect(strings.Lines(found)) {
		commit := plumbing.NewHash(commits[i])
		r.trees[commit] = empty
		if tree, ok := strings.CutPrefix(line, "tree "); ok {
			r.trees[commit] = plumbing.NewHash(strings.TrimSpace(tree))
		}
	}
	r.trees[gitrepo.Hash{}] = empty
	return err
}

// replace needs the commit's parents to have been replaced. It leaves all but the tree and the parents byte for byte.
func (r *reroot) replace(commit gitrepo.Hash, text string) (err error) {
	line, rest, _ := strings.Cut(text, "\n")
	if r.above != "" {
		if r.trees[commit], err = r.wrap(plumbing.NewHash(strings.TrimPrefix(line, "tree "))); err != nil {
			return err
		}
	}
	var parents []gitrepo.Hash
	for strings.HasPrefix(rest, "parent ") {
		line, rest, _ = strings.Cut(rest, "\n")
		if p := r.standsFor[plumbing.NewHash(strings.TrimPrefix(line, "parent "))]; !p.IsZero() && !slices.Contains(parents, p) {
			parents = append(parents, p)
		}
	}
	r.standsFor[commit] = commit
	if r.below != "" {
		sameTree := func(p gitrepo.Hash) bool { return r.trees[p] == r.trees[commit] }
		if i := slices.IndexFunc(parents, sameTree); i >= 0 {
			r.standsFor[commit], parents = parents[i], parents[i:i+1]
		} else if len(parents) == 0 && sameTree(gitrepo.Hash{}) {
			r.standsFor[commit] = gitrepo.Hash{}
		}
	}
	replacement := fmt.Appendf(nil, "tree %s\n", r.trees[commit])
	for _, p := range parents {
		replacement = fmt.Appendf(replacement, "parent %s\n", p)
	}
	fmt.Fprintf(&r.refs, "%s refs/replace/%s\n", r.pack.Add(plumbing.CommitObject, append(replacement, rest...)), commit)
	return nil
}

// wrap returns a tree that has nothing but the given one, at r.above.
func (r *reroot) wrap(tree gitrepo.Hash) (_ gitrepo.Hash, err error) {
	for dir := r.above; dir != "." && err == nil; dir = path.Dir(dir) {
		tree, err = r.pack.Encode(&object.Tree{Entries: []object.TreeEntry{{Name: path.Base(dir), Mode: filemode.Dir, Hash: tree}}})
	}
	return tree, err
}

func (r *reroot) save(ctx context.Context, home string) error {
	pack, index, err := r.pack.Finish()
	for name, data := range map[string][]byte{"pack/view.pack": pack, "pack/view.idx": index, "refs": []byte(r.refs.String())} {
		if err == nil {
			err = once(ctx, filepath.Join(home, name), func(w io.Writer) error { _, err := w.Write(data); return err })
		}
	}
	return err
}
