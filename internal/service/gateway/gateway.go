// Package gateway is the public API. It trusts nothing that a client sends, and
// keeps nothing between calls, so any node can serve any call of any transaction.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/internal/service/notice"
	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/replica"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Gateway implements api.MewsServer.
type Gateway struct {
	Router      *router.Router
	Replicas    *replica.Server
	Guard       *guard.Guard
	Clock       *oracle.Clock
	Coordinator *commit.Coordinator
	Relay       *notice.Relay

	largePages largePages
}

// Begin implements api.MewsServer.
func (g *Gateway) Begin(ctx context.Context, _ *api.BeginRequest) (*api.BeginResponse, error) {
	now, err := g.Clock.Now(ctx)
	if err != nil {
		return nil, err
	}
	issued, settings := g.Guard.Attest(now), g.Router.Directory.Settings()
	issued.RetentionMs, issued.OutcomeRetentionMs = settings.GetRetentionMs(), settings.GetOutcomeRetentionMs()
	issued.Recoveries, issued.Confirmations = g.Router.Directory.Recoveries()
	return &api.BeginResponse{
		Txn: guard.CallerOf(ctx).NewTxnID(now).String(), Snapshot: uint64(now), Issued: issued,
		Cluster: g.cluster(),
	}, nil
}

func (g *Gateway) cluster() string {
	id, _ := g.Router.Directory.Self()
	return fmt.Sprintf("%016x", id)
}

// checkCluster refuses a request of another cluster's transaction. Its snapshot is
// a valid timestamp here too, so it would read, and be validated against, the wrong tree.
// To a read it has expired, since callers take an invalid read for an answer about its path.
func (g *Gateway) checkCluster(cluster string, kind workspace.ErrorKind) error {
	if cluster != "" && cluster != g.cluster() {
		return workspace.Errorf(kind, "the transaction began on cluster %.40q, and this is %q; send it to the cluster that began it, or retry it to carry its work here",
			cluster, g.cluster())
	}
	return nil
}

// checkOrigin takes what a request has passed on from Begin.
func (g *Gateway) checkOrigin(cluster string, issued *api.Issued) error {
	if err := g.checkCluster(cluster, workspace.Invalid); err != nil {
		return err
	}
	g.Guard.Believe(issued)
	return nil
}

// locate checks the path and the snapshot of a read.
func (g *Gateway) locate(ctx context.Context, path string, snapshot uint64) (workspace.Path, workspace.Timestamp, error) {
	p, err := api.ParsePath(path)
	if err == nil {
		err = g.Clock.Vouch(ctx, workspace.Timestamp(snapshot))
	}
	return p, workspace.Timestamp(snapshot), err
}

func (g *Gateway) lookUp(ctx context.Context, p workspace.Path, at workspace.Timestamp, detail router.Detail) (*api.ReadResponse, error) {
	if p == workspace.Root {
		return &api.ReadResponse{Entry: &api.Entry{Kind: api.Kind_DIR}}, nil
	}
	item, outdated, err := g.Router.Read(ctx, at, detail, p)
	return &api.ReadResponse{Entry: item.GetEntry(), Content: item.GetContent(), Outdated: outdated}, err
}

// Read implements api.MewsServer.
func (g *Gateway) Read(ctx context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	if err := g.checkCluster(r.Cluster, workspace.Expired); err != nil {
		return nil, err
	}
	p, at, err := g.locate(ctx, r.Path, r.Snapshot)
	if err != nil {
		return nil, err
	}
	detail := api.ListRequest_CONTENT
	if r.KindOnly {
		detail = api.ListRequest_NAMES
	} else if r.StatOnly {
		detail = api.ListRequest_ENTRIES
	}
	return g.lookUp(ctx, p, at, detail)
}

