package client_test

import (
	"bytes"
	"context"
	"flag"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// This tests the limits at their full size; what more it finds was not measured. It is off for the minute that it takes. Turn it on
// after a change to a limit. It has no journal entry of its own: the nearest is
// journal/bugs/a-commit-of-many-long-paths-is-refused.md.
var largestCommit = flag.Bool("largest-commit", false, "commit as many changes and reads as the limits allow, which takes a minute under the race detector")

// The file names a few chunks again and again, so it takes little room.
func TestTheLargestFileIsReadInRanges(t *testing.T) {
	t.Parallel()
	const size, chunk = workspace.MaxFileBytes, workspace.MaxChunkBytes
	_, c := start(t)
	data := noise(7, 3*chunk)
	three, err := c.Upload(t.Context(), bytes.NewReader(data))
	check(t, err)
	content := &api.Content{Chunks: slices.Repeat(three.Chunks, size/len(data)+1)[:size/chunk]}
	tx := begin(t, c)
	check(t, tx.WriteContent("a/large", content, 0o644))
	commit(t, tx)

	tx = begin(t, c)
	file, err := tx.Open("a/large")
	check(t, err)
	for _, at := range []int64{0, chunk - 3, 1<<31 - 3, 1<<32 - 3, 1<<32 + 2*chunk - 3, size - 3, size} {
		got, err := io.ReadAll(io.NewSectionReader(file.(io.ReaderAt), at, 8))
		check(t, err)
		if want := slices.Repeat(data, 2)[at%int64(len(data)):][:min(8, size-at)]; !bytes.Equal(got, want) {
			t.Errorf("at %d it has %x, want %x", at, got, want)
		}
	}

	check(t, tx.Append("a/large", []byte("x")))
	_, err = tx.Commit("")
	wantError(t, err, workspace.TooLarge, "a/large")
	info, err := begin(t, c).Stat("a/large")
	if check(t, err); info.Size() != size {
		t.Errorf("it has %d bytes", info.Size())
	}
}

func TestTheLargestCommitLandsAndItsLastReadCounts(t *testing.T) {
	if !*largestCommit {
		t.Skip("give -largest-commit")
	}
	cluster, c := start(t)
	plant(t, c, "a/x=1")
	node := api.NewMewsClient(connect(t, cluster.Addrs()[0]))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute) // the node's own 30 s would make this a test of speed
	defer cancel()
	var reads []*api.Observation
	for _, name := range numbered("b/%d", workspace.MaxReads+1) {
		reads = append(reads, &api.Observation{Path: name})
	}
	req := newCommit(t, node)
	req.Reads = reads
	_, err := node.Commit(ctx, req)
	wantError(t, api.FromStatus(err), workspace.TooLarge, "1000000")

	last := reads[workspace.MaxReads].Path
	req.Reads = reads[1:]
	land(t, c, last, "")
	resp, err := node.Commit(ctx, req)
	if check(t, err); len(resp.Conflicts) != 1 || resp.Conflicts[0].Path != last {
		t.Fatalf("it got %v, want a conflict over %s", resp, last)
	}

	req = newCommit(t, node)
	req.Reads = reads[1:]
	for _, name := range numbered("a/%d", workspace.MaxChanges) {
		req.Changes = append(req.Changes, put(name, ""))
	}
	resp, err = node.Commit(ctx, req)
	if check(t, err); resp.Outcome.State != api.Outcome_COMMITTED {
		t.Fatal(resp)
	}
	entries, err := begin(t, c).ReadDir("a")
	if check(t, err); len(entries) != workspace.MaxChanges+1 {
		t.Errorf("the directory has %d entries", len(entries))
	}
}
