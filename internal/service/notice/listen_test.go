package notice

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/workspace"
)

// A bench is a relay and a hub, which talk only when told to.
type bench struct {
	*testing.T
	*session
	hub *Hub
}

const snapshot = 100

var listening = workspace.NewTxnID(snapshot)

func newBench(t *testing.T) *bench {
	r := NewRelay(t.Context(), &router.Router{Log: slog.New(slog.DiscardHandler)})
	r.calling = true // so that it starts no calls of its own
	return &bench{t, r.newSession(t.Context(), anyone("ann")), NewHub()}
}

func anyone(identity string) Client {
	return Client{Identity: identity, MayRead: func(workspace.Path) bool { return true }}
}

func (b *bench) say(in *api.Interest) {
	in.Txn, in.Snapshot = listening.String(), snapshot
	if err := b.note(in); err != nil {
		b.Fatal(err)
	}
}

// exchange reports whether the listener has been told to check.
func (b *bench) exchange() (told bool) {
	if e := b.nextExchange(); e != nil {
		bulletin := b.hub.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: e}}).Bulletin
		if e.Cursor != nil {
			b.audience.hear(bulletin, time.Now())
		}
	}
	b.calling = true
	return len(b.takeUntold().Txns) > 0
}

// held reports whether a task of this age must wait to edit f.
func (b *bench) held(age uint64) bool {
	return b.hub.Serve(&peerpb.Request{Op: &peerpb.Request_Yield{Yield: &peerpb.Yield{Identity: "ann", Age: age, Edited: [][]byte{[]byte("f")}}}}).Holder != nil
}

func reads(how api.Observation_How, path string) *api.Interest {
	return &api.Interest{Reads: []*api.Observation{{Path: path, How: how}}}
}

func reservesF() *api.Interest {
	in := reads(api.Observation_READ, "f")
	in.ReserveAge = snapshot
	return in
}

func swap(old string) *api.Patches {
	return &api.Patches{List: []*api.Patch{{Old: []byte(old), New: []byte("!")}}}
}

func patches(path string, ps *api.Patches) *api.Interest {
	return &api.Interest{Changes: []*api.Change{{Path: path, Op: &api.Change_Patches{Patches: ps}}}}
}

func TestAListenerIsToldOfWhatItMindsAndNoMore(t *testing.T) {
	edit, made := Edit{Path: "a/b/f"}, Edit{Path: "a/b/f", Renames: true}
	for name, c := range map[string]struct {
		interest        *api.Interest
		harmless, fatal Edit
	}{
		"read":   {reads(api.Observation_READ, "a/b/f"), Edit{Path: "a/b/g", Renames: true}, edit},
		"list":   {reads(api.Observation_LIST, "a/b"), Edit{Path: "a/b/c/f", Renames: true}, made},
		"walk":   {reads(api.Observation_WALK, "a"), edit, made},
		"remove": {&api.Interest{Changes: []*api.Change{{Path: "a", Op: &api.Change_Remove_{Remove: new(api.Change_Remove)}}}}, Edit{Path: "b/f"}, edit},
		"append": {patches("a/b/f", swap("")), edit, made},
		"swap":   {patches("a/b/f", swap("1")), Edit{Path: "a/b/f", Patches: swap("2")}, Edit{Path: "a/b/f", Patches: swap("1")}},
	} {
		b := newBench(t)
		b.say(c.interest)
		b.Announce(snapshot, 0, []Edit{c.fatal})
		if b.Announce(snapshot+1, 0, []Edit{c.harmless}); b.exchange() {
			t.Errorf("%s: a false alarm", name)
		}
		if b.Announce(snapshot+2, 0, []Edit{c.fatal}); !b.exchange() {
			t.Errorf("%s: no notice", name)
		}

		for fatal, e := range map[bool]Edit{false: c.harmless, true: c.fatal} {
			b = newBench(t)
			b.say(reads(api.Observation_READ, "other"))
			b.Announce(snapshot+1, 0, []Edit{e})
			b.exchange()
			if b.say(c.interest); b.exchange() != fatal {
				t.Errorf("%s, said just after the landing: told %v, want %v", name, !fatal, fatal)
			}
		}
	}
}

