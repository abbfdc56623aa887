package api

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// IsSwap reports whether p has old text. If not, it is an append.
func (p *Patch) IsSwap() bool { return len(p.GetOld()) > 0 }

// Swaps reports whether any of ps is a swap.
func (ps *Patches) Swaps() bool { return slices.ContainsFunc(ps.GetList(), (*Patch).IsSwap) }

// Appends reports whether any of ps is an append.
func (ps *Patches) Appends() bool {
	return slices.ContainsFunc(ps.GetList(), func(p *Patch) bool { return !p.IsSwap() })
}

// Growth is how many bytes ps adds to a file.
func (ps *Patches) Growth() (n int) {
	for _, p := range ps.GetList() {
		n += len(p.GetNew()) - len(p.GetOld())
	}
	return n
}

// Check reports patches that are too many or too long for one commit.
func (ps *Patches) Check() *workspace.Error {
	size := 0
	for _, p := range ps.GetList() {
		size += len(p.GetOld()) + len(p.GetNew())
	}
	switch {
	case len(ps.GetList()) == 0:
		return workspace.Errorf(workspace.Invalid, "the list of patches is empty")
	case len(ps.List) > workspace.MaxPatches:
		return workspace.Errorf(workspace.TooLarge, "%d patches to one file are over the limit of %d; write the file instead", len(ps.List), workspace.MaxPatches)
	case size > workspace.MaxPatchBytes:
		return workspace.Errorf(workspace.TooLarge, "%d bytes of patches to one file are over the limit of %d; write the file instead", size, workspace.MaxPatchBytes)
	}
	return nil
}

// Apply returns data with the patches applied. It takes data over, even if it fails.
func (ps *Patches) Apply(data []byte) ([]byte, error) {
	return ps.ApplyContext(context.Background(), data)
}

// ApplyContext is Apply for a caller who may give up. Each swap searches all of data, so many take long.
func (ps *Patches) ApplyContext(ctx context.Context, data []byte) ([]byte, error) {
	for _, p := range ps.GetList() {
		at, err := p.find(ctx, data)
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return nil, err
		}
		data = p.ApplyAt(data, at)
	}
	return data, nil
}

// Find returns the offset in data at which p applies.
func (p *Patch) Find(data []byte) (int, error) { return p.find(context.Background(), data) }

// find's answer means nothing once ctx has ended.
func (p *Patch) find(ctx context.Context, data []byte) (int, error) {
	if !p.IsSwap() {
		return len(data), nil
	}
	at := index(ctx, data, p.Old)
	if at < 0 {
		return 0, workspace.Errorf(workspace.NoMatch, "the text %.80q is not in the file; peek at it, and swap what is there", p.Old)
	} else if index(ctx, data[at+1:], p.Old) >= 0 {
		return 0, workspace.Errorf(workspace.NoMatch, "the text %.80q is in the file more than once; give more of what is around it", p.Old)
	}
	return at, nil
}

// index is bytes.Index in steps, between which it gives up if ctx has ended.
func index(ctx context.Context, data, text []byte) int {
	step := max(256<<10, 4*len(text))
	for from := 0; from < len(data) && ctx.Err() == nil; from += step {
		if at := bytes.Index(data[from:min(from+step+len(text)-1, len(data))], text); at >= 0 {
			return from + at
		}
	}
	return -1
}

// ApplyAt returns data with p applied at the offset that [Patch.Find] gives. It takes data over.
func (p *Patch) ApplyAt(data []byte, at int) []byte {
	if len(p.GetOld()) == len(p.GetNew()) { // spare moving all that follows
		copy(data[at:], p.GetNew())
		return data
	}
	return slices.Replace(data, at, at+len(p.GetOld()), p.GetNew()...)
}

// Open readies c for patches: it returns content with the same bytes, whose data
// the caller may change, and holds all that a swap, or else an append, can reach.
func (c *Content) Open(forSwap bool, get func(*Chunk) ([]byte, error)) (*Content, error) {
	kept := c.GetChunks()
	if n := len(kept); forSwap {
		kept = nil
	} else if n > 0 && len(c.Data) == 0 && kept[n-1].Size < workspace.MaxChunkBytes {
		kept = kept[:n-1] // so that a growing file is cut into whole chunks
	}
	opened := &Content{Chunks: slices.Clip(kept)}
	if forSwap {
		opened.Data = slices.Grow(opened.Data, int(min(c.Len(), workspace.MaxSwapFileBytes)))
	}
	for _, chunk := range c.GetChunks()[len(kept):] {
		data, err := get(chunk)
		if err != nil {
			return nil, err
		}
		opened.Data = append(opened.Data, data...)
	}
	opened.Data = append(opened.Data, c.GetData()...)
	return opened, nil
}

// CheckSwappable reports content that is too large to swap text in.
func (c *Content) CheckSwappable() *workspace.Error {
	if c.Len() > workspace.MaxSwapFileBytes {
		return workspace.Errorf(workspace.TooLarge, "a file of %d bytes is over the limit of %d for a swap; write the file instead", c.Len(), workspace.MaxSwapFileBytes)
	}
	return nil
}
