package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

// Log implements api.MewsServer.
func (g *Gateway) Log(ctx context.Context, r *api.LogRequest) (*api.LogResponse, error) {
	const usualLimit = 20
	p, until, err := g.locate(ctx, r.Path, max(r.Until, 1))
	if err != nil {
		return nil, err
	}
	now, err := g.Clock.Now(ctx)
	if err != nil {
		return nil, err
	}
	horizon := now.Add(-g.Router.Directory.Retention())
	response := new(api.LogResponse)
	if r.Until == 0 {
		until = now
	}
	if r.Txn != "" {
		response, err = g.commitOf(ctx, r, p, horizon)
	} else if until > horizon {
		response, err = g.newest(ctx, p, horizon, until, min(cmp.Or(r.Limit, usualLimit), pageCommits))
	}
	if err != nil || r.AtOnly {
		return response, err
	}
	var tooOld bool
	if response.Commits, tooOld, err = g.withMessages(ctx, response.Commits, false); tooOld && r.Txn != "" {
		return nil, workspace.Errorf(workspace.Expired, "transaction %s committed longer ago than the cluster keeps history", r.Txn)
	} else if tooOld {
		response.Next = 0
	}
	return response, err
}

// newest has each shard read its change index backwards, so a page costs the same however long
// the history is. A commit is whole only above where the first of the shards stopped.
func (g *Gateway) newest(ctx context.Context, p workspace.Path, horizon, until workspace.Timestamp, limit uint32) (*api.LogResponse, error) {
	parts, reaches, err := g.gather(ctx, p, &peerpb.Chronicle{After: uint64(horizon), Until: uint64(until), FromFloor: true, Newest: limit})
	if err != nil {
		return nil, err
	}
	next := slices.Max(reaches)
	parts = slices.DeleteFunc(parts, func(part *api.Commit) bool { return part.At <= next })
	slices.SortFunc(parts, func(a, b *api.Commit) int { return cmp.Compare(b.At, a.At) })
	commits, more := joined(parts, int(limit))
	if more {
		next = commits[len(commits)-1].At - 1
	} else if next <= uint64(horizon) || next >= uint64(until) {
		next = 0
	}
	return &api.LogResponse{Commits: commits, Next: next}, nil
}

// commitOf only reads the outcome record, so a transaction that is still open can go on to commit.
func (g *Gateway) commitOf(ctx context.Context, r *api.LogRequest, p workspace.Path, horizon workspace.Timestamp) (*api.LogResponse, error) {
	id, err := g.transaction(ctx, r.Txn)
	if err != nil {
		return nil, err
	}
	recalled, err := g.Router.Send(ctx, keys.Outcome(id).Only(), &peerpb.Request{Op: &peerpb.Request_Recall{Recall: &peerpb.Recall{Txns: [][]byte{id[:]}}}})
	if err != nil {
		return nil, err
	}
	record, retention := recalled.Outcomes[0], g.Router.Directory.Retention()
	at := record.GetDecision().GetAt()
	switch {
	case record.State == api.Outcome_ABORTED:
		return nil, workspace.Errorf(workspace.NotExist, "transaction %s aborted (%s), so it changed nothing; mews log lists the commits", id, record.Reason)
	case !record.Decided() && id.Birth() <= horizon:
		return nil, workspace.Errorf(workspace.NotExist, "no commit of transaction %s is known, and it began before the last %v, for which the cluster keeps history", id, retention)
	case !record.Decided():
		return nil, workspace.Errorf(workspace.NotExist, "transaction %s has not committed: it is still open, was given up, or never began; mews log lists the commits", id)
	case at <= uint64(horizon):
		when := workspace.Timestamp(at).Time().UTC().Format(time.RFC3339)
		return nil, workspace.Errorf(workspace.Expired, "transaction %s committed at %s, and the cluster keeps history for only %v", id, when, retention)
	}
	commit := &api.Commit{Txn: id.String(), At: at}
	if !r.AtOnly {
		found, _, err := g.chronicle(ctx, p, &peerpb.Chronicle{After: at - 1, Until: at})
		if err != nil {
			return nil, err
		} else if len(found.Commits) > 0 {
			commit = found.Commits[0]
		}
	}
	return &api.LogResponse{Commits: []*api.Commit{commit}}, nil
}
