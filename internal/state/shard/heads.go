package shard

import (
	"hash/maphash"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/workspace"
)

// A Head is the newest thing that a replica has at a key, kept in memory because nearly every
// reader wants just that. It serves any snapshot from its At on, for a reader who has first
// found no intent in the way: a landing changes the head before the view gives the intent up.
//
// At a directory's first key it is the listing, as it has been at least since At.
// A partial version is never a head, since patches land in any order. A head never changes.
type Head struct {
	mvcc.Version
	// Packed is the content, or the encoded listing. It is nil if there is none, or nobody has asked.
	Packed []byte

	owner *Shard
	used  bool // since eviction last came by; its stripe's lock guards this
}

// Whole reports whether the head has its content.
func (h *Head) Whole() bool { return h.Packed != nil || h.GetBody() == 0 }

func (h *Head) bytes(k keys.Key) int { return 400 + len(k) + len(h.Packed) }

// Heads holds those of all the replicas on a node, up to a size. What it has changes
// no answer, and no command's effect.
type Heads struct {
	seed    maphash.Seed
	room    int // in each stripe
	stripes [256]stripe
}

type stripe struct {
	mu    sync.Mutex
	byKey map[keys.Key]*Head
	bytes int
}

// NewHeads returns room for so many bytes.
func NewHeads(bytes int64) *Heads {
	c := &Heads{seed: maphash.MakeSeed()}
	c.room = int(bytes) / len(c.stripes)
	return c
}

func (c *Heads) lock(k keys.Key) *stripe {
	s := &c.stripes[maphash.String(c.seed, string(k))%uint64(len(c.stripes))]
	s.mu.Lock()
	return s
}

// set puts h at k, or with nil, nothing. To make room it passes over the heads in any order, and spares each that is in use once.
func (s *stripe) set(k keys.Key, h *Head, room int) {
	if old := s.byKey[k]; old != nil {
		s.bytes -= old.bytes(k)
		delete(s.byKey, k)
	}
	if h == nil || h.bytes(k) > room {
		return
	}
	for s.bytes += h.bytes(k); s.bytes > room; {
		for k, old := range s.byKey {
			if old.used {
				old.used = false
				continue
			}
			if delete(s.byKey, k); s.drop(old.bytes(k)) <= room {
				break
			}
		}
	}
	if s.byKey == nil {
		s.byKey = map[keys.Key]*Head{}
	}
	s.byKey[k] = h
}

func (s *stripe) drop(bytes int) (left int) {
	s.bytes -= bytes
	return s.bytes
}

// Head is the one at k, if that is in memory and serves the snapshot at ts.
func (s *Shard) Head(k keys.Key, ts workspace.Timestamp) *Head {
	// As in Read, the view comes last: an absence may have been found only because of collection.
	if h := s.head(k, ts); h != nil && ts >= s.View().Floor {
		return h
	}
	return nil
}

func (s *Shard) head(k keys.Key, ts workspace.Timestamp) *Head {
	stripe := s.heads.lock(k)
	defer stripe.mu.Unlock()
	h := stripe.byKey[k]
	if h == nil || h.owner != s || h.At > ts {
		return nil
	}
	h.used = true
	return h
}

// Remembering is called before the store is read. The function that it returns keeps
// what was found there as a head, unless a commit has landed meanwhile.
func (s *Shard) Remembering() func(keys.Key, mvcc.Version, []byte) {
	before := s.landings.Load()
	return func(k keys.Key, v mvcc.Version, packed []byte) {
		stripe := s.heads.lock(k)
		defer stripe.mu.Unlock()
		if s.landings.Load() == before && !v.GetPartial() {
			stripe.set(k, &Head{Version: v, Packed: packed, owner: s}, s.heads.room)
		}
	}
}

// A landing is a version that has just been stored.
type landing struct {
	key keys.Key
	// head is nil if the version may not be the newest.
	head    *Head
	renames bool
}

// advanceHeads comes after the landings are in the store, and before their intents have left the view.
func (s *Shard) advanceHeads(landings []landing) {
	s.landings.Add(1)
	for _, l := range landings {
		s.replaceHead(l.key, l.head)
		if l.renames {
			s.replaceHead(l.key[:strings.IndexByte(string(l.key), 0)], nil)
		}
	}
}

func (s *Shard) replaceHead(k keys.Key, h *Head) {
	stripe := s.heads.lock(k)
	defer stripe.mu.Unlock()
	if stripe.byKey[k] != nil {
		stripe.set(k, h, s.heads.room)
	}
}
