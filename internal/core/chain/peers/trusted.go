package peers

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A trusted node's row is like any chosen one, except that no number of other peers can keep it from its turn.

// Trusted reports whether a row is a trusted node's.
func (tb *Table) Trusted(r *Row) bool { return tb.node.Trust.Trusts(r.Peer.Key) }

// AnyOf reports whether one of a node's rows matches. Those that sentries have relayed count too.
func (tb *Table) AnyOf(key ident.Key, match func(*Row) bool) bool {
	matches := func(r *Row) bool { return r.Peer.Key == key && match(r) }
	return slices.ContainsFunc(tb.rows, matches) || slices.ContainsFunc(tb.relayed, matches)
}

// AddRelayed enters a row for a trusted node whose answers sentries relay. Only AnyOf reads it.
func (tb *Table) AddRelayed(r *Row) { tb.relayed = append(tb.relayed, r) }

// ForgetRelayed drops all such rows.
func (tb *Table) ForgetRelayed() { tb.relayed = nil }

// AllAnswered reports whether each of some nodes has answered an exchange to its end.
func (tb *Table) AllAnswered(keys []ident.Key) bool {
	return !slices.ContainsFunc(keys, func(key ident.Key) bool { return !tb.AnyOf(key, func(r *Row) bool { return r.Complete }) })
}

// MostListed reports whether some rows are most of the trusted nodes that the network file lists. The node counts
// if it is listed, but never alone. Any two such majorities meet, whatever the nodes remember.
func (tb *Table) MostListed(has func(*Row) bool) bool {
	trusted := tb.node.Trust
	answered := log.Count(trusted.Listed(), func(key ident.Key) bool { return tb.AnyOf(key, has) })
	return answered > 0 && quorum.OverHalf(answered+log.One(trusted.SelfListed()), len(trusted.Listed()))
}

// denies reports whether a row's peer is ready without an unlisted producer's blocks.
func (s *stranger) denies(r *Row) bool {
	return r.Vouches() && !slices.ContainsFunc(s.reports, func(told Report) bool { return told.Row == r })
}

// disputesUnlisted reports whether many peers report an unlisted producer that a listed node denies. Anybody can
// invent one, so the other listed nodes are asked then, and most of them overrule any number of peers.
func (tb *Table) disputesUnlisted() bool {
	return slices.ContainsFunc(tb.unlisted, func(s *stranger) bool {
		denied := tb.Count(func(r *Row) bool { return tb.node.Trust.IsListed(r.Peer.Key) && s.denies(r) })
		return denied > 0 && quorum.OverAThird(len(s.reports), tb.Count((*Row).HasSay)-denied)
	})
}

// reviewTrusted goes on with the questions to trusted nodes.
func (tb *Table) reviewTrusted() {
	if tb.node.Sync.Starting() {
		return
	}
	if tb.disputesUnlisted() {
		tb.AskTrusted(tb.node.Now() - log.TickEvery)
	}
	if tb.trustedSince != 0 && tb.AskTrusted(tb.trustedSince) {
		tb.trustedSince = 0
	}
}

// AskTrusted has a running node ask all trusted nodes, until each has answered since a time or AnswerWait has passed.
// It reports whether that is so.
func (tb *Table) AskTrusted(since env.Time) (heard bool) {
	tb.trustedSince = max(tb.trustedSince, since)
	if tb.node.Unanswered(since) {
		return true
	}
	answered := 0
	for _, p := range tb.node.CallTrusted() {
		if r := tb.Find(p); r != nil && r.Chosen && r.AsOf >= since {
			answered++
		} else {
			tb.Ask(p, true)
		}
	}
	if heard = answered == len(tb.node.DialedTrusted()); !heard {
		tb.node.ReviewWithin(log.ReviewEvery)
	}
	return heard
}

// FollowTrusted asks again the trusted nodes that may still serve blocks which they have long held, so that those claims stay current.
func (tb *Table) FollowTrusted() {
	for _, l := range tb.claimed {
		for _, cl := range tb.Claims(l) {
			r := cl.Row
			missed := tb.node.Sync.Starting() || l.LacksLongHeld(&cl.Head)
			if missed && cl.Open && !cl.Expired() && r.State == Answered && r.Chosen && !r.Peer.Gone && tb.Trusted(r) {
				tb.Ask(r.Peer, true)
			}
		}
	}
}

// heldByTrusted is HeldByMost by the word of two trusted nodes, or of the only one.
func (tb *Table) heldByTrusted(l *log.Log, through func(*Claim) uint64) uint64 {
	held := tb.claimedBy(l, func(r *Row) bool { return r.HasSay() && tb.Trusted(r) }, through)
	if len(held) == 0 {
		return 0
	}
	seconded, _ := quorum.Highest(held, min(log.Seconded, len(tb.node.TrustedKeys())))
	return seconded
}
