package attach

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-works/mews/workspace"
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

// A script tries again after an outage, and gives up on what is invalid.
func TestARetryInAMountFailsWithTheKindOfItsCause(t *testing.T) {
	for _, test := range []struct {
		request Request
		cause   error
		want    workspace.ErrorKind
	}{
		{Retry, fmt.Errorf("retry: %w", workspace.Errorf(workspace.Unavailable, "no answer in time")), workspace.Unavailable},
		{Retry, workspace.Errorf(workspace.Unauthenticated, "the token has ended"), workspace.Unauthenticated},
		{Retry, errors.New("a program is in the way"), workspace.Invalid},
		{Commit, workspace.Errorf(workspace.Conflicted, "a path is in conflict"), workspace.Invalid}, // which must not pass for an abort
	} {
		place := Place(t.TempDir())
		a, err := place.Claim()
		if err != nil {
			t.Fatal(err)
		}
		go a.Serve(func(Request, int, func() bool) error { return test.cause })
		err = place.Ask(t.Context(), time.Minute, test.request, func(bool) error { return nil })
		if a.Close(); workspace.KindOf(err) != test.want || err.Error() != "in the mount: "+test.cause.Error() {
			t.Errorf("for %q got %q, of the kind %s; want %s", test.cause, err, workspace.KindOf(err), test.want)
		}
	}
}
