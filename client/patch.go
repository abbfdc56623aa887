package client

import (
	"bytes"
	"context"
	"errors"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// Append adds data to the end of whatever the file holds when the transaction commits,
// and makes it if it is missing. It is not a read, so it conflicts only with the file's
// removal. Past [workspace.MaxPatchBytes] to one file, it becomes a read and a write.
func (t *Txn) Append(name string, data []byte) error {
	return t.patch("append", name, &api.Patch{New: bytes.Clone(data)})
}

// Swap replaces text, which must be in the file exactly once when the transaction commits.
// It is not a read, so changes elsewhere in the file do not conflict. If another commit has
// taken the text the transaction aborts; if it was never there, Commit fails with NoMatch.
func (t *Txn) Swap(name string, text, replacement []byte) error {
	if len(text) == 0 {
		return workspace.Errorf(workspace.Invalid, "the text to replace is empty; to add to a file, append").During("swap")
	}
	return t.patch("swap", name, &api.Patch{Old: bytes.Clone(text), New: bytes.Clone(replacement)})
}

func (t *Txn) patch(op, name string, patch *api.Patch) error {
	p, err := parseName(op, name)
	if err != nil {
		return err
	} else if p == workspace.Root {
		return failed(op, p, txn.ErrIsDir)
	}
	if err = t.stage(func(pl *txn.Plan) error { return pl.Patch(p, patch) }); errors.Is(err, txn.ErrOwnContent) {
		err = t.rewrite(p, patch, func(it *item) (bool, error) {
			changes := patch.IsSwap() || len(patch.New) > 0 || kindOf(it.entry) == workspace.None
			return changes, t.applyTo(it, &api.Patches{List: []*api.Patch{patch}})
		})
	}
	return failed(op, p, err)
}

// readPatched is an ordinary read of the snapshot, with the patches applied.
func (t *Txn) readPatched(c *Change, withContent bool) (item, error) {
	return t.readPatchedAs(readOf(c.Path, withContent), c, withContent)
}

func (t *Txn) readPatchedAs(o txn.Read, c *Change, withContent bool) (item, error) {
	it, err := t.readAs(o, true)
	if err == nil || errors.Is(err, workspace.NotExist) {
		err = t.applyTo(&it, c.Patches)
	}
	if !withContent {
		it.content = nil
	}
	return it, err
}

// patchedAt is a file of a snapshot with patches on top, or why they do not apply there. It records nothing.
func (t *Txn) patchedAt(p workspace.Path, patches *api.Patches, at workspace.Timestamp) (_ *api.Content, refusal, err error) {
	resp, err := t.fetch(&api.ReadRequest{Snapshot: uint64(at), Path: api.Escape(p)})
	if err != nil {
		return nil, nil, err
	}
	it := item{p, resp.Entry, resp.Content}
	if err = t.applyTo(&it, patches); workspace.KindOf(err) == workspace.NoMatch || workspace.KindOf(err) == workspace.IsDir {
		return nil, err, nil
	}
	return it.content, nil, err
}

// applyTo patches an item that was read with its content, or found absent.
func (t *Txn) applyTo(it *item, patches *api.Patches) error {
	if err := txn.CheckPatchable(kindOf(it.entry)); err != nil {
		return err
	}
	if tooLarge := it.content.CheckSwappable(); patches.Swaps() && tooLarge != nil {
		return tooLarge
	}
	content, err := it.content.Open(patches.Swaps(), func(chunk *api.Chunk) ([]byte, error) { return t.getChunk(t.ctx, chunk) })
	if err != nil {
		return err
	}
	if content.Data, err = patches.Apply(content.Data); err != nil {
		return err
	} else if content.Len() > workspace.MaxFileBytes {
		return errFileTooLarge
	}
	*it = itemOf(&Change{Path: it.path, Op: Put, Kind: workspace.File, Content: content, Executable: it.entry.GetExecutable()}, true)
	return nil
}

// Peek returns what a file holds after the newest commit.
func (c *Client) Peek(ctx context.Context, name string) ([]byte, error) {
	tx, err := c.Begin(ctx)
	if err != nil {
		return nil, failed("peek", workspace.Root, err)
	}
	data, err := tx.ReadFile(name)
	return data, failed("peek", workspace.Root, err)
}

// Peek is [Client.Peek]. It shows neither the snapshot nor the staged changes, and can cause no conflict.
func (t *Txn) Peek(name string) ([]byte, error) { return t.client.Peek(t.ctx, name) }
