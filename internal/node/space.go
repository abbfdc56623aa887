package node

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/service/space"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// keepSpace makes the node's keeper of disk space, and returns c as the store is to have it.
// The directory must exist, to be measured.
func (n *Node) keepSpace(c Config) Config {
	disk := &space.Disk{FS: c.World.Disk, Dir: c.Dir, Reserve: c.DiskReserve, Ballast: 4 * memTableBytes(c), Log: c.Log}
	n.space = space.NewKeeper(n.ctx, disk, c.DiskQuota)
	c.World.Disk = vfs.OnDiskFull(disk.FS, func() { disk.MakeRoom(n.ctx) }) // which then tries the write once more
	c.lowOnSpace = n.space.Low
	return c
}

// memTableBytes comes out of the cache. Large memtables let log entries be truncated before they
// are flushed. But a few of them must fit in the disk's reserve, both as logs and as tables.
func memTableBytes(c Config) int64 {
	most := min(256<<20, cmp.Or(c.DiskReserve/32, 256<<20))
	if usage, err := c.World.Disk.GetDiskUsage(c.Dir); err == nil {
		most = min(most, cmp.Or(int64(usage.TotalBytes/64), most))
	}
	return max(min(c.CacheBytes/8, most), 1<<20)
}

// wireSpace connects the keeper to the parts that are made after it.
func (n *Node) wireSpace(routes *router.Router) {
	n.space.Cluster = space.Cluster{
		Ask: routes.Room, Silent: n.host.Silent, Retention: n.directory.Retention, Limited: n.meter.Limited,
		Name:         func(id statepb.NodeID) string { return n.directory.Member(id).GetName() },
		StoreBytes:   func() int64 { return int64(shard.DiskBytes(n.store.Metrics())) },
		OutcomeBytes: n.replicas.OutcomeBytes,
		OutcomeRetention: func() time.Duration {
			return time.Duration(n.directory.Settings().GetOutcomeRetentionMs()) * time.Millisecond
		},
		Self: func() statepb.NodeID {
			_, self := n.directory.Self()
			return self
		},
		Leaderless: func() (ids []uint64) {
			for _, g := range n.host.Groups() {
				if g.Leader() == 0 {
					ids = append(ids, g.Descriptor().Id)
				}
			}
			return ids
		},
		Shards: func() (shards []*statepb.Descriptor) {
			for _, g := range n.host.Groups() {
				shards = append(shards, g.Descriptor())
			}
			return shards
		},
	}
}

// silent also counts this node while it stands aside, since its replicas then fall behind.
func (n *Node) silent(id statepb.NodeID) bool {
	return n.host.Silent(id) || n.space.Aside() && id == n.space.Self()
}
