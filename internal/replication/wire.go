package replication

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/workspace"
)

// WireOpening tells a wire from the other protocols on a node's port.
const WireOpening = "RAFT"

const (
	// A wire that has brought no byte for this long is given up, so that it does not wait out TCP's backoff.
	// Once it has brought a frame it gets only silentTicks, because the next may find a way round a cut link.
	quietTicks = 40

	dialTimeout  = 2 * time.Second
	longestPause = 500 * time.Millisecond // between two calls
	longestHello = 1 << 10
	mostKept     = 256 << 10 // of a buffer: a node has too many links for each to keep more
)

// A wire is a link's connection. Either end may dial it, and both send on it, so that
// TCP's acknowledgements ride on replies. Each end says hello, the caller first, and then sends frames.
//
// Nothing from a process that has died may be delivered after anything from its successor.
// So an end says hello only when it has finished with every earlier wire, and sends no frame until
// it has heard the other's. Whoever sends a frame was therefore alive after those wires had ended.
type wire struct {
	net.Conn
	in     *bufio.Reader
	hangUp context.CancelCauseFunc
	ended  chan struct{}
	// run is the process at the other end, and cluster what it called the cluster, in its hello.
	run, cluster uint64

	calling atomic.Bool  // this end dialled, and has had no answer
	proven  atomic.Bool  // it has brought a frame
	quiet   atomic.Int32 // in ticks
}

var (
	errSuperseded   = errors.New("another connection has the link")
	errStale        = errors.New("the node has a later incarnation")
	errOtherHistory = errors.New("the node goes by another confirmation")
	errQuiet        = errors.New("the connection has gone quiet")
)

func newWire(conn net.Conn) *wire {
	w := &wire{Conn: conn, ended: make(chan struct{})}
	w.in = bufio.NewReaderSize(w, 16<<10)
	return w
}

func (w *wire) Read(b []byte) (int, error) {
	defer w.quiet.Store(0)
	return w.Conn.Read(b)
}

// tickQuiet counts a tick, and reports whether the wire should be given up.
func (w *wire) tickQuiet() bool {
	quiet := w.quiet.Add(1)
	return quiet == quietTicks || quiet == silentTicks && w.proven.Load()
}

// cut frees a reader at once, though to close TLS may take seconds.
func (w *wire) cut() {
	_ = w.SetDeadline(time.Now())
	_ = w.Close()
}

// keepUp calls the node whenever the link has no wire.
func (t *transport) keepUp(l *link) {
	for pause := tickInterval; l.ctx.Err() == nil; pause = min(2*pause, longestPause) {
		began := time.Now()
		if l.wire.Load() == nil {
			t.host.Log.Debug("link down", "node", l.node, "err", t.call(l))
		}
		for w := l.wire.Load(); w != nil; w = l.wire.Load() {
			<-w.ended
		}
		if time.Since(began) > longestPause {
			pause = tickInterval
		}
		l.dropQueue()
		// To call again for no reason would reopen the other end, which would do the same in its turn.
		t.mu.Lock()
		t.closeIfUnused(l, silentTicks)
		t.mu.Unlock()
		select {
		case <-time.After(pause/2 + rand.N(pause/2)): // so that the two ends seldom call at once
		case <-l.ctx.Done():
		}
	}
}

func (t *transport) call(l *link) error {
	ctx, cancel := context.WithTimeout(l.ctx, dialTimeout)
	defer cancel()
	conn, err := t.host.Peers.Wire(ctx, l.node)
	if err != nil {
		return err
	}
	w := newWire(conn)
	w.calling.Store(true)
	return t.converse(l, w)
}

// Answer serves a connection from another node, which begins with WireOpening, until it ends.
func (h *Host) Answer(conn net.Conn) {
	w := newWire(conn)
	greeting, cancel := context.WithTimeout(h.ctx, quietTicks*tickInterval)
	defer cancel()
	greeted := context.AfterFunc(greeting, w.cut)
	_, _ = w.in.Discard(len(WireOpening)) // the port has seen it
	hello, err := h.readHello(w)
	if err == nil && greeted() {
		err = h.transport.converse(h.transport.use(hello.From), w)
	}
	h.Log.Debug("link down", "node", hello.From, "err", err)
}

func (h *Host) readHello(w *wire) (*replpb.Hello, error) {
	hello := new(replpb.Hello)
	data, err := api.ReadFrame(w.in, nil, longestHello)
	if err != nil {
		return hello, err
	}
	if err := cmp.Or(hello.UnmarshalVT(data), api.PeerProtocol.Check(hello.Version), h.greet(hello)); err != nil {
		return hello, err
	}
	w.run, w.cluster = hello.Run, hello.Cluster
	return hello, h.learnIncarnations(hello.Yours)
}

