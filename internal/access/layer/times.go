package layer

import (
	"bytes"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// Times says what modification time to show for each file of the tree, so that no stale product passes for fresh.
//
// The time of the file's commit will not do. Say that Ada begins at 10:00, Bob commits a.c at 10:01, and Ada builds a.o
// from her snapshot at 10:02. To her next task, a.o would look newer than Bob's a.c. So it would after an edit that she abandoned.
//
// So a file's time is when its content came to this layer, as in a git work tree that is kept up to date.
// What has come since the last mount came when this one began, however late a program looks at it, or it would seem newer than the
// task's own edits. So did what the snapshot moves past: the task has not read that, so it might have been there all along.
// That takes no record for each file: one for each move to a later snapshot, and one for each path that was edited here.
type Times struct {
	// Files that were committed up to Base keep the time of their commit, since every product came later.
	Base      workspace.Timestamp
	Renewal   Renewal // if set, it gives those files later times
	Checkouts []Checkout
	Edits     map[workspace.Path]Edit
	Listings  map[workspace.Path]Listing
	Snapshot  workspace.Timestamp // the last mount's, at its end
	Latest    time.Time           // that any Python module has shown

	mu       sync.Mutex
	began    time.Time
	touched  map[workspace.Path]bool
	compared map[workspace.Path]bool
}

// A Checkout gives times to the files that were committed after the one before it, and up to its snapshot.
type Checkout struct {
	Snapshot workspace.Timestamp
	Time     time.Time
}

// checkoutSpan is how long one lasts. Nothing may be built or edited until it is over.
const checkoutSpan = time.Millisecond

// of keeps the order of the commits, as a [Renewal] does.
func (c Checkout) of(version workspace.Timestamp) time.Time {
	r := Renewal{c.Time}
	return c.Time.Add(r.Of(version.Time()).Sub(c.Time) / (2 * renewalSpan / checkoutSpan))
}

// An Edit is a path at which the layer's users saw something other than the snapshot.
// With no Hash, nothing at or under the path is older than Time, which if unset is when the next mount to need it began.
type Edit struct {
	Time time.Time
	// A file with this hash keeps that time, so that a task's own commit leaves its products fresh.
	// That holds for commits up to the next mount's snapshot, after which the content may have gone and come back.
	Hash  []byte
	Until workspace.Timestamp
}

// Past these, the records are dropped, which costs one full build.
const mostCheckouts, mostEdits, mostListings = 4096, 50_000, 100_000

// open may wait for up to a second. A time in the future would instead make products look stale.
func (t *Times) open(snapshot workspace.Timestamp) {
	switch {
	case t.Base == 0:
		t.Base = snapshot
	case snapshot < t.Snapshot, len(t.Checkouts) > mostCheckouts, len(t.Edits) > mostEdits, len(t.Listings) > mostListings:
		t.Base, t.Checkouts, t.Listings, t.Edits = snapshot, nil, nil, map[workspace.Path]Edit{workspace.Root: {}}
	}
	if t.Edits == nil {
		t.Edits = map[workspace.Path]Edit{}
	}
	if t.compared = map[workspace.Path]bool{}; t.Listings == nil {
		t.Listings = map[workspace.Path]Listing{}
	}
	for p, e := range t.Edits {
		if e.Until == 0 {
			e.Until = snapshot
			t.Edits[p] = e
		}
	}
	// Python tells that a source has changed by its size, and its time in whole seconds.
	time.Sleep(min(time.Until(t.Latest.Truncate(time.Second).Add(time.Second)), time.Second))
	t.began, t.touched = time.Now(), map[workspace.Path]bool{}
	time.Sleep(checkoutSpan)
}

// ready is later than any time that a file has come with, and earlier than all that the mount's programs do.
func (t *Times) ready() time.Time { return t.began.Add(checkoutSpan) }

// renew follows open, and has the tree look as if it had just been checked out.
func (t *Times) renew(snapshot workspace.Timestamp) {
	t.Base, t.Renewal, t.Checkouts = snapshot, Renewal{t.began}, nil
	t.began = t.Renewal.End()
	clear(t.Edits)
	clear(t.Listings)
	time.Sleep(time.Until(t.ready()))
}

// Of returns the time for a file that the mount has read at a snapshot. The version of a staged one is zero.
func (t *Times) Of(p workspace.Path, hash []byte, version, snapshot workspace.Timestamp) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	var at time.Time
	if e := t.Edits[p]; e.Hash != nil && bytes.Equal(e.Hash, hash) && version <= e.Until {
		at = e.Time
	} else if version != 0 {
		at = later(t.checkedOut(version, snapshot), t.replaced(p))
	} else {
		at = later(t.replaced(p), t.ready())
	}
	for dir := p; dir != workspace.Root; {
		dir = dir.Parent()
		at = later(at, t.replaced(dir))
	}
	t.shownAt(p, at)
	return at
}

