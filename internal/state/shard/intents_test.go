package shard

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func TestComparingAPrepareWithIntentsTakesBoundedEffort(t *testing.T) {
	swaps := func(attempt, files, rowBytes int) *statepb.Prepare {
		row := func(state string) []byte {
			return fmt.Appendf(nil, "<%d %s%s>\n", attempt, state, strings.Repeat(" ", rowBytes))
		}
		p := &statepb.Prepare{Attempt: &statepb.Attempt{Id: uint64(attempt)}}
		for i := range files {
			p.Writes = append(p.Writes, &statepb.Write{Key: fmt.Appendf([]byte(keys.Entry("board")), "%d", i), Version: &statepb.Version{
				Kind: api.Kind_FILE, Partial: true, Patches: &api.Patches{List: []*api.Patch{{Old: row("free"), New: row("taken")}}},
			}})
		}
		return p
	}
	for _, c := range []struct {
		holders, files, rowBytes int
		waits                    bool
	}{{2000, 1, 40, false}, {2, 2, 2000, false}, {10, 10, 2000, true}} {
		v := View{intents: newIntents()}
		for i := range c.holders {
			v.intents.add(part{Prepare: swaps(i+1, c.files, c.rowBytes)})
		}
		if waits := len(v.Blocking(swaps(c.holders+1, c.files, c.rowBytes))) > 0; waits != c.waits {
			t.Errorf("%+v: got %v", c, waits)
		}
	}
}

// A node remembers the last few thousand attempts that it has waited for.
func TestAnAttemptThatIsRememberedDoesNotKeepItsWritesInMemory(t *testing.T) {
	f, k := newFixture(t, keys.Tree), keys.Entry("log")
	f.must(f.apply(k.Only(), &statepb.Command{Op: &statepb.Command_Prepare{Prepare: &statepb.Prepare{
		Attempt: &statepb.Attempt{Id: 1, Txn: make([]byte, 16)},
		Writes: []*statepb.Write{{Key: []byte(k), Version: &statepb.Version{
			Kind: api.Kind_FILE, Partial: true, Patches: &api.Patches{List: []*api.Patch{{New: make([]byte, 1<<20)}}},
		}}},
	}}}).Refusal)
	attempt := f.View().Unresolved()[0].Attempt
	appended := weak.Make(&f.View().intents.parts[0].Writes[0].Version.Patches.List[0].New[0])
	f.resolve(1, 10)
	if runtime.GC(); appended.Value() != nil {
		t.Error("the append has landed, and is still in memory")
	}
	runtime.KeepAlive(attempt)
	runtime.KeepAlive(f)
}
