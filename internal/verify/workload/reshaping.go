package workload

import (
	"context"
	"slices"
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
	for ok := true; ok; ok = sleep(ctx, 2*time.Second) {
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
