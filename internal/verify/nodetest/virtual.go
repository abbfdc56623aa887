package nodetest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kestrel-works/mews/client"
)

// virtualTest names, in the environment, the one test that a process was started to run on virtual time.
const virtualTest = "MEWS_VIRTUAL_TEST"

// virtual is the network of such a process, and nil in any other.
var virtual *network

// OnVirtualTime runs a test in which time passes only while the test, its clients and its nodes all wait for it.
// Work takes none, so however slow the machine is, no step outlasts a retention time, a lease or a timeout unless it is meant to.
//
// It must be all that t does. The test gets a process of its own, since libraries keep channels in pools, and those of
// a synctest bubble may not leave it. There [Start] keeps disks and network in memory, so clients must be given [Network].
// Time stands still while anyone waits for a mutex, a socket or another process.
func OnVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(virtualTest) != t.Name() {
		runAlone(t)
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const longest = 10 * time.Minute
		virtual = &network{listeners: map[string]*bufconn.Listener{}}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what has been stopped to wind down
		defer time.AfterFunc(longest, func() { panic(fmt.Sprint("the test has not ended after ", longest, " of virtual time")) }).Stop()
		test(t)
	})
}

func runAlone(t *testing.T) {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), self, "-test.run="+only, "-test.v", "-test.timeout=15m")
	// With several threads in one bubble, the race detector itself can crash.
	cmd.Env = append(os.Environ(), virtualTest+"="+t.Name(), "GOMAXPROCS=1")
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()+" ") {
		t.Fatalf("on virtual time (%v):\n%s", err, out)
	}
}

// Network has a client use the network in memory if the test is on virtual time. Otherwise it changes nothing.
func Network() client.Option {
	if virtual == nil {
		return func(*client.Client) {}
	}
	return client.WithDialer(virtual.dial)
}

// GRPCNetwork is [Network] for a test that speaks gRPC itself.
func GRPCNetwork() grpc.DialOption {
	if virtual == nil {
		return grpc.EmptyDialOption{}
	}
	return grpc.WithContextDialer(virtual.dial)
}

// A network takes the place of sockets, since virtual time stands still while anyone waits for one of those.
type network struct {
	mu        sync.Mutex
	listeners map[string]*bufconn.Listener
}

// listen takes over an address, or a new one if that is empty.
func (n *network) listen(addr string) (net.Listener, string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if addr == "" {
		addr = fmt.Sprint("127.0.0.1:", len(n.listeners)+1)
	}
	n.listeners[addr] = bufconn.Listen(256 << 10)
	return n.listeners[addr], addr
}

func (n *network) dial(ctx context.Context, addr string) (net.Conn, error) {
	n.mu.Lock()
	l := n.listeners[addr]
	n.mu.Unlock()
	if l != nil {
		if conn, err := l.DialContext(ctx); err == nil || ctx.Err() != nil {
			return conn, err
		}
	}
	return nil, syscall.ECONNREFUSED
}
