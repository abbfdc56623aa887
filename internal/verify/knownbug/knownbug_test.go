package knownbug

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	for breach, fails := range map[error]bool{
		nil:                           true,
		errors.New("no such node"):    true,
		errors.New("a line was lost"): false,
	} {
		r := &recorder{TB: t}
		Expect(r, "a-lost-line", breach, "was lost")
		if r.failed != fails {
			t.Errorf("after %v, the test failed: %v", breach, r.failed)
		}
	}
}
