package client

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A large file goes to the cluster in chunks ahead of its commit, and the cluster keeps those for the retention time.
// So a transaction has them kept again whenever it gets a new snapshot. A kept one also has spare copies beside
// its journal, since its machine may be paused for longer than that.

// leastRoom is what the copies leave free on their disk, since the journal matters more.
const leastRoom = 256 << 20

// Upload is [Client.Upload] for content that the transaction will stage, which then lasts as long as the transaction.
func (t *Txn) Upload(r io.Reader) (*api.Content, error) {
	u := t.newUploader()
	defer t.forgetUploader(u)
	return u.readAll(r)
}

// newUploader's chunks are kept until it is forgotten, however long it takes over them.
func (t *Txn) newUploader() *uploader {
	u := &uploader{client: t.client, ctx: t.ctx}
	u.stored = func(chunk *api.Chunk, data []byte) {
		t.spare(chunk, data)
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.uploading == nil {
			t.uploading = map[*uploader][]*api.Chunk{}
		}
		t.uploading[u] = append(t.uploading[u], chunk)
	}
	return u
}

func (t *Txn) forgetUploader(u *uploader) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.uploading, u)
}

func (t *Txn) putChunk(data []byte) (*api.Chunk, error) {
	chunk, err := t.client.putChunk(t.ctx, data)
	if err == nil {
		t.spare(chunk, data)
	}
	return chunk, err
}

// spare needs no sync, and no report of a failure: the copy is checked before it is used, and is seldom needed.
func (t *Txn) spare(chunk *api.Chunk, data []byte) {
	if t.journal == nil || isNearlyFull(t.journal.Dir(), leastRoom) {
		return
	}
	t.mu.Lock()
	dir := t.spareDir()
	wanted := !t.draft.Ended && os.MkdirAll(dir, 0o700) == nil
	t.mu.Unlock()
	if wanted {
		_ = os.WriteFile(filepath.Join(dir, workspace.Hash(chunk.Hash).String()), data, 0o600)
	}
}

// spareDir is the same for all the attempts at a task. It needs the lock.
func (t *Txn) spareDir() string {
	return filepath.Join(t.journal.Dir(), t.draft.Task.First.String()+".chunks")
}

// keepChunks makes uploads last as long as a new snapshot does. If it fails, Commit finds one missing, and calls it again.
func (t *Txn) keepChunks(changes []Change) {
	var chunks []*api.Chunk
	for _, c := range changes {
		chunks = append(chunks, c.Content.GetChunks()...)
	}
	t.mu.Lock()
	for _, unstaged := range t.uploading {
		chunks = append(chunks, unstaged...)
	}
	t.mu.Unlock()
	for some := range slices.Chunk(chunks, workspace.MaxFileChunks) {
		var resp *api.KeepChunksResponse
		_ = t.call(long, func(ctx context.Context, n *node) (err error) {
			resp, err = n.mews.KeepChunks(ctx, &api.KeepChunksRequest{Hashes: mapped(some, (*api.Chunk).GetHash), Seals: mapped(some, (*api.Chunk).GetSeal)})
			return err
		})
		_ = inParallel(resp.GetMissing(), t.restoreChunk)
	}
}

// restoreChunk uploads a spare copy, if there is one.
func (t *Txn) restoreChunk(missing []byte) error {
	hash, err := workspace.ParseHash(missing)
	if err != nil || t.journal == nil {
		return err
	}
	t.mu.Lock()
	path := filepath.Join(t.spareDir(), hash.String())
	t.mu.Unlock()
	if data, _ := os.ReadFile(path); workspace.HashOf(data) == hash {
		_, err = t.client.putChunk(t.ctx, data)
	}
	return err
}
