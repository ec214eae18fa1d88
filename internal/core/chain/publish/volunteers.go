package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// OnVolunteer takes a replica's offer to fetch the rejected predecessors of a pending block. Any other is for Receipts.
func (ks *Keys) OnVolunteer(from *peer.Peer, m *wire.Volunteer) {
	if l := ks.logs.Named(m.Producer); l != nil && !m.Picked && ks.publisher(l.Key) != nil {
		for _, b := range ks.publisher(l.Key).pending {
			if b.confirm.Block != m.Block || !slices.Contains(b.asked, from) {
				continue
			}
			enough := ks.node.Network.Confirmations - ks.replicas(b) - max(0, ks.trustedNeeded()-len(b.receipts.signed)) // trusted nodes fetch unasked
			if enough > 0 {
				enough += SpareKeepers
			}
			if ks.receipts.Pick(l, from, m, enough) { // its receipt must count, however many are asked meanwhile
				b.asked = env.AppendLatest(slices.DeleteFunc(b.asked, func(p *peer.Peer) bool { return p == from }), MaxRequests, from)
			}
			return
		}
	}
	ks.receipts.OnVolunteer(from, m)
}
