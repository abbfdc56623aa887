package layer

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A Listing is the names that programs have been shown in a directory, on which a product may rest.
//
// The tree has no time for a directory, so the next mount compares the names. If they differ, the directory looks new.
// If one has gone, so does all that is under it: no time would otherwise tell a rule such as "app: $(wildcard *.c)"
// that its product holds a source which is no more, and a broken tree would pass its tests.
type Listing struct {
	Names []uint64  // hashed and sorted
	Time  time.Time // when they were first shown, or last found to differ
}

func hashed(names []string) []uint64 {
	hashes := make([]uint64, len(names))
	for i, name := range names {
		h := fnv.New64a()
		_, _ = h.Write([]byte(name))
		hashes[i] = h.Sum64()
	}
	slices.Sort(hashes)
	return hashes
}

func union(a, b []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Listed says that a program has been shown these names in dir, which may be only some of them.
func (t *Times) Listed(dir workspace.Path, names []string) {
	shown := hashed(names)
	t.mu.Lock()
	defer t.mu.Unlock()
	l, before := t.Listings[dir]
	if shown = union(l.Names, shown); !before {
		t.compared[dir], l.Time = true, time.Now()
	} else if len(shown) > len(l.Names) {
		l.Time = time.Now()
	}
	t.Listings[dir] = Listing{shown, l.Time}
}

// ToCompare returns the directories at and above dir that an earlier mount listed, and that this one has yet to compare.
func (t *Times) ToCompare(dir workspace.Path) (dirs []workspace.Path) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; ; dir = dir.Parent() {
		if _, listed := t.Listings[dir]; listed && !t.compared[dir] {
			dirs = append(dirs, dir)
		}
		if dir == workspace.Root {
			return dirs
		}
	}
}

// Compare is told all the names that dir has now.
func (t *Times) Compare(dir workspace.Path, names []string) {
	present := hashed(names)
	t.mu.Lock()
	defer t.mu.Unlock()
	if was, listed := t.Listings[dir]; listed && !slices.Equal(was.Names, present) {
		t.Listings[dir] = Listing{present, t.ready()}
		if lost := len(union(was.Names, present)) > len(present); lost {
			t.Edits[dir] = Edit{}
		}
	}
	t.compared[dir] = true
}

// OfDir returns the time for a directory. One whose names have not been recorded and compared looks new, since they may have changed.
func (t *Times) OfDir(dir workspace.Path) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	l, listed := t.Listings[dir]
	if !listed || !t.compared[dir] || l.Time.IsZero() {
		return later(t.ready(), t.Edits[dir].Time)
	}
	return l.Time
}
