package directory

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/internal/service/mesh"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func TestThePoolGivesUpOnAPeerThatNobodyCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		m := mesh.New(mesh.Config{Members: func() []*statepb.Member { return nil }, Dial: func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			return nil, errors.New("refused")
		}})
		defer m.Close()
		p := NewPool(m)
		defer p.Close()
		unused, _ := p.Conn("gone", Calls)
		unused.Connect()
		wanted, _ := p.Conn("wanted", Calls)
		for range 8 {
			time.Sleep(idleTimeout / 2)
			if again, _ := p.Conn("wanted", Calls); again != wanted {
				t.Fatal("a connection was dropped while it was being asked for")
			}
		}
		before := dials.Load()
		if time.Sleep(idleTimeout); before == 0 || dials.Load() != before {
			t.Errorf("it had dialled %d times, and now %d", before, dials.Load())
		}
		if again, _ := p.Conn("gone", Calls); again == unused {
			t.Error("the idle connection was kept")
		}
	})
}
