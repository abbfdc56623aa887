package space

import (
	"sync"
	"time"
)

// An entry takes its room several times over until the log has been truncated and compacted. Nobody can refuse
// what a node has missed, so it takes that in slowly enough for the room to come back. It never stops altogether,
// since what it has missed may be deletions. On a disk of ordinary size, the pace is more than a node can write.
const (
	catchUpShareOfFree = 8 // each second
	leastCatchUpRate   = 512 << 10
	// A node may be this far ahead of its pace, and one large entry holds up the next for no longer than the other.
	catchUpBurst, longestCatchUpCharge = 250 * time.Millisecond, 10 * time.Second
)

// A pace records when the bytes that have been admitted so far will have been paid for.
type pace struct {
	mu   sync.Mutex
	paid time.Time
}

// AdmitCatchUp decides whether this node now takes so many bytes that were committed without it, from a log or a snapshot.
func (k *Keeper) AdmitCatchUp(bytes int) bool {
	room := k.Room()
	if !nearlyOut(room) {
		return true
	}
	k.catchUp.mu.Lock()
	defer k.catchUp.mu.Unlock()
	ahead := max(time.Until(k.catchUp.paid), 0)
	if ahead > catchUpBurst {
		return false
	}
	charge := time.Duration(bytes) * time.Second / time.Duration(max(room.Free/catchUpShareOfFree, leastCatchUpRate))
	k.catchUp.paid = time.Now().Add(ahead + min(charge, longestCatchUpCharge))
	return true
}
