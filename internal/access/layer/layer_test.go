package layer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// saved returns a layer's directory, after a mount has left one file in it.
func saved(t *testing.T) string {
	dir, scratch := filepath.Join(t.TempDir(), "layer"), t.TempDir()
	must(t, os.WriteFile(filepath.Join(scratch, "1"), []byte("built"), 0o600))
	must(t, Open(dir, 1).Save([]Entry{{Name: "a.o", Content: "1", Size: 5}}, 2, scratch))
	if len(Open(dir, 1).Entries) != 1 {
		t.Fatal("it did not last")
	}
	return dir
}

func TestALayerIsNotTrustedAfterARestart(t *testing.T) {
	l := Open(saved(t), 1)
	l.Boot = "an earlier one"
	must(t, l.write())
	if got := Open(l.dir, 1).Entries; len(got) > 0 {
		t.Errorf("its files may never have reached the disk, and it has %v", got)
	}
}

func TestADamagedLayerIsEmptyAndGivesUpItsDisk(t *testing.T) {
	dir := saved(t)
	must(t, os.Truncate(filepath.Join(dir, "index"), 100))
	l := Open(dir, 1)
	if len(l.Entries) > 0 {
		t.Fatalf("it has %v", l.Entries)
	}
	must(t, l.Save([]Entry{{Name: "empty"}}, 2, t.TempDir()))
	if left, _ := filepath.Glob(dir + "/*/*"); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func BenchmarkLargeLayer(b *testing.B) {
	dir, entries := b.TempDir(), make([]Entry, 1000)
	for i := range 100_000 {
		entries[i%1000].Children = append(entries[i%1000].Children, Entry{Name: fmt.Sprint("file", i), Ino: uint64(i), Content: fmt.Sprintf("1/%045d", i)})
	}
	must(b, Open(dir, 1).Save(entries, 2, ""))
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			Open(dir, 1)
		}
	})
	b.Run("save", func(b *testing.B) {
		for l := Open(dir, 1); b.Loop(); {
			must(b, l.Save(l.Entries, 3, ""))
		}
	})
}
