package notice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

// waitsFor has a task of some age try to change a reserved file each second, and says how long it was held up.
// Meanwhile the holder, which is an hour old, renews its reservation for as long as it lives.
func waitsFor(hold *peerpb.Hold, lives, age time.Duration) time.Duration {
	ago := func(d time.Duration) uint64 { return uint64(time.Now().Add(-d).UnixMicro()) }
	hub, start, holder, writer := NewHub(), time.Now(), workspace.NewTxnID(1), workspace.NewTxnID(2)
	hold.Txn, hold.Age, hold.Topics = holder[:], ago(time.Hour), []topic{hub.Key.topic(entry, "a")}
	yield := &peerpb.Yield{Txn: writer[:], Age: ago(age), Edited: [][]byte{[]byte("a")}}
	for ; ; time.Sleep(time.Second) {
		if time.Since(start) <= lives {
			hub.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: &peerpb.Exchange{Holds: []*peerpb.Hold{hold}}}})
		}
		if hub.Serve(&peerpb.Request{Op: &peerpb.Request_Yield{Yield: yield}}).Holder == nil {
			return time.Since(start)
		}
	}
}

func TestHowLongAReservationHoldsAWriterUp(t *testing.T) {
	const always = 24 * time.Hour
	for name, c := range map[string]struct {
		tentative        bool
		lives, age, want time.Duration
	}{
		"an older writer, not at all":                {false, always, 2 * time.Hour, 0},
		"a younger one, until the lease has run out": {false, time.Minute, time.Second, time.Minute + lease + time.Second},
		"but not for ever":                           {false, always, time.Second, longestHold},
		"if tentative, for half the writer's age":    {true, always, time.Minute, 30 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := waitsFor(&peerpb.Hold{Tentative: c.tentative}, c.lives, c.age); got != c.want {
				t.Errorf("%s: it waited for %v, not %v", name, got, c.want)
			}
		})
	}
}
