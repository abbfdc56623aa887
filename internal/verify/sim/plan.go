package sim

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// A Plan is all that a seed decides.
type Plan struct {
	Seed     uint64
	Nodes    int      // that found the cluster; one more joins in each storm
	zones    []string // by node, founder or not
	Settings *api.Settings
	// Latency is the usual time that a message takes, and SyncDelay the longest that a sync waits.
	Latency, SyncDelay time.Duration
	Editors, Leisure   int      // see workload.Config
	Cuts               []string // made before the load starts
	// Each storm is followed by a calm, in which the cluster must recover.
	Storms []Storm
}

// A Storm is faults, and a change of members that has to be made in spite of them.
type Storm struct {
	Faults   []Fault
	Turnover Turnover
}

// A Fault is one thing that goes wrong, and later comes right.
type Fault struct {
	At, For time.Duration // from the start of its storm
	What    string
	// inject does the harm, and returns what ends it, if anything need be done.
	inject func(*world) (heal func())
}

// dice gives each part of a run its own stream, so that one's rolls do not disturb another's.
func dice(seed uint64, part string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed, part))))
}

// A planner draws a plan.
type planner struct {
	*Plan
	*rand.Rand
	uncut   []string
	swollen bool
	members []int // in this storm, the newcomer included
	// forgetful is the nodes that may lose their disks in this storm: too few to be any shard's majority.
	forgetful []int
	lasts     time.Duration // of the fault being drawn
}

// NewPlan draws a seed's plan. Each seed has only some kinds of fault, so that
// it has many of those, and no other kind to mask what they would show.
func NewPlan(seed uint64) *Plan {
	p := &planner{Plan: &Plan{Seed: seed, Settings: &api.Settings{Replicas: 3}}, Rand: dice(seed, "plan")}
	if p.Nodes = pick(p, 3, 3, 3, 4, 4, 5, 6); p.Nodes >= 5 && p.oneIn(3) {
		p.Settings.Replicas = 5
	}
	p.Latency, p.SyncDelay = p.between(200*time.Microsecond, 8*time.Millisecond), pick(p, 0, p.between(time.Millisecond, 20*time.Millisecond))
	p.Editors, p.Leisure = pick(p, 4, 8, 12), pick(p, 15, 30, 60)
	p.Settings.RetentionMs = pick[uint64](p, 1000, 1000, 2000, 5000, 10_000)
	p.Settings.OutcomeRetentionMs = p.Settings.RetentionMs + pick[uint64](p, 12_000, 20_000)
	p.Settings.RepairAfterMs = pick[uint64](p, 1, 1000, 3000, 10_000)
	for i := range p.Nodes {
		p.members, p.zones = append(p.members, i), append(p.zones, string(rune('a'+i%3)))
	}
	p.uncut = cuts()
	p.Shuffle(len(p.uncut), func(i, j int) { p.uncut[i], p.uncut[j] = p.uncut[j], p.uncut[i] })
	n := p.IntN(8)
	p.Cuts, p.uncut = p.uncut[:n], p.uncut[n:]

	var mix []kind
	for range 2 + p.IntN(5) {
		mix = append(mix, pick(p, kinds...))
	}
	storms := pick(p, 1, 1, 2)
	for range storms {
		// An idle cluster costs little, so a lighter load gets a longer storm.
		p.Storms = append(p.Storms, p.storm(mix, time.Duration(p.Leisure+10)*250*time.Millisecond/time.Duration(storms)))
	}
	if seed%3 == 0 {
		p.addDetours()
	}
	return p.Plan
}

func (p *planner) storm(mix []kind, length time.Duration) (s Storm) {
	p.Shuffle(len(p.members), func(i, j int) { p.members[i], p.members[j] = p.members[j], p.members[i] })
	p.forgetful = slices.Clone(p.members[:p.Settings.Replicas/2])
	s.Turnover = p.turnover(length)
	p.members = append(p.members, s.Turnover.Newcomer)
	drawn := []kind{cut}
	for range 3 + p.IntN(pick(p, 5, 10, 20)) {
		drawn = append(drawn, pick(p, mix...))
	}
	for _, kind := range drawn {
		p.lasts = p.between(20*time.Millisecond, pick(p, time.Second, 3*time.Second, 8*time.Second))
		f := kind(p)
		f.At, f.For = p.between(0, length), p.lasts
		s.Faults = append(s.Faults, f)
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	p.members = slices.DeleteFunc(p.members, func(i int) bool { return i == s.Turnover.Leaver && s.Turnover.Exit != stays })
	return s
}

// cuts is everywhere that a shard may start: the workload's own choices, and through its contended directories.
func cuts() []string {
	all := workload.Cuts(root)
	for _, area := range all[1:5] {
		all = append(all, area+"/hot", area+"/hot/d1", area+"/wide")
	}
	return all
}

func (p *planner) oneIn(n int) bool { return p.IntN(n) == 0 }

func (p *planner) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(p.Int64N(int64(most-least)))).Round(100 * time.Microsecond)
}

func pick[T any](p *planner, choices ...T) T { return choices[p.IntN(len(choices))] }

func (p *Plan) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed %d: %d nodes, %d replicas, latency %v, sync delay %v, %d editors, leisure %d, cuts %v",
		p.Seed, p.Nodes, p.Settings.Replicas, p.Latency, p.SyncDelay, p.Editors, p.Leisure, p.Cuts)
	fmt.Fprintf(&b, "\nretention %d ms, of outcomes %d ms, repair after %d ms", p.Settings.RetentionMs, p.Settings.OutcomeRetentionMs, p.Settings.RepairAfterMs)
	for i, storm := range p.Storms {
		fmt.Fprintf(&b, "\nstorm %d: %v", i+1, storm.Turnover)
		for _, f := range storm.Faults {
			fmt.Fprintf(&b, "\n  at %6.3fs for %.3fs: %s", f.At.Seconds(), f.For.Seconds(), f.What)
		}
	}
	return b.String()
}
