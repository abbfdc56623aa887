package mesh

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"time"
)

// Each node keeps one standby connection open, to the next member round the ring of IDs. Over it,
// that member can ask the node to dial it: a reverse connection. So a node that nobody can dial is
// reached through the member after it, and one that can dial nobody gets out through the member before it.
//
// The member sends a token on a line to ask for a connection, and an empty line as a heartbeat.
const heartbeat = time.Second

// KeepStandby keeps this node's standby connection open until the mesh is closed.
func (m *Mesh) KeepStandby() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spawn(func() {
		for pause := time.Duration(0); sleep(m.ctx, pause); pause = min(2*pause+stagger, heartbeat) {
			if holder := m.holder(); holder != "" {
				m.standBy(holder)
			}
		}
	})
}

// holder is the address to which this node's standby connection belongs, if any.
func (m *Mesh) holder() string {
	if next := m.after(m.config.Self, 1); len(next) > 0 {
		return next[0].Addr
	}
	return ""
}

func (m *Mesh) standBy(holder string) {
	conn, err := m.dialWith(holder, verbStandby, m.config.Self)
	if err != nil {
		return
	}
	defer hangUp(conn)
	defer context.AfterFunc(m.ctx, func() { hangUp(conn) })()
	for m.holder() == holder {
		token, err := readLine(conn, 5*heartbeat/2)
		if err != nil {
			return
		} else if token != "" {
			go func() {
				if reverse, err := m.dialWith(holder, verbCallback, token); err == nil {
					m.config.Accept(reverse)
				}
			}()
		}
	}
}

func (m *Mesh) dialWith(addr, verb, argument string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(m.ctx, searchTimeout)
	defer cancel()
	return m.request(ctx, addr, false, verb, argument)
}

// holdStandby returns when the member's standby connection has ended, or been replaced.
func (m *Mesh) holdStandby(conn net.Conn, addr string) {
	if !grant(conn) {
		return
	}
	m.mu.Lock()
	if old := m.standbys[addr]; old != nil {
		hangUp(old)
	}
	m.standbys[addr] = conn
	m.mu.Unlock()

	open, closed := context.WithCancel(m.ctx)
	go func() {
		defer closed()
		_, _ = io.Copy(io.Discard, conn)
	}()
	for sleep(open, heartbeat) && m.member(addr) != nil {
		_, _ = fmt.Fprintln(conn) // if this fails, so does the read
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.standbys[addr] == conn {
		delete(m.standbys, addr)
	}
}

// awaitCallback asks the member at addr to dial this node, and returns that connection.
func (m *Mesh) awaitCallback(ctx context.Context, addr string) (net.Conn, error) {
	token, arrived := rand.Text(), make(chan net.Conn, 1)
	m.mu.Lock()
	standby := m.standbys[addr]
	m.callbacks[token] = arrived
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if delete(m.callbacks, token); len(arrived) > 0 {
			hangUp(<-arrived)
		}
	}()
	if standby == nil {
		return nil, fmt.Errorf("%s has no standby connection to this node", addr)
	} else if _, err := fmt.Fprintln(standby, token); err != nil {
		return nil, err
	}
	select {
	case conn := <-arrived:
		return conn, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// deliverCallback reports whether anyone was still waiting for the connection.
func (m *Mesh) deliverCallback(token string, conn net.Conn) bool {
	if !grant(conn) {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	arrived := m.callbacks[token]
	if delete(m.callbacks, token); arrived != nil {
		arrived <- conn
	}
	return arrived != nil
}
