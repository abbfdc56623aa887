package guard_test

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func route(name string) string {
	return "/v1/" + strings.ToLower(regexp.MustCompile(`(.)([A-Z])`).ReplaceAllString(name, "$1-$2"))
}

func TestEveryMethodRefusesEveryBadToken(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	admin := func(name string) *api.Grant { return &api.Grant{Identity: name, Admin: true, Join: true} }
	revoked, ofRevokedName := r.token(admin("a")), r.token(admin("b"))
	must(0, r.admin.RevokeToken(t.Context(), revoked))(t)
	must(0, r.admin.RevokeToken(t.Context(), "b"))(t)
	forged, grant, _ := api.ParseToken(r.token(&api.Grant{Identity: "c"}))
	grant.Admin = true
	forged.Claims = statepb.Encode(grant)

	public := methods("mews.v1.")
	if len(public) < 24 {
		t.Fatalf("found only %d methods", len(public))
	}
	for name, w := range map[string]wire{
		"none":             r.wire(0, ""),
		"none, no TLS":     r.dial(0, "", nil),
		"good, but no TLS": r.dial(0, r.Token, nil),
		"nonsense":         r.wire(0, "mews1_AAAA"),
		"forged":           r.wire(0, forged.String()),
		"expired":          r.wire(0, must(r.Authority.Issue(admin("d"), time.Now().Add(-time.Hour), 59*time.Minute, 0))(t)),
		"another cluster":  r.wire(0, must(must(guard.NewAuthority())(t).Issue(admin("e"), time.Now(), time.Hour, 0))(t)),
		"revoked":          r.wire(1, revoked),
		"revoked by name":  r.wire(2, ofRevokedName),
	} {
		scheme := "https"
		if strings.HasSuffix(name, "no TLS") {
			scheme = "http"
		}
		for _, m := range public {
			_, err := w.call(t, m, `{}`)
			wantKind(t, fmt.Sprintf("%s with token: %s", m.Name(), name), err, workspace.Unauthenticated)
			if path := route(string(m.Name())); m.Name() != "Enlist" && !m.IsStreamingClient() {
				if status := r.http("POST", scheme, path, w.token, `{}`); status != http.StatusUnauthorized {
					t.Errorf("%s with token: %s: status %d", path, name, status)
				}
			}
		}
		for _, path := range []string{"/metrics", "/debug/pprof/", "/debug/pprof/profile"} {
			if status := r.http("GET", scheme, path, w.token, ""); status != http.StatusUnauthorized {
				t.Errorf("%s with token: %s: status %d", path, name, status)
			}
		}
	}
	// Revoking one token leaves the identity's others, and revoking a name leaves its later ones.
	for _, name := range []string{"a", "b"} {
		must(r.as(r.token(admin(name))).Status(t.Context()))(t)
	}
}

func TestEveryMethodRefusesANarrowerToken(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	big := strings.Repeat("x", 100_000)
	r.write("", map[string]string{"theirs/big": big, "mine/a": "a"})
	theirs, hash := must(r.admin.Begin(t.Context()))(t), workspace.HashOf([]byte(big))
	token := r.token(&api.Grant{Identity: "narrow", Read: []string{"mine"}})
	mine := must(r.as(token).Begin(t.Context()))(t)
	fill := strings.NewReplacer("AT", fmt.Sprint(mine.Snapshot()), "MINE", mine.ID().String(), "THEIRS", theirs.ID().String(),
		"HASH", base64.StdEncoding.EncodeToString(hash[:])).Replace

	// These name no path, and tell of none that is hidden: see TestNothingHiddenLeaks.
	harmless := []string{"Begin", "Hot", "KeepChunks"}
	beyond := map[string]string{
		"Read": `{"snapshot": AT, "path": "theirs/big"}`, "List": `{"snapshot": AT}`, "Search": `{"snapshot": AT, "query": {"pattern": "x"}}`,
		"PutChunk": `{"data": "eA=="}`, "GetChunk": `{"hash": "HASH"}`, "Watch": `{"path": "theirs"}`, "Log": `{"path": "theirs"}`,
		"Check":   `{"snapshot": AT, "reads": [{"path": "theirs/big"}]}`,
		"Commit":  `{"snapshot": AT, "txn": "MINE", "changes": [{"path": "mine/a", "remove": {}}]}`,
		"Outcome": `{"txn": "THEIRS"}`, "PeekOutcome": `{"txn": "THEIRS"}`,
		"Listen": `{"interests": [{"txn": "MINE", "reads": [{"path": "theirs/big"}]}]}`,
	}
	w := r.wire(0, token)
	for _, m := range methods("mews.v1.") {
		name := string(m.Name())
		request, known := beyond[name]
		switch {
		case slices.Contains(harmless, name):
			continue
		case m.Parent().Name() == "Admin":
			request = `{}`
		case !known:
			t.Errorf("write down a request to %s that a narrow token must not get through", name)
		}
		_, err := w.call(t, m, fill(request))
		wantKind(t, name, err, workspace.Denied)
		if name != "Enlist" && !m.IsStreamingClient() {
			if status := r.http("POST", "https", route(name), token, fill(request)); status != http.StatusForbidden {
				t.Errorf("%s: status %d", route(name), status)
			}
		}
	}
	_, err := r.wire(0, r.Token).call(t, methods("mews.v1.Admin.Enlist")[0], `{}`)
	wantKind(t, "Enlist by an admin", err, workspace.Denied)
	for path, want := range map[string]int{"/metrics": 200, "/debug/pprof/": 403} {
		if status := r.http("GET", "https", path, token, ""); status != want {
			t.Errorf("%s: status %d, want %d", path, status, want)
		}
	}
	if status := r.http("POST", "https", "/v1/read", token, fill(`{"snapshot": AT, "path": "mine/a"}`)); status != 200 {
		t.Errorf("a read that is allowed: status %d", status)
	}
}

