package node_test

import (
	"context"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// A commit asks each shard for the whole of its span, whichever of the paths in it the token may see.
func TestAnErrorDoesNotSayWhereAShardStarts(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Cuts: []string{"secret"}})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := c.Node(0).Router().Send(ctx, keys.Subtree("secret"), &peerpb.Request{Op: &peerpb.Request_Validate{Validate: new(peerpb.Validate)}})
	if err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), "shard") {
		t.Errorf("got %v", err)
	}
}
