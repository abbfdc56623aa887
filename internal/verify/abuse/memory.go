package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// hugeRequests sends each node 64 MiB of empty reads, which swell when decoded, both as gRPC and as JSON.
func hugeRequests(_ context.Context, a *abuser) (attack, error) {
	const size = 64 << 20
	proto := encoded{bytes.Repeat(encode(&api.CheckRequest{Reads: []*api.Observation{{}}}), size/2)}
	json := `{"snapshot":1,"reads":[` + strings.Repeat("{},", size/3) + "{}]}"
	return func(ctx context.Context) {
		a.swarm(ctx, 6, func(n node, caller int) error {
			if caller < 3 {
				return n.conn.Invoke(ctx, api.Mews_Check_FullMethodName, proto, nil)
			}
			resp, err := send(ctx, a.token.String(), http.MethodPost, n.addr, "/v1/check", strings.NewReader(json))
			if err != nil {
				return workspace.Errorf("cut off over HTTP", "%v", err)
			}
			defer resp.Body.Close()
			reply, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<10))
			return workspace.Errorf(workspace.ErrorKind("HTTP "+resp.Status), "%s", reply)
		})
	}, nil
}

// globsThenRetry has made 200 globs when 50,000 files that match them all are moved into view.
// It then sends what a commit and a retry send.
func globsThenRetry(ctx context.Context, a *abuser) (attack, error) {
	files := []*api.Change{put(home+"/repo/note", nil)}
	for i := range 50_000 {
		files = append(files, put(fmt.Sprintf("%s/staging/%d/file%d.go", home, i/500, i), nil))
	}
	searchedAt, err := a.plant(ctx, files...)
	if err != nil {
		return nil, err
	}
	if _, err := a.plant(ctx, &api.Change{Path: home + "/repo/vendor", Op: &api.Change_Move_{Move: &api.Change_Move{From: home + "/staging"}}}); err != nil {
		return nil, err
	}
	var globs []*api.Observation
	for i := range 200 {
		query := &api.Query{Glob: fmt.Sprintf("%s/repo/**/*.{go,x%d}", home, i)}
		globs = append(globs, &api.Observation{Path: home + "/repo", How: api.Observation_SEARCH, At: searchedAt, Query: query})
	}
	commit := encode(&api.CommitRequest{Reads: globs, Changes: []*api.Change{put(home+"/repo/mine", nil)}})
	return func(ctx context.Context) {
		a.swarm(ctx, 6, func(n node, caller int) error {
			if caller < 3 {
				return n.commit(ctx, commit)
			}
			return n.conn.Invoke(ctx, api.Mews_Check_FullMethodName, &api.CheckRequest{Snapshot: searchedAt, Reads: globs}, nil)
		})
	}, nil
}

// deepPaths sends commits of 180 KiB. Each names 45 files, and so makes 92,000 directories.
func deepPaths(_ context.Context, a *abuser) (attack, error) {
	var serial atomic.Int64
	return func(ctx context.Context) {
		a.swarm(ctx, 3, func(n node, _ int) error {
			var files []*api.Change
			for range 45 {
				files = append(files, put(fmt.Sprintf("%s/%d/%sf", home, serial.Add(1), strings.Repeat("a/", 2035)), nil))
			}
			return n.commit(ctx, changes(files...))
		})
	}, nil
}

// millionReads keeps eight valid commits under way at one node, each with as many reads as a commit may have.
func millionReads(_ context.Context, a *abuser) (attack, error) {
	var reads []*api.Observation
	for i := range workspace.MaxReads {
		reads = append(reads, &api.Observation{Path: fmt.Sprintf("%s/team%d/src/file%d.go", home, i%999, i)})
	}
	commit := encode(&api.CommitRequest{Reads: reads})
	return func(ctx context.Context) {
		a.swarm(ctx, 8, func(node, int) error { return a.nodes[0].commit(ctx, commit) })
	}, nil
}

// plantListing makes a directory whose listing, with content, fills a page.
func plantListing(ctx context.Context, a *abuser) (*api.ListRequest, error) {
	var files []*api.Change
	for i := range 128 {
		data := make([]byte, workspace.MaxInlineBytes)
		rand.Read(data)
		files = append(files, put(fmt.Sprintf("%s/big/%d", home, i), &api.Content{Data: data}))
	}
	snapshot, err := a.plant(ctx, files...)
	return &api.ListRequest{Snapshot: snapshot, Path: home + "/big", Detail: api.ListRequest_CONTENT}, err
}

// unreadLists asks one node for 1,500 large listings, a few at a time so that none is refused for coming in a burst.
// It reads none of them. A small window leaves the replies in the node's memory.
func unreadLists(ctx context.Context, a *abuser) (attack, error) {
	list, err := plantListing(ctx, a)
	if err != nil {
		return nil, err
	}
	n, err := a.dial(a.nodes[0].addr, a.token, grpc.WithStaticStreamWindowSize(64<<10))
	return func(ctx context.Context) {
		const lists = 1500
		for range lists {
			go func() {
				if stream, err := n.conn.NewStream(ctx, &grpc.StreamDesc{}, api.Mews_List_FullMethodName); err == nil && stream.SendMsg(list) == nil {
					a.count("sent, and left unread", "")
				}
			}()
			pause(ctx, *window/2/lists)
		}
		<-ctx.Done()
	}, err
}
