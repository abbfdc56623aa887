package txn

import (
	"maps"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A Taint records that a program asked about a path and got an error in place of an answer. Many programs
// take any error to mean that a file is missing or empty, so its work may rest on something that was never true.
type Taint struct {
	Path  workspace.Path
	Cause string
}

// maxTaints bounds the journal while the cluster is away. Further ones are put on the root.
const maxTaints = 100

// Taint is the edit that records one, and false if that is on record already.
func (d *Draft) Taint(p workspace.Path, cause string) (Edit, bool) {
	if _, known := d.taints[p]; !known && len(d.taints) >= maxTaints {
		p = workspace.Root
	}
	old, known := d.taints[p]
	return Edit{Taints: []Taint{{p, cause}}}, !known || old == Lapse && cause != Lapse
}

// Lapse is the cause of a taint that came of an expired snapshot, which a retry puts right.
const Lapse = "the snapshot had expired"

// Lapses returns the paths of those taints.
func (d *Draft) Lapses() []workspace.Path {
	return slices.DeleteFunc(d.taintedUnder(workspace.Root), func(p workspace.Path) bool { return d.taints[p] != Lapse })
}

func (d *Draft) applyToTaints(e Edit) {
	for _, t := range e.Taints {
		if d.taints == nil {
			d.taints = map[workspace.Path]string{}
		}
		d.taints[t.Path] = t.Cause
	}
	for _, p := range e.Untaint {
		delete(d.taints, p)
	}
	for number, p := range e.Writing {
		if d.Writing == nil {
			d.Writing = map[uint64]workspace.Path{}
		}
		if d.Writing[number] = p; p == workspace.Root {
			delete(d.Writing, number)
		}
	}
}

// EndWriting is the edit after which no file is being written.
func (d *Draft) EndWriting() Edit {
	return Edit{Writing: mappedPairs(d.Writing, same, func(workspace.Path) workspace.Path { return workspace.Root })}
}

func (d *Draft) taintedUnder(dir workspace.Path) []workspace.Path {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.taints)), func(p workspace.Path) bool { return !dir.Contains(p) })
}

// CheckUntainted refuses a commit while there is any taint.
func (d *Draft) CheckUntainted() error {
	paths := d.taintedUnder(workspace.Root)
	if len(paths) == 0 {
		return nil
	}
	return workspace.Errorf(workspace.Invalid, `a program got no answer about %q, and may have taken that for one (%s). Do the work again, `+
		`or look it over with "mews diff" and accept it with "mews drop PATH". Paths like this: %d`, paths[0], d.taints[paths[0]], len(paths))
}
