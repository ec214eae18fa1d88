package history

import (
	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// However many peers say that blocks are gone, the trusted nodes are heard first, and a base passes nothing that one of them offers.

// lowering is when each trusted node's lower base was first followed, in a dispute that has gone on since.
type lowering struct {
	followed map[ident.Key]env.Time
	reviewed env.Time
}

// heardTrusted reports whether each trusted node has had its say on a producer's next block, or its time to.
func (bs *Bases) heardTrusted(l *logs.Log) bool {
	if bs.readiness.Starting() {
		return bs.heads.AllAnswered(bs.node.DialedTrusted()) || bs.readiness.StartLongAnswered()
	}
	search := &bs.origins.Of(l).search
	if bs.nextSigned(l) { // earlier answers may be from before the block
		return bs.heads.AskTrusted(max(search.since, search.signedAt))
	}
	return bs.heads.AskTrusted(search.since)
}

// onlyTrusted reports whether a row has a say only because its node is trusted. That word alone skips nothing.
func (bs *Bases) onlyTrusted(r *heads.Row) bool {
	return bs.heads.Trusted(r) && !bs.node.IsContact(r.Peer)
}

// lowerToTrusted returns a proposed base, or the lowest at which a trusted node's history begins. Each is followed for
// baseVetoFor, so one that shows no header, or raises its base a block at a time, cannot drag the search out.
func (bs *Bases) lowerToTrusted(l *logs.Log, proposed uint64) uint64 {
	low, now := &bs.origins.Of(l).search.lowering, bs.node.Now()
	if now-low.reviewed > local.GoneAfter+baseVetoFor { // a holder's veto is no end of the dispute
		low.followed = nil
	}
	low.reviewed = now
	var lowest *heads.Row
	for _, cl := range bs.heads.Claims(l) {
		first := bs.heads.First(cl)
		if first <= l.Through+1 || first >= proposed || !cl.Row.HasSay() || !bs.heads.Trusted(cl.Row) {
			continue
		}
		if since, followed := low.followed[cl.Row.Peer.Key]; !followed || now-since < baseVetoFor {
			proposed, lowest = first, cl.Row
		}
	}
	if lowest == nil {
		return proposed
	}
	if low.followed == nil {
		low.followed = map[ident.Key]env.Time{}
	}
	if _, followed := low.followed[lowest.Peer.Key]; !followed {
		low.followed[lowest.Peer.Key] = now
	}
	return proposed
}
