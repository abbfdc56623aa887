package mesh

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A rig is meshes on a network of pipes. A node's name and address are its zone's letter and a number.
// Whatever is not for its mesh, a node answers with its name.
type rig struct {
	*testing.T
	nodes map[string]*Mesh

	mu    sync.Mutex
	cut   func(from, to string) bool          // whose dials hang
	lag   func(from, to string) time.Duration // of the other dials
	dials int
}

func withRig(t *testing.T, perZone int, test func(r *rig)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with several threads in one bubble, the race detector itself can crash
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, nodes: map[string]*Mesh{}, cut: nothing, lag: func(string, string) time.Duration { return 0 }}
		var members []*statepb.Member
		for i := range 3 * perZone {
			zone := string(rune('a' + i%3))
			name := fmt.Sprint(zone, i/3)
			members = append(members, &statepb.Member{Name: name, Zone: zone, Addr: name})
			r.nodes[name] = New(Config{
				Self: name, Members: func() []*statepb.Member { return members }, Log: slog.New(slog.DiscardHandler),
				Dial:   func(ctx context.Context, to string) (net.Conn, error) { return r.dial(ctx, name, to) },
				Accept: func(conn net.Conn) { r.accept(name, conn) },
			})
			defer r.nodes[name].Close()
		}
		for _, m := range r.nodes {
			m.KeepStandby()
		}
		time.Sleep(time.Second)
		test(r)
	})
}

func nothing(string, string) bool { return false }

// impose returns the number of dials under the last conditions.
func (r *rig) impose(cut func(from, to string) bool) (dials int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	dials, r.cut, r.dials = r.dials, cut, 0
	return dials
}

func (r *rig) slow(lag func(from, to string) time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lag = lag
}

func (r *rig) dial(ctx context.Context, from, to string) (net.Conn, error) {
	r.mu.Lock()
	cut, lag := r.cut(from, to), r.lag(from, to)
	r.dials++
	r.mu.Unlock()
	if cut || lag > 0 && !sleep(ctx, lag) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	go r.accept(to, far)
	return near, nil
}

type peeked struct {
	net.Conn
	in *bufio.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.in.Read(b) }

func (r *rig) accept(name string, conn net.Conn) {
	p := peeked{conn, bufio.NewReader(conn)}
	if opening, _ := p.in.Peek(len(Opening)); string(opening) == Opening {
		r.nodes[name].Serve(p, true)
		return
	}
	fmt.Fprint(p, name)
	_ = p.Close()
}

// reach returns a connection on which nothing has been sent.
func (r *rig) reach(from, to string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	return r.nodes[from].Path(to).Dial(ctx, 0)
}

func (r *rig) mustReach(from, to string) {
	r.Helper()
	conn, err := r.reach(from, to)
	if err != nil {
		r.Fatalf("from %s to %s: %v", from, to, err)
	}
	defer conn.Close()
	fmt.Fprint(conn, "who?")
	if got, _ := io.ReadAll(conn); string(got) != to {
		r.Fatalf("%s dialled %s, and got %q", from, to, got)
	}
}

func TestEveryNodeReachesEveryOther(t *testing.T) {
	for name, cut := range map[string]func(from, to string) bool{
		"two zones are parted":   func(from, to string) bool { return from[0] != to[0] && from[0] != 'c' && to[0] != 'c' },
		"nobody can dial a node": func(_, to string) bool { return to == "b1" },
		"a node can dial nobody": func(from, _ string) bool { return from == "b1" },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 4, func(r *rig) {
				r.impose(cut)
				for from, m := range r.nodes {
					for to := range r.nodes {
						if from == to {
							continue
						}
						r.mustReach(from, to)
						if named := slices.ContainsFunc(m.Cuts(r.Context()), func(c Cut) bool { return c.To == to }); named != cut(from, to) {
							r.Errorf("the link from %s to %s is said to be cut: %v", from, to, named)
						}
					}
				}
			})
		})
	}
}

func oneLink(from, to string) bool { return from == "a0" && to == "c0" }

func TestOnlyAnUnansweredCallOverACutLinkClosesItsConnection(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		conn, _ := r.reach("a0", "c0")
		ended := make(chan error)
		go func() {
			ended <- r.nodes["a0"].Path("c0").Call(func() error { _, err := conn.Read(make([]byte, 1)); return err })
		}()
		select {
		case err := <-ended:
			r.Fatalf("a slow call was cut short: %v", err)
		case <-time.After(time.Minute):
		}
		r.impose(oneLink)
		select {
		case err := <-ended:
			if err == nil {
				r.Error("the call was answered")
			}
		case <-time.After(time.Second):
			r.Fatal("the call still waits on the cut link")
		}
	})
}

