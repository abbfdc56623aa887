package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// prepare lays an intent for every write, or for none. From here until they
// are resolved nobody else can change those keys, so they need no validation. The
// exception is patches, which share a key if they cannot affect each other.
//
// It may arrive after its attempt has been aborted. That is harmless: only the
// outcome record can make an intent count.
func (s *step) prepare(p *statepb.Prepare) (*statepb.Result, error) {
	if err := s.admitPrepare(p); err != nil {
		return nil, err
	}
	if len(s.next.Blocking(p)) > 0 {
		return &statepb.Result{Blocked: true}, nil
	}
	p.Writes = slices.DeleteFunc(p.Writes, func(w *statepb.Write) bool {
		return s.next.Holds(Intent{Key: keys.Key(w.Key), Attempt: p.Attempt}) // a repeat
	})
	if len(p.Writes) == 0 {
		return &statepb.Result{}, nil
	}
	if landed, err := s.hasLanded(p); err != nil || landed {
		return &statepb.Result{}, err
	}
	bodies := make([][]byte, len(p.Writes))
	if conflicts, err := s.follow(p, bodies); err != nil || len(conflicts) > 0 {
		return &statepb.Result{Conflicts: api.FromConflicts(conflicts)}, err
	}

	for _, w := range p.Writes {
		if k := keys.Key(w.Key); len(w.Body) > 0 {
			w.Version.Body = p.Attempt.Id
			_ = s.batch.Set(w.Version.BodyKey(k), w.Body, nil)
		}
		w.Body, w.Since = nil, 0
	}
	// Decode what is stored, because p would keep the whole log entry in memory.
	stored, kept := statepb.Encode(p), part{s.index, new(statepb.Prepare), bodies}
	_ = s.batch.Set(keys.Local(s.id, keys.Prepared, s.index), stored, nil)
	if err := kept.UnmarshalVTUnsafe(stored); err != nil {
		return nil, err
	}
	kept.Attempt.Txn = slices.Clone(kept.Attempt.Txn) // those who wait for the attempt remember it, and must not keep stored alive
	s.next.intents, s.dirty = s.next.intents.edit(), true
	s.next.intents.add(kept)
	return &statepb.Result{}, nil
}

func (s *step) admitPrepare(p *statepb.Prepare) error {
	if p.Attempt.GetId() == 0 {
		return malformed("attempt")
	}
	oldest := mvcc.Latest
	if p.Touched != 0 {
		oldest = workspace.Timestamp(p.Touched)
	}
	for _, w := range p.Writes {
		k := keys.Key(w.Key)
		if w.Version == nil || !s.span.Contains(k) || !k.IsEntry() || w.Version.Partial != (w.Version.Patches != nil) {
			return malformed("write")
		}
		oldest = min(oldest, workspace.Timestamp(w.Since))
	}
	return s.next.Admits(s.span, oldest)
}

// hasLanded reports a repeat of p that has come after its commit. Most writes then conflict
// with their own versions, but those that share a key would land again, and undo a fold.
func (s *step) hasLanded(p *statepb.Prepare) (bool, error) {
	i := slices.IndexFunc(p.Writes, func(w *statepb.Write) bool { return w.Version.Partial || w.Version.Shared })
	if i < 0 {
		return false, nil
	}
	r, err := mvcc.Open(s.db, s.id)
	if err != nil {
		return false, err
	}
	defer r.Close()
	return r.Landed(keys.Key(p.Writes[i].Key), p.Attempt)
}

// follow fits each write on to its key's latest version, and finds those whose keys have changed under them.
// It keeps the body for each whose head has content, since someone is reading that file here.
func (s *step) follow(p *statepb.Prepare, bodies [][]byte) (conflicts []workspace.Conflict, err error) {
	r, err := mvcc.Open(s.db, s.id)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	memo := s.Memo()
	for i, w := range p.Writes {
		k := keys.Key(w.Key)
		var latest mvcc.Version
		if head := s.Head(k, mvcc.Latest); head != nil {
			if latest = head.Version(); head.Inline {
				bodies[i] = w.Body
			}
		} else if latest, err = r.Get(k, mvcc.Latest); err != nil {
			return nil, err
		} else if latest.Exists() { // what is written again is likely to be once more
			memo.Entry(k, latest, nil)
		}
		inherit(w, latest)
		if err := s.admitGrowth(w, p.Attempt); err != nil {
			return nil, err
		}
		if uint64(latest.At) <= w.Since {
			continue
		}
		if guard := guardOf(w); guard != nil {
			if conflict, broken, err := r.Breaks(guard, k, mvcc.Latest); err != nil {
				return nil, err
			} else if broken {
				conflicts = append(conflicts, conflict)
			}
		}
	}
	return conflicts, nil
}

