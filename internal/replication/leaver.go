package replication

import (
	"slices"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A voter that has been removed, and does not know it, may still stand or lead on the
// strength of a promise that an old disk has forgotten. A doubted replica cannot wait to
// hear from it, since most voters are removed for being dead. So it has all the others
// promise to ignore the leaver, who needs a majority of them for anything.

func (g *Group) shuns(id statepb.ReplicaID) bool {
	return slices.Contains(g.Descriptor().Left, id) || slices.Contains(g.vouching.Shunned, id)
}

// shun is on disk before any answer that follows it. The descriptor would not do, for that is not synced.
func (g *Group) shun(leavers []statepb.ReplicaID) {
	promised := func(id statepb.ReplicaID) bool { return slices.Contains(g.vouching.Shunned, id) }
	if unknown := slices.DeleteFunc(slices.Clone(leavers), promised); len(unknown) > 0 {
		g.vouching.Shunned = slices.Concat(g.vouching.Shunned, unknown)
		g.saveVouching()
	}
}
