package heads

import (
	"cmp"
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
		sizes    []int64
		replicas []store.Holding
	)
	for _, cl := range tb.Claims(l) {
		// A peer that has yet to remove the key lets it go on, so what it holds is no finished history.
		witness := cl.Witnesses(l) && (cl.Closed || !l.Closed())
		if witness {
			b.End = max(b.End, cl.Last())
		}
		if witness && cl.Part > 1 && cl.Base >= l.Base {
			sizes = append(sizes, int64(min(cl.RoomKiB, 1<<40)<<10/store.WholeRoom)*int64(cl.Part-1))
		}
		if cl.Part == 0 || !tb.node.Store.Matches(cl.RoomKiB) {
			continue
		}
		if witness && !cl.FromSigner(l) {
			replicas = append(replicas, store.Holding{Through: cl.Last(), Part: cl.Part})
		}
		if respondents.Has(cl.Row) {
			parts = append(parts, cl.Part)
		}
	}
	needed := 1
	if l.Closed() && l.Retired == nil { // what a removed key has left with fewer cannot have been confirmed
		needed = max(1, tb.node.Network.Confirmations)
	}
	if len(replicas) >= needed {
		slices.SortStableFunc(replicas, func(a, b store.Holding) int { return cmp.Compare(b.Part, a.Part) })
		b.One = replicas[needed-1]
	}
	if slices.Sort(sizes); len(sizes) > 0 {
		b.Bytes = sizes[(len(sizes)-1)/2]
	}
	if l.Retired != nil {
		b.End = l.Retired.Seq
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
}

// shortOfPanel returns how many more rows must match to make a panel. A few accomplices can be most of a routine poll.
func (tb *Table) shortOfPanel(match func(*Row) bool) int {
	return min(local.Panel, local.Count(tb.node.Contacts(), func(p *peer.Peer) bool { return !p.Suspect() })) - tb.Count(match)
}
