package mount

import (
	"slices"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// A product may rest on a name that was looked for and not found, as a header is along an include path. The kernel remembers that,
// and answers the next program by itself. So each product counts as made from all the names that any program has missed so far.

// misses is those names. The lock of Mount.builders guards it.
type misses struct {
	all    *layer.Sources // each link of which has one of them for its Also
	byPath map[workspace.Path]miss
	count  int
}

type miss struct {
	*layer.Sources
	number int
}

func (m *Mount) noteMissed(p workspace.Path) {
	m.builders.mu.Lock()
	defer m.builders.mu.Unlock()
	ms := &m.builders.missed
	if ms.byPath == nil {
		ms.byPath = map[workspace.Path]miss{}
	} else if _, known := ms.byPath[p]; known {
		return
	}
	s := &layer.Sources{Read: layer.Read{Path: p, Kind: workspace.File, Absent: true}}
	ms.count++
	ms.byPath[p], ms.all = miss{s, ms.count}, &layer.Sources{Before: ms.all, Also: s}
}

// noteCame is told that the tree has gained p, whose absence no later product rests on. If a
// command has missed it and then made it, as any does with its output, nor do the earlier ones.
func (m *Mount) noteCame(p workspace.Path, by author) {
	m.builders.mu.Lock()
	defer m.builders.mu.Unlock()
	ms := &m.builders.missed
	missed, ok := ms.byPath[p]
	if delete(ms.byPath, p); !ok {
		return
	} else if by.builder != nil && !by.isShell && !by.piped && missed.number > by.missesBefore {
		missed.Read = layer.Read{}
		return
	}
	var later []*layer.Sources
	for ; ms.all.Also != missed.Sources; ms.all = ms.all.Before {
		later = append(later, ms.all.Also)
	}
	ms.all = ms.all.Before
	for _, s := range slices.Backward(later) {
		ms.all = &layer.Sources{Before: ms.all, Also: s}
	}
}
