package space

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

const (
	// A disk that is nearly out is measured, and asked about, this often, and any other once a second.
	closeInterval, usualInterval = 100 * time.Millisecond, time.Second
	askTimeout                   = 300 * time.Millisecond
)

func intervalFor(r *peerpb.Room) time.Duration {
	if nearlyOut(r) {
		return closeInterval
	}
	return usualInterval
}

// reports caches what other nodes have said of their disks. They are asked only when
// someone wants to know, so an idle cluster sends nothing.
type reports struct {
	mu     sync.Mutex
	byNode map[statepb.NodeID]report
}

type report struct {
	room *peerpb.Room
	// heard is when the node last answered, and tried when a question last ended, answered or not.
	heard, tried time.Time
	asking       chan struct{} // closed when the question on its way ends
}

// lookUp returns the last report from a node at once, and asks for another if that is old.
func (k *Keeper) lookUp(node statepb.NodeID) report {
	k.reports.mu.Lock()
	defer k.reports.mu.Unlock()
	r := k.reports.byNode[node]
	if r.asking == nil && time.Since(r.tried) > intervalFor(r.room) {
		r.asking = make(chan struct{})
		k.reports.byNode[node] = r
		go k.refresh(node, r)
	}
	return r
}

func (k *Keeper) refresh(node statepb.NodeID, r report) {
	defer close(r.asking)
	ctx, cancel := context.WithTimeout(k.ctx, askTimeout)
	defer cancel()
	if room, err := k.Ask(ctx, node); err == nil {
		r.room, r.heard = room, time.Now()
	}
	r.tried, r.asking = time.Now(), nil
	k.reports.mu.Lock()
	defer k.reports.mu.Unlock()
	k.reports.byNode[node] = r
}

// await returns the answer to the question that was on its way when r was looked up, if there was one.
func (k *Keeper) await(node statepb.NodeID, r report) report {
	if r.asking == nil {
		return r
	}
	<-r.asking
	return k.lookUp(node)
}

// roomOn is what a leader goes by. It waits for an answer only if the last one is both worrying and stale.
func (k *Keeper) roomOn(node statepb.NodeID) *peerpb.Room {
	if node == k.Self() {
		return k.Room()
	} else if k.Silent(node) {
		return nil // it is being sent nothing
	}
	r := k.lookUp(node)
	if nearlyOut(r.room) && time.Since(r.tried) > usualInterval {
		r = k.await(node, r)
	}
	return r.room
}

// othersManage reports whether each of this node's shards has a majority without it, on nodes
// that answer and whose disks are at a level or above. A majority on paper may still be unable to elect
// a leader, as when one of them has rebooted and must hear from every voter, so their word counts too.
func (k *Keeper) othersManage(least level) bool {
	shards, self := k.Shards(), k.Self()
	asked := map[statepb.NodeID]report{}
	for _, d := range shards {
		for _, voter := range d.Electors() {
			if node := statepb.NodeOf(voter); node != self {
				asked[node] = k.lookUp(node)
			}
		}
	}
	able, leaderless := map[statepb.NodeID]bool{}, map[uint64]bool{}
	for node, r := range asked {
		r = k.await(node, r)
		able[node] = time.Since(r.heard) < 2*usualInterval && levelOf(r.room) >= least && !r.room.GetAside()
		for _, id := range r.room.GetLeaderless() {
			leaderless[id] = true
		}
	}
	for _, d := range shards {
		if leaderless[d.Id] || !mostAre(d.Voters, able) || len(d.Outgoing) > 0 && !mostAre(d.Outgoing, able) {
			return false
		}
	}
	return len(shards) > 0
}

// longLeaderless is the shards here that have had no leader for longer than an election takes.
func (k *Keeper) longLeaderless() (ids []uint64) {
	const patience = 3 * time.Second
	since := map[uint64]time.Time{}
	for _, id := range k.Leaderless() {
		if since[id] = cmp.Or(k.leaderlessSince[id], time.Now()); time.Since(since[id]) > patience {
			ids = append(ids, id)
		}
	}
	k.leaderlessSince = since
	return ids
}

func mostAre(voters []statepb.ReplicaID, able map[statepb.NodeID]bool) bool {
	count := 0
	for _, voter := range voters {
		if able[statepb.NodeOf(voter)] {
			count++
		}
	}
	return count > len(voters)/2
}
