package api

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestTextIsFoundAcrossTheStepsOfASearch(t *testing.T) {
	const step = 256 << 10
	p := &Patch{Old: []byte("needle")}
	for at := step - len(p.Old) - 1; at <= step+2; at++ {
		data := make([]byte, 3*step)
		copy(data[at:], p.Old)
		if found, err := p.Find(data); found != at || err != nil {
			t.Errorf("at %d: found at %d: %v", at, found, err)
		}
		copy(data, p.Old)
		if _, err := p.Find(data); err == nil {
			t.Errorf("at %d: a second occurrence went unseen", at)
		}
	}
}

func TestThePartsOfAMessageMergeIntoIt(t *testing.T) {
	sent := &CommitRequest{Snapshot: 7, Message: "last"}
	for range 30_000 {
		sent.Reads = append(sent.Reads, &Observation{Path: "some/path"})
	}
	wire, _ := sent.MarshalVT()
	parts, got := slices.Collect(SplitFields(wire)), new(CommitRequest)
	for _, part := range parts {
		if err := got.UnmarshalVT(part); err != nil {
			t.Fatal(err)
		}
	}
	if len(parts) < 2 || !proto.Equal(sent, got) {
		t.Errorf("%d parts gave %d reads", len(parts), len(got.Reads))
	}
	cut := wire[:len(wire)-1]
	if !bytes.Equal(slices.Concat(slices.Collect(SplitFields(cut))...), cut) {
		t.Error("part of a malformed message was dropped")
	}
}
