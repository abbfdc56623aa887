package directory

import (
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A member's address changes by a commit in the system shard, which may need that very member. So until
// the map has the new address, a node takes the member's own word for it. Whoever answers there must still say who it is.

// hintLife is how long that word holds. A member repeats it for as long as its map disagrees.
const hintLife = 30 * time.Second

type hint struct {
	addr string
	// version is that of the member's record which it overrides.
	version uint64
	at      time.Time
}

// Hint records where a member says that it is.
func (d *Directory) Hint(id statepb.NodeID, addr string) {
	if m := d.Member(id); m == nil || addr == "" || addr == m.Addr {
		d.hints.Delete(id)
	} else {
		d.hints.Store(id, hint{addr, m.Version, time.Now()})
	}
}

// Addr is where to call m.
func (d *Directory) Addr(m *statepb.Member) string {
	if stored, ok := d.hints.Load(m.Id); ok {
		if h := stored.(hint); h.version == m.Version && time.Since(h.at) < hintLife {
			return h.addr
		}
	}
	return m.Addr
}
