package client

import (
	"context"
	"iter"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// History yields the commits that changed anything at or under a path, from the newest back to the
// oldest that the cluster keeps. It fetches only as many as are taken, give or take a page.
func (c *Client) History(ctx context.Context, name string) iter.Seq2[Commit, error] {
	return c.HistoryAt(ctx, name, 0)
}

// HistoryAt is like [Client.History], but starts from a snapshot, or from a commit, which it includes.
func (c *Client) HistoryAt(ctx context.Context, name string, snapshot workspace.Timestamp) iter.Seq2[Commit, error] {
	const firstPage, longestPage = 20, 500
	return func(yield func(Commit, error) bool) {
		p, err := parseName("log", name)
		for until, limit := uint64(snapshot), uint32(firstPage); err == nil; limit = min(2*limit, longestPage) {
			var page *api.LogResponse
			page, err = c.log(ctx, &api.LogRequest{Path: api.Escape(p), Until: until, Limit: limit})
			for _, commit := range page.GetCommits() {
				if !yield(decodeCommit(commit), nil) {
					return
				}
			}
			if until = page.GetNext(); err == nil && until == 0 {
				return
			}
		}
		yield(Commit{}, failed("log", p, err))
	}
}

// Show returns the commit that a transaction made. The error is of the kind NotExist if it has made
// none, and Expired if that is older than the cluster keeps. Unlike [Client.Outcome], it aborts nothing.
func (c *Client) Show(ctx context.Context, id workspace.TxnID) (Commit, error) {
	return c.commitOf(ctx, &api.LogRequest{Txn: id.String()})
}

// Landed is like [Client.Show], but tells only the commit's timestamp, for [Client.At].
func (c *Client) Landed(ctx context.Context, id workspace.TxnID) (workspace.Timestamp, error) {
	commit, err := c.commitOf(ctx, &api.LogRequest{Txn: id.String(), AtOnly: true})
	return commit.At, err
}

func (c *Client) commitOf(ctx context.Context, req *api.LogRequest) (Commit, error) {
	resp, err := c.log(ctx, req)
	if err != nil {
		return Commit{}, failed("", workspace.Root, err)
	} else if len(resp.Commits) == 0 {
		return Commit{}, workspace.Errorf(workspace.NotExist, "transaction %s has no commit that you may see", req.Txn)
	}
	return decodeCommit(resp.Commits[0]), nil
}

func (c *Client) log(ctx context.Context, req *api.LogRequest) (resp *api.LogResponse, err error) {
	_, err = c.call(ctx, c.anyNode(), long, func(ctx context.Context, n *node) (err error) {
		resp, err = n.mews.Log(ctx, req)
		return err
	})
	return resp, err
}
