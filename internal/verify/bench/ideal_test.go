package bench

import (
	"math"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/internal/verify/bench/workload"
)

func ideal(t *testing.T, tr trace.Trace, horizon time.Duration) Score {
	t.Helper()
	score, err := Ideal(t.Context(), tr, horizon)
	if err != nil {
		t.Fatal(err)
	}
	return score
}

func TestTheIdealStoreLosesWhatWeWorkOutByHand(t *testing.T) {
	// Agent 0 commits at 4 s and at 8 s, and then has nothing to do. That dooms
	// agent 1, which finds out at 10 s, thinks again, and lands at 20 s.
	tr := script(t, "a b", "think 4, edit a; think 4, edit a", "read a, think 10, edit b")
	for _, c := range []struct {
		horizon                    time.Duration
		landed, aborts, unfinished int
		lost, atMost, stretch      float64
	}{
		{0, 3, 1, 0, 10. / 28, 10. / 28, 2},
		{time.Hour, 3, 1, 0, 10. / 28, 10. / 28, 2},
		{15 * time.Second, 2, 1, 1, 10. / 18, 15. / 23, 1.5}, // the redo's 5 s are open
		{6 * time.Second, 1, 0, 2, 0, 8. / 12, 0.6},
	} {
		got := ideal(t, tr, c.horizon)
		if got.Landed != c.landed || got.Aborts != c.aborts || got.Unfinished != c.unfinished ||
			math.Abs(got.LostTime-c.lost)+math.Abs(got.LostTimeAtMost-c.atMost) > 1e-9 ||
			math.Abs(got.Classes["1"].StretchP99-c.stretch) > 0.01 {
			t.Errorf("got %+v\nwant %+v", got, c)
		}
	}
}

// conflictTable has what one task does, what another commits meanwhile, and whether the first must abort.
var conflictTable = []struct {
	mine, theirs string
	aborts       bool
}{
	{"read d/a", "edit d/a", true},
	{"stat d/a", "rename d e", true},
	{"read d/a", "edit d/b", false},
	{"stat d/new", "create d/new", true},
	{"stat d/new", "create d/other", false},
	{"list d", "create d/new", true},
	{"list d", "delete d/a", true},
	{"list d", "edit d/a, create d/sub/new", false},
	{"list d", "delete d/sub, create d/sub/new", false}, // the same names and kinds
	{"list d", "delete d/sub, create d/sub", true},
	{"walk d", "create d/sub/new", true},
	{"walk d", "edit d/sub/c", false},
	{"edit d/a", "delete d/a", true},
	{"create d/sub/new", "delete d/sub", true},
	{"create d/new", "create d/other", false},
	{"create n/m/x", "create n/m/y", false},
	{"create n/x", "create n", true},
	{"delete d", "edit d/sub/c", true},
	{"rename d e", "create d/sub/new", true},
	{"rename d e", "create e/x", true},
	{"rename d/sub e", "edit d/a", false},

	// A step that cannot apply observes why, and does nothing else.
	{"read d/new", "edit d/new, delete d/new, rename d/new d/x, claim d/new 0", false},
	{"read d/a, read d/b", "create d/a, rename d/a d/b, create d/a/x, rename d d/sub/d", false},
	{"edit d/new", "create d/new", true},
	{"create d/a", "delete d/a", true},
	{"create d/a/x/y", "edit d/a", true},
}

func TestTheIdealStoreFollowsTheConflictTable(t *testing.T) {
	check := func(mine, theirs string, aborts bool) {
		tr := script(t, "d/a d/b d/sub/c own", mine+", think 2, edit own", "think 1, "+theirs)
		if got := ideal(t, tr, 0); (got.Aborts == 1) != aborts || got.Landed != 2 {
			t.Errorf("%q beside %q: %d landed, %d aborts", mine, theirs, got.Landed, got.Aborts)
		}
	}
	for _, c := range conflictTable {
		check(c.mine, c.theirs, c.aborts)
	}
	check("append d/a", "append d/a, edit d/a", false)
	check("append d/new", "append d/new", false)
	check("append d/a", "rename d/a d/x", true)
	check("read d/a", "append d/a", true)
	check("append d/sub", "delete d/sub", true) // it saw why it could not
	check("claim d/a 0", "claim d/a 1, append d/a", false)
	check("claim d/a 0", "claim d/a 0", true)
	check("claim d/a 0", "edit d/a", true)
	check("think 2, claim d/a 0", "claim d/a 0", false) // it peeks after the other has landed
}

func TestATaskThatChangesNothingCannotAbort(t *testing.T) {
	tr := script(t, "a", "read a, think 2, edit missing, create b, delete b", "think 1, edit a")
	if got := ideal(t, tr, 0); got.Aborts != 0 || got.Landed != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestFleetLosesWhatItsSharingSays(t *testing.T) {
	for sharing, want := range map[workload.Sharing]float64{workload.Low: 0.05, workload.Medium: 0.20, workload.High: 0.35} {
		t.Run(string(sharing), func(t *testing.T) {
			t.Parallel()
			fleet, err := workload.Fleet(workload.Options{Agents: 96, Files: 9600, Sharing: sharing})
			if err != nil {
				t.Fatal(err)
			}
			if got := ideal(t, fleet, 30*time.Minute).LostTime; math.Abs(got-want) > 0.02+want/8 {
				t.Errorf("the ideal store loses %.3f, want about %.2f", got, want)
			}
		})
	}
}
