package mcp

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Without begin, each call is a transaction of its own, and the cluster cannot check a write against a read that
// an earlier call made. So the server remembers which content of each file its client knows, and checks that itself.
// The same goes for a write in a transaction, of a file that the client last read before it began.
//
// The client may remember more than the server does, as after a restart. So a file that it has not been shown is not replaced.

// A task is the first ID of a transaction, which its retries share. It is zero outside any.
type task = workspace.TxnID

// A version is some content of a file. The zero value is none that the client knows.
type version struct {
	seen bool
	hash string // empty if there was no file
	// task is the one whose transaction read or wrote this, if any did. The cluster checks only what the open one has seen.
	task task
}

func (v version) is(hash string) bool { return v.seen && v.hash == hash }

// known is what the client has last seen of a path: all of it, and any part of it.
type known struct {
	whole, part version
	lines       int // how many it has been shown of part, from the first on
	// watched is what it has read, until it is told of a change. To see a part of a later version is not to be told.
	watched version
}

// A sighting is the content that a path had when the client read it or wrote it.
type sighting struct {
	path  workspace.Path
	hash  string
	whole bool // the client knows all of it
	page  page // or else these lines
	how   sightingKind
	moved known // all that there is to know, if it was moved
}

type sightingKind int

const (
	wasWritten sightingKind = iota
	wasRead
	wasEdited // which counts as reading it
	wasStated
	wasDeduced // from a version that it had read, and a diff or a change of its own
	wasMade    // a directory, by the client
	wasPeeked  // outside any transaction, and not to be relied on
	wasMoved
)

// A page is some whole lines of a file, exactly as they are.
type page struct {
	skipped, lines int
	last           bool
}

func hashOf(info fs.FileInfo) string {
	switch {
	case info == nil:
		return ""
	case info.IsDir():
		return "directory"
	case info.Mode()&fs.ModeSymlink != 0:
		return "link " + string(info.Sys().(*api.Entry).Hash)
	}
	return string(info.Sys().(*api.Entry).Hash)
}

// sight looks at p as a read would, through a link.
func sight(tx *client.Txn, p workspace.Path, whole bool, how sightingKind) ([]sighting, error) {
	target, err := tx.Resolve(p.String())
	if err != nil {
		return nil, err
	}
	info, err := tx.Lstat(target.String())
	if errors.Is(err, fs.ErrNotExist) {
		return []sighting{{path: target, whole: true, how: how}}, nil
	} else if err != nil {
		return nil, err
	}
	return []sighting{{path: target, hash: hashOf(info), whole: whole, how: how}}, nil
}

// throughLinks adds to a sighting of what a name leads to, or of the lack of that, those of the symbolic links on the way.
func throughLinks(tx *client.Txn, name workspace.Path, end sighting) (sightings []sighting, _ error) {
	if name == end.path && end.hash != "" {
		return []sighting{end}, nil
	}
	for p := name; !slices.ContainsFunc(sightings, func(link sighting) bool { return link.path == p }); {
		info, err := tx.Lstat(p.String())
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if err != nil || info.Mode()&fs.ModeSymlink == 0 {
			end.path = p
			return append(sightings, end), nil
		}
		sightings = append(sightings, sighting{path: p, hash: hashOf(info), whole: true, how: wasRead})
		target, err := tx.ReadLink(p.String())
		if err != nil {
			return nil, err
		} else if p, err = workspace.ParsePath(path.Join(string(p.Parent()), target)); err != nil || path.IsAbs(target) {
			break // it leads out of the tree
		}
	}
	return sightings, nil
}

