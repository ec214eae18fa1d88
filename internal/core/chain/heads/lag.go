package heads

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/intake"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Lag is a producer of which the node lacks blocks that most of the peers that answer have held for long.
type Lag struct {
	Producer ident.Key
	// Greedy says that the producer is over its limits. Peers refuse such blocks at different moments, and
	// some are always ahead, so one key could otherwise make every node unready.
	Greedy bool
}

const (
	// hearingTime is what it takes to hear of a block once a partition has ended.
	hearingTime = local.PollTime
)

// Overdue reports whether the node awaits a block that a claim's peer has held for SettleTime, or has no room for it.
// Far above a hole in the peer's history, it is enough that the peer has long held more blocks.
// A block whose header has yet to come counts if a later header proves that its number was signed.
func (tb *Table) Overdue(l *logs.Log, cl *Claim) bool {
	set := tb.claimsBy.Of(l)
	if tb.limiter.LimitOf(l) != "" {
		return l.LacksLongHeld(&cl.Head) || set.siblingDue != 0 && tb.node.Now() >= set.siblingDue && tb.logs.ShowsSibling(l, &cl.Head)
	}
	if next, _ := tb.wants.Between(l, l.Through+1, l.Through+1); len(next) == 0 && l.Through < l.Top && tb.awaitsList(l, cl) {
		return true
	}
	wants, _ := tb.wants.Between(l, l.Base, cl.Top) // lower ones are fetched only for a stream
	return slices.ContainsFunc(wants, func(w *intake.Want) bool {
		if w.Header.Seq <= l.Through || tb.isSibling(w) {
			return w.Owed() && tb.holdsOldSibling(w, cl)
		}
		held := cl.LongHeld(w.Header.Seq) || cl.Counted > l.Held()
		return w.Owed() && tb.wants.Lags(w) && (held || w.Header.Seq <= cl.Through && tb.longMissed(w))
	})
}

// longMissed reports whether a block was overdue when the node heard of it, and may have been in reach for LateAfter since.
// Any peer that holds it counts then, however briefly it has.
//
// A node that has lost many contacts depends on this, and so leaves itself the time for a poll. Most of the contacts that
// it has now are of its own side. They have only just fetched the block, while most of the network may have held it all along.
func (tb *Table) longMissed(w *intake.Want) bool {
	limit := local.LateAfter
	if tb.memory.OneSidedSince(w.Born) {
		limit = local.SettleTime
	}
	return w.Late() && tb.node.Now()-w.Noted+hearingTime >= limit
}

// isSibling reports whether the number of an awaited block is held in another version. That a peer holds the number
// says nothing of such a block.
func (tb *Table) isSibling(w *intake.Want) bool {
	return len(tb.node.Store.Versions(w.Log.Key, w.Header.Seq)) > 0
}

// holdsOldSibling reports whether a claim's peer may have held an awaited sibling for SettleTime. A head does not say since when a version
// is held, so the node takes the earliest time that is possible. Nor does it name every version, so an offer will do too.
// Forks can differ for other causes, and no request for a deferred block ever shows that. So of one that few offer, only offers count.
func (tb *Table) holdsOldSibling(w *intake.Want, cl *Claim) bool {
	fewOffer := w.NotYet() && len(w.Holders()) < local.Panel
	shown := slices.Contains(w.Holders(), cl.Row.Peer) || !fewOffer && tb.logs.ShowsSibling(w.Log, &cl.Head)
	return tb.node.Now()-max(w.Born, cl.agreed) >= local.SettleTime && shown && !w.LackedBy(cl.Row.Peer)
}

// rulesOutSiblings reports whether a head's sender holds nothing but one unbroken chain, all of which this node holds too.
func (tb *Table) rulesOutSiblings(l *logs.Log, h *wire.Head) bool {
	oneChain := h.Forks == 0 && h.Unlinked == 0 && !h.Gapped
	return oneChain && h.Through <= l.Through && l.Unlinked == logs.Print{} && !tb.logs.ShowsSibling(l, h)
}