func TestAClientCannotCallWhatIsForNodes(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	asPeer := func(a *guard.Authority) *tls.Config {
		config := r.Authority.Pin().TLS()
		if config.ServerName = "peer.mews.invalid"; a != nil {
			own := must(a.Certify("127.0.0.1:1", time.Now()))(t)
			own.Certificate[1] = must(r.Authority.Certify("127.0.0.1:1", time.Now()))(t).Certificate[1] // which is no secret
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return own, nil }
		}
		return config
	}
	internal := slices.DeleteFunc(methods("mews."), func(m protoreflect.MethodDescriptor) bool { return m.ParentFile().Package() == "mews.v1" })
	if len(internal) < 7 {
		t.Fatalf("found only %d methods", len(internal))
	}
	for _, m := range internal {
		_, err := r.wire(0, r.Token).call(t, m, `{}`)
		wantKind(t, string(m.Name())+" by an admin", err, workspace.Denied)
		_, err = r.dial(0, "", nil).call(t, m, `{}`)
		wantKind(t, string(m.Name())+" without TLS", err, workspace.Denied)
	}
	// Reserve has an answer of its own for whoever gets through.
	reserve := methods("mews.peer.Members.Reserve")[0]
	for a, want := range map[*guard.Authority]workspace.ErrorKind{
		nil: workspace.Unavailable, must(guard.NewAuthority())(t): workspace.Unavailable, r.Authority: workspace.Exist,
	} {
		_, err := r.dial(0, "", asPeer(a)).call(t, reserve, `{}`)
		wantKind(t, "Reserve", err, want)
	}
}

func TestATokenGoesOnlyToItsCluster(t *testing.T) {
	t.Parallel()
	token := must(must(guard.NewAuthority())(t).Issue(&api.Grant{Identity: "a"}, time.Now(), time.Hour, 0))(t)
	for secure, want := range map[bool]string{true: "not a node of the cluster", false: "does not speak TLS"} {
		other := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: secure})
		c := must(client.Dial(other.Addrs(), client.WithToken(token)))(t)
		_, err := c.Begin(t.Context())
		if wantKind(t, "Begin", err, workspace.Unauthenticated); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		_ = c.Close()
	}
}

func TestARevocationHoldsOnANodeThatMissedIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	r.write("", map[string]string{"a": "old"})
	token := r.token(&api.Grant{Identity: "gone", Write: []string{"."}})
	w := r.wire(0, token)
	listening := must(api.NewMewsClient(w).Listen(w.context(t)))(t)
	go func() {
		for beat := time.Tick(api.ListenBeat / 4); listening.Send(&api.ListenRequest{}) == nil; {
			<-beat
		}
	}()
	old := must(r.wire(2, token).call(t, method("Begin"), `{}`))(t).(*api.BeginResponse)
	read := fmt.Sprintf(`{"snapshot": %d, "path": "a"}`, old.Snapshot)
	r.Stop(2)
	must(0, r.admin.RevokeToken(t.Context(), token))(t)

	var err error
	for err == nil {
		_, err = listening.Recv()
	}
	wantKind(t, "a stream that was open", api.FromStatus(err), workspace.Unauthenticated)
	r.Restart(2)
	for err = workspace.Unavailable; workspace.KindOf(err) == workspace.Unavailable; {
		_, err = r.wire(2, token).call(t, method("Read"), read)
	}
	wantKind(t, "a read from the node that was down", err, workspace.Unauthenticated)
}

