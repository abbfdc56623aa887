package node

import (
	"log/slog"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// keepLogs is a disk that removes no log until Pebble has made a new one. As it opens a store, Pebble
// flushes the old logs and lets them go before it makes the next. A crash in between would leave
// tables and no log, which checkFiles could not tell from a store that has lost its latest writes.
type keepLogs struct {
	vfs.FS
	log *slog.Logger

	mu        sync.Mutex
	hasNewLog bool
	kept      []string // if the store does not open, the next start removes them
}

func (d *keepLogs) Unwrap() vfs.FS { return d.FS }

func (d *keepLogs) Remove(name string) error {
	d.mu.Lock()
	keep := !d.hasNewLog && strings.HasSuffix(name, ".log")
	if keep {
		d.kept = append(d.kept, name)
	}
	d.mu.Unlock()
	if keep {
		return nil
	}
	return d.FS.Remove(name)
}

// created is called once the new log's name has been synced, so a power cut cannot keep a removal without it.
func (d *keepLogs) created(info pebble.WALCreateInfo) {
	if info.Err != nil {
		return
	}
	d.mu.Lock()
	kept := d.kept
	d.hasNewLog, d.kept = true, nil
	d.mu.Unlock()
	for _, name := range kept {
		if err := d.FS.Remove(name); err != nil {
			d.log.Warn("an old log could not be removed, and stays until the next start", "file", name, "err", err)
		}
	}
}
