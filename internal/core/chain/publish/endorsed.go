package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A relay can make up keys, but not those that the network lists, nor those of the producer's own earlier contacts.
// So a receipt that such a replica has signed counts whichever relay brings it.

// endorse signs a receipt, if its request asks for that.
func (rc *Receipts) endorse(request *wire.Confirm, m *wire.Receipt) {
	if request.Sign && !request.Relay && !rc.node.Table.BehindSentries() { // a signature would prove where a validator is
		m.Sig = rc.node.Suite.Sign(rc.key, m.Signed(rc.node.Network.Name, request))
	}
}

// knownPlace reports whether a relayed receipt's key is one that no relay can make up, and returns where its machine is.
func (ks *Keys) knownPlace(m *wire.Receipt) (wire.Place, bool) {
	remembered := ks.node.Store.Peers()
	if i := slices.IndexFunc(remembered, func(p store.Peer) bool { return p.Key == m.Replica }); i >= 0 {
		return wire.PlaceOf(remembered[i].Addr), true
	}
	return m.Place, ks.isListed(m.Replica)
}

func (ks *Keys) isListed(key ident.Key) bool {
	nw := ks.node.Network
	return nw.IsProducer(key) || nw.IsVoter(key) || nw.IsTrusted(key)
}

// endorsedAt reports whether a known replica has signed a relayed receipt for a block's latest request, and returns its place.
func (ks *Keys) endorsedAt(b *pending, m *wire.Receipt) (wire.Place, bool) {
	if _, counts := b.receipts.endorsed[m.Replica]; counts || m.Sig == (block.Signature{}) || b.toSign == nil || b.toSign.Salt != b.salt {
		return 0, false
	}
	place, known := ks.knownPlace(m)
	return place, known && ks.node.Suite.Verify([]suite.Signed{{Key: m.Replica, Message: m.Signed(ks.node.Network.Name, b.toSign), Sig: m.Sig}})[0]
}

func (ks *Keys) isEndorsed(b *pending, m *wire.Receipt) bool {
	_, endorsed := ks.endorsedAt(b, m)
	return endorsed
}