func TestANodeCutOffServesOnlyWhatItCouldAlready(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 5})
	r.write("", map[string]string{"a": "old"})
	// Two nodes are left: too few for the system shard, but a majority of the tree's.
	// One alone might be behind, since any replica may have answered its first read.
	status := must(r.admin.Status(t.Context()))(t)
	tree := status.Shards[slices.IndexFunc(status.Shards, func(s *api.ShardStatus) bool { return strings.HasPrefix(s.Start, "tree") })]
	var left, cut []int
	for i := range 5 {
		if slices.Contains(tree.Replicas[:2], r.Config(i).Name) {
			left = append(left, i)
		} else {
			cut = append(cut, i)
		}
	}
	mustServeWhenCutOff(r, left[0], cut, func(context.Context, *api.BeginResponse) {})
}

func TestANodeLeftAloneServesWhatItsOwnReplicaCould(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	r.write("", map[string]string{"a": "old"})
	asPeer := r.Authority.Pin().TLS()
	asPeer.ServerName = "peer.mews.invalid"
	asPeer.Certificates = []tls.Certificate{*must(r.Authority.Certify(r.Addrs()[1], time.Now()))(t)}
	shards, key := peerpb.NewShardsClient(r.dial(0, "", asPeer)), keys.Entry(must(workspace.ParsePath("a"))(t))
	mustServeWhenCutOff(r, 0, []int{1, 2}, func(ctx context.Context, began *api.BeginResponse) {
		// Any replica may answer a client, but only the node's own answers this.
		get := &peerpb.Request{
			Cluster: must(strconv.ParseUint(began.Cluster, 16, 64))(t), Span: statepb.FromSpan(key.Only()),
			Op: &peerpb.Request_Get{Get: &peerpb.Get{At: began.Snapshot, Keys: [][]byte{[]byte(key)}, Detail: api.ListRequest_CONTENT}},
		}
		for must(shards.Call(ctx, get))(t).Redirect != nil { //nolint:revive // each try is a call
		}
	})
}

// mustServeWhenCutOff takes a snapshot through a node, hands it to prepare, and stops the nodes in cut.
// Once the node can no longer check tokens, it must serve that snapshot and its status, but no later snapshot.
func mustServeWhenCutOff(r *rig, node int, cut []int, prepare func(context.Context, *api.BeginResponse)) {
	t, w := r.t, r.wire(node, r.token(&api.Grant{Identity: "reader", Read: []string{"."}}))
	// The guard refuses by waiting, so without a deadline a wrong refusal would be a hang.
	ctx, cancel := context.WithTimeout(w.context(t), time.Minute)
	defer cancel()
	mews := api.NewMewsClient(w)
	began := must(mews.Begin(ctx, &api.BeginRequest{}))(t)
	read := &api.ReadRequest{Snapshot: began.Snapshot, Path: "a"}
	must(mews.Read(ctx, read))(t)
	prepare(ctx, began)
	for _, i := range cut {
		r.Stop(i)
	}
	// A malformed request is refused as such while the token is known to be good, and after that it waits.
	for err := error(workspace.Invalid); workspace.KindOf(err) == workspace.Invalid; {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		_, err = mews.Check(brief, &api.CheckRequest{})
		err = api.FromStatus(err)
		cancel()
	}
	must(mews.Read(ctx, read))(t)
	brief, cancel := context.WithTimeout(w.context(t), time.Second)
	defer cancel()
	_, err := mews.Read(brief, &api.ReadRequest{Snapshot: uint64(workspace.Timestamp(began.Snapshot).Add(time.Hour)), Path: ".."})
	if workspace.KindOf(api.FromStatus(err)) == workspace.Invalid {
		t.Error("a read of a later snapshot was let through")
	}
	ctx, cancel = context.WithTimeout(t.Context(), time.Minute) // without the reader's token
	defer cancel()
	must(r.Client(node).Status(ctx))(t)
}
