package replica

import (
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func TestAReaderIsSlowerToPushAPatch(t *testing.T) {
	txn, met := workspace.NewTxnID(5), time.Now()
	f := findings{attempt: &statepb.Attempt{Txn: txn[:], Id: 1}, met: met, renewed: met}
	for name, c := range map[string]struct {
		claim
		after  time.Duration
		pushes bool
	}{
		"a write":                     {claim{at: 9}, readerPatience, true},
		"a patch":                     {claim{at: 9, onPatch: true}, readerPatience, false},
		"a patch that stays":          {claim{at: 9, onPatch: true}, hotFilePatience, true},
		"a patch in another's commit": {claim{at: 9, onPatch: true, by: &statepb.Attempt{Txn: txn[:], Id: 2}}, readerPatience, true},
	} {
		if next := f.next(c.claim, met.Add(c.after)); (next.ask.GetPush() != nil) != c.pushes {
			t.Errorf("%s, after %v: got %+v", name, c.after, next)
		}
	}
}
