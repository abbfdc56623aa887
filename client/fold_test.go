package client_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A read gets all that is not yet folded in one message, so that must stay small, and in the end go.
func TestABurstOfLargeAppendsIsFoldedAsItComes(t *testing.T) {
	const writers, size = 12, workspace.MaxPatchBytes
	cluster, _ := start(t)
	c := dial(t, cluster.Addrs(), client.WithTimeout(10*time.Minute))
	logs := []string{"a/log", "b/log"} // on two shards, which may let the commits in in different orders
	var running sync.WaitGroup
	for i := range writers {
		running.Go(func() {
			tx := begin(t, c)
			for _, log := range logs {
				_ = tx.Append(log, bytes.Repeat([]byte{'a' + byte(i)}, size))
			}
			if _, err := tx.Commit(""); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	node := api.NewMewsClient(connect(t, cluster.Addrs()[0]))
	for _, log := range logs {
		for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
			// The connection takes no message of over 4 MiB.
			resp, err := node.Read(t.Context(), &api.ReadRequest{Snapshot: uint64(begin(t, c).Snapshot()), Path: log})
			if err == nil && resp.Entry.Size == writers*size {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("%s is never folded: %v, %v", log, resp.GetEntry(), err)
			}
		}
	}
	if peek(t, c, logs[0]) != peek(t, c, logs[1]) {
		t.Error("the logs differ")
	}
}
