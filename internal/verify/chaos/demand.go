package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// patience is how long a cluster with no fault in force may take over anything.
// It tells a stall from a busy machine, and is no measure of speed.
const patience = 2 * time.Minute

// demand fails the run if a healed cluster does not get something done. Of a
// cluster that somebody else is breaking, nothing can be demanded, so it waits.
func (r *run) demand(ctx context.Context, what string, await func(context.Context) error) error {
	if r.cluster == nil {
		return await(ctx)
	}
	began := time.Now()
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := await(limited)
	if took := time.Since(began); err == nil && took > patience/10 {
		r.logf("%s took %v", what, took.Round(time.Second))
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	state, said := r.checkReplication(ctx, r.admin), r.lastSaid()
	r.dumpStacks()
	return violationf("no %s within %v of healing: %w\nstatus: %v\n%sthe nodes' logs end with their stacks", what, patience, err, state, said)
}

// awaitProgress returns once every kind of agent has got further.
func awaitProgress(ctx context.Context, w *workload.Workload) error {
	from := w.Progress()
	return w.Await(ctx, func(p workload.Progress) bool {
		return p.Commits >= from.Commits+20 && p.Wide > from.Wide && p.Probes > from.Probes
	})
}

// awaitReplication returns once every shard has had all its replicas for long
// enough that a leader would have noticed one that came back without its state.
func (c *cluster) awaitReplication(ctx context.Context, admin *client.Client) error {
	const inARow, gap = 4, 400 * time.Millisecond
	var last error
	var looks []byte // they tell a replica that is stuck from a cluster that never rests
	for good := 0; good < inARow; good++ {
		if !workload.Sleep(ctx, gap) {
			return errors.Join(last, fmt.Errorf("whole (+) or not (-) at each look: %s: %w", looks, ctx.Err()))
		}
		look := byte('+')
		if err := c.checkReplication(ctx, admin); err != nil {
			if look, good = '-', -1; ctx.Err() == nil {
				last = err
			}
		}
		looks = append(looks, look)
	}
	return nil
}

// checkReplication also does as status advises about stores that have been set aside.
func (c *cluster) checkReplication(ctx context.Context, admin *client.Client) error {
	status, err := admin.Status(ctx)
	if err != nil {
		return err
	}
	if err := workload.DeleteAsAdvised(status.Advice, func(string) vfs.FS { return vfs.Default }); err != nil {
		c.fail(violation{err})
	}
	if nodes := len(c.members); len(status.Nodes) != nodes {
		return fmt.Errorf("there are %d members, and should be %d", len(status.Nodes), nodes)
	}
	const shown = 4
	if wrong := shortfalls(status); len(wrong) > shown {
		return fmt.Errorf("%s; and %d more", strings.Join(wrong[:shown], "; "), len(wrong)-shown)
	} else if len(wrong) > 0 {
		return errors.New(strings.Join(wrong, "; "))
	}
	return nil
}

func shortfalls(status *api.StatusResponse) []string {
	var shards []string
	wrong := slices.Clone(status.Advice)
	due := map[string]uint32{}
	for _, s := range status.Shards {
		if s.UnderReplicated || s.Unavailable {
			shards = append(shards, fmt.Sprintf("shard %d (%s) on %v, led by %q, lacks replicas", s.Id, s.Start, s.Replicas, s.Leader))
		}
		for _, name := range s.Replicas {
			due[name]++
		}
	}
	for _, n := range status.Nodes {
		if !n.Up || n.Replicas < due[n.Name] {
			wrong = append(wrong, fmt.Sprintf("%s (up: %v) has %d of its %d replicas", n.Name, n.Up, n.Replicas, due[n.Name]))
		}
	}
	return append(wrong, shards...)
}
