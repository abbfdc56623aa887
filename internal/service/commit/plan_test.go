package commit_test

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// These are requests that the SDK does not make, and other clients may.

type raw struct {
	*testing.T
	api.MewsClient
}

func connect(t *testing.T) raw {
	conn, err := directory.Connect(nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs()[0], func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return raw{t, api.NewMewsClient(conn)}
}

func (r raw) commit(changes ...*api.Change) (*api.CommitResponse, error) {
	begun, err := r.Begin(r.Context(), &api.BeginRequest{})
	if err != nil {
		r.Fatal(err)
	}
	response, err := r.Commit(r.Context(), &api.CommitRequest{Txn: begun.Txn, Snapshot: begun.Snapshot, Changes: changes})
	return response, api.FromStatus(err)
}

func (r raw) land(changes ...*api.Change) {
	response, err := r.commit(changes...)
	if r.Helper(); err != nil || response.Outcome.At == 0 {
		r.Fatal(response, err)
	}
}

func put(path string) *api.Change {
	return &api.Change{Path: path, Op: &api.Change_Put_{Put: &api.Change_Put{Text: "text"}}}
}

func remove(path string) *api.Change {
	return &api.Change{Path: path, Op: &api.Change_Remove_{Remove: &api.Change_Remove{}}}
}

func TestRemovingEmptyDirectoriesTakesNoFileWithThem(t *testing.T) {
	r := connect(t)
	r.land(put("d/e/f"))
	if _, err := r.commit(remove("d"), remove("d/e")); !errors.Is(err, workspace.NotEmpty) {
		t.Fatalf("got %v, want not-empty", err)
	}
	r.land(remove("d"), remove("d/e"), remove("d/e/f"))
}
