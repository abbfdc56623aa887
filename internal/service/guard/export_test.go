package guard

import "testing"

// ShrinkRevocationLimits divides them until the end of a test, which must not be parallel.
func ShrinkRevocationLimits(t *testing.T, by uint32) {
	for _, limit := range []*uint32{&mostByName, &mostByToken, &mostWithKey} {
		was := *limit
		*limit /= by
		t.Cleanup(func() { *limit = was })
	}
}
