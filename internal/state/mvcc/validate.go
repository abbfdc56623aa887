package mvcc

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Latest is above every timestamp.
const Latest = workspace.Timestamp(math.MaxUint64 - 1)

// Conflicts finds every change within span that breaks a guard, after that
// guard's snapshot and at or below until.
//
// It has two ways to find the keys worth a look. The change index costs as much
// as the shard has been written, and the guards cost as much as they cover. It
// tries the first, until that has cost what the second is likely to.
func (r *Reader) Conflicts(guards []*statepb.Guard, span keys.Span, until workspace.Timestamp) ([]workspace.Conflict, error) {
	const keysPerSeek, keysPerScan = 16, 256
	budget, since := 0, until
	for _, g := range guards {
		since = min(since, workspace.Timestamp(g.Since))
		if budget += keysPerSeek; g.Below {
			budget += keysPerScan
		}
	}
	v := validation{Reader: r, span: span, until: until}
	changed, complete, err := r.changedKeys(since, until, budget)
	if err != nil {
		return nil, err
	}
	if complete {
		err = v.fromChanges(guards, changed)
	} else {
		err = v.fromGuards(guards)
	}
	return v.found, err
}

// changedKeys reads the change index over (since, until], unless that holds more keys than budget.
func (r *Reader) changedKeys(since, until workspace.Timestamp, budget int) (changed map[keys.Key]bool, complete bool, err error) {
	if since >= until {
		return nil, true, nil
	}
	it, err := r.within(keys.Local(r.shard, keys.Changes, uint64(since)+1), keys.Local(r.shard, keys.Changes, uint64(until)+1))
	if err != nil {
		return nil, false, err
	}
	defer it.Close()
	changed = map[keys.Key]bool{}
	for ok := it.First(); ok; ok = it.Next() {
		var record statepb.Changes
		if err := decode(it, &record); err != nil {
			return nil, false, err
		}
		if budget -= len(record.Keys); budget < 0 {
			return nil, false, nil
		}
		for _, k := range record.Keys {
			changed[keys.Key(k)] = true
		}
	}
	return changed, true, it.Error()
}

type validation struct {
	*Reader
	span  keys.Span
	until workspace.Timestamp
	found []workspace.Conflict
}

func (v *validation) fromChanges(guards []*statepb.Guard, changed map[keys.Key]bool) error {
	if len(changed) == 0 {
		return nil
	}
	below := map[workspace.Path][]*statepb.Guard{}
	for _, g := range guards {
		if p := workspace.Path(g.Path); g.Below {
			below[p] = append(below[p], g)
		} else if k := keys.Entry(p); changed[k] {
			if err := v.judge(g, k); err != nil {
				return err
			}
		}
	}
	if len(below) == 0 {
		return nil
	}
	for k := range changed {
		for dir := k.Path(); dir != workspace.Root; {
			dir = dir.Parent()
			for _, g := range below[dir] {
				if !g.Span().Contains(k) {
					continue
				}
				if err := v.judge(g, k); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (v *validation) fromGuards(guards []*statepb.Guard) error {
	for _, g := range guards {
		var err error
		if g.Below {
			err = v.newest(g.Span().Clip(v.span), v.until, nil, func(it *pebble.Iterator, key []byte) (bool, error) {
				if _, at := keys.ParseVersion(it.Key()); uint64(at) <= g.Since {
					return true, nil
				}
				return true, v.judge(g, keys.Key(key))
			})
		} else {
			err = v.judge(g, keys.Entry(workspace.Path(g.Path)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *validation) judge(g *statepb.Guard, k keys.Key) error {
	if !v.span.Contains(k) {
		return nil
	}
	conflict, broken, err := v.Breaks(g, k, v.until)
	if broken {
		v.found = append(v.found, conflict)
	}
	return err
}

// Breaks finds the first change to k that breaks g, at or below until.
// Apart from swaps, this is the one place that says what conflicts.
func (r *Reader) Breaks(g *statepb.Guard, k keys.Key, until workspace.Timestamp) (c workspace.Conflict, broken bool, err error) {
	why := workspace.Dependency(g.Why)
	after, err := r.Get(k, until)
	for err == nil && uint64(after.At) > g.Since {
		if after.FileSince != 0 && (g.NamesOnly() || why == workspace.Appended) {
			after, err = r.Get(k, workspace.Timestamp(after.FileSince)) // past all the edits of a hot file
			continue
		}
		var before Version
		before, err = r.previous()
		effect := effectOf(before, after)
		switch {
		case effect == "":
		case g.NamesOnly() && before.GetKind() == after.Kind:
		case why == workspace.MadeIn && effect == workspace.Created && after.Kind == api.Kind_DIR:
		case why == workspace.Appended && after.Moved:
			c, broken = conflict(g, k, workspace.Moved, after), true
		case why == workspace.Appended && after.Kind == api.Kind_FILE:
		default:
			c, broken = conflict(g, k, effect, after), true
		}
		after = before
	}
	if c.Why == workspace.Read && !after.Exists() {
		c.Why = workspace.Absent
	}
	return c, broken && err == nil, err
}

func conflict(g *statepb.Guard, k keys.Key, effect workspace.Effect, v Version) workspace.Conflict {
	return workspace.Conflict{
		Path: k.Path(), Effect: effect, By: statepb.TxnID(v.Txn), At: v.At,
		Why: workspace.Dependency(g.Why), Via: workspace.Path(g.Path), Search: g.Query.Words(),
	}
}

// effectOf is what a version did to the one before it, or empty if it did nothing.
func effectOf(before, after Version) workspace.Effect {
	switch {
	case !after.Exists() && after.Moved:
		return workspace.Moved
	case !after.Exists():
		return workspace.Deleted
	case !before.Exists():
		return workspace.Created
	case after.Shared && before.Kind == api.Kind_DIR:
		return ""
	case before.Kind != after.Kind || after.Kind == api.Kind_DIR:
		return workspace.Replaced
	}
	return workspace.Modified
}
