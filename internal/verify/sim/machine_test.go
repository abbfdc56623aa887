package sim

import (
	"testing"
	"testing/synctest"
	"time"
)

// A node syncs as it starts, and its machine is locked meanwhile. If a fault that
// waits for the machine stopped the clock, the sync would never end, nor would this test.
func TestAFaultWaitsForASlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const start = time.Second
		m, began := new(world).newMachine(&Plan{}, "a"), time.Now()
		m.mu.Lock()
		time.AfterFunc(start, m.mu.Unlock)
		m.backUp()
		if waited := time.Since(began); waited != start {
			t.Errorf("the disk was copied after %v, but the start took %v", waited, start)
		}
	})
}
