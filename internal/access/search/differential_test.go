package search_test

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/workspace"
)

var (
	searches = flag.Int("searches", 50, "how many random invocations to try")
	seed     = flag.Uint64("seed", 1, "of the random trees and invocations")
	source   = flag.String("source", "", "a `directory` of real source, to put in each random tree")
)

// A tally counts invocations, and then pairs of an invocation and a later commit.
type tally struct {
	run, understood, printed, undisturbed atomic.Int64
	changed, unchanged, needless          atomic.Int64
}

// TestRandomSearches runs each invocation in a mount and in a clone with the same edits, and they must print the same.
// Then others commit. Whenever that changes what the tool prints in the clone, the transaction must conflict.
func TestRandomSearches(t *testing.T) {
	const perTree = 50
	all, n := tools(t), new(tally)
	for round := range uint64((*searches + perTree - 1) / perTree) {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			m := maker{rand.New(rand.NewPCG(*seed, round))}
			r := newRound(newWorld(t), n, m)
			var trials []*trial
			for range perTree {
				trials = append(trials, &trial{invocation: m.invocation(pick(m, all...))})
			}
			r.try(trials, func() change { return m.change(r.files) })
		})
	}
	n.report(t)
}

func (n *tally) report(t *testing.T) {
	t.Logf("%d invocations: %d printed something, %d were understood, %d did not mind an unrelated commit", n.run.Load(), n.printed.Load(), n.understood.Load(), n.undisturbed.Load())
	t.Logf("random commits: %d changed an output, and %d did not, of which %d conflicted all the same", n.changed.Load(), n.unchanged.Load(), n.needless.Load())
	if 10*n.understood.Load() < 8*n.run.Load() || 10*n.undisturbed.Load() < 7*n.run.Load() || n.changed.Load() == 0 {
		t.Error("too few were understood, or too few commits were telling")
	}
}

type round struct {
	*world
	*tally
	clone string
	files map[string]string // that others may change
	edits []change
}

func newRound(w *world, n *tally, m maker) *round {
	r := &round{world: w, tally: n, clone: w.home + "/000000", files: map[string]string{}}
	r.land(append(m.tree(), realSource(w.T)...)...)
	for range m.IntN(4) {
		if c := m.change(r.files); !r.edited(c.path) {
			r.edit(c)
		}
	}
	if m.oneIn(3) && !r.edited("vendor") {
		r.edit(change{"move", "vendor", "lib/moved"})
	}
	return r
}

func realSource(t *testing.T) (files []change) {
	if *source == "" {
		return nil
	}
	must(t, fs.WalkDir(os.DirFS(*source), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			var text []byte
			text, err = os.ReadFile(*source + "/" + name)
			files = append(files, change{path: "lib/src/" + name, text: string(text)})
		}
		return err
	}))
	return files
}

func (r *round) edit(c change) {
	must(r, c.apply(r.clone))
	r.edits = append(r.edits, c)
}

// edited reports whether a commit to a path would conflict whatever had been searched.
func (r *round) edited(path string) bool {
	return slices.ContainsFunc(r.edits, func(c change) bool {
		return workspace.Path(c.path).Contains(workspace.Path(path)) || workspace.Path(path).Contains(workspace.Path(c.path))
	})
}

func (r *round) land(changes ...change) {
	r.commit(changes...)
	for _, c := range changes {
		must(r, c.apply(r.clone))
		if delete(r.files, c.path); (c.op == "" || c.op == "append") && c.path != unrelated {
			text, err := os.ReadFile(r.clone + "/" + c.path)
			must(r, err)
			r.files[c.path] = string(text)
		}
	}
}

type trial struct {
	invocation
	task  *task
	saw   output
	ended bool // by a conflict
}

func each(trials []*trial, fn func(*trial)) {
	var group errgroup.Group
	group.SetLimit(6)
	for _, x := range trials {
		if !x.ended {
			group.Go(func() error { fn(x); return nil })
		}
	}
	_ = group.Wait() // none fails
}

func (r *round) try(trials []*trial, next func() change) {
	const commits = 8
	each(trials, r.search)
	r.land(change{path: unrelated, text: "~~\n"})
	each(trials, func(x *trial) {
		if r.judge(x, change{path: unrelated}); !x.ended {
			r.undisturbed.Add(1)
		}
	})
	for range commits {
		if c := next(); !r.edited(c.path) {
			r.land(c)
			each(trials, func(x *trial) { r.judge(x, c) })
		}
	}
	for _, x := range trials {
		must(r, x.task.Discard())
	}
}

func (r *round) search(x *trial) {
	x.task = r.mounted(r.edits, func(root string) { x.saw = x.run(r.T, root) })
	want := x.run(r.T, r.clone)
	if slices.Contains(x.args, "-q") { // which stops at the first match, wherever it comes to that
		want.stderr = x.saw.stderr
	}
	if x.saw != want {
		r.Errorf("%s exits %d in a mount and %d in a clone, and prints\n%s%s", x.invocation, x.saw.exit, want.exit, difference(x.saw.stdout, want.stdout), difference(x.saw.stderr, want.stderr))
		x.ended = true
	}
	if r.run.Add(1); x.task.understood {
		r.understood.Add(1)
	}
	if want.stdout != "" {
		r.printed.Add(1)
	}
}

func (r *round) judge(x *trial, c change) {
	now, conflicts := x.run(r.T, r.clone), x.task.conflicts(r.T)
	if slices.Contains(x.args, "-q") {
		now.stderr = x.saw.stderr
	}
	x.ended = now != x.saw || len(conflicts) > 0
	switch {
	case now != x.saw && len(conflicts) == 0:
		r.Errorf("%s does not conflict with %.200q, after which it exits %d, not %d, and prints\n%s%s", x.invocation, c, now.exit, x.saw.exit, difference(x.saw.stdout, now.stdout), difference(x.saw.stderr, now.stderr))
	case c.path == unrelated:
	case now != x.saw:
		r.changed.Add(1)
	default:
		if r.unchanged.Add(1); x.ended {
			r.needless.Add(1)
		}
	}
}

// difference shows a few of the lines that only one side has.
func difference(mounted, cloned string) (text string) {
	only := func(side, a, b string) {
		theirs := map[string]int{}
		for line := range strings.Lines(b) {
			theirs[line]++
		}
		lines := slices.DeleteFunc(slices.Collect(strings.Lines(a)), func(line string) bool { theirs[line]--; return theirs[line] >= 0 })
		for _, line := range lines[:min(len(lines), 3)] {
			text += fmt.Sprintf("  only in the %s: %.150q\n", side, line)
		}
	}
	only("mount", mounted, cloned)
	only("clone", cloned, mounted)
	return text
}
