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
// Paths travel between nodes as topics: hashes, each standing for one way in which
// one path can change. A commit touches some topics, and a transaction minds some.
package notice

import (
	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

type topic = uint64

// An aspect is a way in which a path can change.
type aspect uint64

const (
	entry      aspect = iota // anything about it
	name                     // it comes, goes or is replaced
	children                 // a name in it does
	namesBelow               // a name at any depth does
	allBelow                 // anything at any depth changes
)

func (a aspect) of(p workspace.Path) topic { return xxhash.Sum64String(string(p)) + uint64(a) }

// An Edit is what a commit does to one entry.
type Edit struct {
	Path workspace.Path
	// Renames says that it is more than a change of content.
	Renames bool
	Patches *api.Patches
}

// touches calls fn with each topic that e touches.
func (e Edit) touches(fn func(topic)) {
	fn(entry.of(e.Path))
	fn(allBelow.of(workspace.Root))
	if e.Renames {
		fn(name.of(e.Path))
		fn(children.of(e.Path.Parent()))
		fn(namesBelow.of(workspace.Root))
	}
	for dir := range e.Path.Ancestors() {
		if fn(allBelow.of(dir)); e.Renames {
			fn(namesBelow.of(dir))
		}
	}
}

// A concern is a topic that a transaction minds being touched after a snapshot.
type concern struct {
	topic topic
	since workspace.Timestamp
	// reservable: it is narrow, and whoever touches it does conflict.
	reservable bool
	// swaps, if set, are not disturbed by patches that are independent of them.
	swaps *api.Patches
}

// Patches longer than this are not kept or passed on. They count as disturbing all others.
const mostPatchBytes = 2 << 10

func (c concern) weight() int { return 1 + c.swaps.SizeVT()/32 + 4*len(c.swaps.GetList()) }

// Paths are not checked here, since a bad one only names a topic that nobody touches.
func pathOf(s string) workspace.Path { return workspace.Path(api.Unescape(s)) }

func concernsOfRead(o *api.Observation, since workspace.Timestamp) []concern {
	p := pathOf(o.GetPath())
	own := concern{topic: entry.of(p), since: since, reservable: true}
	switch o.GetHow() {
	case api.Observation_LIST:
		return []concern{own, {topic: children.of(p), since: since, reservable: true}}
	case api.Observation_SEARCH:
		return []concern{{topic: entry.of(p), since: since}, {topic: allBelow.of(p), since: since}}
	case api.Observation_WALK:
		return []concern{own, {topic: namesBelow.of(p), since: since}}
	}
	return []concern{own}
}

func concernsOfChange(c *api.Change, since workspace.Timestamp) []concern {
	p := pathOf(c.GetPath())
	concerns := []concern{{topic: name.of(p.Parent()), since: since}}
	switch patches := c.GetPatches(); {
	case patches.Swaps() && patches.SizeVT() > mostPatchBytes:
		return append(concerns, concern{topic: entry.of(p), since: since})
	case patches.Swaps():
		return append(concerns, concern{topic: entry.of(p), since: since, swaps: patches})
	case patches != nil || c.GetMkdir().GetShared():
		return append(concerns, concern{topic: name.of(p), since: since})
	case c.GetReplace() || c.GetRemove() != nil:
		concerns = append(concerns, concern{topic: allBelow.of(p), since: since})
	}
	return append(concerns, concern{topic: entry.of(p), since: since, reservable: true})
}
