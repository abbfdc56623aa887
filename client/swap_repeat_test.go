package client_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

func TestARepeatNamesALostSwapWhoseTextHasComeBack(t *testing.T) {
	t.Parallel()
	check(t, repeatLostSwap(t, 1))
}

func TestARepeatNamesASwapThatWasLostAfterManyChanges(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a-repeated-commit-names-no-path-after-a-swap-comes-back", repeatLostSwap(t, 100), "the repeat was told []")
}

// repeatLostSwap commits twice, as if the first reply had been lost. So many earlier changes to the file leave the text there.
func repeatLostSwap(t *testing.T, harmless int) error {
	cluster, c := startNodes(t, 1, time.Hour)
	conn, err := grpc.NewClient(cluster.Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer conn.Close()
	raw := api.NewMewsClient(conn)
	land(t, c, "board", "open")
	begun, err := raw.Begin(t.Context(), new(api.BeginRequest))
	check(t, err)
	for i := range harmless {
		land(t, c, "board", fmt.Sprint("open ", i))
	}
	land(t, c, "board", "taken")
	request := &api.CommitRequest{Txn: begun.Txn, Snapshot: begun.Snapshot, Changes: []*api.Change{
		{Path: "board", Op: &api.Change_Patches{Patches: &api.Patches{List: []*api.Patch{{Old: []byte("open"), New: []byte("mine")}}}}},
	}}
	first, err := raw.Commit(t.Context(), request)
	check(t, err)
	land(t, c, "board", "open")
	repeat, err := raw.Commit(t.Context(), request)
	check(t, err)
	if len(first.Conflicts) != 1 || len(repeat.Conflicts) != 1 || repeat.Conflicts[0].At != first.Conflicts[0].At {
		return fmt.Errorf("the repeat was told %v, and not %v", repeat.Conflicts, first.Conflicts)
	}
	return nil
}
