package guard_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// administer has the third node give out the key, and declare another lost, and returns how each went.
func (r *rig) administer(token string) (enlist, declareLost error) {
	w := r.wire(2, token)
	ctx, cancel := context.WithTimeout(w.context(r.t), 20*time.Second)
	defer cancel()
	if _, enlist = api.NewAdminClient(w).Enlist(ctx, &api.EnlistRequest{}); enlist == nil {
		return nil, nil
	}
	_, declareLost = api.NewAdminClient(w).DeclareLost(ctx, &api.DeclareLostRequest{Node: "n1"})
	return api.FromStatus(enlist), api.FromStatus(declareLost)
}

var founder = &api.Grant{Identity: "founder", Join: true, Admin: true}

func TestAnIdleNodeThatRestartsAloneKnowsWhatWasRevoked(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	token := must(r.Authority.Issue(founder, time.Now(), time.Hour, 0))(t)
	for range 5 { // a node that does not answer for seconds is not told
		must(0, r.Client(0).RevokeToken(t.Context(), token))(t)
		if _, err := os.Stat(filepath.Join(r.Config(2).Dir, "revoked")); err == nil {
			break
		}
	}
	r.Stop(0)
	r.Stop(1)
	r.Restart(2)
	enlist, declareLost := r.administer(token)
	wantKind(t, "Enlist", enlist, workspace.Unauthenticated)
	wantKind(t, "DeclareLost", declareLost, workspace.Unauthenticated)
}

func TestANodeThatMissedARevocationTrustsOnlyTheKey(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	token := must(r.Authority.Issue(founder, time.Now().Add(-time.Hour), 24*time.Hour, 0))(t)
	r.Stop(2)
	must(0, r.Client(0).RevokeToken(t.Context(), token))(t)
	r.Stop(0)
	r.Stop(1)
	r.Restart(2)
	enlist, declareLost := r.administer(token)
	wantKind(t, "Enlist", enlist, workspace.Unavailable)
	wantKind(t, "DeclareLost", declareLost, workspace.Unavailable)
	enlist, _ = r.administer(r.Authority.ProveKey())
	must(0, enlist)(t)
}

func TestANodeThatWasDownFetchesWhatWasRevokedWithoutBeingAsked(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	r.Stop(2)
	must(0, r.Client(0).RevokeToken(t.Context(), "gone"))(t)
	r.Restart(2)
	for end := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if saved, _ := os.ReadFile(filepath.Join(r.Config(2).Dir, "revoked")); strings.Contains(string(saved), "gone") {
			break
		} else if time.Now().After(end) {
			t.Fatal("it has not saved the revocation")
		}
	}
}

// withWrongClocks founds a cluster with each node's clock off by its skew.
func withWrongClocks(t *testing.T, skews *[3]atomic.Int64) *rig {
	return newRig(t, nodetest.Options{Configure: func(i int, c *node.Config) {
		c.World.Wall = func() time.Time { return time.Now().Add(time.Duration(skews[i].Load())) }
	}})
}

func TestAClockThatIsYearsBehindNeitherUndoesARevocationNorEndsAToken(t *testing.T) {
	t.Parallel()
	var skews [3]atomic.Int64
	r := withWrongClocks(t, &skews)
	revoked := r.token(team)
	skews[0].Store(int64(-5 * 365 * 24 * time.Hour))
	must(0, r.Client(0).RevokeToken(t.Context(), team.Identity))(t)
	made := must(r.Client(0).CreateToken(t.Context(), &api.Grant{Identity: "new"}, time.Hour))(t)
	must(0, r.Client(1).RevokeToken(t.Context(), "another"))(t)
	_, err := r.wire(1, revoked).call(t, method("Begin"), `{}`)
	wantKind(t, "the revoked token", err, workspace.Unauthenticated)
	must(r.wire(1, made).call(t, method("Begin"), `{}`))(t)
}

func TestTokensLastAsAskedThoughTheClusterWasFoundedInTheFuture(t *testing.T) {
	t.Parallel()
	var skews [3]atomic.Int64
	for i := range skews {
		skews[i].Store(int64(5 * time.Hour))
	}
	r := withWrongClocks(t, &skews)
	for i := range skews {
		skews[i].Store(0)
	}
	brief := r.wire(0, must(r.admin.CreateToken(t.Context(), team, time.Second))(t))
	must(r.as(r.token(team)).Begin(t.Context()))(t)
	must(r.as(must(r.Authority.Issue(team, time.Now(), time.Hour, 0))(t)).Begin(t.Context()))(t)
	for end := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if _, err := brief.call(t, method("Begin"), `{}`); workspace.KindOf(err) == workspace.Unauthenticated {
			break
		} else if time.Now().After(end) {
			t.Fatalf("a token for a second got %v after a minute", err)
		}
	}
}

func TestANodeThatMissedARevocationRefusesEvenATokenJustMade(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	token := must(r.Authority.Issue(founder, time.Now(), time.Hour, 0))(t)
	r.Stop(2)
	must(0, r.Client(0).RevokeToken(t.Context(), token))(t)
	r.Stop(0)
	r.Stop(1)
	r.Restart(2)
	enlist, declareLost := r.administer(token)
	wantKind(t, "Enlist", enlist, workspace.Unavailable)
	wantKind(t, "DeclareLost", declareLost, workspace.Unavailable)
}

