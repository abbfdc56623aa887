package journal

import (
	"os"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-works/mews/workspace"
)

// awaitTurn takes the file lock. A process that is stopped may have that for any time.
func (j *Journal) awaitTurn() error {
	if j.GiveUp == nil {
		return j.flock.Lock()
	} else if locked, err := j.flock.TryLock(); locked || err != nil {
		return err
	}
	// The wait cannot be broken off, so it is for a lock of its own, which goes again if it comes too late.
	lock, locked := flock.New(j.flock.Path(), flock.SetFlag(os.O_RDWR)), make(chan error, 1)
	go func() { locked <- lock.Lock() }()
	const step = 100 * time.Millisecond
	for idle, size := time.Duration(0), int64(0); !j.GiveUp(idle); idle += step {
		select {
		case err := <-locked:
			j.flock = lock
			return err
		case <-time.After(step):
		}
		if info, err := j.file.Stat(); err == nil && info.Size() != size {
			idle, size = 0, info.Size()
		}
	}
	go func() {
		if <-locked == nil {
			_ = lock.Close()
		}
	}()
	return workspace.Errorf(workspace.Unavailable, "another process, such as a mount, keeps %s locked; if it is stopped, continue it or kill it", j.flock.Path())
}
