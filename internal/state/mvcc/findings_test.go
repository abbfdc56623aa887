package mvcc

import (
	"testing"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A client is told where a page ends, and its token may grant nothing but what it has read.
func TestAPageEndsOnlyAtAKeyThatIsGuarded(t *testing.T) {
	walk := func(dir string) *statepb.Guard {
		return &statepb.Guard{Path: []byte(dir), Why: string(workspace.Walked), Below: true}
	}
	changed := keySet{keys.Entry("a/f"): true, keys.Entry("b/secret"): true, keys.Entry("c/f"): true}
	for want, guards := range map[keys.Key][]*statepb.Guard{"": {walk("a")}, keys.Entry("c/f"): {walk("a"), walk("c")}} {
		v := Validation{Guards: guards, Span: keys.Tree, Judge: func(_ *statepb.Guard, k keys.Key) (workspace.Conflict, bool, error) {
			return workspace.Conflict{Path: k.Path()}, true, nil
		}}
		if _, next, err := v.conflictsAmong(t.Context(), changed, 1); err != nil || next != want {
			t.Errorf("the page ends at %q, %v; want %q", next, err, want)
		}
	}
}
