package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// format names the layout of package keys and the stored messages.
const format = "4"

// A store is the node's Pebble database.
type store struct {
	*pebble.DB
	options *pebble.Options
	lock    *pebble.Lock
}

// openStore returns something to close even with an error, if it got as far as the lock.
// It calls fail with any damage that is met later.
func openStore(c Config, fail func(error)) (*store, error) {
	disk := c.World.Disk
	dir := disk.PathJoin(c.Dir, storeDir)
	if err := makeDir(disk, c.Dir); err != nil {
		return nil, fmt.Errorf("making the data directory: %w", err)
	}
	lock, err := pebble.LockDirectory(c.Dir, disk)
	if errors.Is(err, os.ErrPermission) && errors.As(err, new(*os.PathError)) {
		return nil, fmt.Errorf("locking the data directory: %w", err)
	} else if err != nil {
		return nil, workspace.Errorf(workspace.Invalid, "the data directory %s is already in use by another node; stop that one, or choose another --dir", c.Dir)
	}
	s := &store{options: storeOptions(c, fail), lock: lock}
	if hasOnlyCopy(c) { // so a new store would take the place of a lost one
		s.options.ErrorIfNotExists = true
	}
	if err = mendMarkers(c, dir); err == nil {
		err = advanceMarker(c, dir)
	}
	if err == nil {
		err = mendManifest(c, dir)
	}
	if err == nil {
		err = inspect(disk, dir)
	}
	if err == nil {
		err = dropDamagedOptions(c, dir, s.options)
	}
	if err == nil {
		s.options.DisableConsistencyCheck, err = findFiles(c, dir, fail) // Pebble's own would refuse the whole store for one table
	}
	if err == nil {
		s.options.Cache = pebble.NewCache(s.options.CacheSize)
		defer s.options.Cache.Unref() // an open store holds it
		s.DB, err = pebble.Open(dir, s.options)
		err = unreadable(err)
	}
	if err == nil {
		err = s.checkFormat(c.Dir)
	}
	if err != nil {
		return s, fmt.Errorf("opening the store: %w", err)
	}
	return s, nil
}

// makeDir makes dir, and syncs its name into its parent. Without that, a power
// cut could take the directory away, with all that has been synced inside it.
func makeDir(disk vfs.FS, dir string) error {
	dir = filepath.Clean(dir)
	parent := disk.PathDir(dir)
	if _, err := disk.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDir(disk, parent); err != nil {
		return err
	}
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(disk, parent)
}

func syncDir(disk vfs.FS, dir string) error {
	names, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	defer names.Close()
	return names.Sync()
}

// The cache is half for the store and half for heads. Those are on Go's heap, which grows to three times what is in use.
func headBytes(c Config) int64 { return c.CacheBytes / 2 / 3 }

func storeOptions(c Config, report func(error)) *pebble.Options {
	var metDamage atomic.Bool
	fail := func(err error) { metDamage.Store(true); report(err) }
	blobs := &checkBlobs{FS: checkSectors{stopWhenFull(c), fail, c.badBlocks}, fail: fail, log: c.Log}
	logs := &keepLogs{FS: blobs, log: c.Log}
	o := &pebble.Options{
		FS: spareManifests{gatherWrites{logs}}, Comparer: keys.Comparer, FormatMajorVersion: pebbleFormat,
		Logger: storeLogger{c.Log}, Cleaner: noRecycling{},
		CacheSize: c.CacheBytes / 2, WALMinSyncInterval: c.World.SyncInterval,
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			fail(fmt.Errorf("%w: %s: %v", workspace.Corrupt, info.Path, info.Details)) //nolint:errorlint // only the kind matters
			time.Sleep(20 * time.Millisecond)                                          // some of Pebble's own work tries again at once, for ever
		}, BackgroundError: func(err error) {
			if damaged(err) {
				fail(err)
			} else {
				c.Log.Error("the store's housekeeping failed", "err", err)
			}
		}, BlobFileRewriteBegin: blobs.beginRewrite, BlobFileRewriteEnd: blobs.endRewrite, WALCreated: logs.created},
		MemTableSize: uint64(memTableBytes(c)), MemTableStopWritesThreshold: 4,
		FlushDelayDeleteRange: 10 * time.Second, // so that a replica that has moved away gives its space back
		L0CompactionThreshold: 4, BytesPerSync: 4 << 20, L0StopWritesThreshold: 200,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), 4) },
	}
	for i := range o.Levels {
		o.Levels[i] = pebble.LevelOptions{BlockSize: 16 << 10, IndexBlockSize: 128 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	}
	// Content comes compressed. It is written to a file of its own when it leaves memory, and compactions move only its key.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		garbage := 0.4
		if metDamage.Load() || blobs.rewritesPaused() {
			garbage = 1 // no rewrites: one that fails is tried again at once
		} else if c.lowOnSpace != nil && c.lowOnSpace() {
			garbage = 0.02
		}
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 200, RewriteMinimumAge: time.Second, TargetGarbageRatio: garbage}
	}
	o.Experimental.CompactionScheduler = newScheduler()
	o.TargetFileSizes[0] = 8 << 20
	o.EnsureDefaults()
	return o
}

