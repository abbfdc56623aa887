package client

import (
	"context"
	"iter"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Commit is what one transaction did, to as much of the tree as was asked about.
type Commit struct {
	Txn    workspace.TxnID     `json:"txn"`
	At     workspace.Timestamp `json:"at"`
	Author string              `json:"author"` // see [WithAuthor]
	// Identity is that of the token which made it, on a secured cluster.
	Identity string    `json:"identity,omitempty"`
	Message  string    `json:"message"`
	Changes  []Changed `json:"changes"` // sorted by path
	// Partial says that it has other changes too, which the client's token may not see.
	Partial bool `json:"partial,omitempty"`
}

// A Changed is what a commit did to one entry. A rename shows as Moved at the old path, and Created at the new.
type Changed struct {
	Path   workspace.Path   `json:"path"`
	Effect workspace.Effect `json:"effect"`
	Kind   workspace.Kind   `json:"kind"`
	Was    workspace.Kind   `json:"was"`
}

// Watch yields each commit that changes anything at or under a path, once and in order, from just after
// a snapshot. It ends only with an error. To resume, give the At of the last commit seen, within the
// time that the cluster keeps versions. Zero starts from as far back as that.
func (c *Client) Watch(ctx context.Context, name string, after workspace.Timestamp) iter.Seq2[Commit, error] {
	return c.Log(ctx, name, after, 0)
}

// Log is like [Client.Watch], but ends once it has yielded the commits up to the snapshot until.
func (c *Client) Log(ctx context.Context, name string, after, until workspace.Timestamp) iter.Seq2[Commit, error] {
	return func(yield func(Commit, error) bool) {
		p, err := parseName("watch", name)
		for home, after := c.anyNode(), after; err == nil && (until == 0 || after < until); {
			var resp *api.WatchResponse
			home, err = c.call(ctx, home, long, func(ctx context.Context, n *node) (err error) {
				resp, err = n.mews.Watch(ctx, &api.WatchRequest{Path: api.Escape(p), After: uint64(after), Until: uint64(until)})
				return err
			})
			for _, commit := range resp.GetCommits() {
				if !yield(decodeCommit(commit), nil) {
					return
				}
			}
			after = workspace.Timestamp(resp.GetThrough())
		}
		if err != nil {
			yield(Commit{}, failed("watch", p, err))
		}
	}
}

func decodeCommit(c *api.Commit) Commit {
	txn, _ := workspace.ParseTxnID(c.Txn) // a server wrote it
	return Commit{txn, workspace.Timestamp(c.At), c.Author, c.Identity, c.Message, mapped(c.Changes, func(c *api.Commit_Changed) Changed {
		return Changed{decodePath(c.Path), workspace.Effect(c.Effect), workspace.Kind(c.Kind), workspace.Kind(c.Was)}
	}), c.Partial}
}
