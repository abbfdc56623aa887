package replication

import (
	"bufio"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A puppet is a process of node 2, which is otherwise stopped, on a wire to node 1.
type puppet struct {
	net.Conn
	in *bufio.Reader
}

func withPuppets(t *testing.T, test func(m *machine)) {
	withRig(t, 2, nil, func(r *rig) {
		r.nodes[2].stop()
		test(r.nodes[1])
	})
}

// puppet returns nil if its hello is not answered.
func (m *machine) puppet(version string) *puppet {
	near, far := net.Pipe()
	m.answering.Go(func() { m.Answer(far) })
	p := &puppet{near, bufio.NewReader(near)}
	_, _ = p.Write(api.AppendFrame([]byte(WireOpening), &replpb.Hello{Cluster: 1, From: 2, To: 1, Version: version}))
	if _, err := api.ReadFrame(p.in, nil, longestHello); err != nil {
		return nil
	}
	return p
}

// say reports whether the node took the frame.
func (p *puppet) say(messages ...*replpb.Message) bool {
	_, err := p.Write(api.AppendFrame(nil, &replpb.Frame{Messages: messages}))
	synctest.Wait()
	return err == nil
}

// The node cuts its own connections when it changes to another route, on which the peer has just answered.
func TestAChangeOfRouteIsNotTakenForADeath(t *testing.T) {
	withPuppets(t, func(m *machine) {
		p := m.puppet(api.PeerProtocol.Version)
		if !p.say() || m.Silent(2) {
			m.Fatal("it is not heard")
		}
		_ = m.transport.find(2).wire.Load().SetDeadline(time.Now())
		if synctest.Wait(); p.say() || m.Silent(2) {
			m.Errorf("the wire is still open, or the peer is taken for dead: %v", m.Silent(2))
		}
		if time.Sleep((silentTicks + 1) * tickInterval); !m.Silent(2) {
			m.Error("its silence was not noticed")
		}
	})
}

func TestOnlyTheNewestWireIsHeard(t *testing.T) {
	withPuppets(t, func(m *machine) {
		old := m.puppet(api.PeerProtocol.Version)
		if !old.say() {
			m.Fatal("the first process is not heard")
		}
		successor := m.puppet(api.PeerProtocol.Version)
		if old.say() || !successor.say() || m.Silent(2) {
			m.Error("its successor has not taken its place")
		}
		_ = successor.Close()
		if synctest.Wait(); !m.Silent(2) {
			m.Error("a broken wire was not noticed at once")
		}
		if m.puppet(api.PeerProtocol.Version); !m.Silent(2) {
			m.Error("a hello was taken for a sign of life")
		}
	})
}

// stalling holds up the next delivery until the gate that it is given is closed.
type stalling struct {
	Peers
	gates chan chan struct{}
}

func (s stalling) Lost(statepb.NodeID) bool {
	select {
	case gate := <-s.gates:
		<-gate
	default:
	}
	return false
}

// After the longer wait, no group has needed the link for so long that it would be closed and made anew.
func TestASuccessorWaitsForWhatIsStillBeingDelivered(t *testing.T) {
	for _, wait := range []time.Duration{0, 2 * unusedTicks * tickInterval} {
		withPuppets(t, func(m *machine) {
			peers, gate := stalling{m, make(chan chan struct{}, 1)}, make(chan struct{})
			m.Peers = peers
			old := m.puppet(api.PeerProtocol.Version)
			peers.gates <- gate
			old.say()
			time.Sleep(wait)

			answered := make(chan *puppet, 1)
			go func() { answered <- m.puppet(api.PeerProtocol.Version) }()
			if synctest.Wait(); len(answered) > 0 {
				m.Errorf("after %v, a successor could overtake a dead process's frame", wait)
			}
			close(gate)
			if successor := <-answered; successor == nil || !successor.say() {
				m.Errorf("after %v, the successor is not heard", wait)
			}
		})
	}
}

func TestAWireIsOnlyForMembersOfThisVersion(t *testing.T) {
	withPuppets(t, func(m *machine) {
		if m.puppet("") != nil || m.puppet("99") != nil || m.puppet("6") != nil {
			m.Error("another version was answered")
		}
		p := m.puppet(api.PeerProtocol.Version)
		m.rig.mu.Lock()
		m.lost[2] = true
		m.rig.mu.Unlock()
		if p.say(); p.say() || m.puppet(api.PeerProtocol.Version) != nil {
			m.Error("a lost node is still heard")
		}
	})
}

// The puppet never reads, so all the while the node's own writing is blocked.
func TestAWireLastsAsLongAsBytesArrive(t *testing.T) {
	withPuppets(t, func(m *machine) {
		p := m.puppet(api.PeerProtocol.Version)
		for _, b := range api.AppendFrame(nil, &replpb.Frame{Watch: true, Alarm: true}) {
			time.Sleep(quietTicks * tickInterval / 2)
			if _, err := p.Write([]byte{b}); err != nil {
				m.Fatal("a slow frame was cut short")
			}
		}
		if time.Sleep((quietTicks + 1) * tickInterval); p.say() {
			m.Error("a quiet wire was kept")
		}
	})
}

// The next wire may go round a cut link, so it should not be kept waiting.
func TestAWireThatFallsSilentIsGivenUpAsItsNodeIs(t *testing.T) {
	withPuppets(t, func(m *machine) {
		p := m.puppet(api.PeerProtocol.Version)
		p.say()
		if time.Sleep((silentTicks + 1) * tickInterval); p.say() {
			m.Error("the wire was kept")
		}
	})
}

func TestAPanicInDeliveryStopsTheNode(t *testing.T) {
	withPuppets(t, func(m *machine) {
		failed := make(chan error, 1)
		m.Fail = func(err error) { failed <- err }
		m.roster.Store(nil)
		m.puppet(api.PeerProtocol.Version).say(&replpb.Message{From: statepb.NewReplicaID(2)})
		if err := <-failed; !strings.Contains(err.Error(), "a bug in mews") {
			m.Error(err)
		}
	})
}

func TestTwoNodesShareAWireWhicheverCalls(t *testing.T) {
	for _, firewalled := range []statepb.NodeID{0, 1, 2} {
		withRig(t, 2, nil, func(r *rig) {
			a, b := r.nodes[1], r.nodes[2]
			if firewalled != 0 {
				r.nodes[firewalled].firewalled.Store(true)
			}
			a.transport.use(b.id)
			b.transport.use(a.id)
			r.meshed(time.Second)
			before := r.dialled.Load()
			if r.meshed(time.Minute); a.Silent(b.id) || b.Silent(a.id) || r.dialled.Load() != before {
				r.Errorf("with node %d unable to call, no wire lasts", firewalled)
			}
		})
	}
}
