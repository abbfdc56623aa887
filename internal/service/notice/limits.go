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

// These bound what one identity's reservations do to other identities. What they do to its own
// commits is not limited, because one identity may be a whole fleet. Each is a token bucket.
const (
	// It may delay a few commits at once, and then one a minute and one in each thousand of the others'.
	// That is too few to move their 99th percentile.
	commitsBurst, commitEvery, oneCommitIn = 5, time.Minute, 1000
	// Those commits may wait this long in all, and then for half of the time that passes.
	waitBurst, waitShare = 10 * time.Minute, 2
)

// fits shares out a pool of some size. Nobody may take more than it leaves free, so one
// identity alone gets half, and there is always room for another that has little.
func fits(more, own, total, size int) bool { return own+more <= size-total-more }

// limits keeps a quota for each identity that has lately reserved anything.
type limits struct {
	quotas  map[string]*quota
	commits int // that have asked whether to wait
	record  func(identity, limit string)
	swept   time.Time
}

// A quota is what one identity holds, and what it has left, across all its nodes, streams and transactions.
type quota struct {
	identity    string
	held        int
	barredUntil time.Time

	additions, commits float64
	wait               time.Duration
	// refilled is when those three were last topped up. Of the commits that limits has counted, counted have been credited or were its own.
	refilled time.Time
	counted  int
}

func (l *limits) quota(identity string, now time.Time) *quota {
	q := l.quotas[identity]
	if q == nil {
		q = &quota{identity: identity, additions: addedBurst, commits: commitsBurst, wait: waitBurst, refilled: now, counted: l.commits}
		l.quotas[identity] = q
	}
	passed := now.Sub(q.refilled)
	q.additions = min(addedBurst, q.additions+passed.Seconds()*addedPerSecond)
	q.commits = min(commitsBurst, q.commits+float64(passed)/float64(commitEvery)+float64(l.commits-q.counted)/oneCommitIn)
	q.wait = min(waitBurst, q.wait+passed/waitShare)
	q.refilled, q.counted = now, l.commits
	return q
}

// expire forgets the quotas that have been idle for long enough to be as good as new.
func (l *limits) expire(now time.Time) {
	if now.Sub(l.swept) < time.Minute {
		return
	}
	l.swept = now
	maps.DeleteFunc(l.quotas, func(_ string, q *quota) bool {
		return q.held == 0 && now.After(q.barredUntil) && now.Sub(q.refilled) > waitShare*waitBurst
	})
}

// countCommit earns every other identity a little. Its own commits earn an identity nothing.
func (l *limits) countCommit(identity string) {
	l.commits++
	if q := l.quotas[identity]; q != nil {
		q.counted++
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
	switch q := l.quota(h.quota.identity, now); {
	case q.wait <= 0:
		l.record(q.identity, limitTime)
		return false
	case slices.Contains(w.charged, q):
	case q.commits < 1:
		l.record(q.identity, limitCommits)
		return false
	default:
		q.commits, w.charged = q.commits-1, append(w.charged, q)
	}
	return true
}

func (l *limits) chargeDelay(h *holder, w writer, waited time.Duration) {
	if h.limitedAgainst(w) {
		h.quota.wait -= waited
	}
}
