package mvcc

import (
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// The diff that clears a conflict starts at the change that it names.
func TestASearchBlamesTheFirstChangeToItsResult(t *testing.T) {
	results := []string{"a", "a", "ab", "abc"}
	var h History
	for at := range results {
		h = append(h, Version{&statepb.Version{Kind: api.Kind_FILE}, workspace.Timestamp(at)})
	}
	c, found, err := h.Alters(&statepb.Guard{Below: true}, keys.Entry("f"),
		func(i int) (string, error) { return results[i], nil }, func(int) (bool, error) { return false, nil })
	if err != nil || !found || c.At != 2 {
		t.Errorf("got %v at %d, %v; want the change at 2", found, c.At, err)
	}
}
