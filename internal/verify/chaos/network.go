package chaos

import (
	"bytes"
	"context"
	"net"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

// A link is the state of the connections that one party has dialled to another.
// Faults are applied at the dialling end alone, which sees both directions.
type link struct {
	// Mute holds back what the dialler sends, and Deaf what it is sent. As with
	// TCP, neither end is told, and the bytes arrive late if the link heals.
	Mute, Deaf bool
	// Reset breaks connections as they are used, and refuses new ones.
	Reset bool
	Delay time.Duration // each way
}

// and is the link with both sets of faults.
func (l link) and(m link) link {
	return link{l.Mute || m.Mute, l.Deaf || m.Deaf, l.Reset || m.Reset, l.Delay + m.Delay}
}

const pollInterval = 20 * time.Millisecond

// A network is one party's way out.
type network struct {
	link func(addr string) link
	// renew brings link up to date, so that no connection is made across a partition already ordered.
	renew func()
}

func (n network) dial(ctx context.Context, addr string) (net.Conn, error) {
	n.renew()
	for l := n.link(addr); l.Mute || l.Deaf; l = n.link(addr) {
		if !workload.Sleep(ctx, pollInterval) {
			return nil, ctx.Err()
		}
	}
	if n.link(addr).Reset {
		return nil, syscall.ECONNREFUSED
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	ours, near := net.Pipe()
	go n.carry(addr, near, far, func(l link) bool { return l.Mute })
	go n.carry(addr, far, near, func(l link) bool { return l.Deaf })
	return ours, nil
}

type packet struct {
	data []byte // nil for the end of the stream, which is held back like any other
	due  time.Time
}

// carry moves one direction of a connection, in order.
func (n network) carry(addr string, from, to net.Conn, held func(link) bool) {
	flight := make(chan packet, 128)
	go func() {
		defer close(flight)
		for buffer := make([]byte, 32<<10); ; {
			size, err := from.Read(buffer)
			if err != nil {
				flight <- packet{}
				return
			}
			flight <- packet{bytes.Clone(buffer[:size]), time.Now().Add(n.link(addr).Delay)}
		}
	}()
	for p := range flight {
		time.Sleep(time.Until(p.due))
		for held(n.link(addr)) {
			time.Sleep(pollInterval)
		}
		if p.data == nil || n.link(addr).Reset {
			to.Close()
			from.Close()
		} else {
			_, _ = to.Write(p.data) // if it has closed, the other direction will say so
		}
	}
}
