package placement

import (
	"fmt"
	"slices"
	"strings"
)

// adviseOnDisk is what to do about a disk that has stalled, or has been damaged.
func (c *Cluster) adviseOnDisk(n *Node) (advice []string) {
	if n.Status.GetStalled() {
		advice = append(advice, fmt.Sprintf(
			"The disk of %s has stalled, so it counts as down. Mend the disk, or stop the node and replace it.", n.Name))
	}
	switch damage := n.Status.GetDamage(); {
	case damage == "":
	case slices.ContainsFunc(n.Shards, func(s *Shard) bool { return len(s.Nodes) < 3 }):
		advice = append(advice, fmt.Sprintf("The store of %s is damaged (%s). It keeps that store and serves what it can read, "+
			"because its shards have too few other replicas to refill it. Do not empty its directory. Copy out what you need, "+
			"and restore a backup into a new cluster.", n.Name, damage))
	default:
		advice = append(advice, fmt.Sprintf("The store of %s is damaged (%s). It keeps that store and serves what it can read "+
			"until each of its shards has a majority and a sound copy without it, and is then refilled. Bring back any node that is down, "+
			"and do not empty its directory. If the disk failed only for a while, restart the node.", n.Name, damage))
	}
	if len(n.Status.GetSetAside()) == 0 {
		return advice
	}
	todo := "Delete that, and suspect the disk."
	if slices.ContainsFunc(n.Shards, func(s *Shard) bool { return !c.Whole(s) }) {
		todo = "Keep that until nothing is under-replicated."
		if n.Status.GetDiskFull() {
			todo += " The disk is too full for the node to be refilled, so move it to another disk."
		}
	}
	return append(advice, fmt.Sprintf("%s has set a damaged store aside, as %s. %s", n.Name, strings.Join(n.Status.SetAside, " and "), todo))
}
