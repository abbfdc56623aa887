package workspace

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"
)

// A Timestamp is a point in the serial order of commits. A snapshot at t holds
// exactly the commits stamped t or lower.
//
// It counts microseconds of cluster time, which only the oracle advances.
// Cluster time stays near the wall clock, but no promise rests on that.
type Timestamp uint64

// Add moves t by d, and stops at zero.
func (t Timestamp) Add(d time.Duration) Timestamp {
	return Timestamp(max(int64(t)+d.Microseconds(), 0))
}

// Time is roughly when t was issued.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)) }

// A TxnID names one transaction: the timestamp at which it began, then eight bytes
// that are random, or that tie it to its owner. The birth lets a server tell a forgotten ID from an unknown one.
type TxnID [16]byte

// NewTxnID names a transaction that begins at birth.
func NewTxnID(birth Timestamp) TxnID {
	var id TxnID
	binary.BigEndian.PutUint64(id[:], uint64(birth))
	rand.Read(id[8:])
	return id
}

// ParseTxnID is the inverse of [TxnID.String].
func ParseTxnID(s string) (TxnID, error) {
	var id TxnID
	if b, err := hex.DecodeString(s); err == nil && len(b) == len(id) {
		return TxnID(b), nil
	}
	return id, Errorf(Invalid, "%.40q is not a transaction ID; use the 32 hex digits that begin returned", s)
}

// Birth is the timestamp at which the transaction began.
func (id TxnID) Birth() Timestamp { return Timestamp(binary.BigEndian.Uint64(id[:])) }

// Compare orders IDs from oldest to youngest.
func (id TxnID) Compare(other TxnID) int { return bytes.Compare(id[:], other[:]) }

func (id TxnID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id TxnID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TxnID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseTxnID(string(text))
	return err
}

// An Outcome is how a transaction ended. It never changes.
type Outcome struct {
	Committed bool      `json:"committed"`
	At        Timestamp `json:"at,omitempty"`     // if committed: its place in the serial order
	Reason    ErrorKind `json:"reason,omitempty"` // if not: Conflicted, Fenced or Expired
}

// A Dependency is a way in which a transaction relies on a path.
type Dependency string

// The dependencies, each with the changes that break it.
const (
	Read     Dependency = "read"      // read or stat-ed it: any change to it
	Absent   Dependency = "absent"    // found nothing there: its creation
	Listed   Dependency = "listed"    // a name added to or removed from it, or any change to it
	Walked   Dependency = "walked"    // the same, at any depth
	Wrote    Dependency = "wrote"     // made, wrote, removed or renamed it: any change to it
	MadeIn   Dependency = "made-in"   // made a new name in it: its removal or replacement
	TookTree Dependency = "took-tree" // removed or renamed this directory: any change under it
	Appended Dependency = "appended"  // its removal or replacement
	Swapped  Dependency = "swapped"   // a change that leaves the old text there other than exactly once
	Searched Dependency = "searched"  // a change to the result
	Reverted Dependency = "reverted"  // would undo a commit's change to it: any change since that commit
)

// An Effect is what a commit did to a path.
type Effect string

// The effects.
const (
	Created  Effect = "created"
	Modified Effect = "modified"
	Replaced Effect = "replaced" // by another kind of entry, or by another directory
	Deleted  Effect = "deleted"
	Moved    Effect = "moved"
)

// A Conflict is a committed change that broke one dependency of a transaction.
type Conflict struct {
	Path   Path       `json:"path"`   // what changed
	Effect Effect     `json:"effect"` // how
	By     TxnID      `json:"by"`
	At     Timestamp  `json:"at"`
	Why    Dependency `json:"why"` // what the transaction had done...
	Via    Path       `json:"via"` // ...and to which path: Path itself, or a directory above it
	// Search is the query, in words, if Why is Searched.
	Search string `json:"search,omitempty"`
	// Advice is set if doing the same work again is likely to meet the same conflict.
	Advice string `json:"advice,omitempty"`
}

// Compare orders conflicts by path, and then by the dependency that they broke.
func (c Conflict) Compare(d Conflict) int {
	return cmp.Or(cmp.Compare(c.Path, d.Path), cmp.Compare(c.Why, d.Why), cmp.Compare(c.Via, d.Via), cmp.Compare(c.Search, d.Search))
}

func (c Conflict) String() string {
	via := "it"
	if c.Via != c.Path {
		via = fmt.Sprint(c.Via)
	}
	did := string(c.Why) + " " + via
	switch c.Why {
	case Reverted:
		return fmt.Sprintf("%s: %s by %s after the commit that you would revert", c.Path, c.Effect, c.By)
	case Absent:
		did = "found it absent"
	case MadeIn:
		did = "made a new name in it"
	case TookTree:
		did = "removed or renamed " + via
	case Searched:
		did = fmt.Sprintf("searched %s for %s", c.Via, c.Search)
	case Appended:
		did = "appended to it"
	case Swapped:
		did = "swapped text in it, which is no longer there exactly once"
	}
	if c.Advice != "" {
		did += " (" + c.Advice + ")"
	}
	return fmt.Sprintf("%s: %s by %s after you %s", c.Path, c.Effect, c.By, did)
}