// callForever calls from a0 to c0. It returns when the connection that it waits on is closed, or after so long.
func (r *rig) callForever(slot int, patience time.Duration) (closed bool) {
	path := r.nodes["a0"].Path("c0")
	conn, err := path.Dial(r.Context(), slot)
	if err != nil {
		r.Fatal(err)
	}
	timer := time.AfterFunc(patience, func() { _ = conn.Close() })
	_ = path.Call(func() error { _, err := conn.Read(make([]byte, 1)); return err })
	return timer.Stop()
}

func TestALinkThatIsSlowerThanTheWayRoundIsMistakenOnlyOnce(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.slow(func(from, to string) time.Duration {
			if oneLink(from, to) {
				return 400 * time.Millisecond
			}
			return 0
		})
		closed := 0
		for range 10 {
			if r.callForever(0, time.Minute) {
				closed++
			}
		}
		if closed > 2 { // there, and back
			r.Errorf("%d of 10 working connections were closed", closed)
		}
	})
}

// A node that has been paused has a backlog, and may come to a relayed probe well before a direct one.
func TestAPausedNodeIsNotTakenForACutLink(t *testing.T) {
	for pause := 700 * time.Millisecond; pause < 4*time.Second; pause += 100 * time.Millisecond {
		withRig(t, 1, func(r *rig) {
			resumes := time.Now().Add(pause)
			time.AfterFunc(time.Millisecond, func() {
				r.slow(func(from, to string) time.Duration {
					if oneLink(from, to) {
						return time.Until(resumes) + 150*time.Millisecond
					}
					return time.Until(resumes)
				})
			})
			if r.callForever(0, 10*time.Second) {
				r.Errorf("a pause of %v closed a working connection", pause)
			}
		})
	}
}

// A snapshot can fill a thin link until that seems cut, and must not then start again at every change of route.
func TestABulkTransferOutlivesAChangeOfRoute(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		time.AfterFunc(time.Second, func() { r.impose(oneLink) })
		if r.callForever(Bulk, time.Minute) || !r.nodes["a0"].Path("c0").Rerouted(r.Context()) {
			r.Error("it was closed, or there was no detour")
		}
		r.impose(nothing)
		if r.callForever(Bulk, time.Minute) || r.nodes["a0"].Path("c0").Rerouted(r.Context()) {
			r.Error("it was closed, or the detour has not ended")
		}
	})
}

func TestALinkThatKeepsFailingIsTrustedLessAndLess(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		path, returns := r.nodes["a0"].Path("c0"), 0
		for range 10 {
			r.impose(oneLink)
			time.Sleep(time.Second)
			r.mustReach("a0", "c0")
			r.impose(nothing)
			if time.Sleep(5 * time.Second); !path.Rerouted(r.Context()) {
				returns++
			}
		}
		if returns == 0 || returns > 2 {
			r.Errorf("it went back to the direct route %d times out of 10", returns)
		}
		if time.Sleep(time.Minute); path.Rerouted(r.Context()) {
			r.Error("it has not gone back for good")
		}
	})
}

func TestNeitherIdlenessNorADeadNodeCostsMoreInALargeCluster(t *testing.T) {
	for _, perZone := range []int{2, 100} {
		withRig(t, perZone, func(r *rig) {
			r.mustReach("a0", "b1")
			r.impose(nothing)
			time.Sleep(10 * time.Second)
			if dials := r.impose(func(from, to string) bool { return from == "b1" || to == "b1" }); dials > 0 {
				r.Errorf("an idle cluster made %d dials", dials)
			}
			const tries = 60 // of a second each
			for range tries {
				if _, err := r.reach("a0", "b1"); err == nil {
					r.Fatal("a dead node was reached")
				}
			}
			if dials := r.impose(nothing); dials > 3*tries {
				r.Errorf("with %d nodes, %d tries made %d dials", len(r.nodes), tries, dials)
			}
		})
	}
}

func TestATunnelLeadsOnlyToAMember(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		if _, err := r.nodes["a0"].open(r.Context(), "elsewhere", route{via: "b0"}); err == nil {
			r.Error("a node opened a tunnel to an address that is no member's")
		}
	})
}
