package node

import (
	"testing"
	"testing/synctest"

	"github.com/kestrel-works/mews/internal/state/shard"
)

func TestAStoreKnowsItsSizeAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inMemory()
		dueForRewrite(t, c)
		s, err := openStore(c, func(err error) { t.Error(err) })
		defer s.close(c, nil)
		if err != nil {
			t.Fatal(err)
		}
		synctest.Wait() // for the rewrite, which leaves ten values of 8 KiB
		if size := shard.DiskBytes(s.Metrics()); size < 80<<10 || size > 1<<20 {
			t.Errorf("it takes %d bytes", size)
		}
	})
}
