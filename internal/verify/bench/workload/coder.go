package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// The classes of task. Their mean is meanThink.
var classes = []struct {
	name        string
	share       float64
	least, most time.Duration
}{
	{"long", 0.008, 10 * time.Minute, longestThink},
	{"medium", 0.02, 45 * time.Second, 2 * time.Minute},
	{"short", 0.972, 30 * time.Second, 32 * time.Second},
}

const (
	meanThink    = 38 * time.Second
	longestThink = 15 * time.Minute

	taskReads    = 200 // edits included
	libraryShare = 0.25
	taskListings = 10
	taskPauses   = 20
	// longSharing scales down a long task's reads of teammates' files. Each is 24 times
	// as exposed, so at the full share the loss would come from a few starving tasks,
	// and would take hours to settle.
	longSharing = 0.125

	// The chance that one task edits a given file.
	exportedEditChance = 0.04
	hottestEditChance  = 0.18
	// libraryFileLife is the mean time between edits of one library file.
	libraryFileLife = 7 * 24 * time.Hour

	// Of the files in a commit. The rest are edits.
	createShare, deleteShare, renameShare = 0.08, 0.03, 0.02
	// remembered bounds an agent's memory of the files that it has made.
	remembered = 64
)

// A coder makes up the tasks of one agent of a fleet.
type coder struct {
	*fleet
	number int
	r      *rand.Rand
	own    []trace.File     // its exported files, its hottest file, and the rest
	made   []workspace.Path // only these are deleted or renamed, so no read ever misses
	names  int
}

func (c *coder) drawThink() (class string, think time.Duration) {
	pick, i := c.r.Float64(), 0
	for ; i < len(classes)-1 && pick >= classes[i].share; i++ {
		pick -= classes[i].share
	}
	k := classes[i]
	return k.name, k.least + time.Duration(c.r.Int64N(int64(k.most-k.least)))
}

// firstTask is what remains of a task that was under way when the run began, so
// that the fleet starts in its steady state. Such a task is more likely a long one.
func (c *coder) firstTask() trace.Task {
	for {
		if _, think := c.drawThink(); c.chance(float64(think) / float64(longestThink)) {
			return c.remainder(think)
		}
	}
}

func (c *coder) remainder(think time.Duration) trace.Task {
	task := c.task("first", think)
	changesFrom := slices.IndexFunc(task.Steps, isChange)
	task.Steps = task.Steps[c.r.IntN(changesFrom):]
	return task
}

func isChange(s trace.Step) bool {
	return s.Op != trace.Think && s.Op != trace.Read && s.Op != trace.List
}

// task spreads its reading evenly through its thinking, and then makes its changes.
func (c *coder) task(class string, think time.Duration) trace.Task {
	changes := c.changes()
	reads := taskReads
	for _, s := range changes {
		if s.Op == trace.Edit {
			reads--
		}
	}
	sharing := teammateShare[c.Sharing]
	if think >= classes[0].least {
		sharing *= longSharing
	}
	looks := c.looks(max(reads, 0), sharing)
	pause := trace.Step{Op: trace.Think, Think: (think / taskPauses).Round(time.Millisecond)}
	steps := make([]trace.Step, 0, len(looks)+taskPauses+len(changes))
	for i := range taskPauses {
		steps = append(append(steps, looks[i*len(looks)/taskPauses:(i+1)*len(looks)/taskPauses]...), pause)
	}
	return trace.Task{Class: class, Steps: append(steps, changes...)}
}

// looks is a task's listings and plain reads, in a random order.
func (c *coder) looks(reads int, sharing float64) []trace.Step {
	steps := make([]trace.Step, 0, reads+taskListings)
	read := func(f trace.File) { steps = append(steps, trace.Step{Op: trace.Read, Path: f.Path}) }

	first := c.number / teamSize * teamSize
	mates := min(teamSize, len(c.packages)-first) - 1
	for range reads {
		if mates > 0 && c.chance(sharing) {
			mate := first + (c.number-first+1+c.r.IntN(mates))%(mates+1)
			read(c.packages[mate][c.r.IntN(exported)])
		}
	}
	for _, i := range popular(c.r, int(libraryShare*float64(reads)), len(c.library)) {
		read(c.library[i])
	}
	for i := c.r.IntN(len(c.own)); len(steps) < reads; i++ {
		read(c.own[i%len(c.own)])
	}
	for range taskListings {
		steps = append(steps, trace.Step{Op: trace.List, Path: c.someDir()})
	}
	c.r.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	return steps
}

// changes is one commit, of 5 to 200 files as far as the package allows.
func (c *coder) changes() []trace.Step {
	steps := c.notableEdits()
	private := c.own[exported+1:]
	n := min(5+changesPastFive.draw(c.r), len(private)/2)

	var fresh []workspace.Path
	edited, next := map[int]bool{}, 0
	for len(steps) < n {
		if c.chance(0.4) || len(edited) == 0 { // otherwise stay in or near the last directory
			next = c.r.IntN(len(private))
		}
		// Of two neighbours, the larger is the one that gets edited.
		i, j := next%len(private), (next+1)%len(private)
		if next += 2; private[j].Size > private[i].Size {
			i = j
		}
		dir := private[i].Path.Parent()
		switch pick := c.r.Float64(); {
		case pick < createShare:
			fresh = append(fresh, c.newName(dir))
			steps = append(steps, trace.Step{Op: trace.Create, Path: fresh[len(fresh)-1], Size: int64(fileBytes.draw(c.r))})
		case pick < createShare+deleteShare && len(c.made) > 0:
			steps = append(steps, trace.Step{Op: trace.Delete, Path: c.takeMade()})
		case pick < createShare+deleteShare+renameShare && len(c.made) > 0:
			fresh = append(fresh, c.newName(dir))
			steps = append(steps, trace.Step{Op: trace.Rename, Path: c.takeMade(), To: fresh[len(fresh)-1]})
		case !edited[i]:
			edited[i] = true
			steps = append(steps, c.edit(private[i]))
		}
	}
	c.made = append(c.made, fresh...)
	c.made = c.made[max(len(c.made)-remembered, 0):]
	return steps
}

// notableEdits are those to files that change at a set rate, whatever the size of the commit.
func (c *coder) notableEdits() (steps []trace.Step) {
	for _, f := range c.own[:exported] {
		if c.chance(exportedEditChance) {
			steps = append(steps, c.edit(f))
		}
	}
	if c.chance(hottestEditChance) {
		steps = append(steps, c.edit(c.own[exported]))
	}
	libraryEach := float64(len(c.library)) / float64(len(c.packages))
	if c.chance(libraryEach * float64(meanThink) / float64(libraryFileLife)) {
		steps = append(steps, c.edit(c.library[c.r.IntN(len(c.library))]))
	}
	return steps
}

func (c *coder) edit(f trace.File) trace.Step {
	return trace.Step{Op: trace.Edit, Path: f.Path, Size: f.Size + c.r.Int64N(200)}
}

// newName is now and then in a new directory.
func (c *coder) newName(dir workspace.Path) workspace.Path {
	c.names++
	if c.chance(0.1) {
		dir = dir.Join(fmt.Sprintf("new%d", c.names))
	}
	return dir.Join(fmt.Sprintf("%s_new%d.go", word(c.r), c.names))
}

func (c *coder) takeMade() workspace.Path {
	p := c.made[0]
	c.made = c.made[1:]
	return p
}

func (c *coder) someDir() workspace.Path { return c.own[c.r.IntN(len(c.own))].Path.Parent() }
func (c *coder) chance(p float64) bool   { return c.r.Float64() < p }
