// Package keys lays out the one ordered keyspace that shards cut up, and the
// place of everything in a node's store.
//
// The keyspace has four sections:
//
//	c <hash>                     a chunk
//	o <bucket> <transaction>     an outcome
//	s ...                        the system: members, the shard map, the oracle's ceiling
//	t /a/b/ NUL name             an entry of the tree
//
// NUL sorts first and is in no name, so a directory's listing is one range
// ("t/a/b/" NUL ...), and so is its whole subtree ("t/a/b/" ...).
package keys

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// A Key is a position in the keyspace.
type Key string

// A Span is the keys from Start up to, and without, End.
type Span struct{ Start, End Key }

// The sections. No shard reaches across two.
var (
	Chunks   = Span{"c", "d"}
	Outcomes = Span{"o", "p"}
	System   = Span{"s", "t"}
	Tree     = Span{"t", "u"}
)

// Hub holds no data. Whichever node leads the shard that has it is where notices and reservations meet.
var Hub = Span{Outcomes.Start, Outcomes.Start + "\x00"}

// Chunk is the key of the chunk with this hash.
func Chunk(hash []byte) Key { return "c" + Key(hash) }

// Outcome is the key of a transaction's outcome. A random byte spreads outcomes
// over shards, and within that bucket they lie oldest first.
func Outcome(txn workspace.TxnID) Key { return "o" + Key(txn[15:]) + Key(txn[:]) }

// OutcomesBefore spans the transactions of one bucket that were born before ts.
func OutcomesBefore(bucket byte, ts workspace.Timestamp) Span {
	start := []byte{Outcomes.Start[0], bucket}
	return Span{Key(start), Key(binary.BigEndian.AppendUint64(start, uint64(ts)))}
}

// Entry is the key of p, which must not be the root: the root has no entry.
func Entry(p workspace.Path) Key {
	cut := strings.LastIndexByte(string(p), '/') + 1
	return "t/" + Key(p[:cut]) + "\x00" + Key(p[cut:])
}

// Path is the inverse of Entry.
func (k Key) Path() workspace.Path {
	dir, name, _ := strings.Cut(strings.TrimPrefix(string(k), "t/"), "\x00")
	return workspace.Path(dir + name)
}

// Children spans the entries in dir.
func Children(dir workspace.Path) Span {
	start := Subtree(dir).Start
	return Span{start, start + "\x01"}
}

// IsChildren reports whether Children could have made s.
func (s Span) IsChildren() bool {
	return strings.HasSuffix(string(s.Start), "/") && s.End == s.Start+"\x01"
}

// Subtree spans the entries under dir at any depth, but not dir's own.
func Subtree(dir workspace.Path) Span {
	stem := Key("t")
	if dir != workspace.Root {
		stem += "/" + Key(dir)
	}
	return Span{stem + "/", stem + "0"} // '0' follows '/'
}

// Only spans k and no other key in use.
func (k Key) Only() Span { return Span{k, k + "\x01"} }

// Contains reports whether k is in s.
func (s Span) Contains(k Key) bool { return s.Start <= k && k < s.End }

// Covers reports whether all of t is in s.
func (s Span) Covers(t Span) bool { return s.Start <= t.Start && t.End <= s.End }

// Clip is the part of s that is in t.
func (s Span) Clip(t Span) Span { return Span{max(s.Start, t.Start), min(s.End, t.End)} }

// Empty reports whether s holds no key.
func (s Span) Empty() bool { return s.Start >= s.End }

// String is for people.
func (k Key) String() string {
	switch {
	case Chunks.Contains(k):
		return fmt.Sprintf("chunks %x", string(k + "\x00")[1:max(len(k), 2)])
	case Outcomes.Contains(k):
		return fmt.Sprintf("outcomes %x", string(k + "\x00")[1:max(len(k), 2)])
	case Tree.Contains(k):
		return "tree /" + strings.ToValidUTF8(string(max(k, "t/").Path()), "?")
	case System.Contains(k):
		return "system"
	}
	return fmt.Sprintf("%q", string(k))
}

// IsEntry reports whether Entry could have made k.
func (k Key) IsEntry() bool {
	p, err := workspace.ParsePath(string(k.Path()))
	return err == nil && p != workspace.Root && Entry(p) == k
}

// IsBoundary reports whether a shard may start at k. It must not fall among the stored parts of one key.
func (k Key) IsBoundary() bool {
	switch {
	case Tree.Contains(k):
		return strings.Count(string(k), "\x00") <= 1
	case Chunks.Contains(k):
		return len(k) <= 1+len(workspace.Hash{})
	}
	return Outcomes.Contains(k) && len(k) <= 2
}

// Middle is where to cut so that about half of sorted lies on each side, or empty
// if nowhere will do. In the tree it is the shallowest directory near the middle,
// because an agent's work tends to stay within one.
func Middle(sorted []Key) Key {
	if len(sorted) < 2 {
		return ""
	}
	low, high := sorted[(len(sorted)-1)*35/100], sorted[len(sorted)*65/100]
	if Tree.Contains(high) {
		dir, _, _ := strings.Cut(string(high), "\x00")
		for end := range len(dir) {
			if cut := Key(dir[:end+1]); dir[end] == '/' && cut > low {
				return cut
			}
		}
	}
	for _, k := range sorted[len(sorted)/2:] {
		if Chunks.Contains(k) {
			k = k[:min(len(k), 5)]
		} else if Outcomes.Contains(k) {
			k = k[:min(len(k), 2)]
		}
		if k > sorted[0] && k.IsBoundary() {
			return k
		}
	}
	return ""
}
