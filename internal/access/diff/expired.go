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

// fromBase is a diff whose old version the cluster has let go of. Unless this machine has that, it shows all of the new one.
func fromBase(ctx context.Context, c *client.Client, base workspace.Hash, after side) (text string, complete bool, err error) {
	if old := c.Cached(base); old != nil {
		return unified(ctx, c, side{path: after.path, content: &api.Content{Data: old}}, after)
	}
	text, complete, err = unified(ctx, c, side{path: after.path}, after)
	return "The old version is no longer kept, so this is all of the new one.\n" + text, complete, err
}

// afterExpiry starts from a base only if all the conflicts agree on it. One that is older may have had another.
func (a Account) afterExpiry(ctx context.Context, c *client.Client, after side) (text string, complete bool) {
	base := a.Conflicts[0].Base
	for _, conflict := range a.Conflicts {
		if conflict.Base != base {
			base = workspace.Hash{}
		}
	}
	text, complete, err := fromBase(ctx, c, base, after)
	if err != nil {
		return fmt.Sprintf("No diff: %v\n", err), false
	}
	return text + state(after), complete
}

var errTooLong = errors.New("it is too long to show; ask for it again")

// results shows all that each listing or search of the directory now has, since nothing tells which part is new.
func (a Account) results(now workspace.Timestamp) (text string, complete bool) {
	const mostBytes = 256 << 10
	var b strings.Builder
	for _, conflict := range a.Conflicts {
		if !conflict.OfResult() {
			continue
		}
		fmt.Fprintf(&b, "The whole result now, where %s:\n", a.Reason(conflict))
		known, err := a.tx.Result(conflict, now, func(m *api.Match) error {
			if b.WriteString(a.matchLine(m)); b.Len() > mostBytes {
				return errTooLong
			}
			return nil
		})
		if err != nil {
			return fmt.Sprintf("No result: %v\n", err), false
		} else if !known {
			fmt.Fprintf(&b, "Now %s is a dir.\n", a.name(a.Path)) // the search was of a file
		}
	}
	return b.String(), true
}

func (a Account) matchLine(m *api.Match) string {
	line := "  " + workspace.OneLine(string(a.name(workspace.Path(api.Unescape(m.Path)))))
	switch {
	case m.PassedOver != "":
		line += " (not searched)"
	case m.Kind == api.Kind_DIR:
		line += "/"
	case m.Kind == api.Kind_SYMLINK:
		line += "@"
	case m.Line != 0:
		line += fmt.Sprintf(":%d:%s", m.Line, m.Text)
	case len(m.Text) > 0:
		line += ":" + string(m.Text)
	}
	return line + "\n"
}
