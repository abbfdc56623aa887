package attach

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"
)

// A stalledConn keeps the goroutine that sends the first periodic sign of life waiting, as a busy machine may.
type stalledConn struct {
	net.Conn
	mu            sync.Mutex
	signs         int
	stalled, goOn chan struct{}
}

func (c *stalledConn) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	c.mu.Lock()
	if data[0] == working {
		c.signs++
	}
	stall := data[0] == working && c.signs == 2
	if c.mu.Unlock(); stall {
		time.Sleep(2 * signOfLife) // the stall itself
		close(c.stalled)
		<-c.goOn
	}
	return n, err
}

func TestATurnIsGivenWhileASignOfLifeIsHeldUp(t *testing.T) {
	ours, theirs := net.Pipe()
	conn := &stalledConn{Conn: ours, stalled: make(chan struct{}), goOn: make(chan struct{})}
	defer close(conn.goOn)
	defer theirs.Close()
	go answer(conn, 0, func(_ Request, _ int, turn func() bool) error {
		<-conn.stalled
		turn()
		return nil
	})
	if _, err := theirs.Write([]byte{byte(Hold)}); err != nil {
		t.Fatal(err)
	}
	if b, err := next(context.Background(), theirs, 20*time.Second); err != nil || b != done {
		t.Errorf("the caller was not given its turn: got %d, %v", b, err)
	}
}
