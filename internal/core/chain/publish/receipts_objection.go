package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Object tells a peer that asks for a receipt which of the producer's blocks the application does not take.
func (rc *Receipts) Object(to *peer.Peer, l *log.Log) {
	if next := rc.wants.RefusedNext(l); next != nil && rc.node.IsPrivate(to) {
		rc.node.Answer(to, &wire.Record{Header: *next, Bare: true}) // it has no other way to see that header
	}
	m := &wire.Objection{Producer: l.Name}
	for _, h := range rc.wants.Refused(l) {
		refs := &m.Blocks
		if h.Seq <= l.Through {
			refs = &m.Siblings
		}
		if len(*refs) < catchup.MaxObjected && h.Seq >= l.Base && !rc.node.Store.Has(h) {
			*refs = append(*refs, h.Ref())
		}
	}
	if len(m.Blocks)+len(m.Siblings) > 0 {
		rc.node.Answer(to, m)
	}
}

// ObjectToRequests tells those who have lately asked for receipts of a rejection. Their Confirm may have come before the header.
func (rc *Receipts) ObjectToRequests(l *log.Log) {
	var told []*peer.Peer
	for _, a := range rc.requests.Of(l).all {
		if !slices.Contains(told, a.from) {
			told = append(told, a.from)
			rc.Object(a.from, l)
		}
	}
}

// PassObjection hands an objection to the producer that last asked this node to relay. A private peer's goes to whoever
// last asked for a receipt, since nobody else can reach that peer. Two nodes of one key never pass one back and forth.
func (rc *Receipts) PassObjection(from *peer.Peer, l *log.Log, m *wire.Objection) {
	fromPrivate := rc.node.IsPrivate(from)
	for _, a := range slices.Backward(rc.requests.Of(l).all) {
		relays := a.confirm.Relay && (!rc.node.Signs(l.Key) || rc.node.IsPrivate(a.from))
		if (relays || fromPrivate) && a.from != from && rc.node.Spend(from, uplink.WireSize(m)) {
			rc.node.Answer(a.from, m)
			return
		}
	}
}
