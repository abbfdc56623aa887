package replication

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A machine may be put back to a snapshot of its memory as well as its disk, and then the witness vouches
// for an old disk. So a node that does not ask all its peers stays silent until a majority of some other
// members, its registrars, have its incarnation on disk. The disk alone decides who they are. Of two runs
// that start from one snapshot, the second therefore meets a registrar that knows of the first.
//
// That registrar may have been emptied or put back since. Its epoch is then no longer the one that the
// snapshot has for it, so it counts with those that have not answered. A reboot looks just the same.
//
// A restart must not have to wait for a zone that is down. Where one zone would have half of
// the registrars, as in a cluster of three, there are none, and the witness is believed.

const mostPerZone = 3

// registrars is the longest-standing other members of each zone: three, or two if that keeps a large zone from having half.
func (h *Host) registrars() []statepb.NodeID {
	for _, perZone := range []int{mostPerZone, 2} {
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

// AwaitedRegistrars is those that have yet to answer, while the node is registering.
func (h *Host) AwaitedRegistrars() []statepb.NodeID {
	if registrars := h.awaitedRegistrars.Load(); registrars != nil {
		return slices.Clone(*registrars)
	}
	return nil
}

// registrarsKey has the registrars from a start until they have answered. The node may learn of
// other members while it waits, and a restart must not then choose anew.
var registrarsKey = keys.Node("registrars")

// pinnedRunsKey has their incarnations as the disk knew them at that start, and for as long.
var pinnedRunsKey = keys.Node("registrars-runs")

func unpinRegistrars(batch *pebble.Batch) {
	_ = batch.Delete(registrarsKey, nil)
	_ = batch.Delete(pinnedRunsKey, nil)
}

// pinRegistrars returns those whom this run must ask. It is called before the node can learn of any member.
func (h *Host) pinRegistrars(vouched bool) (registrars []statepb.NodeID, known *replpb.Runs, _ error) {
	found, err := statepb.Get(h.DB, registrarsKey, func(value []byte) error {
		registrars = make([]statepb.NodeID, len(value)/binary.Size(h.self))
		_, err := binary.Decode(value, binary.LittleEndian, registrars)
		return err
	})
	known = new(replpb.Runs)
	batch := h.DB.NewBatch()
	defer batch.Close()
	switch {
	case err != nil || !found && !vouched:
		return nil, nil, err
	case !vouched: // it asks all its peers instead
		unpinRegistrars(batch)
		return nil, nil, batch.Commit(pebble.NoSync)
	case found:
		_, err := statepb.Load(h.DB, pinnedRunsKey, known)
		return registrars, known, err
	}
	if registrars = h.registrars(); len(registrars) == 0 {
		return nil, nil, nil
	}
	for _, node := range registrars {
		if i := h.incarnations.latestOf(node); i != nil {
			known.Runs = append(known.Runs, i)
		}
	}
	value, _ := binary.Append(nil, binary.LittleEndian, registrars) // the size of each is fixed
	_ = batch.Set(registrarsKey, value, nil)
	statepb.Store(batch, pinnedRunsKey, known)
	return registrars, known, batch.Commit(pebble.Sync)
}

// meetRegistrarsForever opens a link, which closes by itself, where no shard brings an incarnation that the next start needs.
// A node with replicas must know its registrars'. One without any, which may be a registrar itself, must make a new epoch known.
func (h *Host) meetRegistrarsForever(newEpoch bool) {
	for tell := newEpoch && h.mayBeRegistrar(); ; tell = false {
		hasReplicas := len(h.Groups()) > 0
		for _, node := range h.registrars() {
			if hasReplicas && h.incarnations.latestOf(node) == nil || !hasReplicas && tell {
				h.transport.use(node)
			}
		}
		select {
		case <-time.After(5 * tickInterval):
		case <-h.ctx.Done():
			return
		}
	}
}

func (h *Host) mayBeRegistrar() bool {
	older := 0
	for _, m := range h.Members() {
		if m.Id < h.self && !m.Lost && m.Zone == h.Peers.Zone(h.self) {
			older++
		}
	}
	return older <= mostPerZone
}

// register asks before it tells, or this run might take an earlier one's place with the only registrar that knew of that.
// If so many are declared lost that the rest depend on one zone, it chooses others as well.
func (h *Host) register(registrars []statepb.NodeID, known *replpb.Runs, own *replpb.Incarnation) {
	sets := [][]statepb.NodeID{registrars}
	call := func(tell *replpb.Incarnation) bool {
		return !slices.ContainsFunc(sets, func(set []statepb.NodeID) bool { return !h.callMajority(set, known, own, tell) })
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
		h.writer.enqueue(job{write: unpinRegistrars})
		h.awaitedRegistrars.Store(nil)
	}
}

// callMajority reports whether most of the registrars that are not lost have answered, and cannot have forgotten a run; or all have answered.
// If those depend on one zone, it is enough that the silent ones could give no other run a majority.
// It gives up if the node stops, or is no longer own: then it has doubted every replica.
func (h *Host) callMajority(registrars []statepb.NodeID, known *replpb.Runs, own, tell *replpb.Incarnation) bool {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	type answer struct {
		node      statepb.NodeID
		remembers bool
	}
	answered := make(chan answer, len(registrars))
	for _, node := range registrars {
		var was *replpb.Incarnation
		if i := slices.IndexFunc(known.Runs, func(i *replpb.Incarnation) bool { return i.Node == node }); i >= 0 {
			was = known.Runs[i]
		}
		calls.Go(func() {
			for {
				if is, ok := h.callRegistrar(ctx, node, was, tell); ok {
					answered <- answer{node, was == nil || is == nil || is.Epoch == was.Epoch}
					return
				}
				select {
				case <-time.After(tickInterval):
				case <-ctx.Done():
					return
				}
			}
		})
	}
	for heard, remember := map[statepb.NodeID]bool{}, 0; ctx.Err() == nil && h.incarnations.latestOf(h.self) == own; {
		awaited := slices.DeleteFunc(slices.Clone(registrars), func(node statepb.NodeID) bool { return heard[node] || h.Peers.Lost(node) })
		unsure := len(awaited) + len(heard) - remember
		if len(awaited) == 0 || remember > unsure || 2*unsure <= len(registrars) && h.needOneZone(registrars) {
			return true
		}
		h.awaitedRegistrars.Store(&awaited)
		select {
		case a := <-answered:
			if heard[a.node] = true; a.remembers {
				remember++
			}
		case <-time.After(tickInterval):
		case <-ctx.Done():
		}
	}
	return false
}

// callRegistrar returns the registrar's incarnation, which is in a later epoch than known if its disk lacks that run. An older version names none.
func (h *Host) callRegistrar(ctx context.Context, node statepb.NodeID, known, tell *replpb.Incarnation) (_ *replpb.Incarnation, answered bool) {
	client, hello, err := h.client(node)
	if err != nil {
		return nil, false
	}
	hello.Yours = known
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	latest, err := client.Register(ctx, &replpb.RegisterRequest{Hello: hello, Own: tell})
	if err != nil {
		return nil, false
	}
	registrar := latest.Registrar
	latest.Registrar = nil
	return registrar, h.learnIncarnations(latest, registrar) == nil
}

// Register implements replpb.ReplicationServer.
func (h *Host) Register(ctx context.Context, r *replpb.RegisterRequest) (*replpb.Incarnation, error) {
	if err := h.greet(r.Hello); err != nil {
		return nil, err
	} else if err := h.learnIncarnations(r.Hello.Yours); err != nil {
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
	answer := new(replpb.Incarnation)
	if latest := h.incarnations.latestOf(r.Hello.From); latest != nil {
		answer = proto.CloneOf(latest)
	}
	answer.Registrar = h.incarnations.latestOf(h.self)
	return answer, nil
}
