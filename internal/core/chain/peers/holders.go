package peers

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Respondents is the rows whose word stands for the network: the ready ones if there are several, or else all.
type Respondents struct {
	onlyReady bool
	Count     int
}

// KnowsHolders reports whether enough peers have answered for the claims to show who holds a block.
func (tb *Table) KnowsHolders() bool {
	if tb.node.Sync.Starting() {
		return tb.node.Sync.Informed() || tb.node.Table.Joined() && tb.Count((*Row).Untried) == 0
	}
	return tb.Count((*Row).HasSay) >= min(log.Panel, len(tb.node.Contacts()))
}

// Has reports whether a row is one of them.
func (v Respondents) Has(r *Row) bool { return r.HasSay() && (r.Ready || !v.onlyReady) }

// Respondents returns those of this moment.
func (tb *Table) Respondents() Respondents {
	if ready := tb.Count((*Row).Vouches); ready >= log.Several {
		return Respondents{true, ready}
	}
	return Respondents{false, tb.Count((*Row).HasSay)}
}

// Median returns the number through which most of the respondents hold a producer's blocks. It reports false if most have no claim.
func (tb *Table) Median(l *log.Log, respondents Respondents) (through uint64, ok bool) {
	if !quorum.OverHalf(len(tb.Claims(l)), respondents.Count) || !tb.node.Sync.Informed() {
		return 0, false
	}
	return quorum.Median(tb.claimedBy(l, respondents.Has, func(cl *Claim) uint64 { return cl.Through }), respondents.Count)
}

// claimedBy returns a number from each claim that some rows have on a producer.
func (tb *Table) claimedBy(l *log.Log, among func(*Row) bool, number func(*Claim) uint64) (all []uint64) {
	for _, cl := range tb.Claims(l) {
		if among(cl.Row) {
			all = append(all, number(cl))
		}
	}
	return all
}

// HeldByMost returns the number through which most of the node's peers, or two trusted ones, hold a producer's blocks, or zero.
// A running node asks what they have long held, since they may be just a moment ahead of it.
func (tb *Table) HeldByMost(l *log.Log) uint64 {
	respondents := tb.Respondents()
	through := func(cl *Claim) uint64 {
		if tb.node.Sync.Starting() {
			return cl.Through
		}
		return cl.Settled
	}
	byMost, _ := quorum.Median(tb.claimedBy(l, respondents.Has, through), respondents.Count)
	return max(byMost, tb.heldByTrusted(l, through))
}

// PlausibleAge holds an age past the window against the head of the peer that gave it. A false one would make every
// later joiner skip the block, so it is not believed without a head, or far beyond what the head says.
func (tb *Table) PlausibleAge(l *log.Log, from *peer.Peer, seq uint64, age time.Duration) bool {
	if age <= tb.node.Store.Window() {
		return true
	}
	i := slices.IndexFunc(tb.Claims(l), func(cl *Claim) bool { return cl.Row.Peer == from })
	return i >= 0 && (age <= 2*tb.node.Store.Window() || tb.Claims(l)[i].Start != seq)
}

// Unproven reports whether a peer claims a higher header than the node has, or another version of the highest, and may still show it.
func (tb *Table) Unproven(l *log.Log) bool {
	return slices.ContainsFunc(tb.Claims(l), func(cl *Claim) bool {
		return cl.Row.HasSay() && cl.Open && (cl.Target > l.Top || l.OtherTip(&cl.Head))
	})
}

// HasOpenClaim reports whether a peer that has a say may have a block or a version that the node lacks.
func (tb *Table) HasOpenClaim(l *log.Log) bool {
	return slices.ContainsFunc(tb.Claims(l), func(cl *Claim) bool { return cl.Row.HasSay() && cl.Open })
}

// HighestClaimed returns the highest number of a producer that any peer claims, or zero.
func (tb *Table) HighestClaimed(l *log.Log) (top uint64) {
	for _, cl := range tb.Claims(l) {
		top = max(top, cl.Top)
	}
	return top
}

// ClaimsSibling reports whether a chosen peer has forks that differ from a log's, or a block that may reuse a number.
func (tb *Table) ClaimsSibling(l *log.Log, seq uint64) bool {
	return slices.ContainsFunc(tb.Claims(l), func(cl *Claim) bool {
		return cl.Row.Chosen && (l.OtherForks(&cl.Head) || cl.Through == seq && tb.logs.MayReuseNumber(l, &cl.Head))
	})
}

// MayBeHeld reports whether some peer's head covers a number.
func (tb *Table) MayBeHeld(l *log.Log, seq uint64) bool {
	return slices.ContainsFunc(tb.Claims(l), func(cl *Claim) bool { return cl.Base <= seq && seq <= cl.Top })
}

// OtherHolder draws a chosen peer that claims a block and has not the given key, or returns nil.
func (tb *Table) OtherHolder(l *log.Log, seq uint64, not ident.Key) *peer.Peer {
	var holders []*peer.Peer
	for _, cl := range tb.Claims(l) {
		r, covers := cl.Row, cl.Base <= seq && seq <= cl.Last()
		if covers && r.State < Silent && r.Chosen && r.Peer.Key != not {
			holders = append(holders, r.Peer)
		}
	}
	return tb.node.Pick(holders)
}

// StartHeardAll reports whether the present initial sync has tried every peer that it waits for.
func (tb *Table) StartHeardAll() bool {
	return tb.node.Sync.WaitOver(tb.node.Now()) || tb.node.Table.Joined() && tb.Count((*Row).Untried) == 0
}