// remember takes in a sighting that was made during a task.
func (s *session) remember(seen sighting, during task) {
	k := s.known[seen.path]
	switch {
	case seen.how == wasMoved:
		s.known[seen.path] = seen.moved
		return
	case seen.how == wasDeduced:
		if k.watched.seen {
			k.watched = version{true, seen.hash, during}
			s.known[seen.path] = k
		}
		return
	case seen.how == wasMade:
		if k.watched.is("") {
			k.watched = version{}
			s.known[seen.path] = k
		}
		return
	case seen.how == wasStated && k.part.seen: // it says too little to stand for a read of a later version
		k.watched = cmp.Or(k.watched, version{true, seen.hash, during})
		s.known[seen.path] = k
		return
	case seen.how == wasPeeked && during != task{} && k.part.task == during: // what the transaction has read stands
		return
	case seen.how == wasPeeked:
		during = task{}
	}
	if !k.part.is(seen.hash) {
		k.lines = 0
	}
	if seen.page.skipped <= k.lines {
		k.lines, seen.whole = max(k.lines, seen.page.skipped+seen.page.lines), seen.whole || seen.page.last
	}
	if k.part = (version{true, seen.hash, during}); seen.whole || k.whole.is(seen.hash) {
		k.whole = k.part
	}
	own, checked := seen.how == wasWritten || seen.how == wasEdited, during != task{} && k.watched.task == during
	if k.watched.seen && (own || checked || k.watched.is(seen.hash) || k.whole.is(seen.hash)) || !k.watched.seen && seen.how != wasWritten && seen.how != wasPeeked {
		k.watched = k.part
	}
	s.known[seen.path] = k
}

// A transaction outlives its server, and others may work in it. So its journal has to tell the reads
// that a tool has made from those that the client was then shown whole. Each kind is credited to a command of its own.
const (
	byTool   = "mews mcp"
	byClient = "mews mcp, shown whole"
)

// wasShown reports whether the open transaction has the file at p from anything but a tool that did not show it.
func (s *session) wasShown(p workspace.Path) bool {
	if s.txn == nil {
		return false
	}
	commands, read := s.txn.ReadersAt(p)
	return read && (len(commands) == 0 || slices.ContainsFunc(commands, func(c string) bool { return c != byTool && c != client.Unshown }))
}

// isChecked reports whether the open transaction has seen v, so that it cannot commit until it has been given any change since.
func (s *session) isChecked(v version) bool { return s.txn != nil && v.task == s.txn.task }

// checks is isChecked, for a version that may have come to p by a move that has since been set aside.
func (s *session) checks(p workspace.Path, v version) bool {
	if !s.isChecked(v) {
		return false
	}
	_, read := s.txn.ReadersAt(p)
	return read && !s.restaged(p, v)
}

// restaged reports whether the open transaction has staged something at p that the client cannot work out from v.
// The cluster checks only what others commit, and not what they stage in the same transaction.
func (s *session) restaged(p workspace.Path, v version) bool {
	changes := slices.DeleteFunc(s.txn.Changes(), func(c client.Change) bool { return c.SetAside })
	if !covered(changes)(p) && !slices.ContainsFunc(changes, func(c client.Change) bool { return c.Path == p }) {
		return false
	}
	now, err := s.stagedHash(p)
	return err != nil || !v.is(now) && !s.ownPatches[[2]string{v.hash, now}]
}

// stagedHash is that of what the open transaction has at p. To ask relies on nothing.
func (s *session) stagedHash(p workspace.Path) (string, error) {
	info, err := s.txn.Proxy().Unrelied().Lstat(p.String())
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return hashOf(info), nil
}

// notingPatch stages an append or a swap, and notes what that makes of the content that the client knows.
func (s *session) notingPatch(p workspace.Path, stage func() error) error {
	if err := s.refuseLocal(p); err != nil {
		return err
	}
	current := slices.DeleteFunc([]version{s.known[p].whole, s.known[p].part}, func(v version) bool { return !s.isChecked(v) || s.restaged(p, v) })
	if err := stage(); err != nil {
		return err
	}
	for _, v := range current {
		if now, err := s.stagedHash(p); err == nil { // or else the client is asked to read it again
			s.ownPatches[[2]string{v.hash, now}] = true
		}
	}
	return nil
}

