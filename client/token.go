package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// WithToken is for a secured cluster. The client then speaks TLS, and only to the cluster
// that issued the token. An empty token changes nothing.
func WithToken(token string) Option {
	return func(c *Client) {
		c.token = token
		_, c.grant, _ = api.ParseToken(token) // Dial reports one that is malformed
	}
}

// Identity is whom the token names. It is empty on an open cluster.
func (c *Client) Identity() string { return c.grant.GetIdentity() }

// Scope is the paths that the token says may be read, and those that may also be written.
// Both are empty for an admin, and on an open cluster.
func (c *Client) Scope() (read, write []string) {
	if c.grant.GetAdmin() {
		return nil, nil
	}
	return mapped(c.grant.GetRead(), api.Unescape), mapped(c.grant.GetWrite(), api.Unescape)
}

// mayStage fails if the token does not allow a change. The cluster has the last word, but only at
// the commit, where one such change would keep all the rest from landing. So none is ever staged.
func (c *Client) mayStage(changes ...*Change) error {
	if c.grant == nil || c.grant.Admin {
		return nil
	}
	for _, change := range changes {
		if !slices.ContainsFunc(c.grant.Write, func(text string) bool {
			prefix, _ := api.ParsePath(text) // the cluster has checked it
			return prefix.Contains(change.Path) || change.IsMissingParent() && change.Path.Contains(prefix)
		}) {
			return workspace.Errorf(workspace.Denied, "%s may not write %q; the token writes %.300v", c.grant.Identity, change.Path, c.grant.Write)
		}
	}
	return nil
}

// security is how a node is to be dialled.
func (n *node) security(text string) ([]grpc.DialOption, error) {
	if text == "" {
		return []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}, nil
	}
	token, _, err := api.ParseToken(text)
	return []grpc.DialOption{
		grpc.WithTransportCredentials(handshake{credentials.NewTLS(token.Pin.TLS()), &n.mismatch}),
		grpc.WithPerRPCCredentials(token.Bearer()),
	}, err
}

// A handshake remembers if a node is not one that the token is for, which gRPC would report as if the node were down.
type handshake struct {
	credentials.TransportCredentials
	mismatch *atomic.Pointer[workspace.Error]
}

func (h handshake) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := h.TransportCredentials.ClientHandshake(ctx, authority, raw)
	switch {
	case errors.Is(err, api.ErrOtherCluster):
		h.mismatch.Store(workspace.Errorf(workspace.Unauthenticated, "%s is not a node of the cluster that issued the token; correct the address or the token", authority))
	case errors.As(err, new(tls.RecordHeaderError)):
		h.mismatch.Store(workspace.Errorf(workspace.Unauthenticated, "%s does not speak TLS, so the token was not sent; for an open cluster, give no token", authority))
	default:
		h.mismatch.Store(nil)
	}
	return conn, info, err
}

// CreateToken returns a token that allows what grant says, for ttl.
func (c *Client) CreateToken(ctx context.Context, grant *api.Grant, ttl time.Duration) (token string, err error) {
	err = c.administer(ctx, "create token", quick, func(ctx context.Context, n *node) error {
		resp, err := n.admin.CreateToken(ctx, &api.CreateTokenRequest{Grant: grant, TtlS: uint64(max(ttl, 0).Seconds())})
		token = resp.GetToken()
		return err
	})
	return token, err
}

// RevokeToken ends a token, or if it is given an identity, all that have been made for that.
// It takes a few seconds, and then they are refused everywhere.
func (c *Client) RevokeToken(ctx context.Context, tokenOrIdentity string) error {
	req := &api.RevokeTokenRequest{Identity: tokenOrIdentity}
	if strings.HasPrefix(tokenOrIdentity, api.TokenPrefix) {
		req = &api.RevokeTokenRequest{Token: tokenOrIdentity}
	}
	return c.administer(ctx, "revoke token", pace{patience: 10 * time.Second}, func(ctx context.Context, n *node) error {
		_, err := n.admin.RevokeToken(ctx, req)
		return err
	})
}
