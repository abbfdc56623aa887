// Package mvcc reads the versions of the tree, and judges what has changed.
//
// Each commit leaves a version, stamped with its timestamp, at each path that it
// wrote. Suppose that three commits did this to "a/f":
//
//	a/f @30  tombstone
//	a/f @20  file "two"
//	a/f @10  file "one"
//
// A snapshot at 25 reads "two": the newest version at or below it. A transaction
// that read there, and commits at 35, is guarded over (25, 35] and conflicts with
// the deletion. One that listed "a" at 15 and commits at 25 does not conflict,
// because the version at 20 kept the name and the kind.
//
// An append or a swap leaves a partial version, which is only the patch: see patch.go.
//
// The package knows only resolved versions. Whoever calls it must first have
// settled the intents that could land at or below the timestamp in question.
package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Version is a stored version with its timestamp. The zero value is an absence.
type Version struct {
	*statepb.Version
	At workspace.Timestamp
}

// Exists reports whether anything is at the path.
func (v Version) Exists() bool { return v.GetKind() != api.Kind_NONE }

// Entry is v as clients see it, or nil. That of a partial version lacks its true size and hash.
func (v Version) Entry() *api.Entry {
	switch v.GetKind() {
	case api.Kind_NONE:
		return nil
	case api.Kind_DIR:
		return &api.Entry{Kind: api.Kind_DIR}
	}
	return &api.Entry{
		Kind: v.Kind, Executable: v.Executable, Size: v.Size, Hash: v.Hash,
		Version: uint64(v.At), Txn: statepb.TxnID(v.Txn).String(),
	}
}

// Shape is only the kind and the executable bit of Entry.
func (v Version) Shape() *api.Entry {
	if !v.Exists() {
		return nil
	}
	return &api.Entry{Kind: v.Kind, Executable: v.Executable}
}

// A Reader sees the store as it was when the Reader was opened. It is for one goroutine.
type Reader struct {
	it    *pebble.Iterator
	shard keys.ShardID
	// describable is how many more bytes of changes it may describe. See LimitChanges.
	describable int
}

// Open starts reading a shard's versions.
func Open(db pebble.Reader, shard keys.ShardID) (*Reader, error) {
	it, err := db.NewIter(nil)
	return &Reader{it: it, shard: shard, describable: math.MaxInt}, err
}

// Close lets go of the store.
func (r *Reader) Close() { _ = r.it.Close() } // each read has reported its own error

// Get is the version of k in the snapshot at ts.
func (r *Reader) Get(k keys.Key, ts workspace.Timestamp) (Version, error) {
	if !r.it.SeekPrefixGE(keys.Version(k, ts)) {
		return Version{}, r.it.Error()
	}
	return current(r.it)
}

// Look is Get, but also reports whether k has a later version.
func (r *Reader) Look(k keys.Key, ts workspace.Timestamp) (v Version, outdated bool, err error) {
	if v, err = r.Get(k, Latest); err != nil || v.At <= ts {
		return v, false, err
	}
	v, err = r.Get(k, ts)
	return v, true, err
}

// previous is the version before the one that the reader has just returned.
func (r *Reader) previous() (Version, error) {
	if !r.it.Next() {
		return Version{}, r.it.Error()
	}
	return current(r.it)
}

func current(it *pebble.Iterator) (Version, error) {
	v := Version{Version: new(statepb.Version)}
	_, v.At = keys.ParseVersion(it.Key())
	return v, decode(it, v.Version)
}

func decode(it *pebble.Iterator, m statepb.Message) error {
	value, err := it.ValueAndErr()
	if err != nil {
		return err
	}
	return m.UnmarshalVT(value)
}

// Content is what version v of k holds, or nil if that is nothing.
func (r *Reader) Content(k keys.Key, v Version) (*api.Content, error) {
	packed, err := r.Packed(k, v)
	if err != nil {
		return nil, err
	}
	return api.UnpackContent(packed)
}

// Packed is Content as it is stored. It lasts only until the reader is next used.
func (r *Reader) Packed(k keys.Key, v Version) ([]byte, error) {
	if v.GetBody() == 0 {
		return nil, nil
	}
	if !r.it.SeekPrefixGE(v.BodyKey(k)) {
		return nil, cmp.Or(r.it.Error(), fmt.Errorf("%w: the content of %q at %d is missing", workspace.Corrupt, k.Path(), v.At))
	}
	return r.it.ValueAndErr()
}

// within returns a second iterator, over part of the same view.
func (r *Reader) within(start, end []byte) (*pebble.Iterator, error) {
	return r.it.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: start, UpperBound: end}})
}

// Scan calls fn, in key order and until it returns false, for each entry of span in the snapshot at ts.
// It reports whether it passed a later version: with namesOnly, one that is more than an edit.
func (r *Reader) Scan(span keys.Span, ts workspace.Timestamp, namesOnly bool, fn func(keys.Key, Version) (bool, error)) (outdated bool, err error) {
	later := func(it *pebble.Iterator) error {
		v, err := current(it)
		outdated = outdated || !namesOnly || v.FileSince == 0 || v.FileSince > uint64(ts)
		return err
	}
	err = r.newest(span, ts, later, func(it *pebble.Iterator, key []byte) (bool, error) {
		v, err := current(it)
		if err != nil || !v.Exists() {
			return true, err
		}
		return fn(keys.Key(key), v)
	})
	return outdated, err
}

// newest stops the iterator at each key's newest version at or below ts, tombstone or not.
// Before that it stops for later, if set, at the key's newest of all, if that is above ts.
func (r *Reader) newest(span keys.Span, ts workspace.Timestamp, later func(*pebble.Iterator) error, fn func(it *pebble.Iterator, key []byte) (bool, error)) error {
	if span.Empty() {
		return nil
	}
	it, err := r.within(keys.Record(span.Start), keys.Record(span.End))
	if err != nil {
		return err
	}
	defer it.Close()
	var last []byte // the key whose version has been found
	for ok := it.First(); ok; {
		key, at := keys.ParseVersion(it.Key())
		switch {
		case bytes.Equal(key, last):
			ok = it.SeekGE(keys.Record(keys.Key(key).Only().End))
		case at > ts:
			if later != nil {
				if err := later(it); err != nil {
					return err
				}
			}
			ok = it.SeekGE(keys.Version(keys.Key(key), ts))
		default:
			last = append(last[:0], key...)
			if more, err := fn(it, key); err != nil || !more {
				return err
			}
			ok = it.Next()
		}
	}
	return it.Error()
}

// Superseded calls fn for each version that no snapshot at or above ts can see or rest on, given that k changed at ts.
// It stops at the first whole one, or if the change was a removal, short of the removal before: any earlier
// went when that one's own change was collected.
//
// An error from fn ends the walk. A tombstone comes last, after all that it hides, so the caller may
// drop just those that it has been given, and ask again for the rest.
func (r *Reader) Superseded(k keys.Key, ts workspace.Timestamp, fn func(Version) error) error {
	changed, err := r.Get(k, ts)
	if err != nil || changed.At != ts || changed.Partial {
		return err
	}
	for removal := !changed.Exists(); ; {
		older, err := r.previous()
		switch {
		case err != nil:
			return err
		case removal && !older.Exists():
			return fn(changed)
		case older.Version == nil:
			return nil
		}
		if err := fn(older); err != nil || !removal && !older.Partial {
			return err
		}
	}
}
