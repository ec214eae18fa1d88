package heads

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/limits"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// weighParts tells the limiter how much of their room peers give a producer.
func (tb *Table) weighParts(l *logs.Log, respondents Respondents) {
	if len(tb.Claims(l)) == 0 {
		return
	}
	var (
		b        store.Backing
		parts    []uint8
		replicas []uint64
	)
	set := tb.claimsBy.Of(l)
	for _, cl := range tb.Claims(l) {
		witness, alike := cl.backs(l), cl.Part != 0 && tb.node.Store.Matches(cl.RoomKiB)
		if witness {
			b.End, set.confirmable = max(b.End, cl.Last()), max(set.confirmable, min(cl.Confirmable, cl.Last()))
		}
		if witness && alike && !cl.FromSigner(l) { // a larger pool takes more unconfirmed blocks
			if replicas = append(replicas, cl.Through); cl.Part > b.One.Part {
				b.One = store.Holding{Through: cl.Last(), Part: cl.Part}
			}
		}
		if alike && respondents.Has(cl.Row) {
			parts = append(parts, cl.Part)
		}
	}
	if spare := len(replicas) - max(1, tb.node.Network.Confirmations); l.Former && spare >= 0 {
		slices.Sort(replicas)
		set.confirmable = max(set.confirmable, replicas[spare])
	}
	if b.Confirmable = tb.confirmable(l); l.Retired != nil {
		b.End, b.Confirmable = l.Retired.Seq, l.Retired.Seq
	}
	if local.OverHalf(len(parts), respondents.Count) {
		slices.Sort(parts)
		part, unheard := parts[len(parts)-1-respondents.Count/2], tb.shortOfPanel((*Row).HasSay)
		if most := tb.Median(l, respondents); most != nil && (unheard <= 0 || tb.readiness.Starting()) {
			b.Most = store.Holding{Through: most.Through, Part: part}
		} else if tb.limiter.Refusing(l, limits.OverShare) && part >= tb.node.Store.Part(l.Key) && !tb.readiness.Starting() {
			tb.PollMore(max(0, tb.shortOfPanel(func(r *Row) bool { return r.Chosen && r.State < Silent })), local.FreshFor)
		}
	}
	tb.limiter.Back(l, b)
	tb.measure(l)
}

// backs reports whether a claim's word counts for room. A peer that has yet to remove the key lets it go on, so what it holds is no finished history.
func (cl *Claim) backs(l *logs.Log) bool { return cl.Witnesses(l) && (cl.Closed || !l.Closed()) }

// measure asks a holder for the next headers whose sizes the limiter needs.
func (tb *Table) measure(l *logs.Log) {
	page := tb.limiter.NextPage(l)
	if page == nil {
		return
	}
	var holders []*peer.Peer
	for _, cl := range tb.Claims(l) {
		if cl.backs(l) && cl.Row.State < Silent && cl.Base <= page[0].First && page[0].First <= cl.Last() {
			holders = append(holders, cl.Row.Peer)
		}
	}
	if p := tb.node.Pick(holders); p != nil && tb.Enter(p).lists.Take(tb.node.Now(), 1, local.ListRate, local.ListBurst) {
		tb.RequestHeaders(l, p, 0, page, false)
	}
}

// confirmable returns the number through which a former key's blocks may have been confirmed: enough replicas have held
// them, or a node did while it was cut off. The other replicas of such a node may have died before anybody could count them.
func (tb *Table) confirmable(l *logs.Log) uint64 {
	if !l.Former {
		return 0
	}
	return max(tb.claimsBy.Of(l).confirmable, min(l.Through, tb.node.Store.SavedCutOff(l.Key)))
}

// shortOfPanel returns how many more rows must match to make a panel. A few accomplices can be most of a routine poll.
func (tb *Table) shortOfPanel(match func(*Row) bool) int {
	return min(local.Panel, local.Count(tb.node.Contacts(), func(p *peer.Peer) bool { return !p.Suspect() })) - tb.Count(match)
}
