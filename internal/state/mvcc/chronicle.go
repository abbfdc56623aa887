package mvcc

import (
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	keysPerChange   = 16 // what describing one costs, against passing over one
	pathBytesPerKey = 64
	chronicleBudget = 5000 * keysPerChange
)

// ErrTooManyChanges ends a chronicle that is over the limit of [Reader.LimitChanges].
var ErrTooManyChanges = errors.New("too many changes")

// LimitChanges bounds the memory of the changes that Chronicle and Newest describe. Otherwise one commit can take tens of megabytes.
func (r *Reader) LimitChanges(bytes int) { r.describable = bytes }

// ChangeBytes is about what a described change takes, beside its path.
const ChangeBytes = 128

// Chronicle is the commits that changed span in (after, until], in order. If they are
// many it stops early, between two commits, and through says where.
func (r *Reader) Chronicle(span keys.Span, after, until workspace.Timestamp) (commits []*api.Commit, through workspace.Timestamp, err error) {
	budget := chronicleBudget
	if after >= until {
		return nil, until, nil
	}
	it, err := r.changesIn(after, until)
	if err != nil {
		return nil, 0, err
	}
	defer it.Close()
	for ok := it.First(); ok; ok = it.Next() {
		at := workspace.Timestamp(keys.Number(it.Key(), 0))
		if budget < 0 && at > through {
			return commits, through, nil
		}
		commit, cost, err := r.describe(span, it)
		if err != nil {
			return nil, 0, err
		} else if len(commit.Changes) > 0 {
			commits = append(commits, commit)
		}
		through, budget = at, budget-cost
	}
	return commits, until, it.Error()
}

// Newest is like Chronicle, but goes backwards from until, and stops once it has n commits.
// It has left out none that is above the timestamp that it returns.
func (r *Reader) Newest(span keys.Span, after, until workspace.Timestamp, n int) (commits []*api.Commit, above workspace.Timestamp, err error) {
	if after >= until {
		return nil, after, nil
	}
	it, err := r.changesIn(after, until)
	if err != nil {
		return nil, 0, err
	}
	defer it.Close()
	budget, last := chronicleBudget, until
	for ok := it.Last(); ok; ok = it.Prev() {
		at := workspace.Timestamp(keys.Number(it.Key(), 0))
		if (budget < 0 || len(commits) >= n) && at < last {
			return commits, at, nil
		}
		commit, cost, err := r.describe(span, it)
		if err != nil {
			return nil, 0, err
		} else if len(commit.Changes) > 0 {
			commits = append(commits, commit)
		}
		last, budget = at, budget-cost
	}
	return commits, after, it.Error()
}

// changesIn is the change index over (after, until]. One commit may have several records in it.
func (r *Reader) changesIn(after, until workspace.Timestamp) (*pebble.Iterator, error) {
	return r.within(keys.Local(r.shard, keys.Changes, uint64(after)+1), keys.Local(r.shard, keys.Changes, uint64(until)+1))
}

// describe says what the record of the change index at it did to those of its keys that are in span.
func (r *Reader) describe(span keys.Span, it *pebble.Iterator) (_ *api.Commit, cost int, _ error) {
	record, err := it.ValueAndErr()
	if err != nil {
		return nil, 0, err
	}
	commit := &api.Commit{At: keys.Number(it.Key(), 0)}
	for k, err := range changedKeys(record) {
		if cost++; err != nil {
			return nil, 0, err
		} else if !span.Contains(k) {
			continue
		}
		if r.describable -= ChangeBytes + api.EscapedLen(k.Path()); r.describable < 0 {
			return nil, 0, ErrTooManyChanges
		}
		after, err := r.Get(k, workspace.Timestamp(commit.At))
		if err != nil {
			return nil, 0, err
		}
		before, err := r.previous()
		if err != nil {
			return nil, 0, err
		}
		if effect := effectOf(before, after); effect != "" {
			commit.Txn = statepb.TxnID(after.Txn).String()
			commit.Changes = append(commit.Changes, &api.Commit_Changed{Path: api.Escape(k.Path()), Effect: string(effect), Kind: after.Kind, Was: before.GetKind()})
		}
	}
	return commit, cost + keysPerChange*len(commit.Changes) + commit.SizeVT()/pathBytesPerKey, nil
}

// changedKeys walks the keys of an encoded [statepb.Changes]. To decode it would take
// megabytes for a large commit, for every watcher at once, and before any limit could apply.
func changedKeys(record []byte) iter.Seq2[keys.Key, error] {
	const keysField = 1
	return func(yield func(keys.Key, error) bool) {
		for rest := record; len(rest) > 0; {
			field, kind, size := protowire.ConsumeField(rest)
			if size < 0 {
				yield("", protowire.ParseError(size))
				return
			} else if field == keysField && kind == protowire.BytesType {
				_, _, tag := protowire.ConsumeTag(rest)
				if key, _ := protowire.ConsumeBytes(rest[tag:]); !yield(keys.Key(key), nil) {
					return
				}
			}
			rest = rest[size:]
		}
	}
}
