package local

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALocalClusterKeepsLittleOfALargeDisk(t *testing.T) {
	if flags := diskReserve(vfs.DiskUsage{TotalBytes: 500 << 30, AvailBytes: 3 << 30}); len(flags) == 0 {
		t.Error("a laptop with 3 GiB free would refuse every write")
	}
	if flags := diskReserve(vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: 200 << 20}); len(flags) > 0 {
		t.Errorf("a small disk would always be full with %v", flags)
	}
}

func TestAClusterKeepsItsPortsWhileNoNodeListens(t *testing.T) {
	first, err := planLayout(3, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer first.release()
	second := &layout{Nodes: 1, Port: first.Port + 2}
	defer second.release()
	if second.reserve() == nil {
		t.Error("another could choose one of them")
	}
}
