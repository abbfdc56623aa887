package commit

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/internal/service/shield"
	"github.com/kestrel-works/mews/workspace"
)

// A clearance is the two things that must be so before the stamp: no older task has reserved what
// the commit writes, and its chunks exist. Both nearly always are, so the intents are laid meanwhile.
type clearance struct {
	done chan struct{}
	err  error
}

// await gives up on one that is slow. A shard of chunks may be down, and others may want the keys that are held.
func (c *clearance) await() (granted bool, _ error) {
	const patience = 300 * time.Millisecond
	select {
	case <-c.done:
		return c.err == nil, c.err
	case <-time.After(patience):
		return false, nil
	}
}

func (j *job) seekClearance(ctx context.Context) *clearance {
	var asking errgroup.Group
	known := j.Clock.Known()
	ask := func(question func() error) { asking.Go(func() error { return shield.Run(j.Router.Log, question) }) }
	ask(func() error { return j.yield(ctx, j.Txn, j.plan, known) })
	var hashes [][]byte
	for _, w := range j.writes {
		for _, chunk := range w.content.GetChunks() {
			hashes = append(hashes, chunk.Hash)
		}
	}
	if len(hashes) > 0 {
		j.touched = j.Clock.Known()
		ask(func() error { return j.touch(ctx, hashes) })
	}
	c := &clearance{done: make(chan struct{})}
	go func() {
		c.err = asking.Wait()
		close(c.done)
	}()
	return c
}

// touch checks that chunks exist, and keeps them from collection. It need not come before the intents:
// a sweep that raises its floor past the touch either has the prepare refused or finds its intent,
// and any other sweep either finds the touch, or has dropped the chunk before the touch looks for it.
func (j *job) touch(ctx context.Context, hashes [][]byte) error {
	sizes, err := j.Router.Touch(ctx, hashes, j.touched)
	if err != nil {
		return err
	}
	for _, w := range j.writes {
		for _, chunk := range w.content.GetChunks() {
			if sizes[0] != chunk.Size {
				return workspace.Errorf(workspace.MissingChunk, "there is no chunk %x of %d bytes; upload it, and commit again", chunk.Hash, chunk.Size).At(w.key.Path())
			}
			sizes = sizes[1:]
		}
	}
	return nil
}
