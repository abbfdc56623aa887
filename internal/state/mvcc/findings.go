package mvcc

import (
	"iter"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// mostRepeats is how often a validation names a key again for a guard of the same kind before it starts to summarize.
const mostRepeats = 256

// findings gathers the conflicts of a validation.
//
// Many searches can cover one key, and so can the walks or the removals of all the directories above it.
// So the pairs of a key and a guard that it breaks can be as many as their product. Past mostRepeats,
// a key that has broken one guard is not tried against those of the same kind that are known to be broken.
// Every key and every guard is still named, and the list is then a summary: see [workspace.More].
type findings struct {
	Validation
	conflicts      []workspace.Conflict
	bytes, repeats int
	broken         map[*statepb.Guard]*breach // only of those that guard a directory
}

// A breach is what is known of a broken guard.
type breach struct {
	first      int // its first conflict
	summarized bool
}

// A naming is the first conflict that one key has had with the guards of one kind.
type naming struct {
	guard      *statepb.Guard
	conflict   int
	summarized bool
}

func (f *findings) judge(k keys.Key, guards iter.Seq[*statepb.Guard]) error {
	var named []naming
	for g := range guards {
		i := slices.IndexFunc(named, func(n naming) bool { return g.Below && n.guard.Why == g.Why })
		if known := f.broken[g]; known != nil && i >= 0 && f.repeats >= mostRepeats {
			known.summarized, named[i].summarized = true, true
			continue
		}
		c, found, err := f.Judge(g, k)
		if err != nil {
			return err
		} else if !found {
			continue
		}
		if i >= 0 {
			f.repeats++
		} else if g.Below {
			named = append(named, naming{guard: g, conflict: len(f.conflicts)})
		}
		f.add(g, c)
	}
	for _, n := range named {
		if n.summarized {
			if err := f.summarize(k, n); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *findings) add(g *statepb.Guard, c workspace.Conflict) {
	if g.Below && f.broken[g] == nil {
		if f.broken == nil {
			f.broken = map[*statepb.Guard]*breach{}
		}
		f.broken[g] = &breach{first: len(f.conflicts)}
	}
	f.conflicts, f.bytes = append(f.conflicts, c), f.bytes+api.ConflictBytes(c)
}

// summarize makes a key's conflict stand for the guards that were passed over. Any of the key's changes
// may have broken those, so it names the first: a diff from there leaves nothing out.
func (f *findings) summarize(k keys.Key, n naming) error {
	c := &f.conflicts[n.conflict]
	c.More, f.broken[n.guard].summarized = workspace.MoreReasons, true
	first, found, err := f.Breaks(&statepb.Guard{Since: n.guard.Since}, k, f.Until)
	if found && n.guard.Query != nil {
		c.Effect, c.By, c.At = first.Effect, first.By, first.At
	}
	return err
}

func (f *findings) all() []workspace.Conflict {
	for _, g := range f.Guards {
		if known := f.broken[g]; known != nil && known.summarized {
			c := f.conflicts[known.first]
			c.More = workspace.MorePaths
			f.conflicts = append(f.conflicts, c)
		}
	}
	return f.conflicts
}
