package bench

import (
	"slices"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// The SDK cannot yet append or swap, so these read the whole file and write it back.
// They therefore conflict with any change to it, where the ideal store's do not.

func (a *attempt) Append(p workspace.Path, size int64) error {
	data, kind, err := a.read(p)
	if err != nil || kind == workspace.Dir {
		return err
	}
	return a.write(p, slices.Concat(data, a.line(p, int64(len(data)), size)))
}

func (a *attempt) Claim(p workspace.Path, row int64) error {
	data, _, err := a.read(p)
	start := row * trace.RowBytes
	if err != nil || int64(len(data)) < start+trace.RowBytes {
		return err
	}
	copy(data[start:], a.line(p, start, trace.RowBytes))
	return a.write(p, data)
}

func (a *attempt) line(p workspace.Path, start, size int64) []byte {
	return a.content(a.tx.ID().String(), p, 0).Line(start, size)
}
