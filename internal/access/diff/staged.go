package diff

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Staged calls fn for each of a transaction's changes, with a line that sums it up and its diff.
// Showing them is not reading, so the transaction relies on no more afterwards.
func Staged(ctx context.Context, c *client.Client, tx *client.Txn, fn func(change client.Change, headline, diff string) error) error {
	changes := tx.Changes()
	origin, left := renames{}, map[workspace.Path]bool{}
	for _, change := range changes {
		if change.Op == client.Move {
			origin[change.Path], left[change.From] = change.From, true
		}
	}
	for _, change := range changes {
		source := origin.source(change.Path)
		if change.Op == client.Remove && left[source] {
			continue // its rename says so
		}
		text, err := ofChange(ctx, c, tx, change, source)
		if err != nil {
			return err
		}
		line := headline(change)
		if change.SetAside {
			line = "set aside for a conflict, to be done again or dropped: " + line
		}
		if err := fn(change, line, text); err != nil {
			return err
		}
	}
	return nil
}

// Drop is [client.Txn.Drop], and returns a line for each change that it has thrown away. Those
// may be at other paths than the one dropped, if they could not stand without a change to that.
func Drop(tx *client.Txn, p workspace.Path) (discarded []string, _ error) {
	before := tx.Changes()
	if err := tx.Drop(p.String()); err != nil {
		return nil, err
	}
	type key struct {
		path     workspace.Path
		setAside bool
	}
	kept := map[key]bool{}
	for _, c := range tx.Changes() {
		kept[key{c.Path, c.SetAside}] = true
	}
	for _, c := range before {
		if !kept[key{c.Path, c.SetAside}] {
			discarded = append(discarded, "threw away your change: "+headline(c))
		}
	}
	return discarded, nil
}

// renames has the old path of each thing renamed, by its new one.
type renames map[workspace.Path]workspace.Path

// source is where the snapshot has what now lies at p, which differs under a renamed directory.
func (r renames) source(p workspace.Path) workspace.Path {
	for dir := range p.Ancestors() {
		if from, ok := r[dir]; ok {
			return p.Rebase(dir, from)
		}
	}
	return p
}

// headline says what a diff cannot, such as that a file is new but empty.
func headline(c client.Change) string {
	var line string
	switch {
	case c.Op == client.Patch:
		return fmt.Sprintf("patched file %s", c.Path)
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

// OfChange compares what a change leaves with what its snapshot has at source. A rename or a directory has none to compare.
func OfChange(ctx context.Context, c *client.Client, change client.Change, source workspace.Path) (string, error) {
	return ofChange(ctx, c, nil, change, source)
}

func ofChange(ctx context.Context, c *client.Client, tx *client.Txn, change client.Change, source workspace.Path) (_ string, err error) {
	switch change.Op {
	case client.Move:
		return "", nil
	case client.Patch:
		return ofPatches(change.Patches), nil
	}
	before, after := side{path: source}, side{change.Path, change.Content, change.Kind, change.Executable, tx}
	if change.Was == workspace.File || change.Was == workspace.Symlink {
		if before, err = sideAt(ctx, c, source, change.Since); errors.Is(err, workspace.Expired) {
			return afterExpiry(ctx, c, change, after)
		} else if err != nil {
			return "", err
		}
	}
	text, _, err := unified(ctx, c, before, after)
	return text, err
}

func afterExpiry(ctx context.Context, c *client.Client, change client.Change, after side) (string, error) {
	if change.Content == nil {
		return "", nil // its headline says what there is to say
	}
	text, _, err := fromBase(ctx, c, change.Base, after)
	if errors.Is(err, workspace.MissingChunk) {
		return "The cluster no longer keeps what was uploaded for it; \"mews retry\" uploads that again, if it can.\n", nil
	}
	return text, err
}

// ofPatches has no line numbers, since nobody knows yet what the file will hold.
func ofPatches(patches *api.Patches) string {
	var b strings.Builder
	for _, p := range patches.List {
		header := "@@ append @@\n"
		if p.IsSwap() {
			header = "@@ swap @@\n"
		}
		b.WriteString(header + marked("-", p.Old) + marked("+", p.New))
	}
	return b.String()
}

func marked(mark string, text []byte) string {
	if isBinary(text) {
		return fmt.Sprintf("%s(%d bytes)\n", mark, len(text))
	}
	var b strings.Builder
	for line := range strings.Lines(string(text)) {
		b.WriteString(mark + strings.TrimSuffix(line, "\n") + "\n")
	}
	return b.String()
}
