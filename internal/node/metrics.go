package node

import (
	"runtime/debug"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/meter"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/shard"
)

// report reads the node's state for Prometheus. What is counted as it happens is in package meter.
func (n *Node) report(s meter.Scrape) {
	if !n.reporting.TryRLock() {
		return
	}
	defer n.reporting.RUnlock()
	ready := 0.0
	if n.unready() == nil {
		ready = 1
	}
	s.Gauge("ready", "1 if /readyz says so.", ready)
	if build, ok := debug.ReadBuildInfo(); ok {
		s.Gauge("build_info", "What the node is running.", 1, "version", build.Main.Version, "go", build.GoVersion, "format", format)
	}
	n.reportStore(s)
	n.reportReplicas(s)
	if n.replicas.LeadsSystem() { // if every node asked every other, a scrape would cost their number squared
		n.reportCluster(s)
	}
}

func (n *Node) reportStore(s meter.Scrape) {
	m := n.store.Metrics()
	s.Gauge("store_bytes", "The space that the store takes on disk.", float64(shard.DiskBytes(m)))
	s.Gauge("compaction_debt_bytes", "How much the store has yet to rewrite.", float64(m.Compact.EstimatedDebt))
	s.Gauge("store_sublevels", "Unsorted runs that a read may have to look in. Above 12, bulk writes are held back.", float64(m.Levels[0].Sublevels))
	s.Durations("sync_seconds", "How long syncs of the log took.", m.LogWriter.FsyncLatency)
	if disk, err := n.config.World.Disk.GetDiskUsage(n.config.Dir); err == nil {
		s.Gauge("disk_size_bytes", "The size of the file system that holds the store.", float64(disk.TotalBytes))
		s.Gauge("disk_free_bytes", "How much of that file system is free.", float64(disk.AvailBytes))
	}
	s.Gauge("disk_reserve_bytes", "With less than this free, the disk counts as full, and takes no new content.", float64(n.space.Room().GetReserve()))
	aside := 0.0
	if n.space.Aside() {
		aside = 1
	}
	s.Gauge("standing_aside", "1 while the node has stopped replicating because its disk is full.", aside)
}

func (n *Node) reportReplicas(s meter.Scrape) {
	replicas := n.replicas.Describe()
	s.Gauge("replicas", "Replicas on this node.", float64(len(replicas)))
	s.Gauge("leaders", "Those that lead their shard.", count(replicas, (*peerpb.ReplicaStatus).GetLeads))
	s.Gauge("replicas_awaiting_peers", "Those that take no part until their peers have vouched for them.",
		count(replicas, func(r *peerpb.ReplicaStatus) bool { return len(r.Awaits) > 0 }))
	s.Gauge("collection_lag_seconds", "The longest that a replica has gone without clearing its expired versions.", n.replicas.CollectionLag().Seconds())
}

func (n *Node) reportCluster(s meter.Scrape) {
	status, err := n.membership.Status(n.ctx, nil)
	if err != nil {
		return
	}
	s.Gauge("cluster_nodes", "Members. Only the leader of the system shard reports on the cluster.", float64(len(status.Nodes)))
	s.Gauge("cluster_nodes_down", "Members that do not answer, and have not been declared lost.",
		count(status.Nodes, func(n *api.NodeStatus) bool { return !n.Up && !n.Lost }))
	s.Gauge("cluster_shards", "Shards.", float64(len(status.Shards)))
	s.Gauge("cluster_shards_under_replicated", "Shards that are short of a replica.", count(status.Shards, (*api.ShardStatus).GetUnderReplicated))
	s.Gauge("cluster_shards_unavailable", "Shards that have no majority.", count(status.Shards, (*api.ShardStatus).GetUnavailable))
	s.Gauge("cluster_advice", "Things that mews status asks a person to do.", float64(len(status.Advice)))
}

func count[T any](all []T, counts func(T) bool) (n float64) {
	for _, one := range all {
		if counts(one) {
			n++
		}
	}
	return n
}
