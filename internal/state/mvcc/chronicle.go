package mvcc

import (
	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Chronicle is the commits that changed span in (after, until], in order. If they are
// many it stops early, between two commits, and through says where.
func (r *Reader) Chronicle(span keys.Span, after, until workspace.Timestamp) (commits []*api.Commit, through workspace.Timestamp, err error) {
	const keysPerChange = 16 // what describing one costs, against passing over one
	budget := 5000 * keysPerChange
	if after >= until {
		return nil, until, nil
	}
	it, err := r.within(keys.Local(r.shard, keys.Changes, uint64(after)+1), keys.Local(r.shard, keys.Changes, uint64(until)+1))
	if err != nil {
		return nil, 0, err
	}
	defer it.Close()
	for ok := it.First(); ok; ok = it.Next() {
		at := workspace.Timestamp(keys.Number(it.Key(), 0))
		if budget < 0 && at > through {
			return commits, through, nil
		}
		var record statepb.Changes
		if err := decode(it, &record); err != nil {
			return nil, 0, err
		}
		commit, err := r.describe(span, at, record.Keys)
		if err != nil {
			return nil, 0, err
		} else if len(commit.Changes) > 0 {
			commits = append(commits, commit)
		}
		through, budget = at, budget-len(record.Keys)-keysPerChange*len(commit.Changes)
	}
	return commits, until, it.Error()
}

// describe says what the commit at a timestamp did to those of its keys that are in span.
func (r *Reader) describe(span keys.Span, at workspace.Timestamp, written [][]byte) (*api.Commit, error) {
	commit := &api.Commit{At: uint64(at)}
	for _, key := range written {
		k := keys.Key(key)
		if !span.Contains(k) {
			continue
		}
		after, err := r.Get(k, at)
		if err != nil {
			return nil, err
		}
		before, err := r.previous()
		if err != nil {
			return nil, err
		}
		if effect := effectOf(before, after); effect != "" {
			commit.Txn = statepb.TxnID(after.Txn).String()
			commit.Changes = append(commit.Changes, &api.Commit_Changed{Path: api.Escape(k.Path()), Effect: string(effect), Kind: after.Kind, Was: before.GetKind()})
		}
	}
	return commit, nil
}
