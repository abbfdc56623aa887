package guard_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// Every hidden name, content and message has this in it, and no request does.
const secret = "SECRET"

var team = &api.Grant{Identity: "team", Write: []string{"apps/team", "file/below"}, Read: []string{"lib"}}

func TestNothingHiddenLeaks(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Configure: waitForTheHub, Cuts: []string{"apps/team/x"}})
	token, big := r.token(team), strings.Repeat(secret, 50_000)
	w, old := r.wire(0, token), must(r.as(token).Begin(t.Context()))(t)
	doomed := must(r.admin.Begin(t.Context()))(t)
	_, _ = doomed.ReadFile("apps/" + secret)
	both := r.write("", map[string]string{"apps/team/a": "a", "lib/b": "b", "apps/" + secret: secret, "apps/team2/f": secret, "file": secret, "hidden/big": big})
	onlyHidden := r.write(secret, map[string]string{"hidden/" + secret: secret})
	_, err := doomed.Commit("") // which makes the path hot
	wantKind(t, "the doomed commit", err, workspace.Conflicted)
	must(0, r.admin.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		return errors.Join(tx.Rename("apps/team/a", "hidden/"+secret+"2"), tx.Symlink("../../file", "apps/team/link"))
	}))(t)
	now, hash := must(r.as(token).Begin(t.Context()))(t), workspace.HashOf([]byte(big))
	fill := strings.NewReplacer("OLD", fmt.Sprint(old.Snapshot()), "NOW", fmt.Sprint(now.Snapshot()), "TXN", now.ID().String(),
		"BOTH", both.String(), "ONLY", onlyHidden.String(), "HASH", base64.StdEncoding.EncodeToString(hash[:])).Replace
	commit := func(change string) string { return `{"txn": "TXN", "snapshot": NOW, "changes": [` + change + `]}` }

	const denied, allowed = workspace.Denied, ""
	for _, c := range []struct {
		method, request string
		want            workspace.ErrorKind
		shows           string
	}{
		{"Read", `{"snapshot": NOW, "path": "lib/b"}`, allowed, "FILE"},
		{"Read", `{"snapshot": NOW, "path": "apps"}`, allowed, "DIR"},
		{"Read", `{"snapshot": NOW, "path": "apps/team2/f"}`, denied, ""},
		{"Read", `{"snapshot": NOW, "path": "apps/absent"}`, denied, ""},
		{"Read", `{"snapshot": NOW, "path": "file"}`, denied, ""}, // though it is on the way to a prefix
		{"Read", `{"snapshot": NOW, "path": "apps/team/../team2/f"}`, workspace.Invalid, ""},
		{"Read", `{"snapshot": NOW, "path": "apps/team/link"}`, allowed, "SYMLINK"},
		{"List", `{"snapshot": NOW, "path": "apps"}`, denied, ""},
		{"List", `{"snapshot": NOW, "path": "apps/team", "recursive": true, "detail": "CONTENT"}`, allowed, "link"},
		{"List", `{"snapshot": NOW, "path": "apps/team", "after": "dC9hcHBzLwBB"}`, workspace.Invalid, ""},
		{"Search", `{"snapshot": NOW, "query": {"pattern": "S"}}`, denied, ""},
		{"Search", `{"snapshot": NOW, "path": "file", "query": {"pattern": "S"}}`, denied, ""},
		{"Search", `{"snapshot": NOW, "path": "apps/team", "query": {"pattern": "S"}}`, allowed, ""},
		{"Search", `{"snapshot": NOW, "path": "apps/team", "query": {"glob": "**"}}`, allowed, "link"},
		{"Watch", `{"path": "apps", "until": NOW}`, denied, ""},
		{"Watch", `{"path": "apps/team", "until": NOW}`, allowed, "moved"},
		{"Log", `{}`, denied, ""},
		{"Log", `{"path": "apps/team"}`, allowed, "moved"},
		{"Log", `{"txn": "BOTH"}`, allowed, "lib/b"},
		{"Log", `{"txn": "ONLY"}`, allowed, ""},
		{"Hot", `{}`, allowed, ""},
		{"Check", `{"snapshot": OLD, "reads": [{"path": "apps", "how": "LIST"}]}`, denied, ""},
		{"Check", `{"snapshot": OLD, "reads": [{"how": "WALK"}]}`, denied, ""},
		{"Check", `{"snapshot": OLD, "reads": [{"how": "SEARCH", "query": {"pattern": "S"}}]}`, denied, ""},
		{"Check", `{"snapshot": OLD, "reads": [{"path": "apps"}, {"path": "apps/team", "how": "WALK"}]}`, allowed, "apps/team/link"},
		{"Check", `{"snapshot": OLD, "changes": [{"path": "apps", "remove": {}, "replace": true}]}`, denied, ""},
		{"Check", `{"txn": "TXN", "snapshot": OLD, "reads": [{"how": "WALK"}]}`, denied, ""},
		{"Commit", `{"txn": "TXN", "snapshot": OLD, "reads": [{"how": "WALK"}]}`, denied, ""},
		{"GetChunk", `{"hash": "HASH"}`, denied, ""},
		{"GetChunk", `{"hash": "HASH", "seal": "AAAAAAAAAAAAAAAAAAAAAA=="}`, denied, ""},
		{"KeepChunks", `{"hashes": ["HASH"]}`, allowed, "missing"},
		{"KeepChunks", `{"hashes": ["HASH"], "seals": ["AAAAAAAAAAAAAAAAAAAAAA=="]}`, allowed, "missing"},
		{"Commit", commit(`{"path": "apps/team/c", "put": {"content": {"chunks": [{"hash": "HASH", "size": 300000}]}}}`), workspace.MissingChunk, ""},
		{"Commit", commit(`{"path": "apps/team/c", "move": {"from": "hidden/big"}}`), denied, ""},
		{"Commit", commit(`{"path": "apps/team/c", "move": {"from": "lib/b"}}`), denied, ""},
		{"Commit", commit(`{"path": "apps/team/c", "move": {"from": "apps"}}`), denied, ""},
		{"Commit", commit(`{"path": "hidden/c", "move": {"from": "apps/team"}}`), denied, ""},
		{"Commit", commit(`{"path": "lib/b", "patches": {"list": [{"new": "eA=="}]}}`), denied, ""},
		{"Commit", commit(`{"path": "apps", "mkdir": {"shared": true}, "replace": true}`), denied, ""},
		{"Commit", commit(`{"path": "apps", "mkdir": {"shared": true}, "vacated": true}`), denied, ""},
		{"Commit", commit(`{"path": "apps", "symlink": {"target": "hidden"}, "replace": true}`), denied, ""},
		{"Commit", commit(`{"path": "apps/team/link/c", "put": {"text": "x"}}`), workspace.NotDir, ""},
		{"Commit", commit(`{"path": "file/below", "put": {"text": "x"}}`), workspace.NotDir, ""},
	} {
		response, err := w.call(t, method(c.method), fill(c.request))
		wantKind(t, c.method+" "+c.request, err, c.want)
		if said := fmt.Sprint(prototext.Format(response), err); strings.Contains(said, secret) || !strings.Contains(said, c.shows) {
			t.Errorf("%s %s answered: %.500s", c.method, c.request, said)
		}
	}
	_, err = now.Revert(must(r.as(token).Show(t.Context(), both))(t))
	wantKind(t, "reverting the half that it can see", err, workspace.Denied)
	if hot := must(r.admin.Hot(t.Context()))(t); !strings.Contains(hot.String(), secret) {
		t.Errorf("Hot had nothing to hide: %v", hot)
	}
	if _, err := now.ReadFile("apps/team/link"); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("reading through a link: %v", err)
	}
	for commit, err := range r.admin.Log(t.Context(), ".", now.Snapshot(), must(r.admin.Begin(t.Context()))(t).Snapshot()) {
		t.Errorf("something changed: %v %v", commit, err)
	}
}

