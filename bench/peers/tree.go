package main

import (
	"slices"

	"github.com/kestrel-works/mews/internal/verify/bench/content"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/internal/verify/bench/workload"
	"github.com/kestrel-works/mews/workspace"
)

const fileBytes = 4 << 10

// A tree is what a store should hold. A file that anyone rewrites is touched by no
// other worker, so there is one right answer to each read, and no need for a lock.
type tree struct {
	trace.Trace
	paths []workspace.Path
	sums  map[workspace.Path]*uint64
	names map[workspace.Path][]string // in each directory of files
}

func newTree(o options) (*tree, error) {
	tasks, err := workload.Peer(workload.Options{Agents: o.workers, Files: o.files})
	if err != nil {
		return nil, err
	}
	t := &tree{Trace: tasks, sums: map[workspace.Path]*uint64{}, names: map[workspace.Path][]string{}}
	for file, err := range tasks.Files() {
		if err != nil {
			return nil, err
		}
		p := file.Path
		t.paths = append(t.paths, p)
		t.sums[p] = new(content.Sum(original(p)))
		t.names[p.Parent()] = append(t.names[p.Parent()], p.Name())
	}
	return t, nil
}

func original(p workspace.Path) []byte {
	return content.File{Writer: "the loader", Path: p, Size: fileBytes}.Bytes()
}

func (t *tree) holds(p workspace.Path, data []byte) bool { return *t.sums[p] == content.Sum(data) }

func (t *tree) lists(dir workspace.Path, names []string) bool {
	return slices.Equal(t.names[dir], names)
}

func (t *tree) apply(writes []write) {
	for _, w := range writes {
		*t.sums[w.path] = content.Sum(w.data)
	}
}
