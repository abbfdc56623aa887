package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func largeFile(t *testing.T, size int64) *os.File {
	t.Helper()
	f, err := os.Create(filepath.Join(t.TempDir(), "000001.log"))
	if err == nil {
		t.Cleanup(func() { _ = f.Close() })
		err = f.Truncate(size)
	}
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func mebibytesIn(t *testing.T, f *os.File) int64 {
	t.Helper()
	info, err := f.Stat()
	if err != nil {
		t.Fatal(err)
	}
	return info.Size() >> 20
}

func TestALargeFileLosesItsNameAndThenShrinksInSteps(t *testing.T) {
	f := largeFile(t, 7<<20)
	var sizes []int64
	disk := removeGently{vfs.Default, func(time.Duration) {
		if _, err := os.Stat(f.Name()); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("a part of the file is under its name: %v", err)
		}
		sizes = append(sizes, mebibytesIn(t, f))
	}}
	if err := disk.Remove(f.Name()); err != nil || !slices.Equal(sizes, []int64{5, 3, 1}) {
		t.Errorf("it shrank to %v MiB: %v", sizes, err)
	}
	if err := disk.Remove(f.Name()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("removing it again: %v", err)
	}
}

func TestAFileWithAnotherNameStaysWhole(t *testing.T) {
	f := largeFile(t, 7<<20)
	if err := errors.Join(os.Link(f.Name(), f.Name()+".sst"), Disk().Remove(f.Name())); err != nil {
		t.Fatal(err)
	}
	if size := mebibytesIn(t, f); size != 7 {
		t.Errorf("%d MiB are left", size)
	}
}
