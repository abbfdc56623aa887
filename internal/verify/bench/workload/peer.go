package workload

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// The peer task.
const (
	peerFileBytes    = 4 << 10
	peerNearbyReads  = 150 // of which peerEdits are rewritten
	peerEdits        = 20
	peerLibraryReads = 50
	peerListings     = 10
	peerDirFiles     = 25
)

// Peer is the task on which mews is compared with other stores: 200 single reads,
// 10 listings and a commit of 20 files, with no thinking. Each agent has
// directories of its own and nobody writes the library, so every abort is a false one.
//
// It uses only read, list and edit, never on the same path twice in a task. By
// default there are 64 agents and 100,000 files.
func Peer(o Options) (trace.Trace, error) {
	o.Agents, o.Files = cmp.Or(o.Agents, 64), cmp.Or(o.Files, 100_000)
	p := &peer{Options: o, library: o.Files / 10}
	if o.Sharing != "" {
		return nil, fmt.Errorf("peer has no sharing to set")
	}
	if least := max(o.Agents*peerListings*peerDirFiles*10/9+1, 20*peerLibraryReads); o.Agents < 0 || o.Files < least {
		return nil, fmt.Errorf("peer needs one agent or more, and for %d agents at least %d files", o.Agents, least)
	}
	p.dirsEach = (o.Files - p.library) / peerDirFiles / o.Agents
	for i := range o.Files {
		top, n := "lib", i
		if i >= p.library {
			top, n = "src", i-p.library
		}
		dir := n / peerDirFiles
		p.paths = append(p.paths, workspace.Path(fmt.Sprintf("%s/%04d/%02d/file%02d.go", top, dir/100, dir%100, n%peerDirFiles)))
	}
	return p, nil
}

type peer struct {
	Options
	paths    []workspace.Path // the library's, then each agent's in turn
	library  int
	dirsEach int
}

func (p *peer) Agents() int                 { return p.Options.Agents }
func (p *peer) IsBoard(workspace.Path) bool { return false }

func (p *peer) Files() iter.Seq2[trace.File, error] {
	return func(yield func(trace.File, error) bool) {
		for _, path := range p.paths {
			if !yield(trace.File{Path: path, Size: peerFileBytes}, nil) {
				return
			}
		}
	}
}

func (p *peer) Tasks(agent int) iter.Seq2[trace.Task, error] {
	return func(yield func(trace.Task, error) bool) {
		r := p.random(taskStream, agent)
		for yield(p.task(r, agent), nil) {
		}
	}
}

// task works in ten neighbouring directories.
func (p *peer) task(r *rand.Rand, agent int) trace.Task {
	firstDir := agent*p.dirsEach + r.IntN(p.dirsEach-peerListings+1)
	nearby := p.paths[p.library+firstDir*peerDirFiles:][:peerListings*peerDirFiles]

	steps := make([]trace.Step, 0, peerListings+peerLibraryReads+peerNearbyReads)
	for dir := range peerListings {
		steps = append(steps, trace.Step{Op: trace.List, Path: nearby[dir*peerDirFiles].Parent()})
	}
	for _, i := range popular(r, peerLibraryReads, p.library) {
		steps = append(steps, trace.Step{Op: trace.Read, Path: p.paths[i]})
	}
	for n, i := range r.Perm(len(nearby))[:peerNearbyReads] {
		step := trace.Step{Op: trace.Read, Path: nearby[i]}
		if n >= peerNearbyReads-peerEdits {
			step.Op, step.Size = trace.Edit, peerFileBytes
		}
		steps = append(steps, step)
	}
	return trace.Task{Class: "peer", Steps: steps}
}
