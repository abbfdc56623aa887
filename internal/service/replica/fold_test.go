package replica

import (
	"testing"
	"unsafe"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Each reader of a file holds its whole chain, decoded.
func TestAFullBacklogOfEmptyAppendsFitsInMemory(t *testing.T) {
	for _, each := range []int{1, 1000} {
		patches := new(api.Patches)
		for range each {
			patches.List = append(patches.List, new(api.Patch))
		}
		decoded := int(unsafe.Sizeof(statepb.Version{})+unsafe.Sizeof(api.Patches{})) + each*int(unsafe.Sizeof(api.Patch{}))
		var b backlog
		for held := 0; ; held += decoded {
			if weight, _ := b.admit(patches, ""); weight == 0 {
				break
			} else if held > mostUnfolded {
				t.Fatalf("with %d to a commit, it admits more that take over %d bytes", each, held)
			}
		}
	}
}
