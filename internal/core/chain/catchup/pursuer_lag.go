package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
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
	// Shared says that the node knows of the lag only from peers that share it, and so knows no producer.
	Shared bool
}

const (
	// hearingTime is what it takes to hear of a block once a partition has ended.
	hearingTime = log.PollTime
)

// Overdue reports whether the node awaits a block that a claim's peer has held for SettleTime, or has no room for it.
// Far above a hole in the peer's history, it is enough that the peer has long held more blocks.
// A block whose header has yet to come counts if a later header proves that its number was signed.
func (pu *Pursuer) Overdue(l *log.Log, cl *peers.Claim) bool {
	set := pu.pursuits.Of(l)
	if pu.limiter.LimitOf(l) != "" {
		return l.LacksLongHeld(&cl.Head) || set.siblingDue != 0 && pu.node.Now() >= set.siblingDue && pu.logs.ShowsSibling(l, &cl.Head)
	}
	if next, _ := pu.wants.Between(l, l.Through+1, l.Through+1); len(next) == 0 && l.Through < l.Top && pu.awaitsList(l, cl) {
		return true
	}
	wants, _ := pu.wants.Between(l, l.Base, cl.Top) // lower ones are fetched only for a stream
	return slices.ContainsFunc(wants, func(w *Want) bool {
		if w.Header.Seq <= l.Through || pu.isSibling(w) {
			return w.Owed() && pu.holdsOldSibling(w, cl)
		}
		held := cl.LongHeld(w.Header.Seq) || cl.Counted > l.Held()
		return w.Owed() && pu.wants.Lags(w) && (held || w.Header.Seq <= cl.Through && pu.longMissed(w))
	})
}

// longMissed reports whether a block was overdue when the node heard of it, and may have been in reach for LateAfter since.
// Any peer that holds it counts then, however briefly it has.
//
// A node that has lost many contacts depends on this, and so leaves itself the time for a poll. Most of the contacts that
// it has now are of its own side. They have only just fetched the block, while most of the network may have held it all along.
func (pu *Pursuer) longMissed(w *Want) bool {
	limit := log.LateAfter
	if pu.memory.OneSidedSince(w.Born) {
		limit = log.SettleTime
	}
	return w.Late() && pu.node.Now()-w.Noted+hearingTime >= limit
}

// isSibling reports whether the number of an awaited block is held in another version. That a peer holds the number
// says nothing of such a block.
func (pu *Pursuer) isSibling(w *Want) bool {
	return len(pu.node.Store.Headers(w.Log.Key, w.Header.Seq)) > 0
}

// holdsOldSibling reports whether a claim's peer may have held an awaited sibling for SettleTime. A head does not say since when a version
// is held, so the node takes the earliest time that is possible. Nor does it name every version, so an offer will do too.
// Forks can differ for other causes, and no request for a deferred block ever shows that. So of one that few offer, only offers count.
// The same goes for a peer whose history begins above the sibling.
func (pu *Pursuer) holdsOldSibling(w *Want, cl *peers.Claim) bool {
	fewOffer := w.NotYet() && len(w.Holders()) < log.Panel
	shown := slices.Contains(w.Holders(), cl.Row.Peer) || !fewOffer && cl.Base <= w.Header.Seq && pu.logs.ShowsSibling(w.Log, &cl.Head)
	return pu.node.Now()-max(w.Born, cl.Agreed) >= log.SettleTime && shown && !w.LackedBy(cl.Row.Peer)
}

// rulesOutSiblings reports whether a head's sender holds nothing but one unbroken chain, all of which this node holds too.
func (pu *Pursuer) rulesOutSiblings(l *log.Log, h *wire.Head) bool {
	oneChain := h.Forks == 0 && h.Unlinked == 0 && !h.Gapped
	return oneChain && h.Through <= l.Through && l.Unlinked == log.Print{} && !pu.logs.ShowsSibling(l, h)
}

// Lags returns the lags among some of the rows, by a test of what is overdue. suspected says that at least
// one of them has long held a block that the node lacks, of a producer that keeps its limits, or shares a lag.
//
// Which nodes behind NAT are peers is chance, and they must not hide a majority of the dialable ones.
// So enough of those will do too, if over a third of all agree.
//
// The table is only a sample, and may miss a majority. So one holder will do, if enough of the other peers share the lag,
// and none is needed if several do that are enough by themselves.
func (pu *Pursuer) Lags(enough quorum.Share, among func(*peers.Row) bool, overdue func(*log.Log, *peers.Claim) bool) (all []Lag, suspected bool) {
	return pu.lags(enough, among, func(r *peers.Row) bool { return r.SharesLag && among(r) }, overdue)
}

