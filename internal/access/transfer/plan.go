package transfer

import (
	"github.com/kestrel-works/mews/workspace"
)

// What a tree costs a shard is its entries, and the content kept beside them.
// Chunks go to shards of their own, by hash, and need no planning.
const (
	shardWeight = 32 << 20
	entryWeight = shardWeight / 20_000

	// spreadFrom is the number of entries from which every node should get a share.
	spreadFrom = 1000
	// maxMarks bounds a plan's memory.
	maxMarks = 1 << 16
)

func (e Entry) weight() int64 {
	if e.Size > workspace.MaxInlineBytes {
		return entryWeight
	}
	return entryWeight + e.Size
}

// A Plan sizes up a tree in one pass, to choose where shards should start.
// Its zero value is that of an empty tree.
type Plan struct {
	Files, Bytes int64

	entries, weight int64
	frontier        string // the last directory seen, in the cluster's order
	marks           []mark // in order, at least gap apart
	gap             int64
}

// A mark is a directory at which a shard could start, with the weight before it.
type mark struct {
	dir    workspace.Path
	before int64
}

// Add counts the next entry of a source.
func (p *Plan) Add(e Entry) {
	// The cluster keeps an entry with its siblings, in the order of their directory's path and a slash.
	dir := e.Path.Parent()
	if key := string(dir) + "/"; dir != workspace.Root && key > p.frontier {
		p.frontier = key
		p.mark(dir)
	}
	p.entries++
	p.weight += e.weight()
	if e.Kind != workspace.Dir {
		p.Files++
		p.Bytes += e.Size
	}
}

// mark keeps dir if it is far enough from the last mark. When the marks are too
// many it drops every other one, so they stay spread evenly over a tree of any size.
func (p *Plan) mark(dir workspace.Path) {
	if n := len(p.marks); n > 0 && p.weight-p.marks[n-1].before < p.gap {
		return
	}
	p.marks = append(p.marks, mark{dir, p.weight})
	if len(p.marks) == maxMarks {
		for i := range maxMarks / 2 {
			p.marks[i] = p.marks[2*i]
		}
		p.marks = p.marks[:maxMarks/2]
		p.gap = p.weight / (maxMarks / 2)
	}
}

// Cuts lists the directories at which to start shards of about equal weight, in a
// cluster of so many nodes. A small tree gets none, and no directory is divided.
func (p *Plan) Cuts(nodes int) []workspace.Path {
	shards := (p.weight + shardWeight - 1) / shardWeight
	if p.entries >= spreadFrom {
		shards = max(shards, int64(nodes))
	}
	var cuts []workspace.Path
	var start int64 // the weight before the current shard
	for i, m := range p.marks {
		left := shards - int64(len(cuts)) // shards to fill, with the current one
		if left <= 1 {
			break
		}
		// A heavy directory may overfill a shard, so each is measured against what remains.
		// If directories are running out, each that is left starts one.
		share := (p.weight - start) / left
		scarce := int64(len(p.marks)-i) < left
		if m.before > start && (m.before-start >= share || scarce) {
			cuts, start = append(cuts, m.dir), m.before
		}
	}
	return cuts
}