func TestOnlyTheIgnoreFilesThatRuleAWriterAreOpenToIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	token, old := r.token(&api.Grant{Identity: "team", Write: []string{"apps/team"}, Read: []string{"lib/public"}}), r.begin().Snapshot
	r.write(secret, map[string]string{
		".gitignore": "rule", ".mewsignore/" + secret: secret, ".mewsignore/.gitignore": secret, "apps/other/.gitignore": secret, "lib/.gitignore": secret,
	})
	must(0, r.admin.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Symlink(secret, "apps/.gitignore") }))(t)
	w, fill := r.wire(0, token), strings.NewReplacer("OLD", fmt.Sprint(old), "NOW", fmt.Sprint(r.begin().Snapshot)).Replace
	const denied, allowed = workspace.Denied, ""
	for _, c := range []struct {
		method, request string
		want            workspace.ErrorKind
	}{
		{"Read", `{"snapshot": NOW, "path": ".gitignore"}`, allowed},
		{"Read", `{"snapshot": NOW, "path": "apps/.mewsignore"}`, allowed}, // which is absent
		{"Read", `{"snapshot": NOW, "path": "apps/.gitignore"}`, denied},
		{"Read", `{"snapshot": NOW, "path": ".mewsignore"}`, denied},
		{"Read", `{"snapshot": NOW, "path": ".mewsignore/.gitignore"}`, denied},
		{"Read", `{"snapshot": NOW, "path": "apps/other/.gitignore"}`, denied},
		{"Read", `{"snapshot": NOW, "path": "lib/.gitignore"}`, denied},
		{"List", `{"snapshot": NOW, "path": ".mewsignore"}`, denied},
		{"Search", `{"snapshot": NOW, "path": ".mewsignore", "query": {"pattern": "S"}}`, denied},
		{"Log", `{"path": ".gitignore"}`, denied},
		{"Check", `{"snapshot": OLD, "reads": [{"path": ".gitignore"}, {"path": ".mewsignore"}, {"path": "apps/.gitignore"}]}`, allowed},
		{"Check", `{"snapshot": OLD, "reads": [{"path": ".mewsignore", "how": "WALK"}]}`, denied},
		{"Check", `{"snapshot": NOW, "changes": [{"path": ".gitignore", "put": {"text": "x"}}]}`, denied},
		{"Check", `{"snapshot": NOW, "changes": [{"path": "apps/team/d", "move": {"from": ".mewsignore"}}]}`, denied},
	} {
		response, err := w.call(t, method(c.method), fill(c.request))
		wantKind(t, c.method+" "+c.request, err, c.want)
		if said := fmt.Sprint(prototext.Format(response), err); strings.Contains(said, secret) {
			t.Errorf("%s %s answered: %.500s", c.method, c.request, said)
		}
	}
}

