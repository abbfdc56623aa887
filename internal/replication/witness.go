package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Witness keeps a count of the node's synced writes in memory that outlives
// the process but not the machine, such as /dev/shm. If the store agrees with it
// at the next start, the store has forgotten nothing, and the node need not wait
// for its peers. Without a witness the node is just as safe, and slower to return.
type Witness struct {
	FS  vfs.FS // nil if there is no such memory
	Dir string

	log *slog.Logger
	// warning says what comes of doing without it.
	warning string
	// durable is set if it must outlive a power cut, so that each write is synced.
	durable bool
	path    string
	file    vfs.File
}

// What a node logs if it has to do without its witness, or its record.
const (
	NoWitness = "the count of synced writes cannot be kept, so after a restart this node will wait to hear from its peers"
	NoRecord  = "the count of synced writes cannot be kept on the system's disk, so after a reboot this node may not notice an old copy of its directory"
)

func (h *Host) newRecord() Witness {
	record := h.Record()
	record.log, record.warning, record.durable = h.Log, NoRecord, true
	return record
}

// tallyKey is different for each sync, which also deletes the one before. So a
// store with two tallies has lost some writes and kept later ones.
func tallyKey(t *replpb.Tally) []byte {
	return fmt.Appendf(keys.Node("tally/"), tallyFormat, t.Run, t.Syncs)
}

func storedTally(db *pebble.DB) (*replpb.Tally, error) {
	t := new(replpb.Tally)
	return t, statepb.Each(db, keys.Extent{Start: keys.Node("tally/"), End: keys.Node("tally0")}, func(_, value []byte) error {
		if t.Run != 0 {
			return fmt.Errorf("%w: writes are missing from the middle of the store's history", workspace.Corrupt)
		}
		return t.UnmarshalVT(value)
	})
}

const tallyFormat = "%016x %016x\n"

// open returns what the witness last saw, if anything.
func (w *Witness) open(name string) (*replpb.Tally, error) {
	seen := new(replpb.Tally)
	if w.FS == nil {
		return seen, nil
	}
	w.path = w.FS.PathJoin(w.Dir, name)
	err := w.FS.MkdirAll(w.Dir, 0o700)
	if err == nil {
		w.file, err = w.FS.OpenReadWrite(w.path, vfs.WriteCategoryUnspecified)
	}
	if err == nil && w.durable {
		err = errors.Join(syncDir(w.FS, w.Dir), syncDir(w.FS, w.FS.PathDir(w.Dir)))
	}
	if err != nil {
		return seen, w.doWithout(err)
	}
	if _, err := fmt.Fscanf(w.file, tallyFormat, &seen.Run, &seen.Syncs); err != nil {
		return new(replpb.Tally), nil
	}
	return seen, nil
}

