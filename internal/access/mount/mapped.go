package mount

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
)

// What a program has written to a shared mapping, the kernel sends in the background, and
// may still be sending when the program has gone. The file's release comes after the last of it.

func (m *Mount) noteMappable(n *node, h *handle, flags uint32) *handle {
	if flags&syscall.O_ACCMODE == syscall.O_RDWR {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.mappable[h] = n
	}
	return h
}

func (m *Mount) forgetMappable(h *handle) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.mappable, h)
}

// drainMappings waits for those writes, by syncing each file that could have any. It goes through the kernel, so it must hold no lock.
func (m *Mount) drainMappings() (err error) {
	m.mu.Lock()
	nodes := slices.Collect(maps.Values(m.mappable))
	m.mu.Unlock()
	for _, n := range nodes {
		unlock := n.lock()
		tracked, p := n.tracked(), n.path()
		if unlock(); !tracked {
			continue
		}
		// It is missing if it has just been renamed, or the directory unmounted.
		if failed := syncFile(filepath.Join(m.dir, p.String())); failed != nil && !errors.Is(failed, syscall.ENOENT) {
			err = fmt.Errorf("syncing %s: %w", p, failed)
		}
	}
	return err
}

// syncFile avoids package os, which would have the runtime poll this process's own mount.
func syncFile(name string) error {
	fd, err := syscall.Open(name, syscall.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return errors.Join(syscall.Fsync(fd), syscall.Close(fd))
}
