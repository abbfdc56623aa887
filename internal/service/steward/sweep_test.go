package steward

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// sweepRequests is how many a sweep of the rig makes, if it has a chunk to drop.
const sweepRequests = 9

// at runs fn before the nth request from now on, counting from zero.
func (r *rig) at(n int32, fn func() error) {
	var seen atomic.Int32
	r.before = func(*peerpb.Request) error {
		if seen.Add(1) == n+1 {
			return fn()
		}
		return nil
	}
}

func TestASweepTakesOnlyWhatIsOldAndUnnamed(t *testing.T) {
	r := newRig(t)
	r.upload("unused")
	r.must(r.commit("a", "replaced", r.upload("replaced")))
	r.must(r.commit("a", "live", r.upload("live")))
	r.must(r.commit("b", "lately removed", r.upload("lately removed")))
	_, err := r.prepare("z", "pending", r.upload("pending"))
	r.must(err)
	r.age()
	r.must(r.commit("b", "", 0))
	r.upload("fresh")

	var requests atomic.Int32
	r.before = func(*peerpb.Request) error { requests.Add(1); return nil }
	r.must(r.sweep())
	for c, want := range map[chunk]bool{"unused": false, "replaced": false, "live": true, "lately removed": true, "pending": true, "fresh": true} {
		if r.has(c) != want {
			t.Errorf("chunk %q is there: %v", c, !want)
		}
	}
	if requests.Load() != sweepRequests {
		t.Errorf("a sweep makes %d requests; correct sweepRequests, so that the other tests step in at each", requests.Load())
	}
}

// Wherever in a sweep an unused chunk is found present, the commit may rely on it.
func TestAChunkThatIsFoundDuringASweepIsKept(t *testing.T) {
	for n := range int32(sweepRequests) {
		r := newRig(t)
		r.upload("wanted again")
		r.age()
		var found uint64
		r.at(n, func() error { found = r.find("wanted again"); return nil })
		r.must(r.sweep())
		if found != 0 && r.commit("a", "wanted again", found) == nil && !r.has("wanted again") {
			t.Errorf("found before request %d, a committed chunk is missing", n)
		}
	}
}

// The chunk was found present so long ago that a sweep takes it. Wherever in that
// sweep the prepare arrives, either it is refused, or the sweep sees its intent.
func TestACommitThatStallsAfterFindingItsChunkNeverLandsWithoutIt(t *testing.T) {
	for n := range int32(sweepRequests) {
		r := newRig(t)
		found := r.upload("slow")
		r.age()
		var refusal error
		r.at(n, func() error { refusal = r.commit("a", "slow", found); return nil })
		r.must(r.sweep())
		if refusal == nil && !r.has("slow") {
			t.Errorf("prepared before request %d, a committed chunk is missing", n)
		} else if refusal != nil && (n == 0 || !errors.Is(refusal, workspace.Expired)) {
			t.Errorf("prepared before request %d: %v", n, refusal)
		}
	}
}

// A rename touches no chunk. Here it takes the file to a shard that has been
// counted, from one that is counted later: at once, or after it has collected the old name.
func TestAFileThatIsRenamedDuringASweepKeepsItsChunk(t *testing.T) {
	for _, slow := range []bool{false, true} {
		t.Run(fmt.Sprint("slow=", slow), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				r.must(r.commit("z/f", "moved", r.upload("moved")))
				r.age()
				rename := sync.OnceFunc(func() {
					time.Sleep(time.Minute) // virtual, so the other shard has been counted by then, at any pace
					r.must(errors.Join(r.commit("a/f", "moved", 0), r.commit("z/f", "", 0)))
					if slow {
						floor := r.tick()
						r.age()
						_, err := r.apply(right, &statepb.Command{Op: &statepb.Command_Collect{Collect: &statepb.Collect{Floor: floor}}})
						r.must(err)
					}
				})
				r.before = func(request *peerpb.Request) error {
					if request.GetCensus() != nil && request.Span.Keys() == right {
						rename()
					}
					return nil
				}
				if err := r.sweep(); !r.has("moved") {
					t.Error("after a rename, a committed chunk is missing")
				} else if (err != nil) != slow {
					t.Errorf("the sweep gave %v", err)
				}
			})
		})
	}
}

func TestADecisionOutlivesItsIntents(t *testing.T) {
	r := newRig(t)
	decided, err := r.prepare("z/f", "", 0)
	r.must(err)
	_, err = r.amend(decided, true)
	r.must(err)
	undecided, err := r.prepare("a/f", "", 0)
	r.must(err)
	r.age()

	r.must(r.sweep())
	if committed, err := r.amend(decided, false); !committed {
		t.Errorf("a decision was dropped before its intent: %v", err)
	}
	if committed, err := r.amend(undecided, true); committed || err != nil {
		t.Errorf("a transaction that is about to be forgotten could commit: %v, %v", committed, err)
	}
	r.resolve("z/f", decided)
	r.must(r.sweep())
	if _, err := r.amend(decided, false); !errors.Is(err, workspace.Forgotten) {
		t.Errorf("with its intent resolved, asking gave %v", err)
	}
}

func TestASweepThatStopsAnywhereLeavesOnlyGarbage(t *testing.T) {
	crash := workspace.Errorf(workspace.Invalid, "the steward has crashed") // which the router does not retry
	for n := int32(1); n < sweepRequests; n++ {
		r := newRig(t)
		r.upload("unused")
		r.must(r.commit("z/f", "live", r.upload("live")))
		pending, err := r.prepare("a/f", "pending", r.upload("pending"))
		r.must(err)
		_, err = r.amend(pending, true)
		r.must(err)
		r.age()

		r.at(n, func() error { return crash })
		for _, want := range []error{crash, nil} {
			err := r.sweep()
			if committed, _ := r.amend(pending, false); (err == nil) != (want == nil) || !committed || !r.has("live") || !r.has("pending") {
				t.Errorf("stopped at request %d, a sweep gave %v, and left the decision: %v, the chunks: %v, %v", n, err, committed, r.has("live"), r.has("pending"))
			}
		}
		if r.has("unused") {
			t.Errorf("stopped at request %d, the next sweep did not finish the job", n)
		}
	}
}