// List implements api.MewsServer. A page ends at a key and is read at the same
// snapshot as the last, so none skips or repeats an entry, however shards change.
func (g *Gateway) List(ctx context.Context, r *api.ListRequest) (*api.ListResponse, error) {
	const longestPage = 5000
	if err := g.checkCluster(r.Cluster, workspace.Expired); err != nil {
		return nil, err
	}
	p, at, err := g.locate(ctx, r.Path, r.Snapshot)
	if err != nil {
		return nil, err
	}
	if r.WrittenAfter != 0 && r.Detail != api.ListRequest_ENTRIES {
		return nil, workspace.Errorf(workspace.Invalid, "written_after needs the detail ENTRIES")
	}
	span := keys.Children(p)
	if r.Recursive {
		span = keys.Subtree(p)
	}
	if len(r.After) > 0 {
		if span, err = resume(span, r.After, p); err != nil {
			return nil, err
		}
	}
	scan := &peerpb.Scan{At: r.Snapshot, Detail: r.Detail, Limit: min(cmp.Or(r.Limit, longestPage), longestPage), WrittenAfter: r.WrittenAfter}
	response := new(api.ListResponse)
	for len(response.Items) == 0 && !span.Empty() {
		var page *peerpb.Response
		if page, span, err = g.Router.Scan(ctx, span, scan); err != nil {
			return nil, err
		}
		response.Items, response.Outdated = page.Items, response.Outdated || page.Outdated
	}
	if !span.Empty() {
		response.Next = []byte(span.Start)
	}
	if response.Kind = api.Kind_DIR; len(response.Items) == 0 && len(r.After) == 0 {
		own, err := g.lookUp(ctx, p, at, api.ListRequest_NAMES)
		if err != nil {
			return nil, err
		}
		response.Kind, response.Outdated = own.Entry.GetKind(), response.Outdated || own.Outdated
	}
	return response, nil
}

// PutChunk implements api.MewsServer.
func (g *Gateway) PutChunk(ctx context.Context, r *api.PutChunkRequest) (*api.PutChunkResponse, error) {
	if len(r.Data) == 0 {
		return nil, workspace.Errorf(workspace.Invalid, "a chunk cannot be empty")
	} else if len(r.Data) > workspace.MaxChunkBytes {
		return nil, workspace.Errorf(workspace.TooLarge, "a chunk of %d bytes is over the limit of %d", len(r.Data), workspace.MaxChunkBytes)
	}
	now, err := g.Clock.Lately(ctx)
	if err != nil {
		return nil, err
	}
	chunk, err := g.Router.PutChunk(ctx, r.Data, now)
	return &api.PutChunkResponse{Chunk: chunk, Hint: g.chunkHint(chunk.Hash)}, err
}

// KeepChunks implements api.MewsServer.
func (g *Gateway) KeepChunks(ctx context.Context, r *api.KeepChunksRequest) (*api.KeepChunksResponse, error) {
	if len(r.Hashes) > workspace.MaxFileChunks {
		return nil, workspace.Errorf(workspace.TooLarge, "%d hashes are over the limit of %d in one call", len(r.Hashes), workspace.MaxFileChunks)
	}
	for _, hash := range r.Hashes {
		if _, err := workspace.ParseHash(hash); err != nil {
			return nil, err
		}
	}
	now, err := g.Clock.Lately(ctx)
	if err != nil {
		return nil, err
	}
	sizes, err := g.Router.Touch(ctx, r.Hashes, now)
	if err != nil {
		return nil, err
	}
	response := new(api.KeepChunksResponse)
	for i, size := range sizes {
		if size == 0 {
			response.Missing = append(response.Missing, r.Hashes[i])
		}
	}
	return response, nil
}

// GetChunk implements api.MewsServer.
func (g *Gateway) GetChunk(ctx context.Context, r *api.GetChunkRequest) (*api.GetChunkResponse, error) {
	if _, err := workspace.ParseHash(r.Hash); err != nil {
		return nil, err
	}
	response, err := g.Router.FetchChunk(ctx, r)
	if response != nil {
		response.Hint = g.chunkHint(r.Hash)
	}
	return response, err
}

// Check implements api.MewsServer.
func (g *Gateway) Check(ctx context.Context, r *api.CheckRequest) (*api.CheckResponse, error) {
	if err := g.checkOrigin(r.Cluster, r.Issued); err != nil {
		return nil, err
	}
	if r.Snapshot == 0 || r.Until != 0 && r.Until < r.Snapshot {
		return nil, workspace.Errorf(workspace.Invalid, "give the snapshot that begin returned, and no until that is lower")
	}
	if err := g.Clock.Vouch(ctx, workspace.Timestamp(max(r.Snapshot, r.Until))); err != nil {
		return nil, err
	}
	t, err := commit.ParseCheck(ctx, r)
	if err != nil {
		return nil, err
	}
	response, err := g.Coordinator.Check(ctx, t, r)
	if err == nil && len(response.Conflicts) > 0 && r.Txn != "" && r.Until == 0 {
		err = g.checkNotCommitted(ctx, r.Txn)
	}
	if err != nil {
		return nil, err
	}
	response.Issued = g.Guard.Attest(workspace.Timestamp(response.At))
	return response, nil
}