func (t *Times) checkedOut(version, snapshot workspace.Timestamp) time.Time {
	if version <= t.Base && !t.Renewal.Start.IsZero() {
		return t.Renewal.Of(version.Time())
	} else if version <= t.Base {
		return version.Time()
	}
	i := slices.IndexFunc(t.Checkouts, func(c Checkout) bool { return c.Snapshot >= version })
	if i < 0 {
		i, t.Checkouts = len(t.Checkouts), append(t.Checkouts, Checkout{max(version, snapshot), t.began})
	}
	return t.Checkouts[i].of(version)
}

// replaced is when the layer found that p no longer held what was left there, or zero if nothing was.
func (t *Times) replaced(p workspace.Path) time.Time {
	e, edited := t.Edits[p]
	if edited && (e.Hash != nil || e.Time.IsZero()) {
		e = Edit{Time: t.began}
		t.Edits[p] = e
	}
	return e.Time
}

// Shown is told of a time that the mount has given a Python module by itself.
func (t *Times) Shown(at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.shown(at)
}

func (t *Times) shownAt(p workspace.Path, at time.Time) {
	if path.Ext(p.Name()) == ".py" {
		t.shown(at)
	}
}

func (t *Times) shown(at time.Time) {
	if now := time.Now(); at.After(now) {
		at = now
	}
	t.Latest = later(t.Latest, at)
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Changed says that what is at or under p is no longer what the mount has shown there.
func (t *Times) Changed(p workspace.Path) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Edits[p], t.touched[p] = Edit{Time: time.Now()}, true
}

// Moved says that a program has renamed a directory. That makes its files no newer than anything else that has happened in this mount.
func (t *Times) Moved(from, to workspace.Path) {
	t.mu.Lock()
	defer t.mu.Unlock()
	moved := map[workspace.Path]time.Time{to: t.began}
	for p := range t.touched {
		if from.Contains(p) {
			p, at := p.Rebase(from, to), t.Edits[p].Time
			moved[p] = later(moved[p], at)
		} else if p.Contains(from) {
			moved[to] = later(moved[to], t.Edits[p].Time)
		}
	}
	for p, at := range moved {
		t.Edits[p], t.touched[p] = Edit{Time: at}, true
	}
}

// Staged says that a mount begins with a file staged at p, which may be the very edit that the last one left.
func (t *Times) Staged(p workspace.Path) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.touched[p] = true; t.Edits[p].Hash == nil {
		t.Edits[p] = Edit{}
	}
}

// A File is what a mount leaves at a path.
type File struct {
	Hash    []byte // nil if that is not known
	ModTime time.Time
	Edited  bool // in the mount, so that its time is not the one that Of gave
}

// Close is told of each file of the tree that the mount has shown, and its last snapshot.
func (t *Times) Close(files map[workspace.Path]File, snapshot workspace.Timestamp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for p := range t.touched {
		t.Edits[p] = Edit{}
	}
	for p, f := range files {
		if t.shownAt(p, f.ModTime); f.Hash != nil && (f.Edited || t.touched[p]) {
			t.Edits[p] = Edit{Time: f.ModTime, Hash: f.Hash}
		} else if f.Edited {
			t.Edits[p] = Edit{}
		}
	}
	t.Snapshot = snapshot
}
