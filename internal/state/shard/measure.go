package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// DiskBytes is the space that a whole store takes. Pebble's own sum counts its files of
// contents from zero at each opening, and so wraps round once the older ones are deleted.
func DiskBytes(m *pebble.Metrics) uint64 {
	return m.DiskSpaceUsage() - m.BlobFiles.Local.LiveSize + m.BlobFiles.LiveSize
}

// weight is about what a version takes up, before compression.
func weight(k keys.Key, v *statepb.Version) int64 {
	const overhead, perChunk = 100, 40
	record := overhead + 2*len(k) + v.Patches.SizeVT()
	switch {
	case v.Partial:
		return int64(record)
	case v.Chunked:
		return int64(record + perChunk*int(v.Size>>20))
	}
	return int64(record + int(v.Size))
}

// Measure is the shard's size, and where a split would halve it. It reads the
// records, which say how large the bodies are.
func (s *Shard) Measure() (bytes int64, middle keys.Key, err error) {
	const mostSamples = 256
	span := s.View().Span
	if span.Empty() {
		return 0, "", ErrNotOwned
	}
	// The samples are a stride of bytes apart. When there are too many, the stride doubles.
	var samples []keys.Key
	stride := int64(256)
	err = statepb.Each(s.db, keys.Records(span), func(stored, value []byte) error {
		k, size, err := weigh(stored, value)
		for bytes += size; int64(len(samples))*stride < bytes; {
			if samples = append(samples, k); len(samples) == mostSamples {
				for i := range mostSamples / 2 {
					samples[i] = samples[2*i]
				}
				samples, stride = samples[:mostSamples/2], 2*stride
			}
		}
		return err
	})
	return bytes, keys.Middle(samples), err
}

func weigh(stored, value []byte) (keys.Key, int64, error) {
	switch k := keys.Key(stored[1:]); {
	case keys.Tree.Contains(k):
		key, _ := keys.ParseVersion(stored)
		var v statepb.Version
		err := v.UnmarshalVTUnsafe(value)
		return k[:len(key)], weight(k[:len(key)], &v), err
	case keys.Chunks.Contains(k):
		var record statepb.ChunkRecord
		err := record.UnmarshalVT(value)
		return k, int64(record.Size), err
	default:
		return k, int64(len(stored) + len(value)), nil
	}
}
