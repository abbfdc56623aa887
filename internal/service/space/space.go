// Package space keeps disks from filling, and shares them among identities.
//
// A follower must store whatever its leader sends, so content can only be refused before it enters
// the log. A leader therefore asks the nodes of its followers how much room they have (peers.go),
// and refuses new content if any is down to its reserve (disk.go), or if the writer has used up its
// quota (ledger.go). The reserve is left for deletions, outcomes, compactions and restarts. Outcomes
// stay for weeks, so each node also limits how fast an identity may store them (outcomes.go).
// Deletions take room before they give any back, so an identity's may use only a part of it (deletions.go).
// A node that has been away takes in what it has missed at a pace that its disk can bear (catchup.go).
//
// So that one full disk does not stop every writer, a full node stands aside if the others can do
// without it: it stops replicating, as if it were down, and catches up once it has room again.
//
// All of this is soft state. No answer depends on it, only whether a write is refused.
package space

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Cluster is what a keeper needs from the rest of its node.
type Cluster struct {
	Self   func() statepb.NodeID
	Name   func(statepb.NodeID) string
	Silent func(statepb.NodeID) bool
	// Ask fetches another node's Room.
	Ask func(context.Context, statepb.NodeID) (*peerpb.Room, error)
	// Shards is those of which this node has replicas, and StoreBytes the space that they take.
	Shards     func() []*statepb.Descriptor
	StoreBytes func() int64
	// Leaderless is those shards whose replicas here know of no leader.
	Leaderless func() []uint64
	Retention  func() time.Duration
	Limited    account.Recorder
	// OutcomeBytes is about the size of this node's outcome records, and OutcomeRetention how long they are kept.
	OutcomeBytes     func() int64
	OutcomeRetention func() time.Duration
}

// A Keeper looks after one node's disk.
type Keeper struct {
	// Cluster must be set before Run, Admit or Charge is called.
	Cluster

	ctx     context.Context
	disk    *Disk
	quota   int64
	room    atomic.Pointer[peerpb.Room]
	reports reports
	ledger  ledger
	// deletions is apart from the ledger, since an identity that is over its quota may still delete.
	deletions ledger
	// outcomes is for outcome records, which an identity that is over its quota still needs.
	outcomes rateLimit
	catchUp  pace

	// Only Run uses these.
	leaderlessSince map[uint64]time.Time
	recalled        time.Time // when the node last came back with its disk still full
}

// NewKeeper returns a keeper whose work ends with ctx. A quota of zero means one that follows the free space.
func NewKeeper(ctx context.Context, disk *Disk, quota int64) *Keeper {
	k := &Keeper{ctx: ctx, disk: disk, quota: quota, reports: reports{byNode: map[statepb.NodeID]report{}}}
	room, _ := disk.measure()
	k.room.Store(room)
	return k
}

// Room is the state of this node's disk, or nil if its file system does not tell.
func (k *Keeper) Room() *peerpb.Room { return k.room.Load() }

// Low reports whether the disk is full, or nearly so.
func (k *Keeper) Low() bool { return levelOf(k.Room()) <= low }

// NearlyOut reports whether the disk has so little beyond its reserve that the quota may be small.
func (k *Keeper) NearlyOut() bool { return nearlyOut(k.Room()) }

// Full reports whether the disk is down to its reserve.
func (k *Keeper) Full() bool { return levelOf(k.Room()) <= full }

// Aside reports whether the node is to stop replicating for now.
func (k *Keeper) Aside() bool { return k.Room().GetAside() }

// Describe adds the state of the disk to a node's status.
func (k *Keeper) Describe(s *api.NodeStatus) *api.NodeStatus {
	s.DiskFreeBytes, s.DiskLow, s.DiskFull, s.StandingAside = uint64(k.Room().GetFree()), k.Low(), k.Full(), k.Aside()
	return s
}

// Run watches the disk until the keeper's context ends.
func (k *Keeper) Run() {
	for pruned := time.Now(); ; {
		if k.check(); time.Since(pruned) > time.Minute {
			pruned = time.Now()
			k.ledger.prune(pruned, k.Window())
			k.deletions.prune(pruned, k.Window())
		}
		if !sleep(k.ctx, intervalFor(k.Room())) {
			return
		}
	}
}

