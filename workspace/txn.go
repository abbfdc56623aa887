package workspace

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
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
