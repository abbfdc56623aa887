package notice

import (
	"maps"
	"slices"
	"time"
)

// The names of the limits, in the log and the metrics.
const (
	limitListening = "listening"
	limitPaths     = "reserved-paths"
	limitCommits   = "reserved-commits"
	limitTime      = "reserved-time"
)

// These bound the memory and the work that reservations cost the hub. They count topics.
const (
	mostPerHolder, mostPerIdentity, mostHeld = 20_000, 100_000, 4 << 20
	// A holder itself counts as this many.
	holderWeight = 25
	// An identity may add this many each second, after a burst, so that it cannot keep the hub busy by releasing and reserving.
	addedPerSecond, addedBurst = 10_000, 50_000
	// This many of one identity's transactions can hold the same topic.
	mostPerTopic = 64
)

// fits shares out a pool of some size. Nobody may take more than it leaves free, so one
// identity alone gets half, and there is always room for another that has little.
func fits(more, own, total, size int) bool { return own+more <= size-total-more }

// limits keeps a quota for each identity that has lately reserved anything.
type limits struct {
	quotas map[string]*quota
	done   work // by all commits that have asked whether to wait
	record func(identity, limit string)
	swept  time.Time
}

// A quota is what one identity holds, and what it has left, across all its nodes, streams and transactions.
type quota struct {
	identity    string
	held        int
	barredUntil time.Time

	additions float64
	// ordinary pays for the waiting that its reservations cause, unless starving does.
	ordinary, starving allowance
	// resting says that starving has run out, and is not yet full again.
	resting bool
	fleet   census
	// refilled is when all these were last topped up. Of the work that limits has counted, counted has been credited or was its own.
	refilled time.Time
	counted  work
}

func (l *limits) quota(identity string, now time.Time) *quota {
	q := l.quotas[identity]
	if q == nil {
		q = &quota{identity: identity, additions: addedBurst, ordinary: ordinaryRule.full(), starving: starvingRule.full(), refilled: now, counted: l.done}
		l.quotas[identity] = q
	}
	passed, others := now.Sub(q.refilled), work{l.done.commits - q.counted.commits, l.done.time - q.counted.time}
	q.additions = min(addedBurst, q.additions+passed.Seconds()*addedPerSecond)
	q.fleet.count(passed, others)
	q.ordinary.refill(passed, others, q.fleet)
	q.starving.refill(passed, others, q.fleet)
	q.resting = q.resting && !q.starving.isFull()
	q.refilled, q.counted = now, l.done
	return q
}

// expire forgets the quotas that are as good as new.
func (l *limits) expire(now time.Time) {
	if now.Sub(l.swept) < time.Minute {
		return
	}
	l.swept = now
	maps.DeleteFunc(l.quotas, func(identity string, q *quota) bool {
		l.quota(identity, now)
		return q.held == 0 && now.After(q.barredUntil) && q.additions == addedBurst && q.ordinary.isFull() && q.starving.isFull()
	})
}

// countCommit earns every other identity a little. Its own commits earn an identity nothing.
func (l *limits) countCommit(w writer, open time.Duration) {
	open = min(max(open, 0), longestHold)
	l.done.add(open)
	if q := l.quotas[w.identity]; q != nil {
		q.counted.add(open)
	}
}

// mayHold reports whether h may add to its reservations, when all holders together have total.
func (l *limits) mayHold(h *holder, more, total int) bool {
	q := h.quota
	if !fits(more, q.held, total, mostHeld) || !h.trusted && (q.held+more > mostPerIdentity || q.additions < float64(more)) {
		l.record(q.identity, limitPaths)
		return false
	}
	if !h.trusted {
		q.additions -= float64(more)
	}
	return true
}

// mayJoin keeps the holders of one topic few, since each commit and each release goes through them.
func mayJoin(h *holder, holders []*holder) bool {
	same := 0
	for _, other := range holders {
		if other == h {
			return false
		} else if other.quota == h.quota {
			same++
		}
	}
	return h.trusted || same < mostPerTopic
}

func (h *holder) limitedAgainst(w writer) bool { return !h.trusted && h.quota.identity != w.identity }

// mayDelay reports whether h's identity can afford to make w wait. If it can, it pays for w, once.
func (l *limits) mayDelay(h *holder, w writer, now time.Time) bool {
	if !h.limitedAgainst(w) {
		return true
	}
	q := l.quota(h.quota.identity, now)
	a := h.allowance()
	paid, most := slices.Contains(w.charged, a), q.fleet.mostWaiting()
	switch {
	case a.wait <= 0:
		q.resting = q.resting || a == &q.starving
		l.record(q.identity, limitTime)
	case !paid && a.commits < 1:
		q.resting = q.resting || a == &q.starving
		l.record(q.identity, limitCommits)
	case !paid && a.waiting >= most, a.waiting > 2*most: // the census is rough, so those who wait already have some slack
		l.record(q.identity, limitCommits)
	case !paid:
		a.commits, a.waiting, w.charged = a.commits-1, a.waiting+1, append(w.charged, a)
		return true
	default:
		return true
	}
	return false
}

// allowance is the one that pays for the waiting that h causes.
func (h *holder) allowance() *allowance {
	if h.tentative || h.unproven || h.quota.resting {
		return &h.quota.ordinary
	}
	return &h.quota.starving
}

func (l *limits) chargeDelay(h *holder, w writer, waited time.Duration) {
	if h.limitedAgainst(w) {
		a := h.allowance()
		a.wait -= a.scale(waited, h.quota.fleet)
	}
}
