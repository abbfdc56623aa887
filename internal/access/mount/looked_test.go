package mount

import (
	"fmt"
	"testing"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

func TestProductsShareTheNamesThatWereMissed(t *testing.T) {
	const names = 1000
	m, name := new(Mount), func(i int) workspace.Path { return workspace.Path(fmt.Sprint(i)) }
	for i := range names {
		m.noteMissed(name(i), 1)
	}
	kept := map[*layer.Sources]bool{}
	for made := range names {
		product, left := m.builders.lookups.all, 0
		product.Hold(kept, func(layer.Read) bool { return true })
		product.Hold(map[*layer.Sources]bool{}, func(layer.Read) bool { left++; return true })
		if left != names-made {
			t.Fatalf("after %d were made, a product rests on %d", made, left)
		}
		m.forgetLookup(name(made))
	}
	if len(kept) > 20*names {
		t.Errorf("%d products keep %d links", names, len(kept))
	}
}
