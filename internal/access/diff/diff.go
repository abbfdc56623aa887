// Package diff shows changes to people and to models: those that are staged, and those that have landed.
package diff

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/aymanbagabas/go-udiff"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// maxBytes is the size above which a file is not compared line by line.
const maxBytes = 4 << 20

// A side is one of the two things compared. It has no content if it is not a file or a link.
type side struct {
	path       workspace.Path
	content    *api.Content
	kind       workspace.Kind
	executable bool
	stagedIn   *client.Txn // which may have the only copy of the content
}

func (s side) label(prefix string) string {
	if s.content == nil {
		return "/dev/null"
	}
	return workspace.OneLine(prefix + string(s.path))
}

func sideAt(ctx context.Context, c *client.Client, p workspace.Path, at workspace.Timestamp) (side, error) {
	entry, content, err := c.At(ctx, at).Content(p.String())
	if errors.Is(err, workspace.NotExist) || entry.GetKind() == api.Kind_DIR {
		return side{path: p, kind: workspace.Kind(entry.GetKind())}, nil
	}
	return side{p, cmp.Or(content, new(api.Content)), workspace.Kind(entry.GetKind()), entry.GetExecutable(), nil}, err
}

// unified is complete unless the content is too large or too binary to compare line by line.
func unified(ctx context.Context, c *client.Client, before, after side) (text string, complete bool, _ error) {
	oldLabel, newLabel := before.label("a/"), after.label("b/")
	if before.content.Hash() == after.content.Hash() {
		return "", true, nil
	}
	if max(before.content.Len(), after.content.Len()) > maxBytes {
		return fmt.Sprintf("Large files %s and %s differ\n", oldLabel, newLabel), false, nil
	}
	var a, b bytes.Buffer
	download := c.Download
	if after.stagedIn != nil {
		download = after.stagedIn.Download
	}
	if err := errors.Join(c.Download(ctx, before.content, &a), download(ctx, after.content, &b)); err != nil {
		return "", false, err
	}
	if isBinary(a.Bytes()) || isBinary(b.Bytes()) {
		return fmt.Sprintf("Binary files %s and %s differ\n", oldLabel, newLabel), false, nil
	}
	return udiff.Unified(oldLabel, newLabel, a.String(), b.String()), true, nil
}

func isBinary(data []byte) bool { return slices.Contains(data, 0) || !utf8.Valid(data) }
