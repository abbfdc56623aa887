package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// headOf returns the repository whose top is dir, and its HEAD. A directory that is no such top, or has no commit yet, has none.
func headOf(dir string) (*gitrepo.Repo, gitrepo.Hash, error) {
	repo, err := gitrepo.Open(dir)
	if err != nil || !repo.HasWorkTree() {
		return nil, gitrepo.Hash{}, nil //nolint:nilerr // its files are all that was asked for
	}
	head, err := repo.Resolve("HEAD")
	if named, _ := repo.Head(); errors.Is(err, plumbing.ErrReferenceNotFound) && named.IsZero() { // go-git says the same of a commit that it cannot read
		return nil, head, nil
	} else if err != nil {
		return nil, head, historyError(err)
	}
	return repo, head, nil
}

// missingFrom returns the files and directories of a commit that are not on disk, without what is under those.
func missingFrom(root *os.Root, repo *gitrepo.Repo, tree gitrepo.Hash, dir string) (missing []string, _ error) {
	entries, err := repo.Entries(tree)
	if err != nil {
		return nil, err
	}
	found, _ := fs.ReadDir(root.FS(), dir) // the load has named one that cannot be read
	for _, e := range entries {
		i, isThere := slices.BinarySearchFunc(found, e.Name, func(d fs.DirEntry, name string) int { return strings.Compare(d.Name(), name) })
		if p := path.Join(dir, e.Name); !isThere {
			missing = append(missing, p)
		} else if e.Mode == filemode.Dir && found[i].IsDir() {
			under, err := missingFrom(root, repo, e.Hash, p)
			if missing = append(missing, under...); err != nil {
				return nil, err
			}
		}
	}
	return missing, nil
}

// removedSince returns [imported.Header.Removed] for a commit. It knows nothing of an earlier one that the repository lacks.
func removedSince(repo *gitrepo.Repo, earlier imported.Header, tip gitrepo.Hash) []string {
	was, _ := repo.TreeOf(earlier.Tip)
	now, _ := repo.TreeOf(tip) // writing the history reports a failure
	removed := slices.DeleteFunc(earlier.Removed.List(), func(p string) bool { e, _ := repo.Find(now, p); return e.Mode.IsFile() })
	_ = repo.Compare([]gitrepo.Hash{was, now}, func(t []gitrepo.Hash) bool { return t[0].IsZero() || t[0] == t[1] }, func(p string, e []object.TreeEntry) error {
		if e[0].Mode.IsFile() && !e[1].Mode.IsFile() {
			removed = append(removed, p)
		}
		return nil
	})
	return slices.Compact(slices.Sorted(slices.Values(removed)))
}

// withEarlierInner adds the inner repositories of earlier imports, whose files are still in the tree, unless a commit's tree has made them plain directories.
func withEarlierInner(repo *gitrepo.Repo, earlier imported.Header, tree gitrepo.Hash, inner []string) []string {
	still := slices.DeleteFunc(earlier.Inner.List(), func(p string) bool { e, _ := repo.Find(tree, p); return e.Mode == filemode.Dir })
	return slices.Compact(slices.Sorted(slices.Values(append(still, inner...))))
}

