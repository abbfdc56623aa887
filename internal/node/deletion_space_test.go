package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestDeletionsThatAbortStopShortOfTheFreeSpace(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{Nodes: 1})
	raw := connect(t, c)
	const files, pathBytes, free = 250, 4000, 40 << 20
	made := raw.begin(t, "small")
	for i := range files {
		made.Changes = append(made.Changes, write(fmt.Sprint("d/", strings.Repeat(strings.Repeat("x", 249)+"/", pathBytes/250), i), ""))
	}
	stale := raw.land(t, made)
	raw.land(t, raw.begin(t, "flag"))
	disks[0].free.Store(free)
	awaitStatus(t, c.Client(), "the disk is full", advises("is full"))

	for laid := 0; ; laid += files * pathBytes {
		doomed := raw.begin(t)
		doomed.Snapshot, doomed.Reads, doomed.Changes = stale, []*api.Observation{{Path: "flag"}}, []*api.Change{remove("d")}
		response, err := raw.Commit(t.Context(), doomed)
		if errors.Is(api.FromStatus(err), workspace.NoSpace) && laid > 0 {
			break
		} else if response.GetOutcome().GetState() != api.Outcome_ABORTED || laid > free/2 {
			t.Fatalf("after %d bytes of deletions that aborted, with %d free, the next got %v, %v", laid, free, response.GetOutcome(), err)
		}
	}
	removal := raw.begin(t)
	removal.Changes = []*api.Change{remove("small")}
	raw.land(t, removal)

	disks[0].free.Store(plenty)
	eventually(t, "the large deletion lands once there is room", func() bool {
		removal := raw.begin(t)
		removal.Changes = []*api.Change{remove("d")}
		response, _ := raw.Commit(t.Context(), removal)
		return response.GetOutcome().GetState() == api.Outcome_COMMITTED
	})
}

func TestALargeDeletionLandsOnAFullDisk(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{Nodes: 1})
	raw := connect(t, c)
	made := raw.begin(t)
	for i := range 15_000 { // several log entries' worth
		made.Changes = append(made.Changes, write(fmt.Sprint("d/", strings.Repeat("x", 100), i), ""))
	}
	raw.land(t, made)
	disks[0].free.Store(fivePercent)
	awaitStatus(t, c.Client(), "the disk is full", advises("is full"))
	removal := raw.begin(t)
	removal.Changes = []*api.Change{remove("d")}
	raw.land(t, removal)
}
