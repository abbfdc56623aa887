package transfer

import (
	"context"
	"errors"
	"io"
	"maps"
	"path"
	"slices"

	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/ignore"
	"github.com/kestrel-works/mews/workspace"
)

// An import from disk takes a file as git has converted it: with CRLF, or with $Id$ filled in. To git that is no change.
// So the branch may keep its own blob, for as long as a checkout of the commit gives the very bytes that mews has.
// Only the commit's own attributes count. The work tree may be another branch's, and git's settings are not those of every clone.

// conversions are those that the attribute files of a stored tree ask for. They are not safe for concurrent use.
type conversions struct {
	replay *replay
	tree   *gitrepo.Tree
	dirs   map[string]ignore.Filters
}

func (r *replay) conversionsOf(tree gitrepo.Hash) *conversions {
	return &conversions{r, r.objects.Edit(tree), map[string]ignore.Filters{}}
}

func (c *conversions) in(dir string) (f ignore.Filters, err error) {
	f, known := c.dirs[dir]
	if known {
		return f, nil
	}
	base := ""
	if dir != "." {
		base = dir + "/"
		if f, err = c.in(path.Dir(dir)); err != nil {
			return f, err
		}
	}
	text, err := c.replay.attributesAt(c.tree, base+".gitattributes")
	c.dirs[dir] = f.With(text, base)
	return c.dirs[dir], err
}

// changeIn reports whether a file is converted, and another tree would not do it alike.
func (c *conversions) changeIn(next *conversions, name string) (bool, error) {
	before, err := c.in(path.Dir(name))
	if err != nil || before.Conversion(name) == (gitrepo.Conversion{}) {
		return false, err
	}
	after, err := next.in(path.Dir(name))
	return after.Conversion(name) != before.Conversion(name), err
}

func (c *conversions) checksOutAs(name string, stored object.TreeEntry, want gitrepo.Hash) (bool, error) {
	f, err := c.in(path.Dir(name))
	if err != nil || !isRegular(stored) {
		return false, err
	}
	return c.replay.repo.ChecksOutAs(stored.Hash, f.Conversion(name), want)
}

func isRegular(e object.TreeEntry) bool { return e.Mode.IsFile() && e.Mode != filemode.Symlink }

// storeTree makes the tree readable as it now is.
func (r *replay) storeTree() (gitrepo.Hash, error) {
	next, err := r.tree.Write()
	return next, errors.Join(err, r.objects.Flush())
}

// keepConverted puts the head's blobs back in a snapshot, where mews has only what git makes of them.
func (r *replay) keepConverted() error {
	next, err := r.storeTree()
	if err != nil {
		return err
	}
	before, after := r.conversionsOf(r.headTree), r.conversionsOf(next)
	return r.repo.Compare([]gitrepo.Hash{r.headTree, next}, func(t []gitrepo.Hash) bool { return t[0].IsZero() || t[1].IsZero() || t[0] == t[1] }, func(p string, e []object.TreeEntry) error {
		if e[0].Hash == e[1].Hash || !isRegular(e[1]) || r.came.hasLeftOut(p) { // the last are owned by their blobs
			return nil
		} else if changes, err := before.changeIn(after, p); changes || err != nil {
			return err
		} else if same, err := before.checksOutAs(p, e[0], e[1].Hash); !same || err != nil {
			return err
		}
		return r.tree.Set(p, e[1].Mode, e[0].Hash)
	})
}

// putNoLongerConverted comes after a commit's own changes, and exports again each file whose conversion they change.
func (r *replay) putNoLongerConverted(ctx context.Context, commit client.Commit) error {
	names, err := r.noLongerConverted(commit)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportWorkers)
	tx := r.client.At(ctx, commit.At)
	for _, name := range names {
		group.Go(func() error {
			e, content, err := tx.Content(string(r.from.Join(name)))
			if errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.NotDir) || errors.Is(err, workspace.IsDir) || err == nil && !isBlob(workspace.Kind(e.Kind)) {
				return nil // it is the branch's own
			} else if err != nil {
				return err
			}
			return r.put(ctx, name, false, e, content, io.Discard)
		})
	}
	return group.Wait()
}

func (r *replay) noLongerConverted(commit client.Commit) ([]string, error) {
	var dirs []string
	for _, c := range commit.Changes {
		if c.Path.Name() == ".gitattributes" {
			dirs = append(dirs, path.Dir(r.nameOf(c.Path)))
		}
	}
	if len(dirs) == 0 {
		return nil, nil
	}
	next, err := r.storeTree()
	before, after, names := r.conversionsOf(r.headTree), r.conversionsOf(next), map[string]bool{}
	for i := 0; i < len(dirs) && err == nil; i++ {
		err = r.eachUnchanged(dirs[i], next, func(name string) error {
			if r.clashes[name] || r.came.hasLeftOut(name) {
				return nil
			}
			changes, err := before.changeIn(after, name)
			if changes {
				names[name] = true
			}
			return err
		})
	}
	return slices.Collect(maps.Keys(names)), err
}

// eachUnchanged visits the regular files under dir that the head and another tree have alike.
func (r *replay) eachUnchanged(dir string, next gitrepo.Hash, visit func(name string) error) error {
	trees := []gitrepo.Hash{r.headTree, next}
	for i := 0; i < len(trees) && dir != "."; i++ {
		e, err := r.repo.Find(trees[i], dir)
		if err != nil || e.Mode != filemode.Dir {
			return err
		}
		trees[i] = e.Hash
	}
	return r.repo.Compare(trees, func(t []gitrepo.Hash) bool { return t[0].IsZero() || t[1].IsZero() }, func(p string, e []object.TreeEntry) error {
		if e[0] != e[1] || !isRegular(e[0]) {
			return nil
		}
		return visit(path.Join(dir, p))
	})
}
