package chaos

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

// The faults here destroy state. mews promises to survive that in a minority of
// each shard's replicas, so a bout has at most one, and makes the cluster whole first.

// damage is what such faults leave behind for later bouts.
type damage struct {
	// copied has an old copy of its disk, and corrupted may have bad bytes that it has yet to find.
	copied, corrupted *member
}

// makeWhole returns once every replica has all its state.
func (r *run) makeWhole(ctx context.Context) error {
	for _, m := range r.members {
		if slices.ContainsFunc(setAside(m), func(store string) bool { return !workload.Harmed(vfs.Default, store) }) {
			r.fail(violationf("%v threw away a store that nobody had corrupted; see %s", m, m.Log))
		}
	}
	if err := r.awaitReplication(ctx, r.admin); err != nil {
		return err
	}
	for _, m := range r.members {
		if m != r.copied { // it is a member again, and has no disk from before it left
			m.dismissed.Store(false)
		}
	}
	if r.corrupted == nil {
		return nil
	}
	if m := r.corrupted; workload.Harmed(vfs.Default, storeOf(m)) {
		// Bad bytes that nobody reads may lie there for ever, and count as a loss meanwhile.
		r.logf("%v still has its corrupted store, so its disk is replaced", m)
		up := r.down(m)
		r.must(os.RemoveAll(m.Dir))
		up()
	} else {
		r.logf("%v found its corruption", m)
	}
	r.corrupted = nil
	return r.awaitReplication(ctx, r.admin)
}

func storeOf(m *member) string { return filepath.Join(m.Dir, "store") }

// setAside lists the stores that m has found damaged.
func setAside(m *member) []string {
	dirs, _ := filepath.Glob(filepath.Join(m.Dir, "damaged-*")) // the pattern is sound
	return dirs
}

func (s *strike) emptyDisk(ctx context.Context) {
	m := s.anyNode()
	defer s.down(m)()
	s.must(os.RemoveAll(m.Dir))
	if s.oneIn(2) {
		s.forget(m)
	}
	s.last(ctx, "%v", m)
}

// oldDisk restores a copy that is seconds old, or one from an earlier bout, which
// may be from before splits, moves, and the loss of the disk that it was made from.
func (s *strike) oldDisk(ctx context.Context, reboot bool) {
	m, spare, keep := s.anyNode(), s.anyNode(), s.oneIn(2)
	if s.copied != nil {
		m = s.copied
	} else {
		s.copyDisk(m)
		workload.Sleep(ctx, s.between(time.Second, 3*time.Second))
	}
	up := s.down(m)
	s.restoreDisk(m)
	if reboot {
		s.forget(m)
	}
	s.last(ctx, "%v", m)
	up()
	if s.copied = nil; keep {
		s.copyDisk(spare)
		s.copied = spare
	}
}

func copyDir(m *member) string { return m.Dir + ".copy" }

// copyDisk stops the node for as long as it takes. Tables and files of contents never change, so a link does for a copy.
func (c *cluster) copyDisk(m *member) {
	defer c.down(m)()
	c.must(errors.Join(os.RemoveAll(copyDir(m)), os.MkdirAll(m.Dir, 0o700)))
	c.must(filepath.WalkDir(m.Dir, func(path string, entry fs.DirEntry, err error) error {
		to := copyDir(m) + strings.TrimPrefix(path, m.Dir)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(to, 0o700)
		case filepath.Ext(path) == ".sst", filepath.Ext(path) == ".blob":
			return os.Link(path, to)
		}
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(to, data, 0o600))
	}))
}

// restoreDisk uses up the copy. The node must be down.
func (c *cluster) restoreDisk(m *member) {
	c.must(errors.Join(os.RemoveAll(m.Dir), os.Rename(copyDir(m), m.Dir)))
}

// corrupt flips bits in the tables (alone, or with the files of contents), the logs or the manifest, of a node that is running or stopped.
func (s *strike) corrupt(ctx context.Context) {
	m, patterns := s.anyNode(), pick(s, "*.sst", "*.sst *.blob", "*.log", "MANIFEST-*")
	stopped, restarted, seed := s.oneIn(2), s.oneIn(2), s.rng.Uint64()
	if s.copied == m { // the copy shares its tables
		s.must(os.RemoveAll(copyDir(m)))
		s.copied = nil
	}
	if stopped {
		defer s.down(m)()
	}
	// All are opened first, so that none can belong to the store that replaces this one.
	var files []*os.File
	for pattern := range strings.FieldsSeq(patterns) {
		files = append(files, openAll(filepath.Join(storeOf(m), pattern))...)
	}
	if len(files) == 0 {
		return
	}
	s.corrupted = m
	s.must(workload.MarkHarmed(vfs.Default, storeOf(m)))
	dice := rand.New(rand.NewPCG(seed, 0))
	for _, f := range files {
		s.must(errors.Join(flipBits(f, dice), f.Close()))
	}
	s.last(ctx, "%v, in %d of %s (stopped: %v)", m, len(files), patterns, stopped)
	if restarted {
		s.down(m)() // only a start reads the logs and the manifest
	}
}

// openAll leaves out any file that a running node has just removed.
func openAll(pattern string) (files []*os.File) {
	paths, _ := filepath.Glob(pattern) // the pattern is sound
	for _, path := range paths {
		if f, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			files = append(files, f)
		}
	}
	return files
}

func flipBits(f *os.File, dice *rand.Rand) error {
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	for range 3 {
		b, at := []byte{0}, dice.Int64N(info.Size())
		if _, err := f.ReadAt(b, at); err != nil {
			return err
		}
		b[0] ^= 1 << dice.IntN(8)
		if _, err := f.WriteAt(b, at); err != nil {
			return err
		}
	}
	return nil
}
