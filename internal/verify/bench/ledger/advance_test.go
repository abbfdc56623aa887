package ledger

import (
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

func TestASnapshotMovesOnlyOverWhatWasNotReliedOn(t *testing.T) {
	for name, c := range map[string]struct {
		before Call
		to     workspace.Timestamp
		after  Call
		wrong  int
	}{
		"a fresh read":                  {read("d/b", 1), 20, read("d/a", 2), 0},
		"a stale read after it moved":   {read("d/b", 1), 20, read("d/a", 1), 1},
		"a fresh read before it did":    {read("d/a", 2), 19, read("d/b", 1), 1},
		"over a change to what it read": {read("d/a", 1), 20, read("d/b", 1), 1},
		"over one to what it wrote":     {write("d/a", 3), 20, read("d/b", 1), 1},
		"up to one":                     {read("d/a", 1), 19, read("d/a", 1), 0},
		"backwards":                     {read("d/b", 1), 11, read("d/a", 1), 1},
	} {
		h := newHistory(t)
		follower := h.begin(12, c.before)
		h.begin(13, write("d/a", 2)).commits(20)
		follower.Advanced(c.to)
		follower.Called(c.after)
		follower.End()
		if got := h.Close(); got.WrongAnswers != c.wrong || got.Unchecked != 0 {
			t.Errorf("%s: got %+v, want %d wrong", name, got, c.wrong)
		}
	}
}
