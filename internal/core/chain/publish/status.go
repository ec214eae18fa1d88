package publish

import (
	"sort"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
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
	Held            []HeldKey
	// Uncorroborated says that one of them would be confirmed on the word of a single relay, which does not count.
	Uncorroborated bool
	// TrustedNeeded is how many trusted nodes must sign for a block, if one has been waiting for them, and otherwise zero.
	TrustedNeeded int
	// Stranded has each key's lowest block that may not spread, since its number has left the peers' retention.
	Stranded []*block.Header
	// Objected has a block of each key that an application does not take, confirmed or not.
	Objected []*block.Header
}

// Hold says why a ready node does not sign for a key.
type Hold string

// The holds.
const (
	JudgeDefers    Hold = "its judge defers an earlier block of this key: have it accept or reject that, or run `larkcast force-ready`"
	PeersSilent    Hold = "too few of its peers have answered since this key was listed"
	SentriesSilent Hold = "none of its sentries is ready and lists this key, so none can tell its next number: look at their status"
	TrustedSilent  Hold = "this key has signed on another disk, and the trusted nodes that do not answer may have confirmed later blocks: " +
		"start all but one of them, or run `larkcast force-ready` if you are sure that they have none"
)

// HeldKey is a key that a ready node does not sign for.
type HeldKey struct {
	Producer ident.Key
	Why      Hold
}

// whyHeld returns why a key's publishes are refused while the node is ready, or nothing.
func (ks *Keys) whyHeld(p *publisher) Hold {
	switch {
	case p.place.deferred:
		return JudgeDefers
	case p.place.unanswered && ks.node.Table.BehindSentries():
		return SentriesSilent
	case p.place.unanswered:
		return PeersSilent
	case p.survey.overdue:
		return TrustedSilent
	}
	return ""
}

// describeKey adds one of the node's keys to its status.
func (ks *Keys) describeKey(p *publisher, s *Status) {
	s.Producer = s.Producer || ks.node.Network.IsProducer(p.Key)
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
	for _, b := range ks.unconfirmedEnds(p) {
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
	if why := ks.whyHeld(p); why != "" {
		s.Held = append(s.Held, HeldKey{p.Key, why})
	} else if p.place.blind { // its drafts still wait
		s.Held = append(s.Held, HeldKey{p.Key, SentriesSilent})
	}
	if lost := ks.lost(p, l); lost != nil {
		s.Lost = append(s.Lost, *lost)
	}
	if withheld := p.withheld(); withheld != nil && (objected == nil || objected.Seq != withheld.Seq) {
		s.Withheld = append(s.Withheld, *withheld)
	}
}

// unconfirmedEnds returns a key's lowest and highest pending block above its last confirmed one. Only they are asked about
// all the time, so the receipts of those between say nothing more.
func (ks *Keys) unconfirmedEnds(p *publisher) []*pending {
	first := sort.Search(len(p.pending), func(i int) bool { return p.pending[i].header.Seq > ks.confirmedThrough(p) })
	if first == len(p.pending) {
		return nil
	}
	return []*pending{p.pending[first], p.pending[len(p.pending)-1]}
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
func (ks *Keys) Status() Status {
	s := ks.Obstacles()
	for _, p := range ks.keys {
		s.Unconfirmed += ks.countUnconfirmed(p)
	}
	return s
}

// Obstacles is Status without Unconfirmed. Its cost does not follow the number of pending blocks.
func (ks *Keys) Obstacles() (s Status) {
	for _, p := range ks.keys {
		ks.describeKey(p, &s)
	}
	return s
}