// OwnLags is CurrentLags by the peers' heads alone. Only these are told to others, so that no two nodes keep each other behind.
func (pu *Pursuer) OwnLags() []Lag {
	return pu.provenLags(func(among func(*peers.Row) bool) ([]Lag, bool) {
		return pu.lags(quorum.OverHalf, among, func(*peers.Row) bool { return false }, pu.Overdue)
	})
}

// provenLags returns the lags that the current answers show, and still do beside the last answers of the peers that are late.
// Such a peer keeps its say while it may answer, or one holder among few peers would be most of them at each lost datagram.
func (pu *Pursuer) provenLags(lagsAmong func(func(*peers.Row) bool) ([]Lag, bool)) []Lag {
	current, _ := lagsAmong(pu.answers)
	if len(current) == 0 {
		return nil
	}
	withLate, _ := lagsAmong(func(r *peers.Row) bool { return r.MayAnswer(pu.node.Now()) })
	return slices.DeleteFunc(current, func(found Lag) bool { return !slices.Contains(withLate, found) })
}

func (pu *Pursuer) answers(r *peers.Row) bool { return r.Answers(pu.node.Now()) }

func (pu *Pursuer) lags(enough quorum.Share, among, sharing func(*peers.Row) bool, overdue func(*log.Log, *peers.Claim) bool) (all []Lag, suspected bool) {
	respondents, sharers := pu.heads.Count(among), pu.heads.Count(sharing)
	dialable := func(r *peers.Row) bool { return among(r) && pu.node.Table.Dialable(r.Peer) }
	tally := func(found Lag, holdersAmong peers.Holders) {
		holders := holdersAmong(among)
		suspected = suspected || holders > 0 && !found.Greedy
		shared := holders > 0 && sharers > 0 && enough(sharers-holdersAmong(sharing), respondents-holders)
		if shared || enough(holders, respondents) || quorum.OverAThird(holders, respondents) && enough(holdersAmong(dialable), pu.heads.Count(dialable)) {
			all = append(all, found)
		}
	}
	for key, holders := range pu.heads.Unlisted() {
		tally(Lag{Producer: key}, holders)
	}
	for _, l := range pu.heads.Claimed() {
		if log.Count(all, func(found Lag) bool { return !found.Greedy }) >= log.MaxNamed {
			break
		}
		tally(Lag{Producer: l.Key, Greedy: pu.limiter.Greedy(l)}, func(some func(*peers.Row) bool) int {
			return log.Count(pu.heads.Claims(l), func(cl *peers.Claim) bool { return some(cl.Row) && overdue(l, cl) })
		})
	}
	if len(all) == 0 && sharers >= log.Several && enough(sharers, respondents) {
		all = append(all, Lag{Shared: true})
	}
	return all, suspected || sharers > 0
}

// CurrentLags returns the lags among the peers whose answers stand for what they hold now.
func (pu *Pursuer) CurrentLags() []Lag {
	return pu.provenLags(func(among func(*peers.Row) bool) ([]Lag, bool) { return pu.Lags(quorum.OverHalf, among, pu.Overdue) })
}

// MayBeOverdue is overdue, but counts blocks whose headers are yet to be listed too.
func (pu *Pursuer) MayBeOverdue(l *log.Log, cl *peers.Claim) bool {
	return pu.Overdue(l, cl) || pu.awaitsList(l, cl) || cl.Open && !cl.Expired() && pu.logs.ShowsSibling(l, &cl.Head)
}

// awaitsList reports whether a claim's peer is still being asked for a number that it has long held, and the node lacks.
func (pu *Pursuer) awaitsList(l *log.Log, cl *peers.Claim) bool {
	return cl.Open && !cl.Expired() && l.LacksLongHeld(&cl.Head) && !pu.wants.Surveyed(l, cl.Counted) && cl.Settled <= cl.Target
}

// UnlistedLags returns the lags on unlisted producers by the peers' last answers, current or not.
func (pu *Pursuer) UnlistedLags() []Lag {
	all, _ := pu.Lags(quorum.OverHalf, (*peers.Row).HasSay, func(*log.Log, *peers.Claim) bool { return false })
	return all
}
