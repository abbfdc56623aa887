// Package trace says what a fleet of agents does: a tree to start from, and for
// each agent a sequence of tasks. It reads and writes traces as files, and
// gives each step its meaning, for any store. docs/benchmarks.md has the format.
package trace

import (
	"iter"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A Trace yields the same files and tasks every time that it is asked. Different
// agents' tasks may be drawn at once.
type Trace interface {
	// Files yields the tree as it is before any task runs.
	Files() iter.Seq2[File, error]
	// Agents is how many agents there are. They are numbered from zero.
	Agents() int
	// Tasks yields an agent's tasks in order, perhaps without end.
	Tasks(agent int) iter.Seq2[Task, error]
	// IsBoard reports whether some task claims a row of p.
	IsBoard(p workspace.Path) bool
}

// RowBytes is the length of one line of a board.
const RowBytes = 128

// A File is one file of the starting tree.
type File struct {
	Path workspace.Path `json:"path"`
	Size int64          `json:"size"`
}

// A Task is one transaction, redone from its first step until it lands.
type Task struct {
	Class string
	Steps []Step
}

// Think is how long one attempt at t spends thinking.
func (t Task) Think() (total time.Duration) {
	for _, s := range t.Steps {
		total += s.Think
	}
	return total
}

// A Step is one thing that an agent does. Its Op says which fields count.
type Step struct {
	Op    Op
	Path  workspace.Path
	To    workspace.Path
	Size  int64
	Row   int64
	Think time.Duration
}

// An Op is a kind of step.
type Op string

// The kinds of step.
const (
	Think  Op = "think"  // wait for Think
	Read   Op = "read"   // read Path
	Stat   Op = "stat"   // stat Path
	List   Op = "list"   // the names in Path
	Walk   Op = "walk"   // the names under Path
	Edit   Op = "edit"   // read Path, then rewrite it at Size
	Create Op = "create" // make Path, of Size, and its parents
	Delete Op = "delete" // remove Path and all under it
	Rename Op = "rename" // move Path to To, making its parents
	Append Op = "append" // add a line of Size to Path, without reading it
	Claim  Op = "claim"  // peek at Row of Path, and swap it
)
