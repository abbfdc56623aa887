package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// bout injects a few faults that overlap, and returns once all are lifted.
func (r *run) bout(ctx context.Context) error {
	hand := r.deal()
	if slices.ContainsFunc(hand, func(f fault) bool { return f.destroys }) {
		if err := r.demand(ctx, "full replication", r.makeWhole); err != nil {
			return err
		}
	}
	var striking sync.WaitGroup
	for i, f := range hand {
		s := &strike{run: r, name: f.name, rng: rand.New(rand.NewPCG(r.dice.Uint64(), 0))}
		striking.Go(func() {
			if workload.Sleep(ctx, time.Duration(i)*s.between(0, time.Second)) {
				f.inject(s, ctx)
			}
		})
	}
	striking.Wait()
	return nil
}

// deal takes faults from a shuffled deck, so that even a short run sees most kinds.
func (r *run) deal() (hand []fault) {
	for destroys, size := false, 1+r.dice.IntN(3); len(hand) < size; {
		if len(r.deck) == 0 {
			r.deck = slices.Clone(r.kinds)
			r.dice.Shuffle(len(r.deck), func(i, j int) { r.deck[i], r.deck[j] = r.deck[j], r.deck[i] })
		}
		if destroys && r.deck[0].destroys {
			break
		}
		destroys = destroys || r.deck[0].destroys
		hand, r.deck = append(hand, r.deck[0]), r.deck[1:]
	}
	// Every other bout has replicas on the move.
	shuffles := func(f fault) bool { return f.name == "shuffle" }
	if r.bouts++; r.bouts%2 == 1 && !slices.ContainsFunc(hand, shuffles) {
		if i := slices.IndexFunc(r.kinds, shuffles); i >= 0 {
			hand = append([]fault{r.kinds[i]}, hand...)
		}
	}
	return hand
}

// A strike is one fault under way. It has dice of its own, so that what it rolls
// does not depend on how it interleaves with others.
type strike struct {
	*run
	name string
	rng  *rand.Rand
}

// begin counts the fault, and says whom it struck.
func (s *strike) begin(format string, args ...any) {
	s.logf("%s: %s", s.name, fmt.Sprintf(format, args...))
	s.counting.Lock()
	defer s.counting.Unlock()
	s.report.Faults++
	s.report.FaultsByKind[s.name]++
}

// last begins the fault and lets it last: about as long as an election, or for
// several, or now and then past the time at which connections are given up.
func (s *strike) last(ctx context.Context, format string, args ...any) {
	span := s.between(100*time.Millisecond, pick(s, 1500*time.Millisecond, 4*time.Second, 6*time.Second))
	if s.oneIn(25) {
		span += 15 * time.Second
	}
	s.begin(format+", for %v", append(args, span)...)
	workload.Sleep(ctx, span)
}

// nextStep goes through the steps of a commit in turn.
func (s *strike) nextStep() int { return int((s.Seed + s.steps.Add(1)) % uint64(len(commit.Steps))) }

func (s *strike) oneIn(n int) bool { return s.rng.IntN(n) == 0 }

func pick[T any](s *strike, choices ...T) T { return choices[s.rng.IntN(len(choices))] }

func (s *strike) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(s.rng.Int64N(int64(most-least)))).Round(time.Millisecond)
}

func (s *strike) anyNode() *member { return pick(s, s.members...) }

func (s *strike) anyZone() []*member {
	zone := s.anyNode().Zone
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.Zone != zone })
}

// someNodes is one node, a zone, or any few, which may well be a majority of some shard.
func (s *strike) someNodes() []*member {
	return pick(s, []*member{s.anyNode()}, s.anyZone(), s.some(s.members))
}

// some is up to half of the members, and at least one if there is any.
func (s *strike) some(members []*member) (chosen []*member) {
	size := 1 + s.rng.IntN(max((len(members)+1)/2, 1))
	for _, i := range s.rng.Perm(len(members))[:min(size, len(members))] {
		chosen = append(chosen, members[i])
	}
	return chosen
}

func (c *cluster) others(these []*member) []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return slices.Contains(these, m) })
}
