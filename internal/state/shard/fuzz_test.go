package shard

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A command that failed on one replica would fail on all, and again at every
// restart. So whatever is in the log must be applied or refused, and must leave
// a state that loads.
func FuzzApply(f *testing.F) {
	sections := []keys.Span{keys.Tree, keys.Outcomes, keys.Chunks, keys.System}
	seed := func(section keys.Span, first, second *statepb.Command) {
		first.Span, second.Span = statepb.FromSpan(section), statepb.FromSpan(section)
		f.Add(uint8(slices.Index(sections, section)), statepb.Encode(first), statepb.Encode(second))
	}
	hash := workspace.HashOf([]byte("data"))
	seed(keys.Tree,
		&statepb.Command{Op: &statepb.Command_Prepare{Prepare: &statepb.Prepare{Attempt: &statepb.Attempt{Id: 1}, Writes: []*statepb.Write{
			{Key: []byte(keys.Entry("a")), Since: 5, Version: &statepb.Version{Kind: api.Kind_DIR, Shared: true}},
			{Key: []byte(keys.Entry("a/f")), Since: 5, Version: &statepb.Version{Kind: api.Kind_FILE, Size: 1}, Body: api.Pack([]byte("\x12\x01x"))},
		}}}},
		&statepb.Command{Op: &statepb.Command_Resolve{Resolve: &statepb.Resolve{Attempt: 1, At: 10}}})
	for _, a := range []*statepb.Amend{push(10, true), fence(1)} {
		seed(keys.Outcomes, &statepb.Command{Op: &statepb.Command_Amend{Amend: a}}, &statepb.Command{Op: &statepb.Command_Amend{Amend: decide(1, 10)}})
	}
	seed(keys.Chunks,
		&statepb.Command{Op: &statepb.Command_PutChunk{PutChunk: PackChunk([]byte("data"), 5)}},
		&statepb.Command{Op: &statepb.Command_Touch{Touch: &statepb.Touch{Hashes: [][]byte{hash[:]}, At: 10}}})
	seed(keys.System,
		&statepb.Command{Op: &statepb.Command_Enrol{Enrol: &statepb.Member{Name: "n1", Addr: "here"}}},
		&statepb.Command{Op: &statepb.Command_RaiseCeiling{RaiseCeiling: &statepb.RaiseCeiling{To: 10}}})
	seed(keys.System, new(statepb.Command),
		&statepb.Command{Op: &statepb.Command_Publish{Publish: &statepb.Map{Shards: []*statepb.Descriptor{{Id: 1, Voters: []uint64{1}}}}}})

	f.Fuzz(func(t *testing.T, section uint8, first, second []byte) {
		span := sections[int(section)%len(sections)]
		s := newFixture(t, span)
		for i, command := range [][]byte{first, second, first, second} { // any command may be sent again
			answer, err := s.Apply(s.db.NewBatch(), uint64(i+1), command)
			s.must(err)
			if refusal := answer.(Applied).Refusal; errors.Is(refusal, workspace.Internal) {
				t.Fatal(refusal)
			}
			if kept, loaded := len(s.View().Unresolved()), len(s.open(1, span).View().Unresolved()); kept != loaded {
				t.Fatalf("%d attempts have intents, but %d would after a restart", kept, loaded)
			}
		}
	})
}