// Overwritten finds, without the log, a conflict that p would meet among its writes that need their keys to themselves.
func (s *Shard) Overwritten(span keys.Span, p *statepb.Prepare) ([]workspace.Conflict, error) {
	oldest := mvcc.Latest
	for _, w := range p.GetWrites() {
		oldest = min(oldest, workspace.Timestamp(w.GetSince()))
	}
	r, err := s.Read(span, oldest)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	for _, w := range p.GetWrites() {
		k := keys.Key(w.GetKey())
		if v := w.GetVersion(); v == nil || v.Shared || v.Partial || !span.Contains(k) {
			continue
		}
		if conflict, broken, err := r.Breaks(guardOf(w), k, mvcc.Latest); err != nil || broken {
			return []workspace.Conflict{conflict}, err
		}
	}
	return nil, nil
}

// guardOf is nil for swaps, which are judged by the file's content when the commit is validated.
func guardOf(w *statepb.Write) *statepb.Guard {
	why := workspace.Wrote
	switch v := w.Version; {
	case v.Shared:
		why = workspace.MadeIn
	case v.Patches.Appends():
		why = workspace.Appended
	case v.Partial:
		return nil
	}
	return &statepb.Guard{Path: []byte(keys.Key(w.Key).Path()), Why: string(why), Since: w.Since}
}

func inherit(w *statepb.Write, latest mvcc.Version) {
	v := w.Version
	switch w.Supersedes = nil; {
	case v.Kind == api.Kind_NONE || v.Partial || v.Shared || latest.GetPartial() || latest.GetChunked():
	case latest.Exists():
		w.Supersedes = &statepb.Superseded{Known: true, At: uint64(latest.At), Body: latest.Body, Size: uint32(latest.Size)}
	default: // a tombstone goes when its own change is collected
		w.Supersedes = &statepb.Superseded{Known: true}
	}
	if v.Kind == api.Kind_FILE && !v.Moved && latest.GetKind() == api.Kind_FILE {
		v.FileSince = cmp.Or(latest.FileSince, uint64(latest.At))
		v.Executable = v.Executable || v.Partial && latest.Executable
	}
	if v.Partial {
		v.Size = sizeAfter(latest, v.Patches)
	}
}

// sizeAfter is the size of the file that patches make of a version.
func sizeAfter(v mvcc.Version, patches *api.Patches) uint64 {
	size := 0
	if v.GetKind() == api.Kind_FILE {
		size = int(v.Size)
	}
	return uint64(max(size+patches.Growth(), 0))
}

// admitGrowth refuses patches that would take their file over the limit, were all the others that share its key to land too.
// Those of the transaction's other attempts do not count, since only one attempt can commit.
func (s *step) admitGrowth(w *statepb.Write, by *statepb.Attempt) error {
	if !w.Version.Partial {
		return nil
	}
	k, size := keys.Key(w.Key), w.Version.Size
	s.next.intents.each(k.Only(), func(i Intent) {
		if !bytes.Equal(i.Attempt.Txn, by.Txn) {
			size += uint64(max(i.write.Version.Patches.Growth(), 0))
		}
	})
	if size > workspace.MaxFileBytes {
		return workspace.Errorf(workspace.TooLarge, "the file would be over the limit of %d bytes, counting any other appends that are under way", workspace.MaxFileBytes).At(k.Path())
	}
	return nil
}