// checkNotCommitted is asked after conflicts have been found, since they may be the transaction's own commit, or come after it.
func (g *Gateway) checkNotCommitted(ctx context.Context, txn string) error {
	peeked, err := g.PeekOutcome(ctx, &api.OutcomeRequest{Txn: txn})
	switch {
	case peeked.GetOutcome().GetState() == api.Outcome_COMMITTED:
		return workspace.Errorf(workspace.Invalid, "transaction %s has already committed, so there is nothing to check; ask for its outcome", txn)
	case errors.Is(err, workspace.Invalid), errors.Is(err, workspace.Forgotten): // there is no outcome to go by
		return nil
	}
	return err
}

// Listen implements api.MewsServer.
func (g *Gateway) Listen(stream api.Mews_ListenServer) error {
	c := guard.CallerOf(stream.Context())
	return g.Relay.Listen(stream, notice.Client{Identity: account.Of(stream.Context()), Trusted: c.MayAdminister() == nil, MayRead: c.MayRead})
}

// Hot implements api.MewsServer.
func (g *Gateway) Hot(ctx context.Context, r *api.HotRequest) (*api.HotResponse, error) {
	response, err := g.Router.Send(ctx, keys.Hub, &peerpb.Request{Op: &peerpb.Request_Hot{Hot: r}})
	return response.GetHot(), err
}

// Commit implements api.MewsServer.
func (g *Gateway) Commit(ctx context.Context, r *api.CommitRequest) (*api.CommitResponse, error) {
	if err := g.checkOrigin(r.Cluster, r.Issued); err != nil {
		return nil, err
	}
	if _, err := g.transaction(ctx, r.Txn); err != nil {
		return nil, err
	}
	if err := g.Clock.Vouch(ctx, workspace.Timestamp(r.Snapshot)); err != nil {
		return nil, err
	}
	t, err := commit.Parse(ctx, r, guard.CallerOf(ctx).Identity())
	if err != nil {
		return nil, err
	}
	outcome, page, err := g.Coordinator.Commit(ctx, t)
	if workspace.KindOf(err) == workspace.Overloaded { // to a client, that would mean that nothing had been done
		err = workspace.Errorf(workspace.Unavailable, "%v", err)
	}
	response := &api.CommitResponse{Outcome: api.FromOutcome(outcome), Conflicts: api.FromConflictsByPath(page.Conflicts)}
	if page.Next != "" {
		response.Next, response.Until = []byte(page.Next), uint64(page.Until)
	}
	return response, err
}

// Outcome implements api.MewsServer.
func (g *Gateway) Outcome(ctx context.Context, r *api.OutcomeRequest) (*api.OutcomeResponse, error) {
	if err := g.checkCluster(r.Cluster, workspace.Invalid); err != nil {
		return nil, err
	}
	id, err := g.transaction(ctx, r.Txn)
	if err != nil {
		return nil, err
	}
	outcome, err := g.Coordinator.Outcome(ctx, id)
	return &api.OutcomeResponse{Outcome: api.FromOutcome(outcome)}, err
}

// PeekOutcome implements api.MewsServer. An amendment that changes nothing still goes through the
// shard's log, so the answer is never a stale replica's, and an ID that is too old is still "forgotten".
func (g *Gateway) PeekOutcome(ctx context.Context, r *api.OutcomeRequest) (*api.OutcomeResponse, error) {
	if err := g.checkCluster(r.Cluster, workspace.Invalid); err != nil {
		return nil, err
	}
	id, err := g.transaction(ctx, r.Txn)
	if err != nil {
		return nil, err
	}
	record, err := g.Router.Amend(ctx, &statepb.Amend{Txn: id[:]})
	if err != nil {
		return nil, err
	} else if !record.Decided() {
		return &api.OutcomeResponse{Outcome: &api.Outcome{State: api.Outcome_UNDECIDED}}, nil
	}
	return &api.OutcomeResponse{Outcome: api.FromOutcome(record.Public())}, nil
}

// transaction checks an ID. One from the future would be remembered for too long.
func (g *Gateway) transaction(ctx context.Context, txn string) (workspace.TxnID, error) {
	id, err := workspace.ParseTxnID(txn)
	if err != nil {
		return id, err
	}
	if err = g.Clock.Vouch(ctx, id.Birth()); workspace.KindOf(err) == workspace.Invalid {
		err = workspace.Errorf(workspace.Invalid, "transaction %s did not begin on this cluster; use the ID that begin returned", id)
	}
	return id, err
}
