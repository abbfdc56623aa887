package notice

import (
	"math"
	"time"
)

// A rule bounds what one identity's reservations do to other identities. What they do to its own commits is
// not limited, because one identity may be a whole fleet. It gives the sizes of two token buckets, and how they fill.
type rule struct {
	// It may delay this many commits, and then one a minute and one in each oneCommitIn of the others'.
	commits, oneCommitIn float64
	// Those may wait this long in all, and then for half of the time that passes and for a share of the others' working time.
	wait      time.Duration
	workShare float64
}

// The two together delay one commit in 200 in the long run, which is too few to move the 99th percentile.
var (
	ordinaryRule = rule{commits: 5, oneCommitIn: 1000, wait: 10 * time.Minute}
	// starvingRule is for a task that the hub has seen lose twice. It lands only if all who write what it has read wait
	// until it ends. A part of that is of no use, so once this allowance has run out it is not used again until it is full.
	starvingRule = rule{commits: 24, oneCommitIn: 250, wait: 5 * time.Hour, workShare: 1.0 / 12}
)

// An allowance is what an identity has left under a rule.
type allowance struct {
	rule    *rule
	commits float64
	wait    time.Duration
	waiting int // commits that it has paid for, and that are still asking
}

func (r *rule) full() allowance { return allowance{rule: r, commits: r.commits, wait: r.wait} }

func (a *allowance) isFull() bool { return a.commits == a.rule.commits && a.wait == a.rule.wait }

func (a *allowance) refill(passed time.Duration, others work, fleet census) {
	a.commits = min(a.rule.commits, a.commits+passed.Minutes()+float64(others.commits)/a.rule.oneCommitIn)
	earned := passed/2 + time.Duration(float64(others.time)*a.rule.workShare)
	if scaled := a.scale(earned, fleet); scaled == earned || a.waiting == 0 { // a small fleet earns it nothing while any of it waits
		a.wait = min(a.rule.wait, a.wait+scaled)
	}
}

// scale makes a.wait fill and drain faster in a small fleet, which is the same as a smaller bucket: one that keeps as many as
// may wait at once waiting for one hold, and not for several. The size itself is fixed, because a census starts from nothing.
func (a *allowance) scale(d time.Duration, fleet census) time.Duration {
	oneHold := time.Duration(max(fleet.mostWaiting(), a.waiting)) * longestHold
	return time.Duration(float64(d) * max(1, float64(a.rule.wait)/float64(oneHold)))
}

// work is some commits, and how long their transactions were open. Totals may wrap around, since only differences are used.
type work struct {
	commits int
	time    time.Duration
}

func (w *work) add(open time.Duration) { w.commits, w.time = w.commits+1, w.time+open }

// A census estimates how many agents of other identities are at work, as the working time
// that their commits bring in each second. It forgets the past over a minute or so.
type census struct{ worked, watched float64 }

func (c *census) count(passed time.Duration, others work) {
	kept := math.Exp(-passed.Minutes())
	c.worked, c.watched = c.worked*kept+others.time.Seconds(), c.watched*kept+passed.Seconds()
}

// mostWaiting keeps an allowance that suits a large fleet from stopping a small one: a little under half of it may wait.
func (c *census) mostWaiting() int {
	return int(max(ordinaryRule.commits, c.worked/max(c.watched, 1)*0.45))
}
