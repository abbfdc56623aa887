package shard

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// collectBound is how many keys one command collects, so that commits never wait long behind it.
const collectBound = 1000

// collectBytes is about how much one command deletes in the tree. One key may have thousands of versions, and one commit may remove many such keys.
const collectBytes = 8 << 20

// errEnough stops a scan.
var errEnough = errors.New("enough")

func unlessEnough(err error) (more bool, _ error) {
	if errors.Is(err, errEnough) {
		return true, nil
	}
	return false, err
}

func (v *View) marks() *statepb.Mark {
	return &statepb.Mark{At: uint64(v.Floor), Closed: uint64(v.Closed)}
}

// collect goes by age alone. Nobody tells a shard what they are reading, so an
// open transaction costs it nothing, and cannot hold its garbage back.
func (s *step) collect(c *statepb.Collect) (_ *statepb.Result, err error) {
	if s.next.Map != nil || c.Floor >= uint64(mvcc.Latest) {
		return nil, malformed("collection")
	}
	if len(c.Shorten) > 0 {
		return new(statepb.Result), s.shorten(c.Shorten)
	}
	s.next.Floor = max(s.next.Floor, workspace.Timestamp(c.Floor))
	s.next.Closed = max(s.next.Closed, workspace.Timestamp(c.Closed))
	// The floor is stored with the first deletions, and readers hear of it before them.
	statepb.Store(s.batch, keys.Local(s.id, keys.Floor), s.next.marks())
	s.replaceView(s.next)

	result := new(statepb.Result)
	switch {
	case keys.Tree.Covers(s.next.Span):
		result.More, err = unlessEnough(s.collectVersions())
	case keys.Outcomes.Covers(s.next.Span):
		if err = s.collectMessages(c.LogFloor); err == nil {
			err = s.collectOutcomes(c.LogFloor)
		}
		result.More, err = unlessEnough(err)
	}
	return result, err
}

// collectVersions follows the change index, so its cost is that of the writes and not of the tree.
func (s *step) collectVersions() error {
	r, err := mvcc.Open(s.db, s.id)
	if err != nil {
		return err
	}
	defer r.Close()
	c := collection{step: s, reader: r}
	defer c.deleteDoomed()
	budget := collectBound
	return statepb.Each(s.db, s.changesUpTo(s.next.Floor), func(stored, value []byte) error {
		var changes statepb.Changes
		if budget <= 0 {
			return errEnough
		} else if err := changes.UnmarshalVTUnsafe(value); err != nil {
			return err
		}
		budget -= len(changes.Keys)
		c.most = collectBytes + len(value) // so that to store the rest of a record again never costs more than the step itself
		for i, k := range changes.Keys {
			if err := c.doomSuperseded(keys.Key(k), workspace.Timestamp(keys.Number(stored, 0)), changes.Superseded[i]); err != nil {
				// The next command starts with this key. Nobody else reads the index at or below the floor.
				statepb.Store(s.batch, stored, &statepb.Changes{Keys: changes.Keys[i:], Superseded: changes.Superseded[i:]})
				return err
			}
		}
		return s.batch.Delete(stored, nil)
	})
}

// A collection is the versions that one command drops.
type collection struct {
	*step
	reader *mvcc.Reader
	doomed [][]byte
	// bytes is of their keys, and of the patches that were read to find them.
	bytes, most int
}

// doomSuperseded drops what a change to k has made garbage. It returns errEnough if it has had to leave some.
func (c *collection) doomSuperseded(k keys.Key, at workspace.Timestamp, old *statepb.Superseded) error {
	switch {
	case old.At != 0:
		return c.doom(k, mvcc.Version{At: workspace.Timestamp(old.At), Version: &statepb.Version{Body: old.Body, Size: uint64(old.Size)}})
	case old.Known:
		return nil
	}
	return c.reader.Superseded(k, at, func(v mvcc.Version) error { return c.doom(k, v) })
}

