package guard_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// Cluster time falls behind the wall clocks by however long the cluster was down, so it cannot overrule them all.
func TestATokenExpiresWhenEveryClockSaysSo(t *testing.T) {
	t.Parallel()
	var ahead [3]atomic.Int64
	r := newRig(t, nodetest.Options{Configure: func(i int, c *node.Config) {
		c.World.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead[i].Load())) }
	}})
	c, home := r.as(r.token(team)), t.TempDir()
	for i := range ahead {
		ahead[i].Store(int64(2 * time.Hour))
		must(c.Begin(t.Context()))(t)
		must(c.Begin(t.Context()))(t)
		must(c.Begin(t.Context()))(t)
		ahead[i].Store(0)
	}
	tx := must(c.BeginIn(t.Context(), home))(t)
	must(0, tx.WriteFile("apps/team/a", []byte("a"), 0o644))(t)
	for i := range ahead {
		ahead[i].Store(int64(2 * time.Hour))
	}
	_, err := tx.Commit("")
	wantKind(t, "Commit", err, workspace.Unauthenticated)
	must(0, tx.Close())(t)
	must(must(r.as(r.token(team)).Resume(t.Context(), home, tx.ID()))(t).Commit(""))(t)
}

func TestASlowClockRevivesNoToken(t *testing.T) {
	t.Parallel()
	var behind atomic.Int64
	r := newRig(t, nodetest.Options{Nodes: 1, Configure: func(_ int, c *node.Config) {
		c.World.Wall = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
	}})
	behind.Store(int64(24 * time.Hour))
	_, err := r.as(must(r.Authority.Issue(team, time.Now().Add(-2*time.Hour), time.Hour, 0))(t)).Begin(t.Context())
	wantKind(t, "Begin", err, workspace.Unauthenticated)
}

func TestANodeCutOffKeepsTheKeyFromATokenThatMayBeRevoked(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	join := &api.Grant{Identity: "stolen", Join: true}
	revoked := r.token(join)
	must(0, r.admin.RevokeToken(t.Context(), revoked))(t)
	r.Stop(1)
	r.Stop(2)
	r.Restart(0)
	enlist := func(token string, patience time.Duration) error {
		w := r.wire(0, token)
		ctx, cancel := context.WithTimeout(w.context(t), patience)
		defer cancel()
		_, err := api.NewAdminClient(w).Enlist(ctx, &api.EnlistRequest{})
		return err
	}
	must(0, enlist(r.Authority.ProveKey(), time.Minute))(t)
	if enlist(revoked, time.Second) == nil {
		t.Error("a revoked token was given the key")
	}
}

func TestANodeWithoutAMajorityIsNotTakenForAWrongAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	r.Stop(1)
	r.Stop(2)
	c := must(client.Dial(r.Addrs(), client.WithToken(r.Token), client.WithTimeout(8*time.Second)))(t)
	defer c.Close()
	_, err := c.Begin(t.Context())
	if wantKind(t, "Begin", err, workspace.Unavailable); strings.Contains(fmt.Sprint(err), "check the address") {
		t.Errorf("got %v", err)
	}
}

func TestATokenFromTheKeyIsToldWhyItsNameIsSpent(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	must(0, r.admin.RevokeToken(t.Context(), "team"))(t)
	_, err := r.as(must(r.Authority.Issue(team, time.Now(), time.Hour, 0))(t)).Begin(t.Context())
	if wantKind(t, "Begin", err, workspace.Unauthenticated); !strings.Contains(fmt.Sprint(err), "another name") {
		t.Errorf("got %v", err)
	}
}

func TestAnAdminCanRevokeItsOwnName(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	c := r.as(r.token(&api.Grant{Identity: "leaving", Admin: true}))
	must(0, c.RevokeToken(t.Context(), "leaving"))(t)
	_, err := c.Begin(t.Context())
	wantKind(t, "Begin", err, workspace.Unauthenticated)
}

// Each way to pad a token would take a place in the node's cache.
func TestAPaddedTokenIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	padded := strings.Repeat(" ", 5000) + r.Token
	_, err := r.wire(0, padded).call(t, method("Begin"), `{}`)
	wantKind(t, "Begin", err, workspace.Unauthenticated)
	if status := r.http("POST", "https", "/v1/begin", strings.Repeat("x", 100_000), `{}`); status != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("a huge header: status %d", status)
	}
	longest := &api.Grant{Identity: "long", Read: []string{strings.Repeat("a/", 1370)}}
	must(r.as(r.token(longest)).Begin(t.Context()))(t)
}

func TestAForbiddenChangeIsNotStaged(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	r.write("", map[string]string{"lib/b": "b"})
	must(0, r.as(r.token(team)).Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		for what, err := range map[string]error{
			"write": tx.WriteFile("lib/new", nil, 0o644), "append": tx.Append("lib/b", []byte("!")), "swap": tx.Swap("hidden", []byte("a"), nil),
			"remove": tx.Remove("lib/b"), "rename": tx.Rename("lib/b", "apps/team/b"), "mkdir": tx.Mkdir("apps"), "mkdir -p": tx.MkdirAll("lib/d"),
		} {
			wantKind(t, what, err, workspace.Denied)
		}
		return tx.WriteFile("apps/team/a", nil, 0o644)
	}))(t)
}
