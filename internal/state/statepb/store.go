package statepb

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/state/keys"
)

// Load reads the message stored at key into m, and reports whether there was one.
func Load(r pebble.Reader, key []byte, m Message) (bool, error) {
	return Get(r, key, m.UnmarshalVT)
}

// Get calls decode with the value at key, if there is one. The value lasts only for the call.
//
// Use it in place of Pebble's Get. When that cannot read a long value it returns an
// empty one and no error, and only the closer tells.
func Get(r pebble.Reader, key []byte, decode func(value []byte) error) (found bool, _ error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	decodeErr := decode(value)
	if err := closer.Close(); err != nil {
		return false, fmt.Errorf("reading %q: %w", key, err)
	} else if decodeErr != nil {
		return false, fmt.Errorf("decoding %q: %w", key, decodeErr)
	}
	return true, nil
}

// Store adds m to a batch. Adding to a batch without an index cannot fail.
func Store(b *pebble.Batch, key []byte, m Message) {
	op := b.SetDeferred(len(key), m.SizeVT())
	copy(op.Key, key)
	_, _ = m.MarshalToSizedBufferVT(op.Value) // it has the room that it asked for
	_ = op.Finish()
}

// Each calls fn for what is stored in an extent, in order. Key and value last only for the call.
func Each(r pebble.Reader, e keys.Extent, fn func(key, value []byte) error) error {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: e.Start, UpperBound: e.End})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = fn(it.Key(), value)
		}
	}
	if closeErr := it.Close(); err == nil {
		err = closeErr
	}
	return err
}
