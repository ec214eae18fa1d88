package catchup

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// However many peers say that blocks are gone, the trusted nodes are heard first, and a base passes nothing that one of them offers.

// dispute is the time for which peers have said, without a pause, that some next block is gone.
type dispute struct {
	began, reviewed env.Time
	// followed is when each trusted node's lower base was first followed.
	followed map[ident.Key]env.Time
}

// expiredForTrusted reports whether two trusted nodes say that a producer's next block has expired, and no consumer here is owed it.
// Other peers then have no vote: they could hold the base back for good, by claiming the block or by naming nothing.
func (bs *Bases) expiredForTrusted(l *log.Log) bool {
	expired := func(cl *peers.Claim) bool {
		return bs.heads.First(cl) > l.Through+1 && !cl.Skipped && !cl.Expired() && cl.Row.HasSay() && bs.heads.Trusted(cl.Row)
	}
	return log.Count(bs.heads.Claims(l), expired) >= log.Seconded && l.Through < bs.node.Store.Consumed(l.Key)
}

// tooSlow notes that a dispute goes on. It reports whether trusted holders of expired blocks have had baseVetoFor, and only
// trickle. Each byte would else renew their veto, and so hold up an initial sync.
func (bs *Bases) tooSlow(l *log.Log, v baseVotes) bool {
	d, now := &bs.origins.Of(l).search.dispute, bs.node.Now()
	if d.reviewed == 0 || now-d.reviewed > log.GoneAfter {
		*d = dispute{began: now}
	}
	d.reviewed = now
	return v.overruled && now-d.began >= baseVetoFor && bs.node.Bulk.PullRate() < log.LeastRate
}

// Vetoed reports whether a producer's base is about to move on the word of trusted nodes, unless one of them delivers.
func (bs *Bases) Vetoed(l *log.Log) bool { return bs.origins.Of(l).search.vetoed }

// heardTrusted reports whether each trusted node has had its say on a producer's next block, or its time to.
func (bs *Bases) heardTrusted(l *log.Log) bool {
	if bs.node.Sync.Starting() {
		return bs.heads.AllAnswered(bs.node.DialedTrusted()) || bs.node.Sync.LongAnswered()
	}
	search := &bs.origins.Of(l).search
	if bs.nextSigned(l) { // earlier answers may be from before the block
		return bs.heads.AskTrusted(max(search.since, search.signedAt))
	}
	return bs.heads.AskTrusted(search.since)
}

// onlyTrusted reports whether a row has a say only because its node is trusted. That word alone skips nothing.
func (bs *Bases) onlyTrusted(r *peers.Row) bool {
	return bs.heads.Trusted(r) && !bs.node.IsContact(r.Peer)
}

// lowerToTrusted returns a proposed base, or the lowest at which a trusted node's history begins. Each is followed for
// baseVetoFor, so one that shows no header, or raises its base a block at a time, cannot drag the search out.
func (bs *Bases) lowerToTrusted(l *log.Log, proposed uint64) uint64 {
	d, now := &bs.origins.Of(l).search.dispute, bs.node.Now()
	var lowest *peers.Row
	for _, cl := range bs.heads.Claims(l) {
		first := bs.heads.First(cl)
		if first <= l.Through+1 || first >= proposed || !cl.Row.HasSay() || !bs.heads.Trusted(cl.Row) {
			continue
		}
		if since, followed := d.followed[cl.Row.Peer.Key]; !followed || now-since < baseVetoFor {
			proposed, lowest = first, cl.Row
		}
	}
	if lowest == nil {
		return proposed
	}
	if d.followed == nil {
		d.followed = map[ident.Key]env.Time{}
	}
	if _, followed := d.followed[lowest.Peer.Key]; !followed {
		d.followed[lowest.Peer.Key] = now
	}
	return proposed
}