func TestANarrowTokenDoesItsOwnWork(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	library, own := strings.Repeat("library ", 300_000), bytes.Repeat([]byte("own "), 400_000)
	r.write("", map[string]string{"lib/big": library})
	c, home := r.as(r.token(team)), t.TempDir()
	tx := must(c.BeginIn(t.Context(), home))(t)
	_, content, err := tx.Content("lib/big")
	must(0, errors.Join(err, tx.WriteContent("apps/team/x/copy", content, 0o644), tx.WriteFile("apps/team/own", own, 0o644), tx.Close()))(t)

	tx = must(r.as(r.token(team)).Resume(t.Context(), home, tx.ID()))(t) // another token, but the same identity
	must(tx.Advance())(t)
	must(tx.Commit("mine"))(t)
	must(0, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		return errors.Join(tx.Rename("apps/team/x", "apps/team/y"), tx.Append("apps/team/own", []byte("!")))
	}))(t)

	after := must(c.Begin(t.Context()))(t)
	for name, want := range map[string]string{"lib/big": library, "apps/team/y/copy": library, "apps/team/own": string(own) + "!"} {
		if got := must(after.ReadFile(name))(t); string(got) != want {
			t.Errorf("%s has %d bytes, want %d", name, len(got), len(want))
		}
	}
	listed := must(r.wire(0, r.token(team)).call(t, method("List"), fmt.Sprintf(`{"snapshot": %d, "path": "lib", "detail": "CONTENT"}`, after.Snapshot())))(t)
	must(0, c.Download(t.Context(), listed.(*api.ListResponse).Items[0].Content, new(bytes.Buffer)))(t)
	if commit := must(r.admin.Show(t.Context(), tx.ID()))(t); commit.Identity != "team" || commit.Message != "mine" {
		t.Errorf("it is recorded as %+v", commit)
	}
	if commit := must(c.Show(t.Context(), tx.ID()))(t); commit.Partial {
		t.Errorf("having made the directory above its prefix, it cannot revert its own commit: %+v", commit)
	}
	_, stored, _ := must(r.admin.Begin(t.Context()))(t).Content("apps/team/y/copy")
	if seal := stored.Chunks[0].Seal; seal != nil {
		t.Errorf("a seal was stored: %x", seal)
	}
	other := r.as(r.token(&api.Grant{Identity: "other", Read: []string{"lib/small"}}))
	wantKind(t, "another's seal", other.Download(t.Context(), content, new(bytes.Buffer)), workspace.Denied)
}

