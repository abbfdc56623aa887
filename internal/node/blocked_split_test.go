package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// A split reads the shard's whole change index, where two of the three nodes have a flipped bit.
func TestASplitThatIsFirstToMeetDamageOnTwoNodesLosesNothing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	var names []string
	for i := range 200 { // so that their record in the index has a block to itself
		names = append(names, fmt.Sprintf("a/%03d%s", i, rand.Text()+rand.Text()+rand.Text()+rand.Text()))
	}
	tx, err := c.Client().Begin(t.Context())
	must(t, err)
	for _, name := range names {
		must(t, tx.WriteFile(name, nil, 0o644))
	}
	_, err = tx.Commit("")
	must(t, err)
	data := noise()
	commitFile(t, c.Client(), "z/f", data)
	intoFiles(t, c)

	// Only the index has the end of one name right before the next.
	key := func(i int) []byte { return []byte(keys.Entry(workspace.Path(names[i]))) }
	pair := statepb.Encode(&statepb.Changes{Keys: [][]byte{key(100), key(101)}})
	for i := range 2 {
		flipBit(t, c.Config(i), pair[:len(pair)-32])
	}
	for i := range 3 {
		supervise(t, c, i)
	}
	sound := c.Client(2)
	untilStatus(t, sound, "the shard is split", func(s *api.StatusResponse) bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = sound.Cut(ctx, "m") // it may wait for the new shard
		return slices.ContainsFunc(s.Shards, func(shard *api.ShardStatus) bool { return strings.Contains(shard.Start, "/m/") })
	})
	untilStatus(t, sound, "both are refilled", func(s *api.StatusResponse) bool {
		return strings.Count(strings.Join(s.Advice, ""), "Delete that") == 2 && allWhole(s)
	})
	if got, err := readFile(t, c.Client(), "z/f"); err != nil || !bytes.Equal(got, data) {
		t.Errorf("got %d bytes, %v", len(got), err)
	}
}
