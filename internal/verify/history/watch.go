package history

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A Sighting is one change that a watch reported.
type Sighting struct {
	Version
	Path   workspace.Path   `json:"path"`
	Effect workspace.Effect `json:"effect"`
	Was    Kind             `json:"was,omitempty"`
	Kind   Kind             `json:"kind,omitempty"`
}

func (s Sighting) String() string {
	return fmt.Sprintf("%s %s by %s at %d", s.Path, s.Effect, s.By, s.At)
}

func (ch *change) sighting() Sighting {
	return Sighting{Version{ch.by.id, ch.at}, ch.path, ch.effect(), ch.before, ch.after}
}

// lastSeen is the newest change that t's watches had reported by the end of e.
func (e *Event) lastSeen(t *txn) (last Sighting) {
	for _, f := range t.calls {
		if len(f.Seen) > 0 && f.Sent <= e.Sent {
			last = f.Seen[len(f.Seen)-1]
		}
	}
	return last
}

func (c *checker) checkWatches() {
	for _, t := range c.txns {
		for _, e := range t.calls {
			if e.Op != Watch {
				continue
			}
			if flaw := c.flawInWatch(e); flaw != "" {
				c.violate(WrongWatch, t, "its watch of %s %s", e.Path, flaw).show(t, e)
			}
		}
	}
}

// flawInWatch compares what e saw with all that committed, as far as it got.
func (c *checker) flawInWatch(e *Event) string {
	seen, until := e.Seen, e.Until
	if until == 0 && len(seen) > 0 {
		until = seen[len(seen)-1].At
	}
	due := slices.Concat(between(c.changes.at[e.Path], e.After, until), between(c.changes.under[e.Path], e.After, until))
	slices.SortFunc(due, func(a, b *change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.path, b.path)) })
	for _, ch := range due {
		want := ch.sighting()
		if len(seen) > 0 && seen[0].Effect == workspace.Moved && ch.moved {
			want.Effect = workspace.Moved
		}
		switch {
		case len(seen) > 0 && seen[0] == want:
			seen = seen[1:]
		case ch.idle:
		case len(seen) > 0:
			return fmt.Sprintf("showed %q where %q was due", seen[0], want)
		default:
			return fmt.Sprintf("left out %q", want)
		}
	}
	if len(seen) > 0 {
		return fmt.Sprintf("showed %q, which was not due", seen[0])
	}
	return ""
}
