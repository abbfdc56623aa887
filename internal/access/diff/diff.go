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
	executable bool
}

func (s side) label(prefix string) string {
	if s.content == nil {
		return "/dev/null"
	}
	return prefix + string(s.path)
}

func sideAt(ctx context.Context, c *client.Client, p workspace.Path, at workspace.Timestamp) (side, error) {
	entry, content, err := c.At(ctx, at).Content(p.String())
	if errors.Is(err, workspace.NotExist) || entry.GetKind() == api.Kind_DIR {
		return side{path: p}, nil
	}
	return side{p, cmp.Or(content, new(api.Content)), entry.GetExecutable()}, err
}

// Between is a unified diff of what p holds at two snapshots.
func Between(ctx context.Context, c *client.Client, p workspace.Path, from, to workspace.Timestamp) (string, error) {
	before, err := sideAt(ctx, c, p, from)
	if err != nil {
		return "", err
	}
	after, err := sideAt(ctx, c, p, to)
	if err != nil {
		return "", err
	}
	return unified(ctx, c, before, after)
}

// Conflict is what others have done to the conflict's path, from just before the first of them up to a snapshot.
func Conflict(ctx context.Context, c *client.Client, conflict workspace.Conflict, now workspace.Timestamp) string {
	text, err := Between(ctx, c, conflict.Path, conflict.At-1, max(now, conflict.At))
	if err != nil {
		return fmt.Sprintf("No diff: %v\n", err)
	}
	return text
}

func unified(ctx context.Context, c *client.Client, before, after side) (string, error) {
	oldLabel, newLabel := before.label("a/"), after.label("b/")
	if before.content.Hash() == after.content.Hash() {
		return "", nil
	}
	if max(before.content.Len(), after.content.Len()) > maxBytes {
		return fmt.Sprintf("Large files %s and %s differ\n", oldLabel, newLabel), nil
	}
	var a, b bytes.Buffer
	if err := errors.Join(c.Download(ctx, before.content, &a), c.Download(ctx, after.content, &b)); err != nil {
		return "", err
	}
	if isBinary(a.Bytes()) || isBinary(b.Bytes()) {
		return fmt.Sprintf("Binary files %s and %s differ\n", oldLabel, newLabel), nil
	}
	return udiff.Unified(oldLabel, newLabel, a.String(), b.String()), nil
}

func isBinary(data []byte) bool { return slices.Contains(data, 0) || !utf8.Valid(data) }