// check decides whether to stand aside before it lets anyone see that the disk is full, so that no write is refused in between.
func (k *Keeper) check() {
	room, used := k.disk.measure()
	if room != nil {
		room.Aside, room.Leaderless = k.shouldStandAside(room, used), k.longLeaderless()
		room.RefusedCommits, room.RefusedQuestions = k.outcomes.update(k.outcomesPerWindow(room), k.Window(), time.Now())
		k.disk.keepBallast(room)
	}
	wasFull, wasAside := k.Full(), k.Aside()
	k.room.Store(room)
	switch free := size(room.GetFree()); {
	case k.Full() == wasFull && k.Aside() == wasAside:
	case k.Aside():
		k.disk.Log.Warn("the disk is full, so this node stops replicating until it has room; the others go on", "free", free)
	case k.Full():
		if wasAside {
			k.recalled = time.Now()
		}
		k.disk.Log.Warn("the disk is full, so this node's shards refuse new content", "free", free)
	default:
		k.disk.Log.Info("the disk has room again", "free", free)
	}
}

// shouldStandAside is true only while the others are better off, so nodes that fill together all stay.
//
// A node that stands aside applies no deletions. If its own store has filled the disk, it would
// never get room again, so it stays for as long as it can, and has writes refused instead.
func (k *Keeper) shouldStandAside(room *peerpb.Room, used int64) bool {
	const leastStay = 10 * time.Second // for whatever it was needed for
	switch level := levelOf(room); {
	case time.Since(k.recalled) < leastStay:
		return false
	case level == critical:
		return k.othersManage(full)
	case level == roomy, level == low && !k.Aside(), used-k.StoreBytes() < 2*room.Reserve:
		return false
	case k.Aside():
		return k.othersManage(low)
	}
	return k.othersManage(roomy)
}

// Window is the longest that garbage stays: it is kept for the retention time, and swept four times in each.
func (k *Keeper) Window() time.Duration { return max(k.Retention()*5/4, time.Second) }

// Charge records that an identity has stored so many bytes on this node, and has put off the
// collection of others by so many byte-seconds. To keep a byte for one window costs as much as to store one.
func (k *Keeper) Charge(identity string, stored int64, byteSeconds float64) {
	window := k.Window()
	k.ledger.charge(identity, float64(stored)+byteSeconds/window.Seconds(), time.Now(), window)
}

// Admit is how the leader of a shard decides whether to take new content. The cluster's own work has no identity, and no quota.
func (k *Keeper) Admit(shard *statepb.Descriptor, identity string) error {
	quota := k.quota
	for _, voter := range shard.Electors() {
		node := statepb.NodeOf(voter)
		switch room := k.roomOn(node); {
		case room == nil || room.Aside:
		case levelOf(room) <= full:
			return k.errFull(node, room)
		case k.quota == 0:
			allowed := max(defaultQuota(room.Free, room.Reserve), 1)
			quota = min(cmp.Or(quota, allowed), allowed)
		}
	}
	if owed := k.ledger.owed(identity, time.Now(), k.Window()); quota > 0 && owed > quota {
		k.Limited(identity, "disk")
		return workspace.Errorf(workspace.NoSpace, "%s is over its disk quota: it has lately stored or kept %s on node %s, and the limit is now %s. "+
			"Write less, or try again later, since the charge fades over %v; an operator can add disk space or set --disk-quota",
			identity, size(owed), k.Name(k.Self()), size(quota), k.Window())
	}
	return nil
}

// AdmitSnapshot decides whether this node takes a copy of a shard. A replica that
// it already has may use most of the reserve to catch up, since the shard may need its vote.
func (k *Keeper) AdmitSnapshot(newReplica bool) error {
	if room := k.Room(); levelOf(room) == critical || newReplica && levelOf(room) == full {
		return k.errFull(k.Self(), room)
	}
	return nil
}

// RoomToSplit is the most that a shard's split may write. That is held in memory twice or more, and goes to the
// store's log and then its tables. A small one always fits, since a full node needs splits to give shards away.
func (k *Keeper) RoomToSplit(shard *statepb.Descriptor) int64 {
	const always, inMemory, shareOfFree = 2 << 20, 256 << 20, 4
	most := int64(inMemory)
	for _, voter := range shard.Electors() {
		if room := k.roomOn(statepb.NodeOf(voter)); room != nil {
			most = min(most, room.Free/shareOfFree)
		}
	}
	return max(most, always)
}

func (k *Keeper) errFull(node statepb.NodeID, room *peerpb.Room) error {
	return workspace.Errorf(workspace.NoSpace, "the disk of node %s is full (%s free, below its reserve of %s), so new content is refused. "+
		"Free space on it, add nodes, or delete files, whose space returns after the retention time (%v); or lower its --disk-reserve",
		k.Name(node), size(room.Free), size(room.Reserve), k.Retention())
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