func TestALandingJustBeforeTheInterestIsNotMissed(t *testing.T) {
	for _, others := range []bool{false, true} {
		b := newBench(t)
		if others {
			b.say(reads(api.Observation_READ, "other"))
		}
		b.Announce(snapshot+1, 0, []Edit{{Path: "f"}})
		b.exchange()
		if b.say(reads(api.Observation_READ, "f")); !b.exchange() {
			t.Errorf("no notice; the relay had been listening: %v", others)
		}
	}
}

func TestANewHubHasListenersCheckAndGetsTheirReservations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.say(reservesF())
		b.exchange()
		b.hub = NewHub()
		told := false
		for range pollInterval/time.Second + 2 {
			told = b.exchange() || told
			time.Sleep(time.Second)
		}
		if !told || !b.held(snapshot+1) {
			t.Errorf("told to check: %v; reserved: %v", told, b.held(snapshot+1))
		}
	})
}

func TestAReservationHoldsOnlyTheYoungerAndEnds(t *testing.T) {
	for name, end := range map[string]func(*bench){
		"its transaction ends": func(b *bench) { b.say(&api.Interest{Forget: true}); b.exchange() },
		"its stream breaks":    func(b *bench) { b.close(); b.exchange() },
		"it is fenced":         func(b *bench) { b.Fenced(listening); b.exchange() },
		"its node dies":        func(*bench) { time.Sleep(lease + time.Second) },
		"it has had its time": func(b *bench) {
			for range longestHold / time.Second {
				time.Sleep(time.Second)
				b.exchange()
			}
		},
		"the file is hot": func(b *bench) {
			for range hotRate {
				b.Announce(snapshot, 0, []Edit{{Path: "f"}})
			}
			b.exchange()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t)
			b.say(reservesF())
			if b.exchange(); !b.held(snapshot+1) || b.held(snapshot-1) {
				t.Fatal("it must hold a younger task, and no older")
			}
			if end(b); b.held(snapshot + 1) {
				t.Errorf("it still holds when %s", name)
			}
		})
	}
}

// A quietStream says one thing, and then nothing until it is closed.
type quietStream struct {
	api.Mews_ListenServer
	ctx      context.Context
	requests chan *api.ListenRequest
	// unread, if set, blocks Send until it is closed.
	unread chan struct{}
}

func (s quietStream) Context() context.Context { return s.ctx }

func (s quietStream) Send(*api.ListenResponse) error {
	if s.unread != nil {
		<-s.unread
	}
	return nil
}

func (s quietStream) Recv() (*api.ListenRequest, error) {
	if request, ok := <-s.requests; ok {
		return request, nil
	}
	return nil, io.EOF
}

func TestASilentClientIsTakenForDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, in := newBench(t), reservesF()
		stream := quietStream{ctx: t.Context(), requests: make(chan *api.ListenRequest, 1)}
		defer close(stream.requests)
		in.Txn = listening.String()
		stream.requests <- &api.ListenRequest{Interests: []*api.Interest{in}}
		if err := b.Listen(stream, anyone("ann")); !errors.Is(err, workspace.Unavailable) || len(b.audience.listeners) > 0 || len(b.releases) != 1 {
			t.Errorf("it ended with %v, %d listeners and %d releases", err, len(b.audience.listeners), len(b.releases))
		}
	})
}

func TestAllThatAListenerLeavesOnANodeIsBounded(t *testing.T) {
	b := newBench(t)
	b.say(patches("f", swap(string(bytes.Repeat([]byte("x"), 1<<20)))))
	l := b.listeners[listening]
	for _, c := range l.concerns {
		if c.swaps != nil {
			t.Error("a long swap is kept")
		}
	}

	b.forget(l)
	b.audience.total.concerns = mostConcerns - 3
	in := patches("f", swap(string(bytes.Repeat([]byte("x"), 1<<10))))
	in.ReserveAge, in.Reads = snapshot, make([]*api.Observation, 100)
	b.say(in)
	if l = b.listeners[listening]; !l.overflowed || len(l.holds) > 3 {
		t.Errorf("a full node keeps %d concerns and %d reservations", len(l.concerns), len(l.holds))
	}
	b.tell(listening)
	if b.forget(l); b.audience.total.concerns != mostConcerns-3 || len(b.untold) > 0 {
		t.Errorf("%d concerns and %d notices are left behind", b.audience.total.concerns-(mostConcerns-3), len(b.untold))
	}
}

