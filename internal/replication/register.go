package replication

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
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

// registrarsKey has the registrars from a start until they have answered. The node may learn of
// other members while it waits, and a restart must not then choose anew.
var registrarsKey = keys.Node("registrars")

// pinRegistrars returns those whom this run must ask. It is called before the node can learn of any member.
func (h *Host) pinRegistrars(vouched bool) (registrars []statepb.NodeID, _ error) {
	found, err := statepb.Get(h.DB, registrarsKey, func(value []byte) error {
		registrars = make([]statepb.NodeID, len(value)/binary.Size(h.self))
		_, err := binary.Decode(value, binary.LittleEndian, registrars)
		return err
	})
	switch {
	case err != nil || !found && !vouched:
		return nil, err
	case !vouched: // it asks all its peers instead
		return nil, h.DB.Delete(registrarsKey, pebble.NoSync)
	case found:
		return registrars, nil
	}
	if registrars = h.registrars(); len(registrars) == 0 {
		return nil, nil
	}
	value, _ := binary.Append(nil, binary.LittleEndian, registrars) // the size of each is fixed
	return registrars, h.DB.Set(registrarsKey, value, pebble.Sync)
}

// register asks before it tells, or this run might take an earlier one's place with the only registrar that knew of that.
// If so many are declared lost that the rest depend on one zone, it chooses others as well.
func (h *Host) register(registrars []statepb.NodeID, own *replpb.Incarnation) {
	sets := [][]statepb.NodeID{registrars}
	call := func(tell *replpb.Incarnation) bool {
		return !slices.ContainsFunc(sets, func(set []statepb.NodeID) bool { return !h.callMajority(set, own, tell) })
	}
	choosesMore := func() bool {
		more := h.registrars()
		if len(more) == 0 || !h.needOneZone(sets[len(sets)-1]) {
			return false
		}
		sets = append(sets, more)
		return true
	}
	for call(nil) {
		if !choosesMore() && (!call(own) || !choosesMore()) {
			break
		}
	}
	if h.ctx.Err() == nil {
		h.writer.enqueue(job{write: func(batch *pebble.Batch) { _ = batch.Delete(registrarsKey, nil) }})
		h.awaitedRegistrars.Store(nil)
	}
}

// callMajority reports whether most of the registrars that are not lost have answered.
// If those depend on one zone, it is enough that the silent ones could give no other run a majority.
// It gives up if the node stops, or is no longer own: then it has doubted every replica.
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
		if len(awaited) == 0 || len(heard) > len(awaited) || 2*len(awaited) <= len(registrars) && h.needOneZone(registrars) {
			return true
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