func (c *collection) doom(k keys.Key, v mvcc.Version) error {
	const perKey = 40 // a short one costs more than its length
	if c.bytes >= c.most {
		return errEnough
	}
	c.doomed, c.bytes = append(c.doomed, keys.Version(k, v.At)), c.bytes+len(k)+perKey+v.Patches.SizeVT()
	if v.Body != 0 {
		c.doomed, c.bytes = append(c.doomed, v.BodyKey(k)), c.bytes+len(k)+perKey
	}
	c.Freed.Add(weight(k, v.Version))
	return nil
}

// deleteDoomed sorts them first, because the store takes keys fastest in order.
func (c *collection) deleteDoomed() {
	slices.SortFunc(c.doomed, bytes.Compare)
	for _, stored := range c.doomed {
		_ = c.batch.Delete(stored, nil)
	}
}

func (s *Shard) changesUpTo(ts workspace.Timestamp) keys.Extent {
	return keys.Extent{Start: keys.Local(s.id, keys.Changes), End: keys.Local(s.id, keys.Changes, uint64(ts)+1)}
}

var pastEveryTxn = keys.Key(bytes.Repeat([]byte{0xff}, len(workspace.TxnID{})+1))

// collectOutcomes takes the start of each bucket, where the oldest are. A long transaction may have
// committed above the log's floor, if one is given. Its record stays until later, since it has the author and the message.
func (s *step) collectOutcomes(logFloor uint64) error {
	budget := collectBound
	all := keys.Records(s.next.Span)
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: all.Start, UpperBound: all.End})
	if err != nil {
		return err
	}
	defer it.Close()
	for ok := it.First(); ok; {
		k := keys.Key(it.Key()[1:])
		if !keys.OutcomesBefore(k[1], s.next.Floor).Contains(k) {
			ok = it.SeekGE(keys.Record(k[:2] + pastEveryTxn))
			continue
		}
		var record statepb.Outcome
		value, err := it.ValueAndErr()
		if err = cmp.Or(err, record.UnmarshalVTUnsafe(value)); err != nil {
			return err
		}
		if logFloor == 0 || record.Decision.GetAt() <= logFloor {
			if budget--; budget < 0 {
				return errEnough
			}
			s.Freed.Add(int64(len(it.Key()) + len(value)))
			_ = s.batch.Delete(it.Key(), nil)
		}
		ok = it.Next()
	}
	return it.Error()
}

// collectMessages also takes the start of each bucket, since a transaction is born before it commits.
func (s *step) collectMessages(floor uint64) error {
	budget := collectBound
	all := keys.Bodies(s.next.Span)
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: all.Start, UpperBound: all.End})
	if err != nil {
		return err
	}
	defer it.Close()
	for ok := floor > 0 && it.First(); ok; {
		k, at := keys.ParseMessage(it.Key())
		if !keys.OutcomesBefore(k[1], workspace.Timestamp(floor)).Contains(k) {
			ok = it.SeekGE(keys.Message(k[:2]+pastEveryTxn, 0))
			continue
		}
		if at <= floor {
			if budget--; budget < 0 {
				return errEnough
			}
			value := it.LazyValue()
			s.Freed.Add(int64(value.Len()))
			_ = s.batch.Delete(it.Key(), nil)
		}
		ok = it.Next()
	}
	return it.Error()
}

// LongRecords is the outcomes in span that have a long message in the record itself, as earlier versions
// stored it, and where the next page starts. It leaves out those that committed above floor, and says if there are any.
func (s *Shard) LongRecords(span keys.Span, floor workspace.Timestamp) (found [][]byte, next keys.Key, newer bool, err error) {
	const mostBytes = 16 << 20
	read := 0
	_, err = unlessEnough(statepb.Each(s.db, keys.Records(span), func(stored, value []byte) error {
		if read >= mostBytes || len(found) == collectBound {
			next = keys.Key(stored[1:])
			return errEnough
		}
		if read += len(stored) + len(value); len(value) <= ShortMessageBytes {
			return nil
		}
		var record statepb.Outcome
		err := record.UnmarshalVTUnsafe(value)
		switch d := record.Decision; {
		case len(d.GetMessage()) <= ShortMessageBytes:
		case d.At > uint64(floor):
			newer = true
		default:
			found = append(found, bytes.Clone(stored[1:]))
		}
		return err
	}))
	return found, next, newer, err
}

