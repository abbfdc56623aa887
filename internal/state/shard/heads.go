package shard

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Head is the newest thing that a replica has at a key, kept in memory because nearly every
// reader wants just that. It serves any snapshot from its At on, for a reader who has first
// found no intent in the way: a landing changes the head before the view gives the intent up.
//
// At a directory's first key it is the listing, as it has been at least since At.
// A partial version is never a head, since patches land in any order.
type Head struct {
	At workspace.Timestamp
	// Inline says that Packed is all the content that there is.
	Inline bool

	used  bool // since eviction last came by; its stripe's lock guards this, and nothing else changes
	owner *Shard
	// all has the key, the response, the content and the record, in one piece for the sake
	// of the processor's cache and the garbage collector. The others say where each starts.
	all                      []byte
	response, packed, record int32
}

func (s *Shard) newHead(k keys.Key, at workspace.Timestamp, response, packed, record []byte) *Head {
	h := &Head{At: at, owner: s, all: slices.Concat([]byte(k), response, packed, record), response: int32(len(k))}
	h.packed = h.response + int32(len(response))
	h.record = h.packed + int32(len(packed))
	return h
}

// entryHead is nil for a version that cannot be one. Without packed, it has no content.
func (s *Shard) entryHead(k keys.Key, v mvcc.Version, packed []byte) *Head {
	if v.GetPartial() {
		return nil
	} else if v.GetChunked() {
		packed = nil
	}
	h := s.newHead(k, v.At, statepb.Encode(&api.ReadResponse{Entry: v.Entry()}), packed, statepb.Encode(v.Version))
	h.Inline = packed != nil || v.GetBody() == 0
	return h
}

// Response is an encoded api.ReadResponse that lacks its content, or api.ListResponse.
func (h *Head) Response() []byte { return h.all[h.response:h.packed] }

// Packed is the content, as it is stored.
func (h *Head) Packed() []byte { return h.all[h.packed:h.record] }

// Version is the entry's.
func (h *Head) Version() mvcc.Version {
	v := mvcc.Version{Version: new(statepb.Version), At: h.At}
	_ = v.UnmarshalVTUnsafe(h.all[h.record:]) // it was encoded here
	return v
}

func (h *Head) is(k keys.Key) bool { return h != nil && string(h.all[:h.response]) == string(k) }

func (h *Head) bytes() int { return 100 + cap(h.all) }

// Heads holds those of all the replicas on a node, up to a size. What it has changes
// no answer, and no command's effect.
type Heads struct {
	seed    maphash.Seed
	stripes [64]stripe
}

type stripe struct {
	mu     sync.Mutex
	byHash map[uint64]*Head
	room   int // that is left
}

// NewHeads returns room for so many bytes.
func NewHeads(bytes int64) *Heads {
	c := &Heads{seed: maphash.MakeSeed()}
	for i := range c.stripes {
		c.stripes[i].byHash, c.stripes[i].room = map[uint64]*Head{}, int(bytes)/len(c.stripes)
	}
	return c
}

func (c *Heads) lock(k keys.Key) (_ *stripe, hash uint64) {
	hash = maphash.String(c.seed, string(k))
	s := &c.stripes[hash%uint64(len(c.stripes))]
	s.mu.Lock()
	return s, hash
}

// set takes nil for nothing. To make room it passes over the heads in any order, and spares each that is in use once.
func (s *stripe) set(hash uint64, h *Head) {
	if old := s.byHash[hash]; old != nil {
		s.room += old.bytes()
	}
	if h == nil {
		delete(s.byHash, hash)
		return
	}
	for s.byHash[hash], s.room = h, s.room-h.bytes(); s.room < 0; {
		for hash, old := range s.byHash {
			if old.used {
				old.used = false
			} else if s.set(hash, nil); s.room >= 0 {
				break
			}
		}
	}
}

// Head is the one at k, if that is in memory and serves the snapshot at ts.
func (s *Shard) Head(k keys.Key, ts workspace.Timestamp) *Head {
	stripe, hash := s.heads.lock(k)
	defer stripe.mu.Unlock()
	// As in Read, the view comes last: an absence may have been found only because of collection.
	// One that has been closed has no floor to go by.
	if h, view := stripe.byHash[hash], s.View(); h.is(k) && h.owner == s && h.At <= ts && ts >= view.Floor && view.Span.Contains(k) {
		h.used = true
		return h
	}
	return nil
}

// A Memo keeps what a reader finds in the store as heads, unless a commit has landed since the memo was made.
type Memo struct {
	shard    *Shard
	landings uint64
}

// Memo must be called before the store is read.
func (s *Shard) Memo() Memo { return Memo{s, s.landings.Load()} }

// Entry is told the newest version of k, and perhaps its content.
func (m Memo) Entry(k keys.Key, v mvcc.Version, packed []byte) {
	m.keep(k, m.shard.entryHead(k, v, packed))
}

// Listing is told the names in span, which have not changed since a snapshot.
func (m Memo) Listing(span keys.Span, at workspace.Timestamp, items []*api.ListResponse_Item) {
	const largest = 256 << 10
	if response := statepb.Encode(&api.ListResponse{Kind: api.Kind_DIR, Items: items}); len(response) <= largest {
		m.keep(span.Start, m.shard.newHead(span.Start, at, response, nil, nil))
	}
}

func (m Memo) keep(k keys.Key, h *Head) {
	stripe, hash := m.shard.heads.lock(k)
	defer stripe.mu.Unlock()
	if m.shard.landings.Load() == m.landings {
		stripe.set(hash, h)
	}
}

// A landing is a write that has just been stored as a version.
type landing struct {
	mvcc.Version
	write *statepb.Write
	body  []byte
}

// advanceHeads comes after the landings are in the store, and before their intents have left the view.
// It makes no head where there was none, so that an import does not push out what agents read.
func (s *Shard) advanceHeads(landings []landing) {
	s.landings.Add(1)
	for _, l := range landings {
		k := keys.Key(l.write.Key)
		s.replaceHead(k, func() *Head {
			if l.Shared { // it may land below another
				return nil
			}
			return s.entryHead(k, l.Version, l.body)
		})
		if !l.write.Edit {
			s.replaceHead(k[:strings.IndexByte(string(k), 0)], func() *Head { return nil })
		}
	}
}

func (s *Shard) replaceHead(k keys.Key, next func() *Head) {
	stripe, hash := s.heads.lock(k)
	defer stripe.mu.Unlock()
	if stripe.byHash[hash].is(k) {
		stripe.set(hash, next())
	}
}
