package guard_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// An agent speaks the protocol itself, and may write everything.
type agent struct {
	t *testing.T
	wire
	api.MewsClient
	token string
}

func (r *rig) agent(node int, identity string) agent {
	token := r.token(&api.Grant{Identity: identity, Write: []string{"."}})
	w := r.wire(node, token)
	return agent{r.t, w, api.NewMewsClient(w), token}
}

func (a agent) begin() *api.BeginResponse {
	return must(a.Begin(a.context(a.t), new(api.BeginRequest)))(a.t)
}

// reserve keeps its stream alive until the test ends.
func (a agent) reserve(in *api.Interest, path string) {
	stream := must(a.Listen(a.context(a.t)))(a.t)
	in.Snapshot, in.Reads = a.begin().Snapshot, []*api.Observation{{Path: path}}
	must(0, stream.Send(&api.ListenRequest{Interests: []*api.Interest{in}}))(a.t)
	go func() {
		for beat := time.Tick(api.ListenBeat / 4); stream.Send(&api.ListenRequest{}) == nil; {
			<-beat
		}
	}()
}

func put(path string) []*api.Change {
	return []*api.Change{{Path: path, Op: &api.Change_Put_{Put: new(api.Change_Put)}}}
}

func (a agent) waits(tx *api.BeginResponse, path string) bool {
	request := &api.CheckRequest{Txn: tx.Txn, Snapshot: tx.Snapshot, Age: tx.Snapshot, Changes: put(path)}
	return must(a.Check(a.context(a.t), request))(a.t).Reserved
}

func waitForTheHub(_ int, c *node.Config) { c.World.HubPatience = time.Minute }

// awaitHolders returns once status lists that many, each with a path. It asks seldom, because a busy hub is moved, and then knows nothing at first.
func (r *rig) awaitHolders(n int) []*api.Holder {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if holders := must(r.admin.Status(r.t.Context()))(r.t).Holders; len(holders) == n && (n == 0 || holders[n-1].Paths > 0) {
			return holders
		}
	}
	r.t.Fatalf("status never listed %d holders", n)
	return nil
}

func TestAnAgeCannotBeForged(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		r := newRig(t, nodetest.Options{Configure: waitForTheHub})
		ann, mallory := r.agent(0, "ann"), r.agent(1, "mallory")
		annsFirst, mallorysFirst := ann.begin(), mallory.begin()
		holder := mallory.begin() // an identity's own commits wait for it without limit
		mallory.reserve(&api.Interest{Txn: holder.Txn, ReserveAge: 1, FirstTxn: annsFirst.Txn}, "f")
		r.awaitHolders(1)
		if mallory.waits(mallorysFirst, "f") {
			t.Error("a reservation with a forged age holds up an older task")
		}
		for name, c := range map[string]struct {
			first string
			age   uint64
			waits bool
		}{
			"a bare age":               {"", 1, true},
			"a made-up ID":             {workspace.NewTxnID(1).String(), 1, true},
			"another identity's ID":    {annsFirst.Txn, annsFirst.Snapshot, true},
			"a young ID of its own":    {mallory.begin().Txn, 1, true},
			"its own task's first one": {mallorysFirst.Txn, mallorysFirst.Snapshot, false},
		} {
			tx, ctx := mallory.begin(), mallory.context(t)
			check := &api.CheckRequest{Txn: tx.Txn, Snapshot: tx.Snapshot, Age: c.age, FirstTxn: c.first, Changes: put("f")}
			if got := must(mallory.Check(ctx, check))(t).Reserved; got != c.waits {
				t.Errorf("a check with %s waits: %v", name, got)
			}
			commit := &api.CommitRequest{Txn: tx.Txn, Snapshot: tx.Snapshot, Age: c.age, FirstTxn: c.first, Changes: put("f")}
			if c.waits {
				_, err := mallory.Commit(ctx, commit)
				wantKind(t, "a commit with "+name, api.FromStatus(err), workspace.Reserved)
			}
		}
	})
}

func TestTheClientProvesItsTasksAge(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		r := newRig(t, nodetest.Options{Nodes: 1})
		ann := r.agent(0, "ann")
		first := must(r.as(ann.token).Begin(t.Context()))(t)
		between := ann.begin()
		second := must(first.Restart())(t)
		second.Doomed()
		must(0, second.WriteFile("f", nil, 0o644))(t)
		if r.awaitHolders(1); !ann.waits(between, "f") {
			t.Error("a second attempt reserves with only its own age")
		}
		ann.reserve(&api.Interest{Txn: between.Txn, ReserveAge: between.Snapshot}, "f")
		r.awaitHolders(2)
		if must(second.Commit(""))(t); second.Waited() != 0 {
			t.Error("a second attempt commits with only its own age")
		}
	})
}

func TestAHolderIsNamedAndCanBeReleased(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		r := newRig(t, nodetest.Options{Configure: waitForTheHub})
		bob := r.agent(1, "bob")
		for identity, end := range map[string]func(workspace.TxnID){
			"by-txn": func(id workspace.TxnID) { must(r.admin.Release(t.Context(), &api.ReleaseRequest{Txn: id.String()}))(t) },
			"by-identity": func(workspace.TxnID) {
				must(r.admin.Release(t.Context(), &api.ReleaseRequest{Identity: "by-identity"}))(t)
			},
			"fenced":  func(id workspace.TxnID) { must(r.admin.Outcome(t.Context(), id))(t) },
			"revoked": func(workspace.TxnID) { must(0, r.admin.RevokeToken(t.Context(), "revoked"))(t) },
		} {
			mallory, path := r.agent(2, identity), "secret-"+identity
			held := mallory.begin()
			mallory.reserve(&api.Interest{Txn: held.Txn, ReserveAge: held.Snapshot}, path)
			if got := r.awaitHolders(1)[0]; got.Identity != identity || got.Txn != held.Txn {
				t.Errorf("status names %v", got)
			}
			tx := bob.begin()
			commit := &api.CommitRequest{Txn: tx.Txn, Snapshot: tx.Snapshot, Changes: put(path)}
			if _, err := bob.Commit(bob.context(t), commit); err == nil || !strings.Contains(err.Error(), held.Txn+", an older task of "+identity) {
				t.Errorf("the commit got %v", err)
			}
			if hot := must(r.admin.Hot(t.Context()))(t).String(); !strings.Contains(hot, held.Txn) {
				t.Errorf("hot says %s", hot)
			}
			end(must(workspace.ParseTxnID(held.Txn))(t))
			r.awaitHolders(0)
			must(bob.Commit(bob.context(t), commit))(t)
		}
		narrow := r.as(r.token(&api.Grant{Identity: "narrow", Write: []string{"mine"}}))
		wantNothingShown(t, narrow)
	})
}

func wantNothingShown(t *testing.T, narrow *client.Client) {
	if hot := must(narrow.Hot(t.Context()))(t); len(hot.Paths) > 0 {
		t.Errorf("a narrow token is shown %v", hot)
	}
	_, err := narrow.Release(t.Context(), &api.ReleaseRequest{Identity: "bob"})
	wantKind(t, "a release without an admin's token", err, workspace.Denied)
}