// stale is the refusal of a change to a file that may not be as the client knows it, or nil.
// To replace a file the client must know all of it. An edit names its own place, so a part will do, or none.
func (s *session) stale(p workspace.Path, info fs.FileInfo, replaces bool) *reply {
	const advice = "If it is too long to read, use edit_file."
	k := s.known[p]
	switch now := hashOf(info); {
	case k.whole.is(now) || s.checks(p, k.whole) || info != nil && info.IsDir():
		return nil
	case !replaces && (!k.part.seen || k.part.is(now) || s.checks(p, k.part)):
		return nil
	case k.whole.seen || k.part.seen && !k.part.is(now) && (!s.isChecked(k.part) || s.restaged(p, k.part)):
		return failure("CONFLICT: nothing was changed, because %s has changed since you last saw it. "+
			"Read it again, all of it, and make your change on top of what it holds now. %s", s.root.show(string(p)), advice)
	case info == nil || s.wasShown(p): // by another process, or an earlier server
		return nil
	}
	return failure("Nothing was changed, because %s exists, and this server has not shown you all that it holds now. "+
		"Read it first, so that you overwrite nobody's work. %s", s.root.show(string(p)), advice)
}

// moved is what the client knows once it has moved from to to: the same content, under other names.
func (s *session) moved(from, to workspace.Path) (sightings []sighting) {
	for p := range s.known {
		if to.Contains(p) { // nothing was there
			sightings = append(sightings, sighting{path: p, how: wasMoved})
		}
	}
	for p, k := range s.known {
		if from.Contains(p) {
			sightings = append(sightings, sighting{path: p, how: wasMoved, moved: s.gone(k.watched.seen)}, sighting{path: p.Rebase(from, to), how: wasMoved, moved: k})
		}
	}
	return sightings
}

// gone is what the client knows of a path from which it has moved a file.
func (s *session) gone(watched bool) known {
	k := known{whole: version{seen: true}, part: version{seen: true}}
	if watched && s.txn != nil { // an abort brings it back
		k.watched = version{seen: true, task: s.txn.task}
	}
	return k
}

// moveUnheard is moved, for the replies to the calls that were sent together with the move, and ahead of it.
func (s *session) moveUnheard(from, to workspace.Path) {
	for i := range s.unheard {
		s.unheard[i] = slices.DeleteFunc(s.unheard[i], func(seen sighting) bool { return to.Contains(seen.path) })
		for j, seen := range s.unheard[i] {
			if from.Contains(seen.path) {
				s.known[seen.path] = s.gone(s.known[seen.path].watched.seen || seen.how != wasWritten && seen.how != wasPeeked)
				s.unheard[i][j].path = seen.path.Rebase(from, to)
			}
		}
	}
}

// dropped is for a path on which the transaction no longer relies, so that the cluster would not check a write of it.
func (s *session) dropped(p workspace.Path) {
	k := s.known[p]
	k.whole.task, k.part.task, k.watched = task{}, task{}, version{}
	s.known[p] = k
}

// patched is what the client knows once its append or swap has landed: the result, if it knew what that
// was applied to. This looks at the past, since to read the file in the same transaction would rely on it.
func (s *session) patched(ctx context.Context, id workspace.TxnID, c client.Change) []sighting {
	k := s.known[c.Path]
	if c.Op != client.Patch || !k.part.seen && !k.watched.seen {
		return nil
	}
	at, err := s.client.Landed(ctx, id)
	if err != nil {
		return nil // so it will be asked to read the file again
	}
	before, err := sight(s.client.At(ctx, at-1), c.Path, false, wasWritten)
	if err != nil || !k.part.is(before[0].hash) && !k.watched.is(before[0].hash) {
		return nil
	}
	how := wasWritten
	if !k.part.is(before[0].hash) {
		how = wasDeduced
	}
	after, _ := sight(s.client.At(ctx, at), c.Path, k.whole.is(k.part.hash), how)
	return after
}