func syncDir(disk vfs.FS, name string) error {
	dir, err := disk.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (w *Witness) record(t *replpb.Tally) error {
	return w.write(fmt.Appendf(nil, tallyFormat, t.Run, t.Syncs), 0)
}

func (w *Witness) write(data []byte, offset int64) error {
	if w.file == nil {
		return nil
	}
	_, err := w.file.WriteAt(data, offset)
	if err == nil && w.durable {
		err = w.file.SyncData()
	}
	if err != nil {
		return w.doWithout(err)
	}
	return nil
}

// doWithout goes on with no witness. It fails only if an old count is left, which could later vouch for an old disk. The record's never does.
func (w *Witness) doWithout(reason error) error {
	w.close()
	w.file = nil
	if err := w.FS.Remove(w.path); err != nil && !w.durable {
		if _, statErr := w.FS.Stat(w.path); !errors.Is(statErr, os.ErrNotExist) {
			return fmt.Errorf("the count of synced writes cannot be kept (%w), nor removed: %w", reason, err)
		}
	}
	w.log.Warn(w.warning, "err", reason)
	return nil
}

func (w *Witness) close() {
	if w.file != nil {
		_ = w.file.Close()
	}
}

func (h *Host) witnessName() string {
	cluster, self := h.Peers.Self()
	return fmt.Sprintf("%016x-%d", cluster, self)
}

// Contradicted returns the files, of the witness and the record, that have seen writes which the store lacks. It is called before Start.
func (h *Host) Contradicted() (files []string, _ error) {
	stored, err := loadWrites(h.DB)
	if err != nil {
		return nil, err
	}
	for _, w := range []Witness{h.Witness, h.newRecord()} {
		seen, err := w.open(h.witnessName())
		if w.close(); err != nil {
			return nil, err
		} else if contradicts(seen, stored) {
			files = append(files, w.path)
		}
	}
	return files, nil
}

// storedWrites is what a store says of its own past: its last run's count, and the runs before that.
type storedWrites struct {
	*replpb.Tally
	earlier *replpb.Runs
}

func loadWrites(db *pebble.DB) (stored storedWrites, err error) {
	stored.earlier = new(replpb.Runs)
	if stored.Tally, err = storedTally(db); err == nil {
		_, err = statepb.Load(db, accountedKey, stored.earlier)
	}
	return stored, err
}

// contradicts reports whether the witness has seen writes that the store lacks.
func contradicts(seen *replpb.Tally, stored storedWrites) bool {
	if seen.Run == stored.Run {
		return seen.Syncs > stored.Syncs
	}
	// It may only be behind, as when a crash has kept a run's first sync from it, or the system's disk has been put back.
	lags := slices.ContainsFunc(stored.earlier.Runs, func(i *replpb.Incarnation) bool { return i.Run == seen.Run && i.Syncs >= seen.Syncs })
	return seen.Run != 0 && stored.Run != 0 && !lags
}

// open starts a new run. Unless the witness vouches for the store, it marks the
// replicas as doubted in the same write, so that a crash cannot clear the doubt.
func (w *writer) open(replicas []keys.ShardID) error {
	h := w.host
	stored, err := loadWrites(h.DB)
	if err != nil {
		return err
	}
	seen, err := h.Witness.open(h.witnessName())
	if err != nil {
		return err
	}
	w.record = h.newRecord()
	recorded, err := w.record.open(h.witnessName())
	if err != nil {
		return err
	}
	batch := h.DB.NewBatch()
	defer batch.Close()
	h.firstRun = stored.Run == 0
	doubted := h.AlwaysAsk || seen.Run == 0 || seen.Run != stored.Run || seen.Syncs > stored.Syncs
	if err := h.incarnate(batch, stored.Syncs, !doubted); err != nil {
		return err
	}
	w.began = h.incarnations.latestOf(h.self)
	if contradicts(seen, stored) {
		// The store may have been away. No peer will tell of the runs that it knows of itself.
		if ends := h.Witness.readLogEnds(seen.Run); !slices.ContainsFunc(h.incarnations.accounted, ends.outdatedBy) {
			h.lostEnds.Store(ends)
		}
	}
	if doubted {
		if stored.Run != 0 {
			h.Log.Info("this machine cannot vouch for the disk, so each replica will ask its peers", "replicas", len(replicas))
		}
		rolledBack := contradicts(seen, stored) || contradicts(recorded, stored)
		if err := h.doubtBequests(batch, rolledBack); err != nil {
			return err
		}
		for _, id := range replicas {
			v := new(replpb.Vouching)
			if _, err := statepb.Load(h.DB, keys.Group(id, keys.Vouching), v); err != nil {
				return err
			}
			v.Doubted = true
			v.RolledBack = v.RolledBack || rolledBack
			statepb.Store(batch, keys.Group(id, keys.Vouching), v)
		}
	}
	_ = batch.Delete(tallyKey(stored.Tally), nil)
	w.tally = &replpb.Tally{Run: h.run}
	return w.commit(batch)
}
