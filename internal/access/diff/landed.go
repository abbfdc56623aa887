package diff

import (
	"context"
	"fmt"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A Landing is what a commit did to one path, for showing.
type Landing struct {
	client.Changed
	From     workspace.Path // if it came from there, unchanged, by a rename
	Headline string
	Diff     string
}

// Landed calls fn for each of a commit's changes. A file that was only renamed comes once, under its new name.
func Landed(ctx context.Context, c *client.Client, commit client.Commit, fn func(Landing) error) error {
	origin, err := renamedIn(ctx, c, commit)
	if err != nil {
		return err
	}
	left := map[workspace.Path]bool{}
	for _, from := range origin {
		left[from] = true
	}
	for _, change := range commit.Changes {
		if left[change.Path] {
			continue // its rename says so
		}
		l := Landing{Changed: change, From: origin[change.Path]}
		if err := l.describe(ctx, c, commit.At); err != nil {
			return err
		}
		if err := fn(l); err != nil {
			return err
		}
	}
	return nil
}

func (l *Landing) describe(ctx context.Context, c *client.Client, at workspace.Timestamp) error {
	change := client.Change{Path: l.Path, Op: client.Put, Was: l.Was, Kind: l.Kind, From: l.From}
	if l.From != workspace.Root {
		change.Op = client.Move
		l.Headline = headline(change)
		return nil
	} else if l.Kind == workspace.None {
		change.Op = client.Remove
	}
	before, err := sideAt(ctx, c, l.Path, at-1)
	if err != nil {
		return err
	}
	after, err := sideAt(ctx, c, l.Path, at)
	if err != nil {
		return err
	}
	switch l.Headline = headline(change); {
	case l.Effect == workspace.Moved:
		l.Headline = fmt.Sprintf("moved %s %s", l.Was, l.Path)
	case after.executable && !before.executable:
		l.Headline += ", now executable"
	case before.executable && !after.executable && l.Kind == workspace.File:
		l.Headline += ", no longer executable"
	}
	l.Diff, _, err = unified(ctx, c, before, after)
	return err
}

// renamedIn pairs what a commit moved away with what it made of the same content, since the cluster does not record where things went.
func renamedIn(ctx context.Context, c *client.Client, commit client.Commit) (renames, error) {
	gone, origin := map[string][]workspace.Path{}, renames{}
	for _, change := range commit.Changes {
		if change.Effect == workspace.Moved && change.Was != workspace.Dir {
			mark, err := fingerprint(c.At(ctx, commit.At-1), change.Path)
			if err != nil {
				return nil, err
			}
			gone[mark] = append(gone[mark], change.Path)
		}
	}
	for _, change := range commit.Changes {
		if len(gone) > 0 && change.Effect == workspace.Created && change.Kind != workspace.Dir {
			mark, err := fingerprint(c.At(ctx, commit.At), change.Path)
			if err != nil {
				return nil, err
			}
			if from := gone[mark]; len(from) > 0 {
				origin[change.Path], gone[mark] = from[0], from[1:]
			}
		}
	}
	return origin, nil
}

func fingerprint(tx *client.Txn, p workspace.Path) (string, error) {
	info, err := tx.Lstat(p.String())
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%v %x", info.Mode(), info.Sys().(*api.Entry).Hash), nil
}
