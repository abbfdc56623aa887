package shard_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A request can be admitted before a split, and reach the shard after it. An
// intent laid then would be one that the keys' new owner never hears of.
func TestTheOldOwnerRefusesKeysThatItHasSplitOff(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	s, err := shard.Load(db, 1, keys.Tree)
	if err == nil {
		err = s.Split(db.NewBatch(), keys.Subtree("right").Start, 2)
	}
	if err != nil {
		t.Fatal(err)
	}
	for k, want := range map[keys.Key]error{keys.Entry("left/f"): nil, keys.Entry("right/f"): shard.ErrNotOwned} {
		prepare := &statepb.Prepare{
			Attempt: &statepb.Attempt{Id: 1},
			Writes:  []*statepb.Write{{Key: []byte(k), Since: 1, Version: &statepb.Version{Kind: api.Kind_FILE}}},
		}
		command := &statepb.Command{Span: statepb.FromSpan(k.Only()), Op: &statepb.Command_Prepare{Prepare: prepare}}
		applied, err := s.Apply(db.NewBatch(), 1, statepb.Encode(command))
		if err != nil {
			t.Fatal(err)
		}
		if got := applied.(shard.Applied).Refusal; !errors.Is(got, want) {
			t.Errorf("preparing %s: got %v, want %v", k.Path(), got, want)
		}
		reader, got := s.Read(k.Only(), 1)
		if got == nil {
			reader.Close()
		}
		if !errors.Is(got, want) {
			t.Errorf("reading %s: got %v, want %v", k.Path(), got, want)
		}
	}
}
