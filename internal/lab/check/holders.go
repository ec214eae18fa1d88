package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
)

// traceHolders finds, for each block, when each group had a whole copy. A producer counts as holding its
// block from the publish call.
func (c *checker) traceHolders() {
	for _, v := range c.versions {
		v.inGroup = map[int]spans{}
		for _, n := range c.nodes {
			kept := n.kept(v)
			if v.exists = v.exists.orIfNew(kept); n == v.signer && v.born < plan.Forever {
				kept = kept.or(span{v.at, v.born})
			}
			if unlisted := n.unlisted[v.producer.Index]; unlisted != nil {
				kept = kept.without(unlisted)
			}
			for _, s := range n.stays {
				v.inGroup[s.group] = v.inGroup[s.group].orIfNew(kept.and(spans{s.span}))
			}
		}
	}
}

// orIfNew is or, and quick if s has all of other already.
func (s spans) orIfNew(other spans) spans {
	if slices.ContainsFunc(other, func(part span) bool { return !s.covers(part.from, part.to-1) }) {
		return s.or(other...)
	}
	return s
}

// inReach returns the times at which an honest holder of the block is in n's group, be it n itself.
func (v *version) inReach(n *node) (times spans) {
	for _, s := range n.stays {
		for _, part := range v.inGroup[s.group] {
			if both := (span{max(part.from, s.from), min(part.to, s.to)}); both.from < both.to {
				times.extend(both)
			}
		}
	}
	return times
}

// heldBy returns the share of the nodes lately in n's reach that had the block from first to last.
func (c *checker) heldBy(v *version, n *node, first, last time.Duration) float64 {
	return c.share(v, n, first, last, func(*node) bool { return false })
}

// heldByMost reports whether most of the peers that answer n had the block from first to last. Reach is only
// who must answer. A dishonest node does too, and so may one that n was not bound to know, and each has its say.
func (c *checker) heldByMost(v *version, n *node, first, last time.Duration) bool {
	return 2*c.share(v, n, first, last, func(other *node) bool {
		return !other.offers(v, first, last) && c.mayHear(n, other, last-notice, last) && c.mayHear(other, n, last-notice, last)
	}) > 1
}

// share returns the share of n's peers that were in its reach and had the block from first to last. Peers are the nodes
// lately in its reach and those besides. Since it may have few behind NAT, the share is the lesser of those with and without them.
func (c *checker) share(v *version, n *node, first, last time.Duration, besides func(*node) bool) float64 {
	var peers, holders [2]float64
	for _, other := range c.panel {
		reach := together(n, other)
		if other == n || !reach.meets(last-notice, last) && !besides(other) {
			continue
		}
		for i := range 1 + one(!other.spec.NAT) {
			peers[i]++
			holders[i] += float64(one(reach.covers(first, last) && other.offers(v, first, last)))
		}
	}
	if peers[1] == 0 {
		return ratio(holders[0], peers[0])
	}
	return min(holders[0]/peers[0], holders[1]/peers[1])
}
