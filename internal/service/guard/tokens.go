package guard

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

var errOpen = workspace.Errorf(workspace.Invalid, "this cluster is open, and has no use for tokens; docs/operations.md shows how to found a secured one")

// CreateToken implements api.AdminServer.
func (g *Guard) CreateToken(ctx context.Context, r *api.CreateTokenRequest) (*api.CreateTokenResponse, error) {
	if g.authority == nil {
		return nil, errOpen
	}
	now, err := g.clock.Now(ctx)
	if err != nil {
		return nil, err
	}
	news, err := g.revokedSince(ctx, g.revoked.Load().version)
	if err != nil {
		return nil, err
	}
	g.Learn(news)
	if r.Grant != nil {
		r.Grant.AfterRevocation = g.revoked.Load().identities[r.Grant.Identity].GetId()
	}
	token, err := g.authority.Issue(r.Grant, g.notBehind(now), time.Duration(min(r.TtlS, 1<<32))*time.Second, now)
	return &api.CreateTokenResponse{Token: token}, err
}

// notBehind is the time of day, unless cluster time is well ahead of this node's clock. Either may then be wrong. To take
// the later makes no token expire early on other nodes, and each token has an expiry in cluster time as well.
func (g *Guard) notBehind(now workspace.Timestamp) time.Time {
	if wall := g.wall(); now.Time().Sub(wall) < time.Minute {
		return wall
	}
	return now.Time()
}

// Every node holds all the revocations, so there is a limit to them. One by name stays for as long as any token can last,
// so those stop first. The last room is for whoever has the key, lest a leaked admin's token save itself by filling the list.
var mostByName, mostByToken, mostWithKey uint32 = 20_000, 40_000, 50_000

// RevokeToken implements api.AdminServer.
func (g *Guard) RevokeToken(ctx context.Context, r *api.RevokeTokenRequest) (*api.RevokeTokenResponse, error) {
	if g.authority == nil {
		return nil, errOpen
	}
	now, err := g.clock.Now(ctx)
	if err != nil {
		return nil, err
	}
	// A revocation is dropped only once cluster time, which never goes back, has ended all that it names.
	const slack = 24 * time.Hour // for clocks that disagree
	moot := func(onWall, inCluster time.Time) int64 {
		return max(onWall.Add(slack).Unix(), inCluster.Add(slack).Unix())
	}
	revocation := &statepb.Revocation{
		Identity: r.Identity, Issued: uint64(now), Id: randomID(), Moot: moot(g.wall().Add(LongestTTL), inClusterTime(now, LongestTTL)),
	}
	switch c, err := g.authority.verify(r.Token); {
	case r.Token == "" && identities().MatchString(r.Identity):
	case r.Token == "" || r.Identity != "":
		return nil, workspace.Errorf(workspace.Invalid, "give either a token, or the identity that tokens were made for")
	case err != nil:
		return nil, workspace.Errorf(workspace.Invalid, "%v", err)
	default:
		revocation = &statepb.Revocation{Token: c.grant.Id, Moot: moot(time.Unix(c.grant.Expires, 0), c.clusterExpiry())}
	}
	if err := g.revoke(ctx, &statepb.Revoke{Revocation: revocation, Now: min(now.Time().Unix(), g.wall().Unix())}); err != nil {
		return nil, err
	}
	// A caller who has revoked their own token has the call cancelled for it, and is still owed the answer.
	leases, cancel := context.WithTimeout(context.WithoutCancel(ctx), lease+lease/20)
	defer cancel()
	g.spread(leases)
	<-leases.Done()
	return &api.RevokeTokenResponse{}, nil
}

// revoke stores a revocation, if there is room for its kind.
func (g *Guard) revoke(ctx context.Context, r *statepb.Revoke) error {
	const withKey = "on a node's machine, give the command that node's --dir"
	var remedy string
	switch c := CallerOf(ctx); {
	case c != nil && c.grant.KeyInHand:
		r.Limit, remedy = mostWithKey, "restore a backup into a new cluster"
	case r.Revocation.Token != 0:
		r.Limit, remedy = mostByToken, withKey
	default:
		r.Limit, remedy = mostByName, "revoke the token itself, not its name; or "+withKey
	}
	_, err := g.router.Command(ctx, keys.System, &statepb.Command{Op: &statepb.Command_Revoke{Revoke: r}})
	if errors.Is(err, workspace.TooLarge) {
		return workspace.Errorf(workspace.TooLarge, "%v; %s", err, remedy)
	}
	return err
}

// Enlist implements api.AdminServer.
func (g *Guard) Enlist(context.Context, *api.EnlistRequest) (*api.EnlistResponse, error) {
	if g.authority == nil {
		return nil, errOpen
	}
	return &api.EnlistResponse{Authority: g.authority.PEM()}, nil
}
