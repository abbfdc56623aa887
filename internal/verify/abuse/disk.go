package main

import (
	"context"
	"crypto/rand"
	"sync/atomic"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// mostChunks spares the disk of the machine that runs this: each chunk is 1 MiB, on three nodes.
const mostChunks = 2500

// uncommittedChunks uploads random chunks as fast as the nodes take them, and commits none.
func uncommittedChunks(_ context.Context, a *abuser) (attack, error) {
	const callers = 24
	var buffers [callers][workspace.MaxChunkBytes]byte
	for i := range buffers {
		rand.Read(buffers[i][:])
	}
	return func(ctx context.Context) {
		var stored atomic.Int64
		a.swarm(ctx, callers, func(n node, caller int) error {
			if int(stored.Load()) >= mostChunks / *rounds {
				a.count("callers stopped by the benchmark's own cap", "")
				<-ctx.Done()
				return ctx.Err()
			}
			data := buffers[caller][:]
			rand.Read(data[:16])
			_, err := n.PutChunk(ctx, &api.PutChunkRequest{Data: data})
			if err == nil {
				stored.Add(1)
			}
			return err
		})
	}, nil
}
