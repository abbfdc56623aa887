package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
)

// Reshaping counts how the shards were seen to change, by whoever's order.
type Reshaping struct {
	Splits int `json:"splits"`
	Moves  int `json:"moves"` // of a replica to a node that had none of that shard

	hosts map[uint64][]string
}

// Watch counts until ctx ends. It only looks now and then, and a node's map may be
// out of date, so it errs low: a replica that returns to a node is not counted again.
func (r *Reshaping) Watch(ctx context.Context, admin *client.Client) {
	for ok := true; ok; ok = Sleep(ctx, 2*time.Second) {
		if status, err := admin.Status(ctx); err == nil {
			r.see(status.Shards)
		}
	}
}

func (r *Reshaping) see(shards []*api.ShardStatus) {
	first := r.hosts == nil
	if first {
		r.hosts = map[uint64][]string{}
	}
	for _, s := range shards {
		if _, known := r.hosts[s.Id]; !known {
			if r.hosts[s.Id] = s.Replicas; !first {
				r.Splits++
			}
		}
		for _, name := range s.Replicas {
			if !slices.Contains(r.hosts[s.Id], name) {
				r.hosts[s.Id] = append(r.hosts[s.Id], name)
				r.Moves++
			}
		}
	}
}

// Repaired fails while a shard still counts on a dead node, and could do without it.
// Repair is excused if the system shard has no other node to go to, or if the cluster needs a person.
func Repaired(ctx context.Context, admin *client.Client, dead string) error {
	status, err := admin.Status(ctx)
	if err != nil {
		return err
	}
	return repaired(status, dead)
}

func repaired(status *api.StatusResponse, dead string) error {
	if needsPerson(status, dead) {
		return nil
	}
	for _, s := range status.Shards {
		if slices.Contains(s.Replicas, dead) && (s.Start != "system" || hasRoom(status.Nodes, s.Replicas, dead)) {
			return fmt.Errorf("%s is still in shard {%v}", dead, s)
		}
	}
	return nil
}

// needsPerson reports whether the cluster asks for a node to be declared lost, as it must when
// a peer has rebooted, and has cause to: a shard of that node has no majority to repair it.
func needsPerson(status *api.StatusResponse, dead string) bool {
	return slices.ContainsFunc(status.Advice, func(a string) bool { return strings.HasSuffix(a, "mews node lost "+dead) }) &&
		slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return s.Unavailable && slices.Contains(s.Replicas, dead) })
}

// hasRoom reports whether a node could take over from a dead one, without making three in its zone.
func hasRoom(nodes []*api.NodeStatus, replicas []string, dead string) bool {
	inZone := map[string]int{}
	for _, n := range nodes {
		if n.Name != dead && slices.Contains(replicas, n.Name) {
			inZone[n.Zone]++
		}
	}
	return slices.ContainsFunc(nodes, func(n *api.NodeStatus) bool { return !slices.Contains(replicas, n.Name) && inZone[n.Zone] < 2 })
}
