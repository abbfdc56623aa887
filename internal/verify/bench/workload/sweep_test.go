package workload

import (
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

func TestShortTasksKeepChangingWhatASweepReads(t *testing.T) {
	const agents, each = 100, 30 // a quarter of an hour
	_, tasks := sample(t, Sweep, Options{Agents: agents}, each)
	long, read := tasks[agents][0], map[workspace.Path]bool{}
	for _, s := range long.Steps {
		if s.Op == trace.Read {
			read[s.Path] = true
		}
	}
	changes := 0
	for _, own := range tasks[:agents] {
		for _, task := range own {
			for _, s := range task.Steps {
				if isChange(s) && read[s.Path] {
					changes++
				}
			}
		}
	}
	if long.Think() != 15*time.Minute || len(read) != 2000 || changes < 250 || changes > 350 {
		t.Errorf("it thinks for %v and reads %d files, which change %d times", long.Think(), len(read), changes)
	}
}
