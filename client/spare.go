package client

import (
	"context"
	"encoding/hex"
	"errors"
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

// spare keeps a copy, which is on disk before the journal can name it.
// It reports no failure: the copy is checked before it is used, and is seldom needed.
func (t *Txn) spare(chunk *api.Chunk, data []byte) {
	if !t.wantsSpare(chunk) {
		return
	}
	t.mu.Lock()
	dir := t.spareDir()
	wanted := !t.draft.Ended && os.MkdirAll(dir, 0o700) == nil
	t.mu.Unlock()
	if wanted {
		_ = writeDurably(t.sparePath(chunk.Hash), data)
	}
}

// wantsSpare reports whether a chunk has no copy yet, and there is a place for one.
func (t *Txn) wantsSpare(chunk *api.Chunk) bool {
	if t.journal == nil || isNearlyFull(t.journal.Dir(), leastRoom) {
		return false
	}
	info, err := os.Stat(t.sparePath(chunk.GetHash()))
	return err != nil || info.Size() != int64(chunk.GetSize())
}

// spareAll fetches the chunks that the transaction stages without having uploaded them, such as those of a file that it brings back.
func (t *Txn) spareAll(chunks []*api.Chunk) error {
	if t.journal == nil {
		return nil
	}
	return inParallel(chunks, func(chunk *api.Chunk) error {
		if !t.wantsSpare(chunk) {
			return nil
		}
		data, err := t.client.getChunk(t.ctx, chunk)
		if err == nil {
			t.spare(chunk, data)
		}
		return err
	})
}

// syncFile is a variable so that a test can tell what a power cut would leave.
var syncFile = (*os.File).Sync

// writeDurably leaves at path either all the data or what was there before. Its directory may be new too.
func writeDurably(path string, data []byte) error {
	dir := filepath.Dir(path)
	f, err := os.CreateTemp(dir, "part")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, syncFile(f), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return errors.Join(syncDir(dir), syncDir(filepath.Dir(dir)))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return syncFile(dir)
}

func (t *Txn) sparePath(hash []byte) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return filepath.Join(t.spareDir(), hex.EncodeToString(hash))
}

// readSpare returns nil unless there is a sound copy.
func (t *Txn) readSpare(hash []byte) []byte {
	if t.journal == nil {
		return nil
	}
	data, _ := os.ReadFile(t.sparePath(hash))
	if got := workspace.HashOf(data); !slices.Equal(got[:], hash) {
		return nil
	}
	return data
}

// getChunk falls back on the spare copy of an upload that the cluster has let go of.
func (t *Txn) getChunk(ctx context.Context, chunk *api.Chunk) ([]byte, error) {
	data, err := t.client.getChunk(ctx, chunk)
	if errors.Is(err, workspace.MissingChunk) {
		if data := t.readSpare(chunk.GetHash()); data != nil {
			return data, nil
		}
	}
	return data, err
}

// Download is [Client.Download] for content that the transaction may have staged, which lasts as long as the transaction.
func (t *Txn) Download(ctx context.Context, content *api.Content, w io.Writer) error {
	return failed("download", workspace.Root, download(ctx, t.getChunk, content, w))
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
		resp := t.client.keepAll(t.ctx, some)
		_ = inParallel(resp.GetMissing(), t.restoreChunk)
	}
}

// restoreChunk uploads a spare copy, if there is one.
func (t *Txn) restoreChunk(missing []byte) (err error) {
	if data := t.readSpare(missing); data != nil {
		_, err = t.client.putChunk(t.ctx, data)
	}
	return err
}
