package workload

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// Sharing is how much the agents of a fleet read each other's work.
type Sharing string

// At these levels the ideal store loses about 5%, 20% and 35% of the fleet's time.
const (
	Low    Sharing = "low"
	Medium Sharing = "medium"
	High   Sharing = "high"
)

// teammateShare is the share of all reads that go to a teammate's exported files.
var teammateShare = map[Sharing]float64{Low: 0.0055, Medium: 0.035, High: 0.085}

// How often files are read and changed does not depend on the number of agents
// or of files, so neither does the time lost to conflicts.
const (
	teamSize     = 8
	exported     = 16 // the first files of a package, which teammates read
	leastPackage = 40
	leastLibrary = 100
	libraryPiece = 250 // files in one of the library's packages
)

// Fleet is a monorepo under a fleet of coding agents. Each agent owns a package,
// and does most of its reading and all of its writing there. It also reads a
// library that seldom changes and, as often as Sharing says, its teammates' packages.
//
// 4,000 agents commit about 100 times a second, and read 20,000 files. By default
// there are 400, with 250 files for each, and sharing is low.
func Fleet(o Options) (trace.Trace, error) {
	f, err := newFleet(o)
	if err != nil {
		return nil, err
	}
	return f, nil
}

func newFleet(o Options) (*fleet, error) {
	o.Agents, o.Sharing = cmp.Or(o.Agents, 400), cmp.Or(o.Sharing, Low)
	o.Files = cmp.Or(o.Files, 250*o.Agents)
	if _, ok := teammateShare[o.Sharing]; !ok {
		return nil, fmt.Errorf("sharing is low, medium or high, not %q", o.Sharing)
	}
	if least := o.Agents*leastPackage*10/9 + leastLibrary; o.Agents < 0 || o.Files < least {
		return nil, fmt.Errorf("fleet needs one agent or more, and for %d agents at least %d files", o.Agents, least)
	}

	f := &fleet{Options: o}
	each := (o.Files - max(o.Files/10, leastLibrary)) / o.Agents
	for left := o.Files - each*o.Agents; left > 0; left -= libraryPiece {
		n := len(f.library) / libraryPiece
		top := workspace.Path(fmt.Sprintf("lib/lib%04d", n))
		f.library = append(f.library, layOut(o.random(layoutStream, o.Agents+n), top, min(left, libraryPiece))...)
	}
	for agent := range o.Agents {
		top := workspace.Path(fmt.Sprintf("team%05d/pkg%d", agent/teamSize, agent%teamSize))
		f.packages = append(f.packages, layOut(o.random(layoutStream, agent), top, each))
	}
	return f, nil
}

type fleet struct {
	Options
	library  []trace.File
	packages [][]trace.File // one for each agent
}

func (f *fleet) Agents() int                 { return f.Options.Agents }
func (f *fleet) IsBoard(workspace.Path) bool { return false }

func (f *fleet) Files() iter.Seq2[trace.File, error] {
	byPath := func(a, b trace.File) int { return cmp.Compare(a.Path, b.Path) }
	return func(yield func(trace.File, error) bool) {
		for _, files := range append([][]trace.File{f.library}, f.packages...) {
			for _, file := range slices.SortedFunc(slices.Values(files), byPath) {
				if !yield(file, nil) {
					return
				}
			}
		}
	}
}

func (f *fleet) Tasks(agent int) iter.Seq2[trace.Task, error] {
	return func(yield func(trace.Task, error) bool) {
		c := &coder{fleet: f, number: agent, own: f.packages[agent], r: f.random(taskStream, agent)}
		for task := c.firstTask(); yield(task, nil); {
			task = c.task(c.drawThink())
		}
	}
}