// leftBehind returns the files that git has deleted since the last import that ended, and the tree has. One that was stopped
// has left no history, and may have brought them in.
func leftBehind(ctx context.Context, tx *client.Txn, repo *gitrepo.Repo, since, tip gitrepo.Hash, to workspace.Path) (left []string, _ error) {
	deleted, err := imported.Deleted(ctx, repo, since, tip)
	if err != nil {
		return nil, err
	}
	now, _ := repo.TreeOf(tip) // writing the history reports a failure
	for _, p := range deleted {
		if e, _ := repo.Find(now, p); e.Mode.IsFile() {
			continue
		} else if _, err := workspace.ParsePath(string(to.Join(p))); err != nil {
			continue
		}
		if info, err := tx.Lstat(string(to.Join(p))); err == nil && !info.IsDir() {
			left = append(left, p)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !isUnfit(err) {
			return nil, err
		}
	}
	return left, nil
}

// isEmpty reports whether a directory is known to hold nothing, and so nothing of an earlier import.
func isEmpty(ctx context.Context, c *client.Client, dir workspace.Path) bool {
	tx, err := c.Begin(ctx)
	if err != nil {
		return false
	}
	defer tx.Close()
	entries, err := tx.ReadDir(string(dir))
	return errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0
}

// neverImported narrows what an import has left out to what the tree does not have from an earlier one, in the same version.
func neverImported(repo *gitrepo.Repo, earlier imported.Header, tip gitrepo.Hash, leftOut []string, has func(string) bool) (never []string) {
	before := origin{leftOut: earlier.LeftOut.List()}
	was, _ := repo.TreeOf(earlier.Tip) // one that cannot be read has brought in nothing
	now, _ := repo.TreeOf(tip)
	var narrow func(p string)
	narrow = func(p string) {
		old, _ := repo.Find(was, p)
		e, _ := repo.Find(now, p)
		if e.Mode == filemode.Empty || e.Mode != old.Mode || e.Mode != filemode.Dir && e != old || before.hasLeftOut(p) || !has(p) {
			never = append(never, p)
		} else if i, _ := slices.BinarySearch(before.leftOut, p+"/"); e != old || i < len(before.leftOut) && strings.HasPrefix(before.leftOut[i], p+"/") {
			entries, _ := repo.Entries(e.Hash) // writing the history reports a failure
			for _, child := range entries {
				narrow(p + "/" + child.Name)
			}
		}
	}
	for _, p := range leftOut {
		narrow(p)
	}
	slices.Sort(never)
	return never
}

// lacking takes out of some paths of a git tree the files that mews has just as they are there, as it does those that it has exported.
func lacking(tx *client.Txn, repo *gitrepo.Repo, tree gitrepo.Hash, to workspace.Path, paths []string) (lacks []string) {
	for _, p := range paths {
		info, err := tx.Lstat(string(to.Join(p)))
		if err != nil {
			lacks = append(lacks, p)
		} else if e, _ := repo.Find(tree, p); e.Mode == filemode.Dir && info.IsDir() {
			entries, _ := repo.Entries(e.Hash) // writing the history reports a failure
			var all []string
			for _, child := range entries {
				all = append(all, p+"/"+child.Name)
			}
			slices.Sort(all)
			if some := lacking(tx, repo, tree, to, all); slices.Equal(some, all) {
				lacks = append(lacks, p)
			} else {
				lacks = append(lacks, some...)
			}
		} else if mode, _ := filemode.NewFromOSFileMode(info.Mode()); mode != e.Mode || !holdsBlob(tx, to.Join(p), info, e.Hash) {
			lacks = append(lacks, p)
		}
	}
	slices.Sort(lacks)
	return lacks
}

func holdsBlob(tx *client.Txn, p workspace.Path, info fs.FileInfo, blob gitrepo.Hash) bool {
	if !info.Mode().IsRegular() {
		target, err := tx.ReadLink(string(p))
		return err == nil && plumbing.ComputeHash(plumbing.BlobObject, []byte(target)) == blob
	}
	f, err := tx.Open(string(p))
	if err != nil {
		return false
	}
	defer f.Close()
	hasher := plumbing.NewHasher(plumbing.BlobObject, info.Size())
	_, err = io.Copy(hasher, f)
	return err == nil && hasher.Sum() == blob
}

// noting returns options that also add to a list, by its path under to, whatever is left out.
func (o Options) noting(to workspace.Path, leftOut *[]string) Options {
	if tell := o.LeftOut; tell != nil {
		o.LeftOut = func(p workspace.Path, why error) {
			*leftOut = append(*leftOut, string(p.Rebase(to, workspace.Root)))
			tell(p, why)
		}
	}
	return o
}

// keepHistory stores the history of a commit whose files have just been loaded. It must come after them:
// git in a mount takes the commits before it for the loading, and shows the history in their place.
func keepHistory(ctx context.Context, c *client.Client, repo *gitrepo.Repo, tip gitrepo.Hash, to workspace.Path, leftOut, inner []string, wasEmpty bool) (commits int64, _ error) {
	slices.Sort(leftOut)
	slices.Sort(inner)
	tx, err := c.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer tx.Close()
	shallow, _ := repo.Shallow() // Write reports a failure
	var removed []string
	var since gitrepo.Hash
	began := tx.Snapshot()
	if kept, err := imported.Open(tx, to); err == nil {
		leftOut = neverImported(repo, kept.Header, tip, leftOut, func(p string) bool { _, err := tx.Lstat(string(to.Join(p))); return err == nil })
		tree, _ := repo.TreeOf(tip) // Write reports a failure
		leftOut = lacking(tx, repo, tree, to, leftOut)
		inner = withEarlierInner(repo, kept.Header, tree, inner)
		if kept.Began != 0 && kept.Tip == tip && imported.Lines(kept.Shallow) == imported.Lines(shallow) &&
			kept.LeftOut == imported.JoinPaths(leftOut) && kept.Inner == imported.JoinPaths(inner) {
			return kept.Commits, nil
		}
		removed, since, began = removedSince(repo, kept.Header, tip), kept.Tip, cmp.Or(kept.Began, began)
		removed = slices.DeleteFunc(removed, func(p string) bool { // a later file of such a name is an agent's
			_, err := tx.Lstat(string(to.Join(p)))
			return errors.Is(err, fs.ErrNotExist)
		})
	}
	if !wasEmpty {
		left, err := leftBehind(ctx, tx, repo, since, tip, to)
		if err != nil {
			return 0, historyError(err)
		}
		removed = slices.Compact(slices.Sorted(slices.Values(append(removed, left...))))
	}
	r, w := io.Pipe()
	defer r.Close()
	written := make(chan imported.Header, 1)
	go func() {
		h, err := imported.Write(ctx, w, repo, imported.Header{
			Tip: tip, LeftOut: imported.JoinPaths(leftOut), Removed: imported.JoinPaths(removed), Inner: imported.JoinPaths(inner), Began: began,
		})
		written <- h
		w.CloseWithError(err)
	}()
	content, err := c.Upload(ctx, r)
	if err != nil {
		return 0, historyError(err)
	}
	return (<-written).Commits, c.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
		return tx.WriteContent(string(to.Join(workspace.HistoryName)), content, 0o644)
	})
}

func historyError(err error) error {
	return fmt.Errorf("the files are imported, but not their git history (--no-history does without it): %w", err)
}