func TestANodeInNoClusterTrustsOnlyTheTokenOfItsOwnFounding(t *testing.T) {
	t.Parallel()
	var dir string
	r := newRig(t, nodetest.Options{Nodes: 1, Configure: func(i int, c *node.Config) {
		if i == 1 { // it has the key, but has reached no member
			c.Join, dir = nil, c.Dir
		}
	}})
	revoked := must(r.Authority.Issue(founder, time.Now(), time.Hour, 0))(t)
	must(0, r.admin.RevokeToken(t.Context(), revoked))(t)
	blank := r.Grow()
	enlist := func(token string) error {
		w := r.wire(blank, token)
		_, err := api.NewAdminClient(w).Enlist(w.context(t), &api.EnlistRequest{})
		return api.FromStatus(err)
	}
	wantKind(t, "Enlist", enlist(revoked), workspace.Unavailable)

	first := must(node.BeginFounding(dir, r.Authority, time.Hour))(t)
	second := must(node.BeginFounding(dir, r.Authority, time.Hour))(t)
	must(0, errors.Join(enlist(first), enlist(second)))(t)
	wantKind(t, "Enlist during a founding", enlist(revoked), workspace.Unavailable)
	must(0, node.EndFounding(vfs.Default, dir))(t)
	wantKind(t, "Enlist after it", enlist(first), workspace.Unavailable)

	w := r.wire(blank, revoked)
	_, err := api.NewAdminClient(w).Init(w.context(t), &api.InitRequest{Addrs: r.Addrs()[blank:], Settings: &api.Settings{Single: true}})
	wantKind(t, "Init", api.FromStatus(err), workspace.Denied)
}

func TestNoTokenThatIsHandedOutStandsForTheKey(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	token := r.token(&api.Grant{Identity: "key-holder", Admin: true, KeyInHand: true})
	must(0, r.admin.RevokeToken(t.Context(), "key-holder"))(t)
	_, err := r.as(token).Status(t.Context())
	wantKind(t, "the token", err, workspace.Unauthenticated)
	must(r.as(r.Authority.ProveKey()).Status(t.Context()))(t)
}

// A cluster that is put back to an old copy goes back in time, and its tokens do not.
func TestRevokingANameEndsTokensFromATimeThatWasGivenUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	works := func(what, token string, want workspace.ErrorKind) {
		t.Helper()
		for i := range r.Addrs() {
			_, err := r.wire(i, token).call(t, method("Begin"), `{}`)
			wantKind(t, what, err, want)
		}
	}
	later := must(r.admin.Begin(t.Context()))(t).Snapshot().Add(time.Hour)
	for range 2 { // the second time, it was made after an earlier revocation
		_, honest, _ := api.ParseToken(r.token(team))
		token := must(r.Authority.Issue(honest, time.Now(), time.Hour, later))(t)
		works("before", token, "")
		must(0, r.admin.RevokeToken(t.Context(), team.Identity))(t)
		works("after", token, workspace.Unauthenticated)
		works("a new token", r.token(team), "")
	}
}

func TestALeakedTokenCanBeRevokedWhenTooMuchHasBeen(t *testing.T) {
	guard.ShrinkRevocationLimits(t, 10_000)
	r := newRig(t, nodetest.Options{Nodes: 1})
	revoke := func(what ...string) {
		t.Helper()
		var all errgroup.Group
		for _, it := range what {
			all.Go(func() error { return r.admin.RevokeToken(t.Context(), it) })
		}
		must(0, all.Wait())(t)
	}
	refused := func(what, remedy string) {
		t.Helper()
		if err := r.admin.RevokeToken(t.Context(), what); !errors.Is(err, workspace.TooLarge) || !strings.Contains(err.Error(), remedy) {
			t.Fatalf("got %v, want a refusal that says %q", err, remedy)
		}
	}
	first, second := r.token(&api.Grant{Identity: "first", Admin: true}), r.token(&api.Grant{Identity: "second", Admin: true})
	revoke("a", "b")
	refused("first", "revoke the token itself")
	revoke(first, r.token(team))
	refused(second, "--dir")
	must(0, r.as(r.Authority.ProveKey()).RevokeToken(t.Context(), "second"))(t)
	for _, token := range []string{first, second} {
		_, err := r.as(token).Status(t.Context())
		wantKind(t, "the leaked token", err, workspace.Unauthenticated)
	}
}

// TestANodeThatHasMissedARevocationAsksBeforeItRefuses has a token that was made after a later one than the node knows of.
func TestANodeThatHasMissedARevocationAsksBeforeItRefuses(t *testing.T) {
	t.Parallel()
	authority := must(guard.NewAuthority())(t)
	g := guard.New(t.Context(), authority, nil, nil, time.Now)
	g.Restore(&statepb.Revocations{List: []*statepb.Revocation{{Identity: "agent", Issued: 10, Id: 1}}}, nil)
	for issued, want := range map[workspace.Timestamp]workspace.ErrorKind{5: workspace.Unauthenticated, 30: ""} {
		token := must(authority.Issue(&api.Grant{Identity: "agent", Read: []string{"a"}, AfterRevocation: 2}, time.Now(), time.Hour, issued))(t)
		_, err := g.Identify(t.Context(), "Bearer "+token)
		wantKind(t, "at the door", err, want)
	}
}

// The first node has lost its disk, and needs the key. The second has been rebooted, and waits to hear from the first.
func TestAnEmptiedNodeJoinsBesideOneThatWasRebooted(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	token := r.token(&api.Grant{Identity: "joiner", Join: true})
	for i := range 3 {
		r.Stop(i)
	}
	r.Config(1).World.Memory = vfs.NewMem()
	r.Restart(1)
	r.Restart(2)
	w := r.wire(2, token)
	_, err := api.NewAdminClient(w).Enlist(w.context(t), &api.EnlistRequest{})
	knownbug.Expect(t, "a-secured-cluster-waits-for-an-emptied-node-that-cannot-join", err, "majority")
}
