package client

import (
	"context"
	"io"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Download writes content to w, fetching a few chunks ahead. No byte reaches w
// before its chunk has been checked against its hash.
func (c *Client) Download(ctx context.Context, content *api.Content, w io.Writer) error {
	return failed("download", workspace.Root, download(ctx, c.getChunk, content, w))
}

func download(ctx context.Context, get func(context.Context, *api.Chunk) ([]byte, error), content *api.Content, w io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type fetched struct {
		data []byte
		err  error
	}
	var ahead []chan fetched
	for todo := content.GetChunks(); len(todo)+len(ahead) > 0; ahead = ahead[1:] {
		for ; len(todo) > 0 && len(ahead) < chunksInFlight; todo = todo[1:] {
			chunk, done := todo[0], make(chan fetched, 1)
			ahead = append(ahead, done)
			go func() {
				data, err := get(ctx, chunk)
				done <- fetched{data, err}
			}()
		}
		next := <-ahead[0]
		if next.err != nil {
			return next.err
		}
		if _, err := w.Write(next.data); err != nil {
			return err
		}
	}
	if len(content.GetData()) == 0 {
		return nil
	}
	_, err := w.Write(content.Data)
	return err
}

func (c *Client) getChunk(ctx context.Context, chunk *api.Chunk) (data []byte, err error) {
	_, err = c.call(ctx, c.nodeFor(chunk.GetHash()), long, func(ctx context.Context, n *node) error {
		// Asked to unpack it, a replica with a bad copy finds that out, and another answers.
		for _, packed := range []bool{true, false} {
			resp, err := n.mews.GetChunk(ctx, &api.GetChunkRequest{Hash: chunk.GetHash(), Seal: chunk.GetSeal(), Packed: packed})
			if err != nil {
				return err
			}
			c.heed(&c.chunks, chunkDir(chunk.GetHash()), resp.Hint)
			got, err := resp.Unpacked()
			if hash := workspace.HashOf(got); err == nil && slices.Equal(hash[:], chunk.GetHash()) && len(got) == int(chunk.GetSize()) {
				data = got
				return nil
			}
		}
		return workspace.Errorf(workspace.Corrupt, "chunk %x from %s does not match its hash", chunk.GetHash(), n.addr)
	})
	return data, err
}

// verify checks the content that came from n against the entry that came with it.
func verify(n *node, entry *api.Entry, content *api.Content) error {
	if kind := kindOf(entry); kind != workspace.File && kind != workspace.Symlink {
		return nil
	}
	if hash := content.Hash(); !slices.Equal(hash[:], entry.Hash) || content.Len() != entry.Size {
		return workspace.Errorf(workspace.Corrupt, "the content from %s does not match its hash", n.addr)
	}
	return nil
}

func kindOf(entry *api.Entry) workspace.Kind { return workspace.Kind(entry.GetKind()) }
