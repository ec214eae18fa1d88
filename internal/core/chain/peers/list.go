package peers

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// RequestHeaders sends a List, if there is anything to ask for.
func (tb *Table) RequestHeaders(l *log.Log, of *peer.Peer, nonce uint32, spans []wire.Span, forks bool) {
	m := &wire.List{Producer: l.Name, Nonce: nonce, Forks: forks, Spans: spans}
	if forks {
		// Forks that lie before either node's history would make the sums differ for ever.
		from := min(l.Base, tb.logs.Head(l, 0).Base)
		if tb.logs.HasSkip(l) || tb.node.Store.Leases.SiblingsWanted(l.Key) {
			from = 1
		} else if i := slices.IndexFunc(tb.Claims(l), func(cl *Claim) bool { return cl.Row.Peer == of }); i >= 0 {
			from = max(from, tb.Claims(l)[i].Base)
		}
		m.Held = tb.logs.ForkSums(l, from, nonce)
	}
	if len(spans) > 0 || forks {
		tb.node.Uplink.Send(of, wire.Control, m)
	}
}
