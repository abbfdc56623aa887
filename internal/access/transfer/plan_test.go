package transfer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

// planOf plans a tree of like directories of like files.
func planOf(dirs, files int, size int64) *Plan {
	var p Plan
	for d := range dirs {
		dir := workspace.Path(fmt.Sprintf("d%07d", d))
		for range files {
			p.Add(Entry{Path: dir.Join("f"), Kind: workspace.File, Size: size})
		}
	}
	return &p
}

func TestCuts(t *testing.T) {
	for _, tt := range []struct {
		name  string
		plan  *Plan
		nodes int
		want  []workspace.Path
	}{
		{"an empty tree", &Plan{}, 3, nil},
		{"a small tree stays whole", planOf(10, 10, 1000), 3, nil},
		{"every node gets a share of thousands of files", planOf(30, 100, 1000), 3, []workspace.Path{"d0000010", "d0000020"}},
		{"entries fill shards", planOf(4, 10_000, 0), 1, []workspace.Path{"d0000002"}},
		{"small content fills shards", planOf(2, 400, 64<<10), 1, []workspace.Path{"d0000001"}},
		{"chunked content does not", planOf(2, 400, 1<<30), 1, nil},
		{"a directory is not divided", planOf(2, 5000, 0), 60, []workspace.Path{"d0000001"}},
	} {
		if got := tt.plan.Cuts(tt.nodes); !slices.Equal(got, tt.want) {
			t.Errorf("%s: cuts = %q, want %q", tt.name, got, tt.want)
		}
	}
}

func TestAHugeTreeIsCutEvenlyInBoundedMemory(t *testing.T) {
	const dirs, files, size = 500_000, 4, 10_000
	plan := planOf(dirs, files, size)
	if len(plan.marks) > maxMarks {
		t.Errorf("the plan holds %d marks", len(plan.marks))
	}
	start := 0
	for _, cut := range append(plan.Cuts(60), workspace.Path(fmt.Sprint("d", dirs))) {
		var end int
		if _, err := fmt.Sscanf(string(cut), "d%d", &end); err != nil {
			t.Fatal(err)
		}
		if fill := float64((end-start)*files*(size+entryWeight)) / shardWeight; fill < 0.9 || fill > 1.1 {
			t.Errorf("the shard that ends at %s is %.0f%% full", cut, 100*fill)
		}
		start = end
	}
}
