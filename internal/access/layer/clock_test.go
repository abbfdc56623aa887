package layer

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
)

func TestALayerIsNotTrustedOnceTheClockHasGoneBack(t *testing.T) {
	dir, scratch := filepath.Join(t.TempDir(), "layer"), t.TempDir()
	must(t, os.WriteFile(filepath.Join(scratch, "1"), []byte("built"), 0o600))
	must(t, Open(dir, 1).Save([]Entry{{Name: "a.o", Content: "1", Size: 5}}, 2, scratch))
	Open(dir, 1).Landed()
	synctest.Test(t, func(t *testing.T) { // whose clock starts in the year 2000
		if got := Open(dir, 1).Entries; len(got) > 0 {
			t.Errorf("whatever changes now will look older than its products, and it has %v", got)
		}
	})
	if len(Open(dir, 1).Entries) != 1 {
		t.Error("it did not last")
	}
}
