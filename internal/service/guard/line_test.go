package guard_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/internal/service/mesh"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func hello(token string) *api.Hello {
	return &api.Hello{Version: api.ClientProtocol.Version, Authorization: "Bearer " + token}
}

func (r *rig) line(token string) *nodetest.Line {
	l := must(r.Line(0, hello(token), r.Authority.Pin().TLS()))(r.t)
	r.t.Cleanup(func() { _ = l.Close() })
	return l
}

func (r *rig) begin() *api.BeginResponse {
	return must(r.wire(0, r.Token).call(r.t, method("Begin"), `{}`))(r.t).(*api.BeginResponse)
}

// warm returns once the answer is at hand, where no call's checks stand before it. Only a call's has a hint.
func warm(t *testing.T, l *nodetest.Line, q *api.Question) {
	for range 1000 {
		if must(l.Ask(q))(t).Hint == nil {
			return
		}
	}
	t.Fatalf("%v is never at hand", q)
}

func TestALineTakesAGoodTokenOverTLS(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	secure, stranger := r.Authority.Pin().TLS(), must(guard.NewAuthority())(t)
	for what, try := range map[string]struct {
		hello  *api.Hello
		config *tls.Config
	}{
		"in the clear":      {hello(r.Token), nil},
		"no token":          {&api.Hello{Version: api.ClientProtocol.Version}, secure},
		"another cluster's": {hello(must(stranger.Issue(team, time.Now(), time.Hour, 0))(t)), secure},
		"expired":           {hello(must(r.Authority.Issue(team, time.Now().Add(-2*time.Hour), time.Hour, 0))(t)), secure},
		"another version":   {&api.Hello{Version: "0", Authorization: "Bearer " + r.Token}, secure},
	} {
		if _, err := r.Line(0, try.hello, try.config); err == nil {
			t.Errorf("%s: a line was opened", what)
		}
	}
	r.line(r.Token)
}

func TestOnlyANodeGetsAWire(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	asPeer := func(a *guard.Authority) *tls.Config {
		config := r.Authority.Pin().TLS()
		config.ServerName = "peer.mews.invalid"
		config.Certificates = []tls.Certificate{*must(a.Certify(r.Addrs()[0], time.Now()))(t)}
		return config
	}
	hello := &replpb.Hello{Cluster: must(strconv.ParseUint(r.begin().Cluster, 16, 64))(t), From: 9, To: 1, Version: api.PeerProtocol.Version}
	for who, config := range map[string]*tls.Config{
		"anyone in the clear": nil, "a client": r.Authority.Pin().TLS(), "another cluster's node": asPeer(must(guard.NewAuthority())(t)), "a node": asPeer(r.Authority),
	} {
		for what, opening := range map[string][]byte{
			"a wire":    api.AppendFrame([]byte(replication.WireOpening), hello),
			"a tunnel":  []byte(mesh.Opening + " tunnel " + r.Addrs()[0] + "\n"),
			"a standby": []byte(mesh.Opening + " standby " + r.Addrs()[0] + "\n"),
		} {
			conn := must(net.Dial("tcp", r.Addrs()[0]))(t)
			if config != nil {
				conn = tls.Client(conn, config)
			}
			_, _ = conn.Write(opening)
			if _, err := conn.Read(make([]byte, 1)); (err == nil) != (who == "a node") {
				t.Errorf("%s asked for %s, and was answered: %v", who, what, err == nil)
			}
			_ = conn.Close()
		}
	}
}

func TestALineShowsNoMoreThanACall(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	r.write("", map[string]string{
		"apps/team/a": "ours", "apps/team/big": string(make([]byte, 3<<20)), "apps/team2/a": "theirs", "file": "hidden", "lib/a": "shared",
	})
	admin, at := r.line(r.Token), r.begin().Snapshot
	for _, grant := range []*api.Grant{team, {Identity: "joiner", Join: true}} {
		token := r.token(grant)
		l, calls := r.line(token), r.wire(0, token)
		for _, path := range []string{".", "apps", "apps/team", "apps/team/a", "apps/team/big", "apps/team/../team2/a", "apps/team2/a", "file", "lib/a", "none"} {
			for want := range api.Question_Want(len(api.Question_Want_name)) {
				q := &api.Question{Snapshot: at, Path: path, Want: want}
				_, _ = admin.Ask(q) // so that it is at hand, if it can be
				got, refused := l.Ask(q)
				if gotten, called := heard(t, q, got, refused), calls.ask(t, q); gotten != called {
					t.Errorf("%s, %v: the line says %.200s, and a call %.200s", grant.Identity, q, gotten, called)
				}
			}
		}
	}
}

func heard(t *testing.T, q *api.Question, answer *api.Answer, err error) string {
	if err != nil {
		return err.Error()
	} else if q.Want == api.Question_NAMES {
		page := new(api.ListResponse)
		must(0, proto.Unmarshal(answer.Response, page))(t)
		return page.String()
	}
	read := new(api.ReadResponse)
	if must(0, proto.Unmarshal(answer.Response, read))(t); answer.Packed != nil {
		read.Content = must(api.UnpackContent(answer.Packed))(t)
	}
	return read.String()
}

func (w wire) ask(t *testing.T, q *api.Question) string {
	var response fmt.Stringer
	var err error
	switch request := q.Request().(type) {
	case *api.ListRequest:
		response, err = api.NewMewsClient(w).List(w.context(t), request)
	case *api.ReadRequest:
		response, err = api.NewMewsClient(w).Read(w.context(t), request)
	}
	if err != nil {
		return api.FromStatus(err).Error()
	}
	return response.String()
}

func TestALineEndsWithItsToken(t *testing.T) {
	t.Parallel()
	var ahead atomic.Int64
	r := newRig(t, nodetest.Options{Nodes: 1, Configure: func(_ int, c *node.Config) {
		c.World.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	}})
	r.write("", map[string]string{"lib/a": "text"})
	token, q := r.token(team), &api.Question{Snapshot: r.begin().Snapshot, Path: "lib/a"}
	l := r.line(token)
	warm(t, l, q)

	ahead.Store(int64(2 * time.Hour))
	_, err := l.Ask(q)
	wantKind(t, "expired", err, workspace.Unauthenticated)
	ahead.Store(0)

	warm(t, l, q)
	must(0, r.admin.RevokeToken(t.Context(), token))(t)
	_, err = l.Ask(q)
	wantKind(t, "revoked", err, workspace.Unauthenticated)
}

// A node that believed one would take itself to be complete up to a time at which commits can still land.
func TestAForgedProofVouchesForNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	l, began := r.line(r.Token), r.begin()
	future := uint64(workspace.Timestamp(began.Snapshot).Add(time.Hour))
	for _, proof := range [][]byte{nil, began.Issued.Proof} {
		_, err := l.Ask(&api.Question{Snapshot: future, Path: "a", Issued: &api.Issued{Snapshot: future, Proof: proof}})
		wantKind(t, "the future", err, workspace.Invalid)
	}
	_, err := r.wire(0, r.Token).call(t, method("Check"), fmt.Sprintf(`{"snapshot": %d, "until": %d}`, began.Snapshot, future))
	wantKind(t, "asking for a proof", err, workspace.Invalid)
}