// fold makes a partial version whole. One at or below the floor is left, because
// collection has passed it, and would never come back for what it rests on.
func (s *step) fold(f *statepb.Fold) (*statepb.Result, error) {
	k, at := keys.Key(f.Key), workspace.Timestamp(f.At)
	if !s.span.Contains(k) || !k.IsEntry() || f.Body == 0 || at == 0 {
		return nil, malformed("fold")
	}
	if err := s.next.Admits(s.span, min(at-1, workspace.Timestamp(f.Touched))); err != nil {
		return nil, err
	}
	v := new(statepb.Version)
	if _, err := statepb.Load(s.db, keys.Version(k, at), v); err != nil || !v.Partial {
		return &statepb.Result{}, err
	}
	hash := f.Content.Hash()
	v.Partial, v.Size, v.Hash = false, f.Content.Len(), hash[:]
	v.Body, v.Chunked = f.Body, len(f.Content.GetChunks()) > 0
	_ = s.batch.Set(v.BodyKey(k), f.Content.Pack(), nil)
	statepb.Store(s.batch, keys.Version(k, at), v)
	s.Written.Add(weight(k, v))
	return &statepb.Result{}, nil
}

// resolve carries out an attempt's fate on all its intents in this shard.
func (s *step) resolve(r *statepb.Resolve) (*statepb.Result, error) {
	s.next.intents = s.next.intents.edit()
	in := &s.next.intents
	var err error
	in.parts = slices.DeleteFunc(in.parts, func(p part) bool {
		if p.Attempt.Id != r.Attempt {
			return false
		}
		for _, w := range p.Writes {
			in.byKey.Delete(Intent{Key: keys.Key(w.Key), Attempt: p.Attempt})
		}
		if r.At != 0 {
			err = cmp.Or(err, s.land(p, workspace.Timestamp(r.At)))
		} else {
			s.drop(p)
		}
		_ = s.batch.Delete(keys.Local(s.id, keys.Prepared, p.index), nil)
		s.dirty = true
		return true
	})
	return &statepb.Result{}, err
}

func (s *step) land(p part, at workspace.Timestamp) error {
	changes := &statepb.Changes{Keys: make([][]byte, len(p.Writes)), Superseded: make([]*statepb.Superseded, len(p.Writes))}
	for i, w := range p.Writes {
		changes.Keys[i], changes.Superseded[i] = w.Key, w.Supersedes
		l := landing{Version: mvcc.Version{Version: w.Version.By(p.Attempt.Txn), At: at}, write: w}
		if p.bodies != nil && len(p.bodies[i]) > 0 {
			l.body = p.bodies[i]
		}
		if l.Partial {
			if err := s.countGrowth(keys.Key(w.Key), l.Version); err != nil {
				return err
			}
		}
		statepb.Store(s.batch, keys.Version(keys.Key(w.Key), at), l.Version.Version)
		s.Written.Add(weight(keys.Key(w.Key), w.Version))
		s.landed = append(s.landed, l)
	}
	s.next.Landed = max(s.next.Landed, at)
	statepb.Store(s.batch, keys.Local(s.id, keys.Changes, uint64(at), p.index), changes)
	return nil
}

// mostRestored is by how many bytes the patches that a command stores again may exceed those that it lands. Nobody pays for them.
const mostRestored = 256 << 10

// countGrowth keeps the size in a key's latest version true, as the partial version v is about to be stored.
// Others may have landed since v was prepared, both below it and above it. A size that would cost too much
// to correct is left short: it only serves to refuse appends past a file's limit, and no reader is given it.
func (s *step) countGrowth(k keys.Key, v mvcc.Version) error {
	r, err := mvcc.Open(s.db, s.id)
	if err != nil {
		return err
	}
	defer r.Close()
	s.restored -= v.Patches.SizeVT()
	latest, err := r.Get(k, mvcc.Latest)
	switch {
	case err != nil:
		return err
	case latest.At < v.At:
		v.Size = sizeAfter(latest, v.Patches)
	case latest.At > v.At && latest.Partial && s.restored+latest.Patches.SizeVT() <= mostRestored:
		s.restored += latest.Patches.SizeVT()
		latest.Size = sizeAfter(latest, v.Patches)
		statepb.Store(s.batch, keys.Version(k, latest.At), latest.Version)
	}
	return nil
}

func (s *step) drop(p part) {
	for _, w := range p.Writes {
		if w.Version.Body != 0 {
			_ = s.batch.Delete(w.Version.BodyKey(keys.Key(w.Key)), nil)
		}
	}
}