// converse makes w the link's wire until it fails, and closes it.
func (t *transport) converse(l *link, w *wire) error {
	var ctx context.Context
	ctx, w.hangUp = context.WithCancelCause(l.ctx)
	context.AfterFunc(ctx, w.cut)
	defer w.hangUp(nil)
	if !t.claim(l, w) {
		return errSuperseded
	}
	defer close(w.ended)
	defer l.wire.CompareAndSwap(w, nil)
	l.idle.Store(0)
	if err := t.shakeHands(l, w); err != nil {
		return err
	}
	l.disturbed.Store(true)
	signal(l.wake) // a hello is no sign of life: it may be old, or from a node that is muted

	var speaking sync.WaitGroup
	speaking.Go(func() { w.hangUp(t.speak(ctx, l, w)) })
	w.hangUp(t.listen(ctx, l, w))
	if l.wire.Load() == w && !closedHere(context.Cause(ctx)) {
		l.silent.Store(silentTicks) // no need to wait and see
	}
	speaking.Wait()
	return context.Cause(ctx)
}

// closedHere reports whether a wire ended because this node closed it under the transport. It does that when
// the other has just answered over another route, so to take that one for dead would only start an election.
func closedHere(err error) bool {
	return errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded)
}

// claim puts w in the place of the link's wire, and waits for that to end. A node that calls has
// lost the old wire, so its call wins, except that of two calls that cross, the lower node's does.
func (t *transport) claim(l *link, w *wire) bool {
	old := l.wire.Load()
	if old != nil && (w.calling.Load() || old.calling.Load() && t.host.self < l.node) || !l.wire.CompareAndSwap(old, w) {
		return false
	}
	if old != nil {
		old.hangUp(errSuperseded)
		<-old.ended
	}
	return true
}

func (t *transport) shakeHands(l *link, w *wire) error {
	var opening []byte
	if w.calling.Load() {
		opening = []byte(WireOpening)
	}
	if _, err := w.Write(api.AppendFrame(opening, t.host.hello(l.node))); err != nil || opening == nil {
		return err
	}
	defer w.calling.Store(false)
	_, err := t.host.readHello(w) // only the node that ours was addressed to would answer it
	return err
}

func (t *transport) speak(ctx context.Context, l *link, w *wire) error {
	var told uint64
	for room, out := []byte(nil), []byte(nil); ; room, out = reuse(room), reuse(out) {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		if t.muted.Load() {
			continue
		}
		frame := &replpb.Frame{Watch: t.watcher.Load() == l.node, Alarm: l.alarm.Swap(false)}
		for _, p := range l.take() {
			if p.raft != nil {
				start := len(room)
				room = appendEncoded(room, p.raft)
				p.Raft = room[start:]
			}
			frame.Messages = append(frame.Messages, p.Message)
			l.sent.Store(true)
		}
		frame.Incarnations, told = t.host.incarnations.since(told) // last, so that it has all that came before the messages
		out = api.AppendFrame(out, frame)
		if _, err := w.Write(out); err != nil {
			return err
		}
	}
}

// listen never waits for speak, so two ends that both write cannot block each other.
func (t *transport) listen(ctx context.Context, l *link, w *wire) (err error) {
	defer func() {
		if p := recover(); p != nil { // a replica may have been left half changed
			t.host.Log.Error("a delivery panicked", "panic", p, "stack", string(debug.Stack()))
			t.host.fail(workspace.Errorf(workspace.Internal, "a bug in mews: %v", p))
		}
	}()
	for room := []byte(nil); ; room = reuse(room) {
		if room, err = api.ReadFrame(w.in, room, workspace.MaxRequestBytes); err != nil {
			return err
		}
		if w.cluster != t.host.cluster() {
			return errOtherHistory
		}
		w.proven.Store(true)
		if err := t.deliverFrame(ctx, l, w.run, room); err != nil {
			return err
		}
	}
}

func (t *transport) deliverFrame(ctx context.Context, l *link, run uint64, data []byte) error {
	l.delivering.Lock()
	defer l.delivering.Unlock()
	var frame replpb.Frame
	if err := cmp.Or(ctx.Err(), frame.UnmarshalVT(data)); err != nil {
		return err
	} else if t.host.Peers.Lost(l.node) {
		return fmt.Errorf("node %d has been declared lost", l.node)
	} else if err := t.host.learnIncarnations(frame.Incarnations...); err != nil {
		return err
	}
	if t.host.incarnations.latestOf(l.node).GetRun() != run {
		return errStale // the next hello tells it so
	}
	t.heard(l, &frame)
	for _, m := range frame.Messages {
		t.host.deliver(l.node, m)
	}
	return nil
}

func reuse(buffer []byte) []byte {
	if cap(buffer) > mostKept {
		return nil
	}
	return buffer[:0]
}
