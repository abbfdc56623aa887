package space

import (
	"maps"
	"math"
	"sync"
	"time"
)

// A ledger estimates how much of this node's disk each identity has taken lately.
//
// What is abandoned or deleted stays on the disk for a window of time, until it is collected. Nobody
// knows beforehand which writes those will be, so all are charged, and every charge decays
// exponentially over that window. A steady writer's balance is then what it writes in one window.
type ledger struct {
	mu       sync.Mutex
	balances map[string]balance
}

type balance struct {
	bytes float64
	at    time.Time
}

func (b balance) decayed(now time.Time, window time.Duration) float64 {
	return b.bytes * math.Exp(-float64(now.Sub(b.at))/float64(window))
}

func (l *ledger) charge(identity string, bytes float64, now time.Time, window time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.balances == nil {
		l.balances = map[string]balance{}
	}
	l.balances[identity] = balance{l.balances[identity].decayed(now, window) + bytes, now}
}

func (l *ledger) owed(identity string, now time.Time, window time.Duration) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(l.balances[identity].decayed(now, window))
}

// prune forgets the identities whose balances have decayed to nothing.
func (l *ledger) prune(now time.Time, window time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.balances, func(_ string, b balance) bool { return b.decayed(now, window) < 1<<10 })
}

// defaultQuota shrinks with the free space, so the heaviest writer is always the first to be refused.
// One identity can take four fifths of what is free above twice the reserve. Of the space
// between that and the reserve it gets only a small share, which leaves the rest to light writers.
func defaultQuota(free, reserve int64) int64 { return max(4*(free-2*reserve), (free-reserve)/16) }
