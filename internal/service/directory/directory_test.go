package directory

import (
	"fmt"
	"testing"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// A late export stops if the number differs from that at the last export.
func TestANodeThatJoinsIsNoConfirmation(t *testing.T) {
	d := &Directory{updating: make(chan struct{}, 1)}
	d.known.Store(recalled(&peerpb.Identity{
		Cluster: 1, Node: 1, Confirmation: &peerpb.Confirmation{At: 7},
		Map: &statepb.Map{Members: []*statepb.Member{{Id: 1, Name: "first"}}},
	}))
	_, before := d.Recoveries()
	if err := d.Learn(&statepb.Map{Members: []*statepb.Member{{Id: 2, Name: "second"}}}); err != nil {
		t.Fatal(err)
	}
	var breach error
	if _, after := d.Recoveries(); after != before {
		breach = fmt.Errorf("confirmations went from %d to %d", before, after)
	}
	knownbug.Expect(t, "a-late-export-is-refused-after-a-lone-node-has-grown", breach, "from 0 to 7")
}
