package replication

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// The writer makes the writes of all groups durable, in order, with one sync for
// all that have queued. Raft's flow control bounds the queue.
type writer struct {
	host *Host
	wake chan struct{}

	mu    sync.Mutex
	queue []job

	tally  *replpb.Tally
	record Witness
	// began is the node's incarnation when it started, and ends what it has told the witness of its logs.
	began *replpb.Incarnation
	ends  map[keys.ShardID]keptEnd
	// syncing counts the ticks that the current write has taken, from one, and is zero between writes.
	syncing atomic.Int32
}

// A job is a write, if it has one, and what may happen only after that write and all earlier ones.
type job struct {
	group *Group // nil for a job of the host's own
	write func(*pebble.Batch)
	// then runs under the group's lock, if there is a group.
	then      func()
	responses []*raftpb.Message
}

// enqueue is called under the group's lock.
func (w *writer) enqueue(j job) {
	if j.group != nil {
		j.group.busy++
	}
	w.mu.Lock()
	w.queue = append(w.queue, j)
	w.mu.Unlock()
	signal(w.wake)
}

// busyPace is the least time from one sync to the next, while writes come so fast that they share syncs anyway.
const busyPace = 2 * time.Millisecond

func (w *writer) run() {
	var jobs []job
	for {
		select {
		case <-w.wake:
		case <-w.host.ctx.Done():
			return
		}
		w.mu.Lock()
		jobs, w.queue = w.queue, jobs[:0]
		w.mu.Unlock()
		began := time.Now()
		writes, err := w.sync(jobs)
		if err != nil {
			w.host.fail(fmt.Errorf("writing the log: %w", err))
			return
		}
		for _, j := range jobs {
			if j.group == nil {
				if j.then != nil {
					j.then()
				}
				continue
			}
			j.group.do(func() {
				if j.then != nil {
					j.then()
				}
				if err := w.recordLogEnd(j.group); err != nil {
					w.host.fail(err)
					return
				}
				j.group.finished(j.responses)
			})
		}
		if clear(jobs); writes > 1 {
			time.Sleep(busyPace - time.Since(began))
		}
	}
}

func (w *writer) sync(jobs []job) (writes int, _ error) {
	batch := w.host.DB.NewBatch()
	defer batch.Close()
	for _, j := range jobs {
		if j.write != nil {
			j.write(batch)
			writes++
		}
	}
	if batch.Empty() {
		return 0, nil
	}
	w.syncing.Store(1)
	defer w.syncing.Store(0)
	return writes, w.commit(batch)
}

// tick reports whether the disk has stalled. The node then falls silent, because
// as a leader it could apply nothing, and its pulse would keep others from taking over.
func (w *writer) tick() (stalled bool) {
	ticks := w.syncing.Load()
	return ticks > 0 && w.syncing.CompareAndSwap(ticks, ticks+1) && ticks > stalledTicks
}

const stalledTicks = 2 * electionTicks

// Stalled reports whether the node has fallen silent because its disk does not finish a write.
func (h *Host) Stalled() bool { return h.writer.syncing.Load() > stalledTicks }

// commit syncs batch, and only then lets the witness and the record know. Were they told first, a power cut would make the store look old.
func (w *writer) commit(batch *pebble.Batch) error {
	_ = batch.SingleDelete(tallyKey(w.tally), nil)
	w.tally.Syncs++
	statepb.Store(batch, tallyKey(w.tally), w.tally)
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return errors.Join(w.host.Witness.record(w.tally), w.record.record(w.tally))
}

func (w *writer) close() {
	w.host.Witness.close()
	w.record.close()
}

// write queues one of raft's requests to append.
func (g *Group) write(m *raftpb.Message, mustSync bool) {
	if m.Snapshot != nil {
		g.restoring = m
		return
	}
	j := job{group: g, responses: m.Responses}
	if mustSync {
		entries, stale := m.Entries, g.written
		if len(entries) > 0 {
			g.written = entries[len(entries)-1].GetIndex()
		}
		last := g.written
		j.then = func() { g.log.append(entries) }
		j.write = g.withHardState(func(batch *pebble.Batch) {
			for _, e := range entries {
				key := keys.Group(g.id, keys.Log, e.GetIndex())
				op := batch.SetDeferred(len(key), proto.Size(e))
				copy(op.Key, key)
				appendEncoded(op.Value[:0], e)
				_ = op.Finish()
			}
			for i := last + 1; i <= stale; i++ {
				_ = batch.Delete(keys.Group(g.id, keys.Log, i), nil)
			}
		})
	}
	g.host.writer.enqueue(j)
}

// withHardState adds the term, the vote and the commit index as they are now.
func (g *Group) withHardState(write func(*pebble.Batch)) func(*pebble.Batch) {
	hardState := g.raft.BasicStatus().HardState
	hardState.Commit = new(min(hardState.GetCommit(), g.written))
	return func(batch *pebble.Batch) {
		write(batch)
		_ = batch.Set(keys.Group(g.id, keys.HardState), encode(hardState), nil)
	}
}
