package publish

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// Status is what an operator wants to know of the node's keys.
type Status struct {
	// Producer says that one of the node's keys is listed.
	Producer bool
	// Unconfirmed counts this node's blocks that wait for other nodes to save them.
	Unconfirmed int
	// ShortOfReceipts says that one of them is overdue, and that no objection or missing block explains it.
	ShortOfReceipts bool
	Lost            []LostError
	Withheld        []Withheld
	// Uncorroborated says that one of them would be confirmed on the word of a single relay, which does not count.
	Uncorroborated bool
	// TrustedNeeded is how many trusted nodes must sign for a block, if one has been waiting for them, and otherwise zero.
	TrustedNeeded int
	// Stranded has each key's lowest block that may not spread, since its number has left the peers' retention.
	Stranded []*block.Header
	// Objected has a block of each key that an application does not take, confirmed or not.
	Objected []*block.Header
}

// describeKey adds one of the node's keys to its status.
func (ks *Keys) describeKey(p *publisher, s *Status) {
	s.Producer = s.Producer || ks.node.Network.IsProducer(p.Key)
	s.Unconfirmed += ks.countUnconfirmed(p)
	l := ks.logs.Of(p.Key)
	if l == nil {
		return
	}
	objected := ks.objected(p, l)
	if objected != nil {
		s.Objected = append(s.Objected, objected)
	}
	if stranded := ks.stranded(p); stranded != nil {
		s.Stranded = append(s.Stranded, stranded)
	}
	explained := p.place.hole.seq != 0 || objected != nil && objected.Seq > ks.confirmedThrough(p)
	for _, b := range p.pending {
		if b.header.Seq <= ks.confirmedThrough(p) {
			continue
		}
		lacksTrusted := ks.lacksTrusted(&b.receipts)
		if lacksTrusted && !explained && ks.node.Now()-b.since >= lastChase {
			s.TrustedNeeded = ks.trustedNeeded()
		}
		if b.overdue(ks.node.Now()) && (!lacksTrusted || ks.replicas(b) < ks.node.Network.Confirmations) {
			s.ShortOfReceipts = s.ShortOfReceipts || !explained
			s.Uncorroborated = s.Uncorroborated || b.receipts.claimed() >= ks.node.Network.Confirmations
		}
	}
	if ks.node.Sync.Starting() {
		return
	}
	if lost := ks.lost(p, l); lost != nil {
		s.Lost = append(s.Lost, *lost)
	}
	if withheld := p.withheld(); withheld != nil && (objected == nil || objected.Seq != withheld.Seq) {
		s.Withheld = append(s.Withheld, *withheld)
	}
}

// countUnconfirmed returns how many of a key's blocks are pending and not replaced. Of an earlier run's the node
// asks only about the last, whose confirmation covers the others.
func (ks *Keys) countUnconfirmed(p *publisher) int {
	if len(p.pending) == 0 {
		return 0
	}
	earlier := min(p.topAtStart, p.pending[0].header.Seq-1)
	settled := max(ks.confirmedThrough(p), ks.node.Store.Base(p.Key)-1)
	return log.Count(p.pending, func(b *pending) bool { return !b.again && !ks.logs.Replaced(b.header) }) + int(earlier-min(earlier, settled))
}

// Status describes the keys now.
func (ks *Keys) Status() (s Status) {
	for _, p := range ks.keys {
		ks.describeKey(p, &s)
	}
	return s
}
