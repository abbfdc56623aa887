package main

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// abandonedChecks has 90 callers each check 1,000 swaps against a file of 15 MiB, vanish after two seconds, and come back.
func abandonedChecks(ctx context.Context, a *abuser) (attack, error) {
	const path = home + "/board"
	board, swaps := bytes.Repeat([]byte("row 0 is free\n"), 15<<20/14), new(api.Patches)
	for i := range workspace.MaxPatches {
		old := fmt.Appendf(nil, "row %d is open\n", i)
		board, swaps.List = append(board, old...), append(swaps.List, &api.Patch{Old: old, New: fmt.Appendf(nil, "row %d is mine\n", i)})
	}
	snapshot, err := a.plantFile(ctx, path, board)
	if err == nil { // a file that has not changed since the snapshot might need no look
		_, err = a.plantFile(ctx, path, append(board, "one more\n"...))
	}
	check := &api.CheckRequest{Snapshot: snapshot, Changes: []*api.Change{{Path: path, Op: &api.Change_Patches{Patches: swaps}}}}
	return func(ctx context.Context) {
		a.swarm(ctx, 90, func(n node, _ int) error {
			ctx, vanish := context.WithCancel(ctx)
			defer vanish()
			defer time.AfterFunc(2*time.Second, vanish).Stop()
			_, err := n.Check(ctx, check)
			return err
		})
	}, err
}

// revokedSearches keeps 60 costly searches going, over a large file and over the fleet's tree.
// A third of the way through each window its token is revoked, and it carries on.
func revokedSearches(ctx context.Context, a *abuser) (attack, error) {
	_, err := a.plantFile(ctx, home+"/prose", bytes.Repeat([]byte(strings.Repeat("some words to search ", 50)+"\n"), 30_000))
	query := &api.Query{Pattern: `(\w+\s*){1,30}[^\s\w]{40}`} // no fixed text, with which a search could skip lines
	return func(ctx context.Context) {
		if err := a.connect(ctx); err != nil {
			a.note(err)
			return
		}
		begun, err := a.nodes[0].Begin(ctx, &api.BeginRequest{})
		if err != nil {
			a.note(err)
			return
		}
		var revoked atomic.Pointer[time.Time]
		token := a.token.String()
		defer time.AfterFunc(*window/3, func() {
			if err := a.admin.RevokeToken(ctx, token); err != nil {
				a.count("failed revocation", ": "+err.Error())
				return
			}
			now := time.Now()
			revoked.Store(&now)
		}).Stop()
		a.swarm(ctx, 60, func(n node, caller int) error {
			began := time.Now()
			_, err := n.Search(ctx, &api.SearchRequest{Snapshot: begun.Snapshot, Path: []string{home, "bench"}[caller%2], Query: query})
			if at := revoked.Load(); at != nil && (err == nil || began.Before(*at)) {
				a.mu.Lock()
				defer a.mu.Unlock()
				a.outlived = max(a.outlived, time.Since(*at))
			}
			return err
		})
	}, err
}

func stoppedByRevocation(_ context.Context, a *abuser) error {
	if a.outlived > 5*time.Second {
		return fmt.Errorf("a search went on for %.0f s after its token was revoked", a.outlived.Seconds())
	}
	return nil
}

// manyConnections opens 900 connections, in the hope of a share for each, and lists on them all.
func manyConnections(ctx context.Context, a *abuser) (attack, error) {
	var files []*api.Change
	for i := range 2000 {
		files = append(files, put(fmt.Sprintf("%s/wide/%d", home, i), nil))
	}
	snapshot, err := a.plant(ctx, files...)
	list := &api.ListRequest{Snapshot: snapshot, Path: home + "/wide", Detail: api.ListRequest_ENTRIES}
	return func(ctx context.Context) {
		conns := make([]node, 900)
		for i := range conns {
			n, err := a.dial(a.nodes[i%len(a.nodes)].addr, a.token)
			if err != nil {
				a.note(err)
				return
			}
			defer n.conn.Close()
			conns[i] = n
		}
		a.swarm(ctx, len(conns), func(_ node, caller int) error {
			return conns[caller].conn.Invoke(ctx, api.Mews_List_FullMethodName, list, nil)
		})
	}, err
}
