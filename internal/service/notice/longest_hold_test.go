package notice

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/workspace"
)

func TestAReservationEndsInTwentyMinutesHoweverItIsInterrupted(t *testing.T) {
	for name, interrupt := range map[string]func(*Hub) *Hub{
		"a new hub": func(old *Hub) *Hub {
			hub := NewHub()
			hub.Key = old.Key
			return hub
		},
		"a silent holder": func(hub *Hub) *Hub {
			time.Sleep(4 * lease)
			hub.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: new(peerpb.Exchange)}})
			return hub
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			hub, start, holder, writer := NewHub(), time.Now(), workspace.NewTxnID(ago(0)), workspace.NewTxnID(ago(0))
			hold := &peerpb.Hold{Txn: holder[:], Age: uint64(ago(time.Hour)), Topics: []topic{hub.Key.topic(entry, "a")}}
			holdUntil := func(d time.Duration) {
				for ; time.Since(start) < d; time.Sleep(time.Second) {
					hub.Serve(&peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: &peerpb.Exchange{Holds: []*peerpb.Hold{hold}}}})
				}
			}
			holdUntil(5 * time.Minute)
			hub = interrupt(hub)
			holdUntil(longestHold + time.Minute)
			var breach error
			yield := &peerpb.Yield{Txn: writer[:], Age: uint64(writer.Birth()), Edited: [][]byte{[]byte("a")}}
			if hub.Serve(&peerpb.Request{Op: &peerpb.Request_Yield{Yield: yield}}).Holder != nil {
				breach = fmt.Errorf("after %s, the file is still reserved at %v", name, time.Since(start))
			}
			knownbug.Expect(t, "a-reservation-outlasts-its-twenty-minutes", breach, "still reserved")
		})
	}
}
