package mesh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"
)

// Opening tells the mesh's connections from the other protocols on a node's port.
// Each starts with one line: Opening, a verb, and its argument. A node that agrees sends the byte granted.
const Opening = "LINK"

const (
	verbProbe    = "probe"    // asks only for the answer
	verbTunnel   = "tunnel"   // ADDR: dial that member, and copy bytes both ways
	verbReverse  = "reverse"  // ADDR: the same, but have that member dial
	verbStandby  = "standby"  // ADDR: this connection is the standby of that member
	verbCallback = "callback" // TOKEN: this is the reverse connection that was asked for

	granted     = '+'
	longestLine = 512
)

var errRefused = errors.New("the other node refused to relay the connection")

// open returns a plain connection to the node at addr.
func (m *Mesh) open(ctx context.Context, addr string, r route) (net.Conn, error) {
	if r.via == "" {
		return m.hop(ctx, addr, r.reverseLast)
	}
	verb := verbTunnel
	if r.reverseLast {
		verb = verbReverse
	}
	return m.request(ctx, r.via, r.reverseFirst, verb, addr)
}

// hop never goes through another node, so tunnels cannot form a loop.
func (m *Mesh) hop(ctx context.Context, addr string, reverse bool) (net.Conn, error) {
	if reverse {
		return m.awaitCallback(ctx, addr)
	}
	return m.config.Dial(ctx, addr)
}

// request returns a secured connection on which the node at addr has granted what it was asked.
func (m *Mesh) request(ctx context.Context, addr string, reverse bool, verb, argument string) (net.Conn, error) {
	conn, err := m.hop(ctx, addr, reverse)
	if err == nil {
		conn, err = m.secure(ctx, conn)
	}
	if err != nil {
		return nil, err
	}
	if err := ask(ctx, conn, verb, argument); err != nil {
		hangUp(conn)
		return nil, err
	}
	return conn, nil
}

// probe succeeds if the process at addr answers over a route. It learns nothing else, so it does without TLS.
func (m *Mesh) probe(ctx context.Context, addr string, r route) error {
	conn, err := m.open(ctx, addr, r)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	if err := ask(ctx, conn, verbProbe, ""); !errors.Is(err, errRefused) { // an older version answers, though not in this protocol
		return err
	}
	return nil
}

func ask(ctx context.Context, conn net.Conn, verb, argument string) error {
	keep := context.AfterFunc(ctx, func() { hangUp(conn) })
	var answer [1]byte
	_, err := fmt.Fprintf(conn, "%s %s %s\n", Opening, verb, argument)
	if err == nil {
		_, err = io.ReadFull(conn, answer[:])
	}
	if !keep() {
		return ctx.Err()
	} else if err == nil && answer[0] != granted {
		return errRefused
	}
	return err
}

func grant(conn net.Conn) bool {
	_, err := conn.Write([]byte{granted})
	return err == nil
}

// readLine reads nothing beyond the line, and hangs up if that takes longer than patience.
func readLine(conn net.Conn, patience time.Duration) (string, error) {
	defer time.AfterFunc(patience, func() { hangUp(conn) }).Stop()
	var line []byte
	for next := make([]byte, 1); len(line) < longestLine; line = append(line, next[0]) {
		if _, err := io.ReadFull(conn, next); err != nil || next[0] == '\n' {
			return string(line), err
		}
	}
	return "", errors.New("the line is too long")
}

// Serve answers a connection that begins with Opening, and takes charge of closing it. Anyone may
// probe. All else is for the cluster's own nodes, and a tunnel leads only to a member.
func (m *Mesh) Serve(conn net.Conn, fromNode bool) {
	defer context.AfterFunc(m.ctx, func() { hangUp(conn) })()
	line, err := readLine(conn, searchTimeout)
	verb, argument, _ := strings.Cut(strings.TrimPrefix(line, Opening+" "), " ")
	switch {
	case err != nil:
	case verb == verbProbe:
		grant(conn)
	case !fromNode:
	case verb == verbCallback:
		if m.deliverCallback(argument, conn) {
			return
		}
	case m.member(argument) == nil:
	case verb == verbTunnel || verb == verbReverse:
		m.relay(conn, argument, verb == verbReverse)
	case verb == verbStandby:
		m.holdStandby(conn, argument)
	}
	_ = conn.Close()
}

// relay returns when either end has closed. It closes the other, since that is how a node learns at once of a peer's death.
func (m *Mesh) relay(near net.Conn, addr string, reverse bool) {
	ctx, cancel := context.WithTimeout(m.ctx, searchTimeout)
	far, err := m.hop(ctx, addr, reverse)
	if cancel(); err != nil {
		return
	}
	defer far.Close()
	defer context.AfterFunc(m.ctx, func() { hangUp(far) })()
	if grant(near) {
		go func() {
			_, _ = io.Copy(near, far)
			_ = near.Close()
		}()
		_, _ = io.Copy(far, near)
	}
}
