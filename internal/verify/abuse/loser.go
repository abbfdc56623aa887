package main

import (
	"context"
	"fmt"

	"github.com/kestrel-works/mews/api"
)

// losesOnPurpose reserves every path of the fleet's as an old task that has truly lost twice.
// The cluster cannot tell that from an honest long task, and gives it the same larger allowance.
func losesOnPurpose(ctx context.Context, a *abuser) (attack, error) {
	n := a.nodes[0]
	first, err := n.Begin(ctx, &api.BeginRequest{})
	for losses := 0; losses < 2 && err == nil; losses++ {
		err = n.lose(ctx, first)
	}
	if err != nil {
		return nil, err
	}
	return reserve(ctx, a, func(in *api.Interest) { in.ReserveAge, in.FirstTxn = first.Snapshot, first.Txn }, func(path string) string { return path })
}

// lose makes an attempt at the task that began with first, and spoils it by changing a file that it has read.
func (n node) lose(ctx context.Context, first *api.BeginResponse) error {
	const bait = home + "/bait"
	begun, err := n.Begin(ctx, &api.BeginRequest{})
	if err != nil {
		return err
	}
	write := &api.Change{Path: bait, Op: &api.Change_Put_{Put: &api.Change_Put{Text: begun.Txn}}}
	if err := n.commit(ctx, changes(write)); err != nil {
		return err
	}
	response, err := n.Commit(ctx, &api.CommitRequest{
		Txn: begun.Txn, Snapshot: begun.Snapshot, Issued: begun.Issued, Age: first.Snapshot, FirstTxn: first.Txn,
		Reads: []*api.Observation{{Path: bait}}, Changes: []*api.Change{write},
	})
	if err == nil && response.GetOutcome().GetState() != api.Outcome_ABORTED {
		return fmt.Errorf("an attempt that was meant to lose ended as %v", response.GetOutcome())
	}
	return err
}
