package guard

import (
	"crypto/hmac"
	"encoding/binary"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Attest lets a client show any node that a timestamp has been issued.
func (g *Guard) Attest(ts workspace.Timestamp) *api.Issued {
	cluster, _ := g.router.Directory.Self()
	a := g.authority
	if a == nil { // on an open cluster, the proof is only against mistakes
		a = new(Authority)
	}
	claim := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, cluster), uint64(ts))
	return &api.Issued{Snapshot: uint64(ts), Proof: a.prove("issued", "", claim)}
}

// Believe tells the node's clock of a timestamp that comes with its proof, and ignores any other.
func (g *Guard) Believe(issued *api.Issued) {
	if ts := workspace.Timestamp(issued.GetSnapshot()); ts > g.clock.Known() && hmac.Equal(issued.Proof, g.Attest(ts).Proof) {
		g.clock.Observe(ts)
	}
}