// shorten takes the messages out of records, and leaves what they say of the outcome as it is.
func (s *step) shorten(outcomes [][]byte) error {
	if slices.ContainsFunc(outcomes, func(k []byte) bool { return !s.span.Contains(keys.Key(k)) || !keys.Outcomes.Contains(keys.Key(k)) }) {
		return malformed("collection")
	}
	for _, k := range outcomes {
		stored, record := keys.Record(keys.Key(k)), new(statepb.Outcome)
		if _, err := statepb.Load(s.db, stored, record); err != nil {
			return err
		}
		if d := record.Decision; d != nil {
			s.Freed.Add(int64(len(d.Message)))
			d.Message = ""
			statepb.Store(s.batch, stored, record)
		}
	}
	return nil
}

// dropChunks spares any that has been touched since it was found unused.
func (s *step) dropChunks(d *statepb.DropChunks) (*statepb.Result, error) {
	if err := s.admitHashes(d.Hashes); err != nil {
		return nil, err
	}
	for _, hash := range d.Hashes {
		k, record := keys.Chunk(hash), new(statepb.ChunkRecord)
		if found, err := statepb.Load(s.db, keys.Record(k), record); err != nil {
			return nil, err
		} else if found && record.Touched < d.Below {
			_ = s.batch.Delete(keys.Record(k), nil)
			for piece := 0; piece*pieceBytes < int(record.Size); piece++ {
				_ = s.batch.Delete(keys.ChunkPiece(k, piece), nil)
			}
			s.Freed.Add(int64(record.Size))
		}
	}
	return &statepb.Result{}, nil
}

// HasGarbage reports whether collecting up to floor would find anything in the tree.
func (s *Shard) HasGarbage(floor workspace.Timestamp) (bool, error) {
	return unlessEnough(statepb.Each(s.db, s.changesUpTo(floor), func(_, _ []byte) error { return errEnough }))
}

// censusBound is roughly how many hashes make a page.
const censusBound = 50_000

// ChunksNamed is the hashes that the versions and intents in span name, and where the next page starts.
//
// A rename of a few bytes stores a whole manifest again, so one key can have any number of them. A page may
// therefore end among those of one key, and its work is bounded as well as its size.
func (s *Shard) ChunksNamed(span keys.Span) (hashes [][]byte, next keys.Key, err error) {
	const mostBytes = 64 << 20
	manifests, chunks := map[workspace.Hash]bool{}, map[string]bool{}
	named, read := 0, 0
	_, err = unlessEnough(statepb.Each(s.db, keys.Manifests(span), func(stored, value []byte) error {
		if named >= censusBound || read >= mostBytes {
			next = keys.ManifestPosition(stored)
			return errEnough
		}
		read += len(stored) + len(value)
		digest := workspace.HashOf(value)
		if manifests[digest] {
			return nil
		}
		manifests[digest] = true
		content, err := api.UnpackContent(value)
		named += len(content.GetChunks())
		for _, chunk := range content.GetChunks() {
			if hash := chunk.GetHash(); !chunks[string(hash)] {
				chunks[string(hash)], hashes = true, append(hashes, bytes.Clone(hash)) // or it would keep its manifest in memory
			}
		}
		return err
	}))
	return hashes, next, err
}

// ChunksUntouched is the hashes in span that were last touched below ts, and where the next page starts.
func (s *Shard) ChunksUntouched(span keys.Span, ts workspace.Timestamp) (hashes [][]byte, next keys.Key, err error) {
	_, err = unlessEnough(statepb.Each(s.db, keys.Records(span), func(stored, value []byte) error {
		k, record := keys.Key(stored[1:]), new(statepb.ChunkRecord)
		if len(hashes) >= censusBound {
			next = k
			return errEnough
		}
		err := record.UnmarshalVT(value)
		if record.Touched < uint64(ts) {
			hashes = append(hashes, []byte(k[1:]))
		}
		return err
	}))
	return hashes, next, err
}
