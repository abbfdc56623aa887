// Package notice saves agents from thinking in vain. It tells a transaction that it
// is doomed as soon as it is, and holds younger writers off one that keeps losing.
//
//	coordinator ── landed ──► relay ──► hub ──► relay ── "check now" ──► client
//	coordinator ── may I? ────────────► hub ◄── relay ◄── what I rely on ── client
//
// Each node has a relay, and the hub is beside the leader of [keys.Hub]. All that
// they know is a hint, kept in memory. Losing it costs time and never an answer,
// because a client that is told something calls Check, and every commit validates.
//
// Paths travel between nodes as topics: keyed hashes, each standing for one way in which
// one path can change. A commit touches some topics, and a transaction minds some.
//
// Reservations have three parts. reserve.go, with searches.go, records who holds what, policy.go decides who
// should wait for whom, and limits.go, with allowance.go, bounds what one identity can do under any policy.
package notice

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/blake3"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

type topic = uint64

// An aspect is a way in which a path can change.
type aspect byte

const (
	entry      aspect = iota // anything about it
	name                     // it comes, goes or is replaced
	children                 // a name in it does
	namesBelow               // a name at any depth does
	allBelow                 // anything at any depth changes
	result                   // a search of it finds something else
)

// A Key is the secret from which a cluster's nodes make topics. Without it, a client cannot
// find a path that it may read whose topic is that of one that it may not. An open cluster's is zero.
type Key [16]byte

// topic puts the key before the message, which BLAKE3 makes safe, because that needs no allocation.
func (k Key) topic(a aspect, p workspace.Path) topic {
	var buffer [256]byte
	sum := blake3.Sum256(append(append(append(buffer[:0], k[:]...), byte(a)), p...))
	return binary.LittleEndian.Uint64(sum[:])
}

// An Edit is what a commit does to one entry.
type Edit struct {
	Path workspace.Path
	// Renames says that it is more than a change of content.
	Renames bool
	Patches *api.Patches
}

// touched returns the topics that edits touch.
func (k Key) touched(edits []Edit) []topic {
	topics := map[topic]bool{}
	// Whoever touched a directory first also touched all those above it, so each is visited once.
	above := func(a aspect, p workspace.Path) {
		for p != workspace.Root {
			p = p.Parent()
			t := k.topic(a, p)
			if topics[t] {
				return
			}
			topics[t] = true
		}
	}
	for _, e := range edits {
		topics[k.topic(entry, e.Path)] = true
		above(allBelow, e.Path)
		if e.Renames {
			topics[k.topic(name, e.Path)] = true
			topics[k.topic(children, e.Path.Parent())] = true
			above(namesBelow, e.Path)
		}
	}
	return slices.Collect(maps.Keys(topics))
}

// A concern is a topic that a transaction minds being touched after a snapshot.
type concern struct {
	topic topic
	since workspace.Timestamp
	// reservable: whoever touches it does conflict.
	reservable bool
	// swaps, if set, are not disturbed by patches that are independent of them.
	swaps *api.Patches
}

// Patches longer than this are not kept or passed on. They count as disturbing all others.
const mostPatchBytes = 2 << 10

func (c concern) weight() int { return 1 + c.swaps.SizeVT()/32 + 4*len(c.swaps.GetList()) }

// A view turns what one client relies on into concerns, and gives none for what the client may not learn.
type view struct {
	key     Key
	mayRead func(workspace.Path) bool
}

// concern is the only maker of a client's concerns. A client may rely on the directories above those
// that it may read, but only on their being there. So it minds only their names, and reserves nothing.
func (v view) concern(a aspect, p workspace.Path, since workspace.Timestamp, reservable bool) concern {
	if !v.mayRead(p) {
		a, reservable = name, false
	}
	return concern{topic: v.key.topic(a, p), since: since, reservable: reservable}
}

// ofRead and ofChange parse a path just as the guard did, so that the path allowed is the path minded.
// A bad one has no concerns, and the commit will refuse it.
func (v view) ofRead(o *api.Observation, since workspace.Timestamp) []concern {
	p, err := api.ParsePath(o.GetPath())
	if err != nil {
		return nil
	}
	own := v.concern(entry, p, since, o.GetHow() != api.Observation_SEARCH)
	switch o.GetHow() {
	case api.Observation_LIST:
		return []concern{own, v.concern(children, p, since, true)}
	case api.Observation_SEARCH:
		return []concern{own, v.concern(allBelow, p, since, false)}
	case api.Observation_WALK:
		return []concern{own, v.concern(namesBelow, p, since, true)}
	}
	return []concern{own}
}

func (v view) ofChange(c *api.Change, since workspace.Timestamp) []concern {
	p, err := api.ParsePath(c.GetPath())
	if err != nil {
		return nil
	}
	concerns := []concern{v.concern(name, p.Parent(), since, false)}
	switch patches := c.GetPatches(); {
	case patches.Swaps():
		own := v.concern(entry, p, since, false)
		if patches.SizeVT() <= mostPatchBytes {
			// A copy, since a decoded request may share one buffer, which this must not keep alive.
			own.swaps = proto.CloneOf(patches)
		}
		return append(concerns, own)
	case patches != nil || c.GetMkdir().GetShared():
		return append(concerns, v.concern(name, p, since, false))
	case c.GetReplace() || c.GetRemove() != nil:
		concerns = append(concerns, v.concern(allBelow, p, since, true))
	}
	return append(concerns, v.concern(entry, p, since, true))
}
