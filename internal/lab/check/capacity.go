package check

import (
	"slices"
	"time"
)

const (
	// nearly is the share of a link's rate that counts as progress at nearly that rate.
	nearly = 0.7
	// spare is the share of an uplink that is left for one transfer, beside the push and its parity.
	spare = 0.5
	// rateStep is how often the rates are looked up in a wait.
	rateStep = 2 * time.Second
)

type uplinksKey struct {
	v     *version
	group int
	at    time.Duration
}

// busy reports whether the links could not carry the block any sooner: from the start of the wait, the
// node saved blocks at nearly the rate that its downlink and the others' uplinks allow. It may have had
// other blocks under way when the wait ended.
// A live block comes before catch-up, so only other live blocks can be in its way.
func (c *checker) busy(v *version, n *node, wait span) bool {
	last := wait.to - 1
	// A rate that a fault has lowered counts from 10 s before the fault until 10 s after, and no longer.
	fills := func(bytes int, d time.Duration) bool {
		left := float64(bytes)
		for at := wait.from; at < wait.from+d && left >= 0; at += rateStep {
			since := min(max(wait.from, at-deadline), last)
			_, down := c.rates(n, since, at+deadline)
			left -= nearly * min(down, spare*c.uplinkFor(v, n.groupAt(since), since)) * min(rateStep, wait.from+d-at).Seconds()
		}
		return left >= 0
	}
	if wait.from == v.at && !fills(c.publishedIn(v.at-deadline/2, v.at+deadline/2), deadline) {
		return false
	}
	bytes := v.size
	for _, s := range n.Saves {
		if other := c.byName[s.Block]; other != nil && other != v && s.At > wait.from {
			if s.At > wait.to && fills(bytes, wait.length()) {
				return true
			}
			bytes, wait.to = bytes+other.size, max(wait.to, s.At)
		}
	}
	return fills(bytes, wait.length())
}

func (c *checker) publishedIn(first, last time.Duration) (bytes int) {
	for _, v := range c.versions {
		bytes += v.size * one(first <= v.allowed && v.allowed <= last)
	}
	return bytes
}

// uplinkFor returns the fastest that each node of a group which lacks a block can get it: no faster than
// its holders can send one copy, nor than all the group's uplinks can send one to each.
func (c *checker) uplinkFor(v *version, group int, at time.Duration) float64 {
	key := uplinksKey{v, group, at}
	if rate, known := c.uplinks[key]; known {
		return rate
	}
	var holders, all, lacking float64
	for _, n := range c.nodes {
		if n.groupAt(at) != group {
			continue
		}
		up, _ := c.rates(n, at, at+2*deadline)
		if all += up; n.offers(v, at, at) || n == v.signer && at <= v.born {
			holders += up
		} else {
			lacking++
		}
	}
	c.uplinks[key] = min(holders, all/max(1, lacking))
	return c.uplinks[key]
}

// overLimit reports whether a node that starts is spared a block for its producer's rate: the limit caught up
// with it under 10 s before, or most of the node's peers have yet to let it pass.
func (c *checker) overLimit(v *version, w *waking) bool {
	return v.allowed > v.at && v.producer != c.ownerOf(w.n) && (w.start < v.allowed+deadline || 2*c.heldBy(v, w.n, w.start, w.by) <= 1)
}

// atTheLimit reports whether a block that was published over its producer's rate limit came at nearly that rate.
// A node that starts or wakes must go faster, but only on the word of most of its peers, who have let it and its predecessors pass their own limits.
func (c *checker) atTheLimit(v *version, n *node, wait span) bool {
	if v.allowed == v.at || n.wokeAt(wait.from) == wait.from && !slices.ContainsFunc(c.versions, func(u *version) bool {
		return u.producer == v.producer && u.Seq <= v.Seq && 2*c.heldBy(u, n, wait.from, wait.from) <= 1
	}) {
		return false
	}
	var used time.Duration
	for _, s := range n.Saves {
		if other := c.byName[s.Block]; other != nil && other.producer == v.producer && wait.meets(s.At, s.At) {
			used += c.turn(other.size)
		}
	}
	return used.Seconds() >= nearly*wait.length().Seconds()
}
