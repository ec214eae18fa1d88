package chain

import (
	"errors"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// pruning returns a change that prunes the store, by what the node knows now.
func (c *Chain) pruning() func() error {
	now, respondents := c.Env.Now(), c.respondents()
	holds := c.renewHolds()
	keep, atPeers := c.unconfirmed(respondents), c.peersRanges(respondents)
	return func() error {
		c.Store.SetPeersRanges(atPeers)
		pruned := c.Store.Prune(now, keep...)
		return errors.Join(pruned, c.Store.SetHolds(holds))
	}
}

// unconfirmed returns the places after which this node's own blocks must not be pruned, since it may have the only copies.
func (c *Chain) unconfirmed(respondents respondents) (keep []store.Position) {
	for _, p := range c.publishing.keys {
		if len(p.holds) > 0 {
			keep = append(keep, store.Position{Producer: p.Key, Seq: p.holds[0].First - 1})
		}
		safe := c.confirmedThrough(p)
		l := c.log(p.Key)
		elsewhere := l != nil && l.top > max(p.topAtStart, p.topAtPublish)
		switch {
		case len(p.pending) > 0 && !elsewhere:
		case l == nil || !c.Network.IsProducer(p.Key):
			continue
		case c.starting():
			// It has not asked for receipts yet, and may need the room to get that far.
			if most := c.median(l, respondents); most != nil {
				safe = max(safe, most.Through)
			}
		case c.Network.Confirmations == 0 || elsewhere:
			continue // if the key has gone on elsewhere, no confirmation need ever come through this node
		}
		keep = append(keep, store.Position{Producer: p.Key, Seq: safe})
	}
	return keep
}

// peersRanges returns, for each producer, how far most peers have come, and once the node is informed, where they begin.
func (c *Chain) peersRanges(respondents respondents) map[ident.Key]store.Range {
	ranges, informed := map[ident.Key]store.Range{}, c.informed()
	for _, l := range c.table.claimed {
		var held store.Range
		if most := c.median(l, respondents); most != nil {
			held.Last = most.Through
		}
		var pruned []uint64
		for _, cl := range l.claims {
			if respondents.has(cl.row) && cl.Base > 0 {
				pruned = append(pruned, cl.Base-1)
			}
		}
		if most := respondents.count/2 + 1; informed && len(pruned) >= most {
			slices.Sort(pruned)
			held.First = pruned[len(pruned)-most] + 1
		}
		ranges[l.key] = held
	}
	return ranges
}

// lowestNeeded returns the number from which the node fetches a producer's blocks. It asks the store too: a pruning
// drops blocks long before the log hears of it, and until then they would seem to be missing.
func (c *Chain) lowestNeeded(l *log) uint64 {
	base := max(l.base, c.Store.Base(l.key))
	if l.below != 0 {
		return min(base, l.below)
	}
	return base
}
