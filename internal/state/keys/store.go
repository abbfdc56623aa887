package keys

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/workspace"
)

// A node keeps everything in one Pebble store, under these prefixes:
//
//	b <key> NUL <number>      bodies: a piece of a chunk, the content that an attempt wrote, or a commit's long message
//	g <shard> ...             a replica's Raft state and log
//	l <shard> ...             a shard's own state: floor, intents, changes in timestamp order
//	m <key> NUL <attempt>     manifests: the content of a version that names chunks
//	n ...                     the node's own state
//	r <key> [NUL ^timestamp]  records: versions (newest first), outcomes, touches, the system
//
// Records and bodies are stored by key and not by shard, so a split moves neither.
const (
	bodies    = 'b'
	groups    = 'g'
	locals    = 'l'
	manifests = 'm'
	node      = 'n'
	records   = 'r'
)

// A ShardID names a shard, and its Raft group, for ever.
type ShardID uint64

// An Extent is a range of the store.
type Extent struct{ Start, End []byte }

// Record is where the record of k is stored.
func Record(k Key) []byte { return append(append(make([]byte, 0, len(k)+10), records), k...) }

// Version is where the version of k written at ts is stored.
func Version(k Key, ts workspace.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(append(Record(k), 0), ^uint64(ts))
}

// ParseVersion is the inverse of Version. The key that it returns is part of stored.
func ParseVersion(stored []byte) (key []byte, ts workspace.Timestamp) {
	n := len(stored) - 8
	return stored[1 : n-1], workspace.Timestamp(^binary.BigEndian.Uint64(stored[n:]))
}

func body(k Key) []byte { return append(append(make([]byte, 0, len(k)+10), bodies), k...) }

// ChunkPiece is where one piece of the bytes of the chunk at k is stored.
func ChunkPiece(k Key, piece int) []byte { return append(body(k), 0, byte(piece)) }

// Bodies holds those of a span.
func Bodies(s Span) Extent { return Extent{body(s.Start), body(s.End)} }

// Body is where the content that an attempt wrote to k is stored. It is named
// by attempt and not by timestamp so that it can be written once, at prepare.
func Body(k Key, attempt uint64) []byte {
	return binary.BigEndian.AppendUint64(append(body(k), 0), attempt)
}

// Message is where the long message of a commit is stored, given the key of its outcome and its timestamp.
func Message(outcome Key, at uint64) []byte { return Body(outcome, at) }

// ParseMessage is the inverse of Message.
func ParseMessage(stored []byte) (outcome Key, at uint64) {
	n := len(stored) - 8
	return Key(stored[1 : n-1]), binary.BigEndian.Uint64(stored[n:])
}

// Manifest is Body for content that names chunks. These are kept apart, so that
// finding the chunks in use costs as much as the large files, and not the whole tree.
func Manifest(k Key, attempt uint64) []byte {
	stored := Body(k, attempt)
	stored[0] = manifests
	return stored
}

// ManifestPosition is where a span must start for its [Manifests] to start with a stored one.
// It lies between the manifest's own entry and the next, and so in the same shard.
func ManifestPosition(stored []byte) Key { return Key(stored[1:]) }

// Manifests holds those of a span.
func Manifests(s Span) Extent {
	return Extent{append([]byte{manifests}, s.Start...), append([]byte{manifests}, s.End...)}
}

// Records holds those of a span.
func Records(s Span) Extent { return Extent{Record(s.Start), Record(s.End)} }

// A Field is one kind of thing that a shard, or its replica, stores.
type Field byte

// What a shard stores for itself.
const (
	Changes  Field = 'c' // then timestamp, then part
	Floor    Field = 'f'
	Prepared Field = 'p' // then part
)

// What a replica stores, in the order of the store.
const (
	Descriptor Field = 'd'
	HardState  Field = 'h'
	Log        Field = 'l' // then index
	Progress   Field = 'p'
	Tombstone  Field = 't'
	Vouching   Field = 'v'
)

// Local is where a shard stores a field.
func Local(id ShardID, f Field, numbers ...uint64) []byte { return field(locals, id, f, numbers) }

// Group is where a replica stores a field.
func Group(id ShardID, f Field, numbers ...uint64) []byte { return field(groups, id, f, numbers) }

func field(prefix byte, id ShardID, f Field, numbers []uint64) []byte {
	k := append(make([]byte, 0, 10+8*len(numbers)), prefix)
	k = append(binary.BigEndian.AppendUint64(k, uint64(id)), byte(f))
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

// Number is the i-th number of a stored key made by Local or Group.
func Number(stored []byte, i int) uint64 { return binary.BigEndian.Uint64(stored[10+8*i:]) }

// ShardOf is the shard of a stored key made by Local or Group.
func ShardOf(stored []byte) ShardID { return ShardID(binary.BigEndian.Uint64(stored[1:])) }

// Groups holds the state of all replicas.
var Groups = Extent{[]byte{groups}, []byte{groups + 1}}

// Node is where the node stores the thing of this name.
func Node(name string) []byte { return append([]byte{node}, name...) }

// Extents lists, in order, the parts of the store that hold a shard's replicated state.
func Extents(id ShardID, s Span) []Extent {
	return []Extent{
		Bodies(s),
		{Local(id, 0), Local(id, 0xff)},
		Manifests(s),
		Records(s),
	}
}

// Comparer orders the store bytewise. It also tells Pebble that the versions of
// one entry share a prefix, so that bloom filters work for them.
var Comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "mews.v1"
	c.Split = func(k []byte) int {
		if len(k) < 2 || k[0] != records || k[1] != Tree.Start[0] {
			return len(k)
		}
		name := bytes.IndexByte(k, 0) + 1
		if end := bytes.IndexByte(k[name:], 0); end >= 0 {
			return name + end + 1
		}
		return len(k)
	}
	c.ImmediateSuccessor = func(dst, prefix []byte) []byte {
		if next := append(dst, prefix...); c.Split(append(next, 0)[len(dst):]) > len(prefix) {
			return append(next, 0)
		}
		return append(append(dst, prefix[:len(prefix)-1]...), 1)
	}
	return &c
}()