// Lags returns the lags among some of the rows, by a test of what is overdue. suspected says that at least
// one of them has long held a block that the node lacks, of a producer that keeps its limits.
//
// Which nodes behind NAT are peers is chance, and they must not hide a majority of the dialable ones.
// So enough of those will do too, if over a third of all agree.
//
// The table is only a sample, and may miss a majority. So one holder will do, if enough of the other peers share the lag.
func (tb *Table) Lags(enough quorum.Share, among func(*Row) bool, overdue func(*logs.Log, *Claim) bool) (all []Lag, suspected bool) {
	return tb.lags(enough, among, func(r *Row) bool { return r.sharesLag && among(r) }, overdue)
}

// OwnLags is CurrentLags by the peers' heads alone. Only these are told to others, so that no two nodes keep each other behind.
func (tb *Table) OwnLags() []Lag {
	return tb.provenLags(func(among func(*Row) bool) ([]Lag, bool) {
		return tb.lags(quorum.OverHalf, among, func(*Row) bool { return false }, tb.Overdue)
	})
}

// provenLags returns the lags that the current answers show, and still do beside the last answers of the peers that are late.
// Such a peer keeps its say until it is found silent, or one holder among few peers would be most of them at each lost datagram.
func (tb *Table) provenLags(lagsAmong func(func(*Row) bool) ([]Lag, bool)) []Lag {
	current, _ := lagsAmong(tb.answers)
	if len(current) == 0 {
		return nil
	}
	withLate, _ := lagsAmong((*Row).HasSay)
	return slices.DeleteFunc(current, func(found Lag) bool { return !slices.Contains(withLate, found) })
}

func (tb *Table) answers(r *Row) bool { return r.Answers(tb.node.Now()) }

func (tb *Table) lags(enough quorum.Share, among, sharing func(*Row) bool, overdue func(*logs.Log, *Claim) bool) (all []Lag, suspected bool) {
	respondents, sharers := tb.Count(among), tb.Count(sharing)
	dialable := func(r *Row) bool { return among(r) && tb.node.Table.Dialable(r.Peer) }
	tally := func(found Lag, holdersAmong func(func(*Row) bool) int) {
		holders := holdersAmong(among)
		suspected = suspected || holders > 0 && !found.Greedy
		shared := holders > 0 && sharers > 0 && enough(sharers-holdersAmong(sharing), respondents-holders)
		if shared || enough(holders, respondents) || quorum.OverAThird(holders, respondents) && enough(holdersAmong(dialable), tb.Count(dialable)) {
			all = append(all, found)
		}
	}
	for _, s := range tb.unlisted {
		if tb.MostListed(s.denies) {
			continue
		}
		tally(Lag{Producer: s.key}, func(some func(*Row) bool) int {
			return local.Count(s.reports, func(r report) bool { return some(r.row) && tb.settled(s, r.head) })
		})
	}
	for _, l := range tb.claimed {
		if local.Count(all, func(found Lag) bool { return !found.Greedy }) >= local.MaxNamed {
			break
		}
		tally(Lag{l.Key, tb.limiter.Greedy(l)}, func(some func(*Row) bool) int {
			return local.Count(tb.Claims(l), func(cl *Claim) bool { return some(cl.Row) && overdue(l, cl) })
		})
	}
	return all, suspected
}

// CurrentLags returns the lags among the peers whose answers stand for what they hold now.
func (tb *Table) CurrentLags() []Lag {
	return tb.provenLags(func(among func(*Row) bool) ([]Lag, bool) { return tb.Lags(quorum.OverHalf, among, tb.Overdue) })
}

// MayBeOverdue is overdue, but counts blocks whose headers are yet to be listed too.
func (tb *Table) MayBeOverdue(l *logs.Log, cl *Claim) bool {
	return tb.Overdue(l, cl) || tb.awaitsList(l, cl) || cl.Open && !cl.Expired() && tb.logs.ShowsSibling(l, &cl.Head)
}

// awaitsList reports whether a claim's peer is still being asked for a number that it has long held, and the node lacks.
func (tb *Table) awaitsList(l *logs.Log, cl *Claim) bool {
	return cl.Open && !cl.Expired() && l.LacksLongHeld(&cl.Head) && !tb.wants.Surveyed(l, cl.Counted) && cl.Settled <= cl.target
}

// UnlistedLags returns the lags on unlisted producers by the peers' last answers, current or not.
func (tb *Table) UnlistedLags() []Lag {
	all, _ := tb.Lags(quorum.OverHalf, (*Row).HasSay, func(*logs.Log, *Claim) bool { return false })
	return all
}
