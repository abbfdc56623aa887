package replication

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A machine may be put back to a snapshot of its memory as well as its disk, and then the witness vouches
// for an old disk. So a node that does not ask all its peers stays silent until a majority of some other
// members, its registrars, have its incarnation on disk. The disk alone decides who they are. Of two runs
// that start from one snapshot, the second therefore meets a registrar that knows of the first.
//
// A restart must not have to wait for a zone that is down. Where one zone would have half of
// the registrars, as in a cluster of three, there are none, and the witness is believed.

// registrars is the longest-standing other members of each zone: three, or two if that keeps a large zone from having half.
func (h *Host) registrars() []statepb.NodeID {
	for _, perZone := range []int{3, 2} {
		var nodes []statepb.NodeID
		inZone := map[string]int{}
		for _, m := range h.Members() {
			if m.Id != h.self && !m.Lost && inZone[m.Zone] < perZone {
				inZone[m.Zone]++
				nodes = append(nodes, m.Id)
			}
		}
		if !h.needOneZone(nodes) {
			return nodes
		}
	}
	return nil
}

// needOneZone reports whether some zone has half of those registrars that are not lost.
func (h *Host) needOneZone(registrars []statepb.NodeID) bool {
	left, most, inZone := 0, 0, map[string]int{}
	for _, node := range registrars {
		if zone := h.Peers.Zone(node); !h.Peers.Lost(node) {
			inZone[zone]++
			left, most = left+1, max(most, inZone[zone])
		}
	}
	return 2*most >= left
}

// registering reports whether the node must still neither send nor take messages.
func (h *Host) registering() bool { return h.awaitedRegistrars.Load() != nil }

// register asks before it tells, or this run might take an earlier one's place with the only registrar that knew of that.
func (h *Host) register(registrars []statepb.NodeID, own *replpb.Incarnation) {
	for len(registrars) > 0 && h.ctx.Err() == nil && h.incarnations.latestOf(h.self) == own {
		if h.callMajority(registrars, own, nil) && h.callMajority(registrars, own, own) {
			break
		}
		registrars = h.registrars() // as the next start would
	}
	if h.ctx.Err() == nil {
		h.awaitedRegistrars.Store(nil)
	}
}

// callMajority reports whether most of the registrars that are not lost have answered.
// It gives up if the node stops, or is no longer own: then it has doubted every replica.
// It also does if so many have been declared lost that the rest depend on one zone.
func (h *Host) callMajority(registrars []statepb.NodeID, own, tell *replpb.Incarnation) bool {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	answered := make(chan statepb.NodeID, len(registrars))
	for _, node := range registrars {
		calls.Go(func() {
			for !h.callRegistrar(ctx, node, tell) {
				select {
				case <-time.After(tickInterval):
				case <-ctx.Done():
					return
				}
			}
			answered <- node
		})
	}
	for heard := map[statepb.NodeID]bool{}; ctx.Err() == nil && h.incarnations.latestOf(h.self) == own; {
		awaited := slices.DeleteFunc(slices.Clone(registrars), func(node statepb.NodeID) bool { return heard[node] || h.Peers.Lost(node) })
		if len(awaited) == 0 || len(heard) > len(awaited) {
			return true
		} else if h.needOneZone(registrars) {
			return false
		}
		h.awaitedRegistrars.Store(&awaited)
		select {
		case node := <-answered:
			heard[node] = true
		case <-time.After(tickInterval):
		case <-ctx.Done():
		}
	}
	return false
}

func (h *Host) callRegistrar(ctx context.Context, node statepb.NodeID, tell *replpb.Incarnation) (answered bool) {
	client, hello, err := h.client(node)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	latest, err := client.Register(ctx, &replpb.RegisterRequest{Hello: hello, Own: tell})
	return err == nil && h.learnIncarnations(latest) == nil
}

// Register implements replpb.ReplicationServer.
func (h *Host) Register(ctx context.Context, r *replpb.RegisterRequest) (*replpb.Incarnation, error) {
	if err := h.greet(r.Hello); err != nil {
		return nil, err
	}
	if r.Own.GetNode() == r.Hello.From {
		if err := h.learnIncarnations(r.Own); err != nil {
			return nil, err
		}
		synced := make(chan struct{})
		h.writer.enqueue(job{then: func() { close(synced) }})
		select {
		case <-synced:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-h.ctx.Done():
			return nil, ErrElsewhere
		}
	}
	if latest := h.incarnations.latestOf(r.Hello.From); latest != nil {
		return latest, nil
	}
	return new(replpb.Incarnation), nil
}