func TestAStreamThatIsNotReadStillEndsWithItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, in := newBench(t), reservesF()
		stream := quietStream{ctx: t.Context(), requests: make(chan *api.ListenRequest, 1), unread: make(chan struct{})}
		defer close(stream.unread)
		in.Txn = listening.String()
		stream.requests <- &api.ListenRequest{Interests: []*api.Interest{in}}
		go func() { _ = b.Listen(stream, anyone("ann")) }()
		time.Sleep(api.ListenBeat + time.Second) // by when it is stuck in Send
		close(stream.requests)                   // Recv fails, as it does for a revoked token
		if synctest.Wait(); len(b.releases) != 1 {
			t.Errorf("%d releases", len(b.releases))
		}
	})
}

func TestTopicsDependOnTheKey(t *testing.T) {
	one, other := Key{1}, Key{2}
	if one.topic(entry, "f") == other.topic(entry, "f") {
		t.Error("a topic can be worked out without the key")
	}
	if one.topic(name, "f")-one.topic(entry, "f") == other.topic(name, "f")-other.topic(entry, "f") {
		t.Error("one aspect's topic can be worked out from another's")
	}
}

func TestAboveItsPathsAClientMindsOnlyNamesAndReservesNothing(t *testing.T) {
	for _, in := range []*api.Interest{
		reads(api.Observation_READ, "f"), reads(api.Observation_READ, "./f/"), reads(api.Observation_SEARCH, "f"), reads(api.Observation_LIST, "f"),
		{Changes: []*api.Change{{Path: "f/mine", Op: &api.Change_Remove_{}}}},
	} {
		b := newBench(t)
		b.client.MayRead = workspace.Path("f/mine").Contains
		in.ReserveAge = snapshot
		b.say(in)
		if b.Announce(snapshot+1, 0, []Edit{{Path: "f"}, {Path: "f/secret", Renames: true}}); b.exchange() || b.held(snapshot+1) {
			t.Errorf("%v: it watches or reserves what it may not read", in)
		}
		if b.Announce(snapshot+2, 0, []Edit{{Path: "f", Renames: true}}); !b.exchange() {
			t.Errorf("%v: it is not told that the directory has gone", in)
		}
	}
}

func TestOneIdentityCannotFillANode(t *testing.T) {
	b := newBench(t)
	fill := func(identity string) (listeners int) {
		s := b.newSession(t.Context(), anyone(identity))
		for ; ; listeners++ {
			if _, err := s.listener(workspace.NewTxnID(1), 0); err != nil {
				return listeners
			}
		}
	}
	b.audience.total.listeners = mostListeners - 100
	if first, again, other := fill("mallory"), fill("mallory"), fill("bob"); first != 50 || again != 0 || other != 25 {
		t.Errorf("of 100 places, one identity took %d, then %d on another stream, and left %d for the next", first, again, other)
	}
	b.audience.total.concerns = mostConcerns - 100
	if b.say(&api.Interest{Reads: make([]*api.Observation, 100)}); len(b.listeners[listening].concerns) != 50 {
		t.Errorf("one identity took %d of 100 concerns", len(b.listeners[listening].concerns))
	}
}

func TestAReleaseLastsWhileTheHolderListens(t *testing.T) {
	for _, request := range []*api.ReleaseRequest{{Txn: listening.String()}, {Identity: "ann"}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t)
			b.say(reservesF())
			b.exchange()
			if got := b.hub.Serve(&peerpb.Request{Op: &peerpb.Request_Release{Release: request}}).Release; got.Released != 1 {
				t.Errorf("%v: released %d", request, got.Released)
			}
			for _, next := range []func(){
				func() {},
				func() { b.hub = NewHub() },
				func() { b.close(); b.session = b.newSession(t.Context(), anyone("ann")) },
			} {
				next()
				for range 3 {
					b.say(reservesF())
					if b.exchange(); b.held(snapshot + 1) {
						t.Fatalf("%v: it has reserved again", request)
					}
					time.Sleep(time.Second)
				}
			}
		})
	}
}

func TestAPanicOverAnInterestEndsOnlyItsStream(t *testing.T) {
	b := newBench(t)
	stream, in := quietStream{ctx: t.Context(), requests: make(chan *api.ListenRequest, 1)}, reservesF()
	in.Txn = listening.String()
	stream.requests <- &api.ListenRequest{Interests: []*api.Interest{in}}
	if err := b.Listen(stream, Client{MayRead: func(workspace.Path) bool { panic("a bug") }}); !errors.Is(err, workspace.Internal) {
		t.Errorf("it ended with %v", err)
	}
}