func TestOneAgentCannotEndAnothersTransaction(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{})
	everything := []string{"."}
	tx := must(r.as(r.token(&api.Grant{Identity: "alice", Write: everything})).Begin(t.Context()))(t)
	must(0, tx.WriteFile("a", []byte("alice"), 0o644))(t)
	mallory := r.wire(1, r.token(&api.Grant{Identity: "mallory", Write: everything}))
	for name, request := range map[string]string{
		"Outcome": `{"txn": "TXN"}`, "PeekOutcome": `{"txn": "TXN"}`, "Commit": `{"txn": "TXN", "snapshot": 1}`, "Check": `{"txn": "TXN", "snapshot": 1}`,
		"Listen": `{"interests": [{"txn": "TXN", "forget": true}]}`,
	} {
		_, err := mallory.call(t, method(name), strings.ReplaceAll(request, "TXN", tx.ID().String()))
		wantKind(t, name, err, workspace.Denied)
	}
	_, err := mallory.call(t, method("Log"), fmt.Sprintf(`{"txn": "%s"}`, tx.ID()))
	wantKind(t, "Log", err, workspace.NotExist)
	must(tx.Commit(""))(t)
	if outcome := must(r.admin.Outcome(t.Context(), tx.ID()))(t); !outcome.Committed {
		t.Errorf("an admin is told %+v", outcome)
	}
}

func TestATokenThatOnlyReadsHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	// reserve returns once the node has heard, and keeps the stream open.
	reserve := func(grant *api.Grant, path string) {
		token := r.token(grant)
		w, tx := r.wire(0, token), must(r.as(token).Begin(t.Context()))(t)
		stream := must(api.NewMewsClient(w).Listen(w.context(t)))(t)
		in := &api.Interest{Txn: tx.ID().String(), Snapshot: uint64(tx.Snapshot()), ReserveAge: uint64(tx.Snapshot()), Reads: []*api.Observation{{Path: path}}}
		must(0, stream.Send(&api.ListenRequest{Interests: []*api.Interest{in}}))(t)
		go func() {
			for beat := time.Tick(api.ListenBeat / 4); stream.Send(&api.ListenRequest{}) == nil; {
				<-beat
			}
		}()
		must(stream.Recv())(t)
	}
	reserve(&api.Grant{Identity: "reader", Read: []string{"a"}}, "a")
	reserve(&api.Grant{Identity: "writer", Write: []string{"b"}}, "b")
	w, tx := r.wire(0, r.Token), must(r.admin.Begin(t.Context()))(t)
	reserved := func(path string) bool {
		request := fmt.Sprintf(`{"txn": "%s", "snapshot": %d, "age": %[2]d, "changes": [{"path": %q, "put": {}}]}`, tx.ID(), tx.Snapshot(), path)
		return must(w.call(t, method("Check"), request))(t).(*api.CheckResponse).Reserved
	}
	for !reserved("b") { //nolint:revive // each try is a call
	}
	if reserved("a") {
		t.Error("the reader has reserved what it read")
	}
}
