package shard

import (
	"fmt"
	"strings"
	"testing"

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
