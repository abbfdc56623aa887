package steward

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/placement"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func TestOutagesAddUpUntilANodeHasStayedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.Log = slog.New(slog.DiscardHandler)
		r.must(r.Router.Directory.Learn(&statepb.Map{Version: 2, Settings: &api.Settings{RepairAfterMs: 15_000}}))
		term := r.newTerm()
		// spend surveys the node once a second, and reports whether it was given up for dead at the end.
		spend := func(seconds int, up bool) bool {
			n := &placement.Node{Member: &statepb.Member{Id: 1}, Up: up}
			for range seconds {
				n.Dead = false
				term.recall(&placement.Cluster{Nodes: []*placement.Node{n}})
				time.Sleep(time.Second)
			}
			return n.Dead
		}
		for range 5 {
			if spend(10, false) || spend(20, true) {
				t.Fatal("a node that restarts now and then is given up")
			}
		}
		if !spend(20, false) || spend(1, true) || spend(20, true) {
			t.Error("after one long outage, it is not dead while down and alive once up")
		}
		for range 10 {
			spend(2, false)
			spend(1, true)
		}
		if !spend(2, false) || !spend(1, true) {
			t.Error("a node in a crash loop is still waited for")
		}
		if spend(20, true) {
			t.Error("it has stayed up, and is not forgiven")
		}
	})
}
