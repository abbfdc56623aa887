package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/aymanbagabas/go-udiff"
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// maxDiffBytes is the size above which a file is not compared line by line.
const maxDiffBytes = 4 << 20

func diffCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "diff",
		Short: "Show the staged changes, as a unified diff against the snapshot",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.inTxn(cmd.Context(), func(c *client.Client, tx *client.Txn) error {
				base, err := a.openBase(tx.Snapshot())
				if err != nil {
					return err
				}
				defer base.close()
				return newDiffer(c, base, tx.Changes()).print(cmd.Context(), a.startList())
			})
		},
	}
}

type differ struct {
	client  *client.Client
	base    *base
	changes []client.Change
	origin  map[workspace.Path]workspace.Path // of what was renamed, by its new path
	left    map[workspace.Path]bool           // the values of origin
}

func newDiffer(c *client.Client, b *base, changes []client.Change) *differ {
	d := &differ{c, b, changes, map[workspace.Path]workspace.Path{}, map[workspace.Path]bool{}}
	for _, c := range changes {
		if c.Op == client.Move {
			d.origin[c.Path], d.left[c.From] = c.From, true
		}
	}
	return d
}

// source is where the snapshot has what now lies at p, which differs under a renamed directory.
func (d *differ) source(p workspace.Path) workspace.Path {
	for dir := range p.Ancestors() {
		if from, ok := d.origin[dir]; ok {
			return p.Rebase(dir, from)
		}
	}
	return p
}

func (d *differ) print(ctx context.Context, out *listing) error {
	for _, c := range d.changes {
		if c.Op == client.Remove && d.left[d.source(c.Path)] {
			continue // its rename says so
		}
		patch, err := d.patch(ctx, c)
		if err != nil {
			return err
		}
		item := object{"path": api.Escape(c.Path), "op": c.Op, "was": c.Was, "kind": c.Kind, "diff": api.Escape(patch)}
		if c.Op == client.Move {
			item["from"] = api.Escape(c.From)
		}
		if err := out.add(item, strings.TrimSuffix(headline(c)+"\n"+patch, "\n")); err != nil {
			return err
		}
	}
	return out.end()
}

// headline says what a diff cannot, such as that a file is new but empty.
func headline(c client.Change) string {
	var line string
	switch {
	case c.Op == client.Move:
		line = fmt.Sprintf("renamed %s %s -> %s", c.Kind, c.From, c.Path)
	case c.Op == client.Remove:
		return fmt.Sprintf("deleted %s %s", c.Was, c.Path)
	case c.Was == c.Kind && c.Kind != workspace.Dir:
		return fmt.Sprintf("modified %s %s", c.Kind, c.Path)
	default:
		line = fmt.Sprintf("created %s %s", c.Kind, c.Path)
	}
	if c.Was != workspace.None {
		line += fmt.Sprintf(", in place of a %s", c.Was)
	}
	return line
}

// patch compares the content before and after c. A rename or a directory has none to compare.
func (d *differ) patch(ctx context.Context, c client.Change) (string, error) {
	hadContent := c.Was == workspace.File || c.Was == workspace.Symlink
	if c.Op == client.Move || !hadContent && c.Content == nil {
		return "", nil
	}
	oldLabel, newLabel := "/dev/null", "/dev/null"
	var old *api.Content
	if hadContent {
		source := d.source(c.Path)
		var err error
		if old, err = d.base.read(ctx, source); errors.Is(err, workspace.Expired) {
			return "The snapshot has expired; \"mews cat\" still shows what is staged.\n", nil
		} else if err != nil {
			return "", err
		}
		oldLabel = "a/" + string(source)
	}
	if c.Content != nil {
		newLabel = "b/" + string(c.Path)
	}
	if old.Hash() == c.Content.Hash() {
		return "", nil
	}
	if max(old.Len(), c.Content.Len()) > maxDiffBytes {
		return fmt.Sprintf("Large files %s and %s differ\n", oldLabel, newLabel), nil
	}
	var before, after bytes.Buffer
	if err := errors.Join(d.client.Download(ctx, old, &before), d.client.Download(ctx, c.Content, &after)); err != nil {
		return "", err
	}
	if isBinary(before.Bytes()) || isBinary(after.Bytes()) {
		return fmt.Sprintf("Binary files %s and %s differ\n", oldLabel, newLabel), nil
	}
	return udiff.Unified(oldLabel, newLabel, before.String(), after.String()), nil
}

func isBinary(data []byte) bool { return slices.Contains(data, 0) || !utf8.Valid(data) }
