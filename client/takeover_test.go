package client_test

import (
	"path/filepath"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// TestWorkThatIsTakenOverHasOneID looks at what a crash would leave, in the moment when the caller notes the new ID.
func TestWorkThatIsTakenOverHasOneID(t *testing.T) {
	t.Parallel()
	c, dir := nodetest.Start(t, nodetest.Options{}).Client(), filepath.Join(t.TempDir(), "txn")
	earlier, err := c.BeginIn(t.Context(), dir)
	must(err)
	defer earlier.Close()
	must(earlier.Append("log", []byte("once\n")))
	later, err := c.BeginIn(t.Context(), dir)
	must(err)
	defer later.Close()
	must(later.Proxy().TakeOver(earlier, func(id workspace.TxnID) error {
		if got := client.Latest(dir, earlier.ID()); got != id {
			t.Errorf("the work is under %s too", got)
		}
		return nil
	}))
	_, err = later.Commit("")
	must(err)
	if got := client.Successor(dir, earlier.ID()); got != later.ID() {
		t.Errorf("the earlier ID leads to %s, and not to the commit", got)
	}
}
