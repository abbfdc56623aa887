package space

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/service/peerpb"
)

// A level says how a disk's free space compares with its reserve.
type level int

const (
	critical level = iota // below a quarter of the reserve: not even a lagging replica is refilled
	full                  // below the reserve: no new content
	low                   // below one and a half reserves: no replicas are moved here, and garbage is cleared eagerly
	roomy
)

// levelOf takes a disk of which nothing is known for roomy.
func levelOf(r *peerpb.Room) level {
	switch free, reserve := r.GetFree(), r.GetReserve(); {
	case free < reserve/4:
		return critical
	case free < reserve:
		return full
	case free < reserve+reserve/2:
		return low
	}
	return roomy
}

// defaultReserve is an eighth of a small disk, 4 GiB of an ordinary one, and at most 16 GiB. A fixed
// share would refuse writes on a large disk that is mostly used but has tens of gigabytes free.
func defaultReserve(size int64) int64 { return max(min(size/8, 4<<30), min(size/200, 16<<30)) }

// nearlyOut reports whether a disk could fill within seconds, and so is watched closely and keeps a ballast.
func nearlyOut(r *peerpb.Room) bool { return r != nil && r.Free < r.Reserve+6<<30 }

// A Disk is the file system that holds a node's directory.
type Disk struct {
	FS  vfs.FS
	Dir string
	// Reserve is the free space below which new content is refused. Zero means a default that suits the disk's size.
	Reserve int64
	// Ballast is the size of the file that holds space back for when the disk has run out.
	Ballast int64
	Log     *slog.Logger

	mu sync.Mutex // for the ballast
}

// measure returns nil for a file system that does not tell its usage.
func (d *Disk) measure() (room *peerpb.Room, used int64) {
	usage, err := d.FS.GetDiskUsage(d.Dir)
	if err != nil || usage.TotalBytes == 0 {
		return nil, 0
	}
	return &peerpb.Room{Free: int64(usage.AvailBytes), Reserve: cmp.Or(d.Reserve, defaultReserve(int64(usage.TotalBytes)))}, int64(usage.UsedBytes)
}

func (d *Disk) ballastPath() string { return d.FS.PathJoin(d.Dir, "ballast") }

// keepBallast makes the ballast if the disk may soon need one, and can spare the space.
func (d *Disk) keepBallast(r *peerpb.Room) {
	if !nearlyOut(r) || levelOf(&peerpb.Room{Free: r.Free - d.Ballast, Reserve: r.Reserve}) < roomy {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, err := d.FS.Stat(d.ballastPath()); !errors.Is(err, os.ErrNotExist) {
		return
	}
	f, err := d.FS.Create(d.ballastPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(f.Preallocate(0, d.Ballast), f.Close())
	}
	if err != nil {
		d.Log.Debug("no ballast could be made", "err", err)
	}
}

// MakeRoom is for when a write has found the disk out of space. It deletes the ballast, and if that
// is not enough, waits for someone else to free space. It gives up after a while, because the space
// may be held by the store's own half-written files, which only a restart deletes.
func (d *Disk) MakeRoom(ctx context.Context) {
	const patience, interval = 2 * time.Minute, 100 * time.Millisecond
	d.mu.Lock()
	released := d.FS.Remove(d.ballastPath()) == nil
	d.mu.Unlock()
	d.Log.Warn("the disk is out of space; the store waits until there is some", "dir", d.Dir, "ballast_deleted", released)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if r, _ := d.measure(); r == nil || r.Free >= d.Ballast/8 || !sleep(ctx, interval) {
			return
		}
	}
}

// sleep returns false if ctx has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
