package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// keepHistoryOf is [keepHistory] for the HEAD of dir. A directory that is not a repository's top, or has no commit yet, has none.
func keepHistoryOf(ctx context.Context, c *client.Client, dir string, to workspace.Path) (commits int64, _ error) {
	repo, err := gitrepo.Open(dir)
	if err != nil || !repo.HasWorkTree() {
		return 0, nil //nolint:nilerr // its files are all that was asked for
	}
	head, err := repo.Resolve("HEAD")
	if errors.Is(err, plumbing.ErrReferenceNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, historyError(err)
	}
	return keepHistory(ctx, c, repo, head, to)
}

// keepHistory stores the history of a commit whose files have just been loaded. It must come after them:
// git in a mount takes the commits before it for the loading, and shows the history in their place.
func keepHistory(ctx context.Context, c *client.Client, repo *gitrepo.Repo, tip gitrepo.Hash, to workspace.Path) (commits int64, _ error) {
	tx, err := c.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer tx.Close()
	shallow, _ := repo.Shallow() // Write reports a failure
	if kept, err := imported.Open(tx, to); err == nil && kept.Tip == tip && imported.Lines(kept.Shallow) == imported.Lines(shallow) {
		return kept.Commits, nil
	}
	r, w := io.Pipe()
	defer r.Close()
	written := make(chan imported.Header, 1)
	go func() {
		h, err := imported.Write(ctx, w, repo, tip)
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
