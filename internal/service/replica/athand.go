package replica

import (
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// EntryAtHand is the newest version of k, if a replica here can tell at once, from memory, that the snapshot has it too.
func (s *Server) EntryAtHand(k keys.Key, at workspace.Timestamp) *shard.Head {
	return s.atHand(k.Only(), at, anyWrite)
}

// ListingAtHand is the same for the names in a directory.
func (s *Server) ListingAtHand(dir workspace.Path, at workspace.Timestamp) *shard.Head {
	return s.atHand(keys.Children(dir), at, renames)
}

func renames(w *statepb.Write) bool { return !w.Edit }

// atHand takes the steps of read, in the same order, and gives up where that would wait. The timestamp
// need not have been vouched for: none that has yet to be issued is safe.
func (s *Server) atHand(span keys.Span, at workspace.Timestamp, matters func(*statepb.Write) bool) *shard.Head {
	r, err := s.owner(span)
	if err != nil || at == 0 || at > r.safe.Load() {
		return nil
	}
	if view := r.View(); view.Admits(span, at) != nil || !view.Quiet() && view.Hiding(new(shard.Obstacles), span, 0, matters) {
		return nil
	}
	head := r.Head(span.Start, at)
	if head != nil {
		r.gauge.note(span.Start, 1)
	}
	return head
}

// Leader is the node that a replica here takes to lead k's shard, or zero.
func (s *Server) Leader(k keys.Key) statepb.NodeID {
	if r, err := s.owner(k.Only()); err == nil {
		return r.group.Leader()
	}
	return 0
}
