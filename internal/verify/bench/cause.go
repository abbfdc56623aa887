package bench

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-works/mews/workspace"
)

// Causes says what the aborts were over. One abort counts once for each path and each dependency that it named.
type Causes struct {
	// ByPath has only the paths that were named most often.
	ByPath       map[workspace.Path]int       `json:"aborts_by_path"`
	ByDependency map[workspace.Dependency]int `json:"aborts_by_dependency"`
	// OnHotFiles counts the aborts that named any file which a task had appended to or claimed in.
	OnHotFiles int `json:"aborts_on_hot_files"`
}

type causes struct {
	mu sync.Mutex
	Causes
}

// decided records how the attempt ended.
func (a *attempt) decided(outcome workspace.Outcome, conflicts []workspace.Conflict) {
	a.record.Decided(outcome, a.inTrace(conflicts))
	paths, dependencies, hot := map[workspace.Path]bool{}, map[workspace.Dependency]bool{}, false
	for _, c := range conflicts {
		_, patched := a.patched.Load(c.Path)
		paths[c.Path], dependencies[c.Why], hot = true, true, hot || patched
	}
	c := &a.causes
	c.mu.Lock()
	defer c.mu.Unlock()
	count(&c.ByPath, paths)
	if count(&c.ByDependency, dependencies); hot {
		c.OnHotFiles++
	}
}

func count[K comparable](counts *map[K]int, keys map[K]bool) {
	if *counts == nil {
		*counts = map[K]int{}
	}
	for k := range keys {
		(*counts)[k]++
	}
}

// worstPaths is those of ByPath that were named most often, the worst first.
func (c Causes) worstPaths(n int) []workspace.Path {
	paths := slices.SortedFunc(maps.Keys(c.ByPath), func(p, q workspace.Path) int {
		return cmp.Or(c.ByPath[q]-c.ByPath[p], cmp.Compare(p, q))
	})
	return paths[:min(len(paths), n)]
}

func (c Causes) summary() Causes {
	worst := map[workspace.Path]int{}
	for _, p := range c.worstPaths(10) {
		worst[p] = c.ByPath[p]
	}
	c.ByPath = worst
	return c
}
