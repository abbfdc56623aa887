package main

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A base reads a transaction's snapshot from beneath its changes. It calls the API
// itself, because a Txn shows only the result, and counts all that it shows as read.
type base struct {
	snapshot workspace.Timestamp
	conns    []*grpc.ClientConn // the one that last answered comes first
	patience time.Duration      // with each
}

func (a *app) openBase(snapshot workspace.Timestamp) (*base, error) {
	addrs, err := a.addrs()
	if err != nil {
		return nil, err
	}
	b := &base{snapshot: snapshot, patience: a.timeout / time.Duration(min(len(addrs), 3))}
	for _, addr := range addrs {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		if err != nil {
			b.close()
			return nil, err
		}
		b.conns = append(b.conns, conn)
	}
	return b, nil
}

func (b *base) read(ctx context.Context, p workspace.Path) (_ *api.Content, err error) {
	for range b.conns {
		ctx, cancel := context.WithTimeout(ctx, b.patience)
		var resp *api.ReadResponse
		resp, err = api.NewMewsClient(b.conns[0]).Read(ctx, &api.ReadRequest{Snapshot: uint64(b.snapshot), Path: api.Escape(p)})
		cancel()
		if err = api.FromStatus(err); !errors.Is(err, workspace.Unavailable) {
			return resp.GetContent(), err
		}
		b.conns = append(b.conns[1:], b.conns[0])
	}
	return nil, err
}

func (b *base) close() {
	for _, conn := range b.conns {
		conn.Close()
	}
}
