package backup

import (
	"context"
	"errors"
)

// Resize changes the size that the newest backup lists for a file, which spares a test from storing that much.
func Resize(ctx context.Context, dir, path string, size uint64) error {
	m, err := readManifest(dir, "")
	if err != nil {
		return err
	}
	s, err := m.verify(ctx, dir)
	if err != nil {
		return err
	}
	listing := lister{store: s}
	for e, err := range s.entries(m.Pages) {
		if err != nil {
			return err
		} else if string(e.path) == path {
			e.Size = size
		}
		if err := listing.add(string(e.path), e.Entry); err != nil {
			return err
		}
	}
	if err := errors.Join(listing.endPage(), s.flush()); err != nil {
		return err
	}
	m.Pages = listing.pages
	if m.Packs, err = s.needs(ctx, m.Pages); err != nil {
		return err
	}
	return m.save(dir)
}
