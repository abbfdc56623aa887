package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

// ImportRevision loads the tree of a commit in the git repository at dir, so that it lies
// under to. Files are as git stores them, whatever a checkout would convert. Submodules are left out.
// The history of that commit goes with it.
func ImportRevision(ctx context.Context, c *client.Client, dir, rev string, to workspace.Path, opts Options) (Summary, error) {
	repo, err := gitrepo.Open(dir)
	if err != nil {
		return Summary{}, err
	}
	commit, err := repo.Resolve(rev)
	if err != nil {
		return Summary{}, err
	}
	tree, err := repo.TreeOf(commit)
	if err != nil {
		return Summary{}, err
	}
	wasEmpty := isEmpty(ctx, c, to)
	var leftOut []string
	sum, err := Load(ctx, c, func(yield func(Entry, error) bool) {
		if yield(Entry{Path: to, Kind: workspace.Dir}, nil) {
			walkTree(repo, tree, to, yield)
		}
	}, opts.noting(to, &leftOut))
	if err == nil && !opts.NoHistory {
		sum.History, err = keepHistory(ctx, c, repo, commit, to, leftOut, nil, wasEmpty)
	}
	return sum, err
}

// walkTree goes in the order of a [walker], and reports whether the consumer wants more.
func walkTree(repo *gitrepo.Repo, tree gitrepo.Hash, dir workspace.Path, yield func(Entry, error) bool) bool {
	entries, err := repo.Entries(tree)
	if err != nil {
		yield(Entry{}, err)
		return false
	}
	var subtrees []object.TreeEntry
	for _, stored := range entries {
		e := treeEntry(repo, stored, dir)
		if !yield(e, nil) {
			return false
		}
		if e.Kind == workspace.Dir {
			subtrees = append(subtrees, stored)
		}
	}
	for _, sub := range subtrees {
		if !walkTree(repo, sub.Hash, dir.Join(sub.Name), yield) {
			return false
		}
	}
	return true
}

func treeEntry(repo *gitrepo.Repo, stored object.TreeEntry, dir workspace.Path) Entry {
	e := Entry{Path: dir.Join(stored.Name)}
	switch _, err := workspace.ParsePath(string(e.Path)); {
	case err != nil:
		e.Problem = err
	case stored.Name == "." || stored.Name == ".git" || strings.Contains(stored.Name, "/"):
		e.Problem = errors.New("git itself would not check out that name")
	case stored.Mode == filemode.Submodule:
		e.Problem = fmt.Errorf("it is a submodule, at commit %s; import that from its own repository", stored.Hash)
	case stored.Mode == filemode.Dir:
		e.Kind = workspace.Dir
	case stored.Mode == filemode.Symlink:
		e.Kind = workspace.Symlink
		e.Target, e.Problem = linkTarget(repo, stored.Hash)
	default:
		e.Kind, e.Executable = workspace.File, stored.Mode == filemode.Executable
		e.Size, e.Problem = repo.Size(stored.Hash)
		e.Open = func() (io.ReadCloser, error) { return repo.OpenBlob(stored.Hash, e.Size) }
	}
	return e
}

func linkTarget(repo *gitrepo.Repo, blob gitrepo.Hash) (string, error) {
	size, err := repo.Size(blob)
	if err != nil {
		return "", err
	} else if size == 0 || size > workspace.MaxPathBytes {
		return "", fmt.Errorf("it is a symbolic link with a target of %d bytes", size)
	}
	r, err := repo.OpenBlob(blob, size)
	if err != nil {
		return "", err
	}
	defer r.Close()
	target, err := io.ReadAll(r)
	return string(target), err
}