// noRecycling deletes old logs. Pebble would keep five of them for reuse, at full
// size however little the node holds, unless its cleaner looks like one that archives.
type noRecycling struct {
	pebble.DeleteCleaner
	archiver // deeper, so that it lends only its marker method
}

type archiver struct{ pebble.ArchiveCleaner }

// checkFormat gives a new store its format. That is its first key, so one that has only others has lost its beginning.
func (s *store) checkFormat(dir string) error {
	var stored string
	found, err := statepb.Get(s, keys.Node("format"), func(value []byte) error { stored = string(value); return nil })
	switch {
	case err != nil || stored == format || stored == replication.StatelessFormat:
		return err
	case found:
		return workspace.Errorf(workspace.Invalid, "%s has data in format %q, and this mews reads only %q; use the version that wrote it", dir, stored, format)
	}
	if err := statepb.Each(s, keys.Extent{}, func(_, _ []byte) error {
		return fmt.Errorf("%w: the beginning of the store's history is missing", workspace.Corrupt)
	}); err != nil {
		return err
	}
	return s.Set(keys.Node("format"), []byte(format), pebble.Sync)
}

// emptyCaches drops Pebble's copies of the store's blocks, and the kernel's.
func (s *store) emptyCaches(c Config) {
	disk := c.World.Disk
	dir := disk.PathJoin(c.Dir, storeDir)
	names, _ := disk.List(dir) // the reads that follow will meet whatever is wrong
	for _, name := range names {
		if ext := filepath.Ext(name); ext != ".sst" && ext != ".blob" {
			continue
		} else if f, err := disk.Open(disk.PathJoin(dir, name)); err == nil {
			dropPages(f)
			_ = f.Close()
		}
	}
	release := s.options.Cache.Reserve(int(s.options.Cache.MaxSize()))
	release()
}

// close is told why the node has stopped.
func (s *store) close(c Config, reason error) {
	if s.DB != nil {
		_ = s.Close() // nothing rests on a clean close
	}
	if replaceable(c, reason) {
		setAside(c, reason)
	}
	_ = s.lock.Close()
}

type storeLogger struct{ log *slog.Logger }

func (l storeLogger) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l storeLogger) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return: Pebble would go on as if a failed write had succeeded.
func (l storeLogger) Fatalf(format string, args ...any) {
	l.log.Error("the store has failed", "err", fmt.Sprintf(format, args...))
	os.Exit(1)
}

// stopWhenFull is for when no room could be made (space.go). It says plainly
// what Pebble, at some of its writes, would say with an obscure panic.
func stopWhenFull(c Config) vfs.FS {
	return vfs.OnDiskFull(c.World.Disk, func() {
		storeLogger{c.Log}.Fatalf("%s: %v; make room, and start the node again", c.Dir, syscall.ENOSPC)
	})
}

// witness is in Linux's shared memory. Elsewhere there is none.
func witness(memory vfs.FS, log *slog.Logger) replication.Witness {
	const shared = "/dev/shm"
	if memory != nil {
		return replication.Witness{FS: memory, Dir: "witness"}
	}
	if info, err := os.Stat(shared); err != nil || !info.IsDir() {
		return replication.Witness{}
	}
	return witnessIn(fmt.Sprintf("%s/mews-%d", shared, os.Getuid()), os.Getuid(), log, replication.NoWitness)
}

// witnessIn is none unless dir is a directory that only its user can write. Anyone may have made it
// first, to forge a count, or to put a link in its place and have the node overwrite another file.
func witnessIn(dir string, user int, log *slog.Logger, warning string) replication.Witness {
	_ = os.Mkdir(dir, 0o700) // what matters is what is there now
	info, err := os.Lstat(dir)
	switch {
	case err != nil:
	case !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != user:
		err = errors.New("it is not a directory of this user's")
	case info.Mode()&0o022 != 0: // its counts go, since they will not be kept up
		err = errors.Join(errors.New("others could write to it"), os.RemoveAll(dir))
	default:
		return replication.Witness{FS: vfs.Default, Dir: dir}
	}
	log.Warn(warning, "dir", dir, "err", err)
	return replication.Witness{}
}
