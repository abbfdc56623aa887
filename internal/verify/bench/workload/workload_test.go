package workload

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// sample returns a workload's files, and so many tasks of each agent.
func sample(t *testing.T, build func(Options) (trace.Trace, error), o Options, each int) (files []trace.File, tasks [][]trace.Task) {
	t.Helper()
	tr, err := build(o)
	must(t, err)
	for f, err := range tr.Files() {
		must(t, err)
		files = append(files, f)
	}
	if !slices.IsSortedFunc(files, func(a, b trace.File) int { return strings.Compare(string(a.Path), string(b.Path)) }) {
		t.Error("the tree is not sorted")
	}
	tasks = make([][]trace.Task, tr.Agents())
	for agent := range tasks {
		for task, err := range tr.Tasks(agent) {
			must(t, err)
			if tasks[agent] = append(tasks[agent], task); len(tasks[agent]) == each {
				break
			}
		}
	}
	return files, tasks
}

func TestFleetLooksLikeARealRepository(t *testing.T) {
	files, tasks := sample(t, Fleet, Options{Agents: 100, Files: 50_000}, 51)
	var sizes, depths, names, commits, dirs, edited, thinks, reads []float64
	inDir, ops := map[workspace.Path]map[string]bool{}, map[trace.Op]float64{}
	for _, f := range files {
		sizes, depths = append(sizes, float64(f.Size)), append(depths, float64(strings.Count(string(f.Path), "/")+1))
		for p := f.Path; p != workspace.Root; p = p.Parent() {
			if inDir[p.Parent()] == nil {
				inDir[p.Parent()] = map[string]bool{}
			}
			inDir[p.Parent()][p.Name()] = true
		}
	}
	for _, in := range inDir {
		names = append(names, float64(len(in)))
	}
	for _, own := range tasks {
		for _, task := range own[1:] {
			var changed, read float64
			in := map[workspace.Path]bool{}
			for _, s := range task.Steps {
				if isChange(s) {
					changed, ops[s.Op], in[s.Path.Parent()] = changed+1, ops[s.Op]+1, true
				}
				if s.Op == trace.Edit {
					edited = append(edited, float64(s.Size))
				}
				if s.Op == trace.Edit || s.Op == trace.Read {
					read++
				}
			}
			commits, dirs = append(commits, changed), append(dirs, float64(len(in)))
			thinks, reads = append(thinks, task.Think().Seconds()), append(reads, read)
		}
	}

	all := sum(commits)
	for name, c := range map[string]struct{ got, least, most float64 }{
		"files":                   {float64(len(files)), 50_000, 50_000},
		"file size p50":           {percentile(sizes, 50), 1000, 2000},
		"file size p99":           {percentile(sizes, 99), 105_000, 175_000},
		"mean file size":          {mean(sizes), 9000, 11_000},
		"depth p50":               {percentile(depths, 50), 5, 7},
		"names in a dir p50":      {percentile(names, 50), 2, 4},
		"names in a dir p99":      {percentile(names, 99), 46, 115},
		"fewest files committed":  {percentile(commits, 0), 5, 5},
		"files in a commit p50":   {percentile(commits, 50), 8, 11},
		"files in a commit p99":   {percentile(commits, 99), 76, 122},
		"dirs in a commit p50":    {percentile(dirs, 50), 4, 6},
		"share of edits":          {ops[trace.Edit] / all, 0.81, 0.90},
		"share of creates":        {ops[trace.Create] / all, 0.04, 0.11},
		"share of deletes":        {ops[trace.Delete] / all, 0.02, 0.04},
		"share of renames":        {ops[trace.Rename] / all, 0.01, 0.04},
		"mean size of an edit":    {mean(edited), 15_000, 75_000},
		"reads in a task":         {mean(reads), 200, 201},
		"least seconds thinking":  {percentile(thinks, 0), 30, 31},
		"mean seconds thinking":   {mean(thinks), 35, 41},
		"longest seconds thought": {percentile(thinks, 100), 800, 900},
	} {
		if c.got < c.least || c.got > c.most {
			t.Errorf("%s is %g, want %g to %g", name, c.got, c.least, c.most)
		}
	}
}

func TestOneAgentInEightOfTheMonorepoHasARowOfItsOwn(t *testing.T) {
	_, tasks := sample(t, Monorepo, Options{Agents: 20}, 2)
	claimed := map[int][]int64{}
	for agent, own := range tasks {
		for _, task := range own {
			if first, last := task.Steps[0], task.Steps[len(task.Steps)-1]; first.Op == trace.Claim && last.Op == trace.Append {
				claimed[agent] = append(claimed[agent], first.Row)
			}
		}
	}
	if want := map[int][]int64{0: {0, 0}, 8: {1, 1}, 16: {2, 2}}; !reflect.DeepEqual(claimed, want) {
		t.Errorf("agents claim rows %v, want %v", claimed, want)
	}
}

func TestASeedFixesTheWorkload(t *testing.T) {
	for _, build := range []func(Options) (trace.Trace, error){Fleet, Peer} {
		drawn := func(seed uint64) any {
			files, tasks := sample(t, build, Options{Agents: 3, Files: 1000, Seed: seed}, 5)
			return []any{files, tasks}
		}
		if first := drawn(1); !reflect.DeepEqual(first, drawn(1)) || reflect.DeepEqual(first, drawn(2)) {
			t.Error("the same seed must give the same trace, and another a different one")
		}
		if _, err := build(Options{Agents: 100, Files: 1000}); err == nil {
			t.Error("built a workload with ten files for each agent")
		}
	}
}

func TestPeerHasNoTrueConflicts(t *testing.T) {
	files, tasks := sample(t, Peer, Options{}, 5)
	if len(files) != 100_000 || len(tasks) != 64 {
		t.Errorf("%d files and %d agents", len(files), len(tasks))
	}
	userOf := map[workspace.Path]int{}
	for agent, own := range tasks {
		for _, task := range own {
			counts, seen := map[string]int{}, map[workspace.Path]bool{}
			for _, s := range task.Steps {
				top := string(s.Path[:3])
				if user, used := userOf[s.Path]; seen[s.Path] || top != "lib" && used && user != agent {
					t.Fatalf("%s is used twice in a task, or by two agents", s.Path)
				}
				userOf[s.Path], seen[s.Path] = agent, true
				counts[string(s.Op)+" "+top]++
			}
			if want := map[string]int{"read lib": 50, "read src": 130, "edit src": 20, "list src": 10}; !maps.Equal(counts, want) {
				t.Fatalf("a task has %v, want %v", counts, want)
			}
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func percentile(values []float64, p int) float64 {
	slices.Sort(values)
	return values[(len(values)-1)*p/100]
}

func mean(values []float64) float64 { return sum(values) / float64(len(values)) }

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}
