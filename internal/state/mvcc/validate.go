package mvcc

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Latest is above every timestamp.
const Latest = workspace.Timestamp(math.MaxUint64 - 1)

// A Validation finds the changes within a span that break guards, after each guard's snapshot and at or below Until.
type Validation struct {
	*Reader
	Guards []*statepb.Guard
	Span   keys.Span
	Until  workspace.Timestamp
	// Judge says whether a key breaks a guard that covers it. It is given the keys in order: those that
	// may have changed, and those of swaps. An error from it ends the validation.
	Judge func(*statepb.Guard, keys.Key) (workspace.Conflict, bool, error)
	// Pause, if set, is asked before each guarded key whether to stop there, though the page is not full.
	Pause func() bool
}

// Conflicts returns about pageBytes of them at most. If it stops early, next is the first guarded key that it has not judged.
func (v Validation) Conflicts(ctx context.Context, pageBytes int) (conflicts []workspace.Conflict, next keys.Key, err error) {
	changed, err := v.changed(ctx)
	if err != nil {
		return nil, "", err
	}
	return v.conflictsAmong(ctx, changed, pageBytes)
}

func (v Validation) conflictsAmong(ctx context.Context, changed keySet, pageBytes int) (_ []workspace.Conflict, next keys.Key, _ error) {
	watchers := watchersOf(v.Guards, v.Span, changed)
	found := findings{Validation: v}
	for _, k := range watchers.watched(changed) {
		if found.bytes >= pageBytes && watchers.cover(k) { // the client is told next, and may have no right to other names
			next = k
			break
		} else if v.Pause != nil && watchers.cover(k) && v.Pause() {
			next = k
			break
		}
		if err := cmp.Or(ctx.Err(), found.judge(k, watchers.of(k))); err != nil {
			return nil, "", err
		}
	}
	return found.all(), next, nil
}

type keySet map[keys.Key]bool

// changed is the keys worth a look.
//
// It has two ways to find them. The change index costs as much as the shard has
// been written, and the guards cost as much as they cover. It tries the first,
// until that has cost what the second is likely to. A search may cover the whole shard.
func (v Validation) changed(ctx context.Context) (keySet, error) {
	const keysPerSeek, keysPerScan, keysPerSearch = 16, 256, 1 << 20
	budget, since := 0, v.Until
	for _, g := range v.Guards {
		since = min(since, workspace.Timestamp(g.Since))
		if budget += keysPerSeek; g.Below && g.Query != nil {
			budget += keysPerSearch
		} else if g.Below {
			budget += keysPerScan
		}
	}
	changed, complete, err := v.fromChanges(ctx, since, budget)
	if err != nil || complete {
		return changed, err
	}
	return v.fromGuards(ctx, since)
}

// fromChanges reads the change index after since, unless that holds more keys than budget.
func (v Validation) fromChanges(ctx context.Context, since workspace.Timestamp, budget int) (changed keySet, complete bool, err error) {
	if since >= v.Until {
		return nil, true, nil
	}
	it, err := v.changesIn(since, v.Until)
	if err != nil {
		return nil, false, err
	}
	defer it.Close()
	changed = keySet{}
	for ok := it.First(); ok; ok = it.Next() {
		var record statepb.Changes
		if err := cmp.Or(ctx.Err(), decode(it, &record)); err != nil {
			return nil, false, err
		}
		if budget -= len(record.Keys); budget < 0 {
			return nil, false, nil
		}
		for _, key := range record.Keys {
			if k := keys.Key(key); v.Span.Contains(k) {
				changed[k] = true
			}
		}
	}
	return changed, true, it.Error()
}

// fromGuards looks at what the guards cover. It scans each key once, however many cover it.
func (v Validation) fromGuards(ctx context.Context, since workspace.Timestamp) (keySet, error) {
	changed := keySet{}
	var scans []keys.Span
	for _, g := range v.Guards {
		if span := g.Span().Clip(v.Span); g.Below {
			scans = append(scans, span)
		} else if !span.Empty() {
			version, err := v.Get(span.Start, v.Until)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			} else if uint64(version.At) > g.Since {
				changed[span.Start] = true
			}
		}
	}
	slices.SortFunc(scans, func(a, b keys.Span) int { return cmp.Compare(a.Start, b.Start) })
	var scanned keys.Key
	for _, span := range scans {
		span.Start, scanned = max(span.Start, scanned), max(span.End, scanned)
		if err := v.newest(span, v.Until, nil, func(it *pebble.Iterator, key []byte) (bool, error) {
			if _, at := keys.ParseVersion(it.Key()); at > since {
				changed[keys.Key(key)] = true
			}
			return true, ctx.Err()
		}); err != nil {
			return nil, err
		}
	}
	return changed, nil
}

// watchers finds the guards that cover a key.
type watchers struct {
	own   map[keys.Key][]*statepb.Guard // only of the keys that are to be judged
	below map[workspace.Path][]watcher
}

type watcher struct {
	guard *statepb.Guard
	span  keys.Span
}

func watchersOf(guards []*statepb.Guard, span keys.Span, changed keySet) watchers {
	w := watchers{map[keys.Key][]*statepb.Guard{}, map[workspace.Path][]watcher{}}
	for _, g := range guards {
		swaps := g.Patches != nil && g.Query == nil // they must apply even to a file that has not changed
		if len(changed) == 0 && !swaps {
			continue
		}
		if p := workspace.Path(g.Path); g.Below {
			w.below[p] = append(w.below[p], watcher{g, g.Span()})
		} else if k := keys.Entry(p); changed[k] || swaps && span.Contains(k) {
			w.own[k] = append(w.own[k], g)
		}
	}
	return w
}

// watched is the keys to judge, in order.
func (w watchers) watched(changed keySet) []keys.Key {
	watched := slices.Collect(maps.Keys(w.own))
	if len(w.below) > 0 {
		watched = slices.AppendSeq(watched, maps.Keys(changed))
	}
	slices.Sort(watched)
	return slices.Compact(watched)
}

// cover reports whether any guard covers k.
func (w watchers) cover(k keys.Key) bool {
	for range w.of(k) {
		return true
	}
	return false
}

func (w watchers) of(k keys.Key) iter.Seq[*statepb.Guard] {
	return func(yield func(*statepb.Guard) bool) {
		for _, g := range w.own[k] {
			if !yield(g) {
				return
			}
		}
		for dir := k.Path(); dir != workspace.Root && len(w.below) > 0; {
			dir = dir.Parent()
			for _, above := range w.below[dir] {
				if above.span.Contains(k) && !yield(above.guard) {
					return
				}
			}
		}
	}
}

// Breaks finds the first change to k that breaks g, at or below until.
// Apart from swaps and searches, this is the one place that says what conflicts.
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
		case g.NamesOnly() && k.Path().IsHistory() && max(before.GetKind(), after.Kind) == api.Kind_FILE:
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
