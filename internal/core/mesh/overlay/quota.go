package overlay

import (
	"math"
	"time"
)

// This file decides how many contacts a cell has. One is enough to cover it, and most nodes never hand it anything.
// The others are for choosing a near delegate, and for sharing work out. So a cell earns them by the work that the
// node can expect, or has had. See journal/thin-tables.md.

const (
	// The most contacts in a cell that is a whole neighbourhood, and in a higher one.
	wholeQuota, higherQuota = 12, 6
	// A node that relays little, behind NAT or with an uplink under slowKbit, keeps half. One behind NAT hands
	// off only what it publishes itself, and each contact costs its router a flow, so it keeps natQuota at most.
	natQuota = 4
	slowKbit = 15_000

	// meanPlaces is what all cells together earn at a node with the mean uplink of its neighbours. More gives the
	// middling nodes more choice when the fastest fail, and each costs the network's mean node two sessions.
	meanPlaces = 100
	// A cell that was lately handed fullUse pieces of work is full. A quarter of that earns it half.
	fullUse = 600
	// halfLife is how fast work and claims are forgotten. Less costs an occasional delegate more handshakes.
	halfLife = time.Minute
	// keptPlaces is how many times its due a cell may keep, so that it does not shake hands at each small change.
	keptPlaces = 1.5
)

// tickFade is what a tick leaves of them.
var tickFade = math.Exp2(-tickPeriod.Seconds() / halfLife.Seconds())

func (c *cell) fullQuota() int {
	if c.whole {
		return wholeQuota
	}
	return higherQuota
}

func (cs *cells) quota(c *cell) int {
	quota := c.fullQuota()
	if !cs.reach.reachable() || max(uint32(cs.uplink), cs.host.claimedUpKbit()) < slowKbit {
		quota /= 2
	}
	if !cs.reach.reachable() {
		quota = min(quota, natQuota)
	}
	return min(quota, 1+c.earned)
}

// reviseQuotas has each cell's places follow the work. It is called once a tick.
func (cs *cells) reviseQuotas() {
	cs.uplink.fade(cs.host.claimedUpKbit())
	for _, c := range cs.roster.items {
		c.uplink.fade(c.UpKbit)
	}
	full := 0
	for _, c := range cs.all {
		full += c.fullQuota()
	}
	expected := meanPlaces * cs.relativeUplink() / float64(full) // as a share of each cell's full quota
	for _, c := range cs.all {
		c.use *= tickFade
		for _, member := range cs.roster.within(c.tree) {
			c.use += float64(member.Handed)
			member.Handed = 0
		}
		before := cs.quota(c)
		due := float64(c.fullQuota()) * min(1, max(expected, math.Sqrt(c.use/fullUse)))
		c.earned = min(max(c.earned, int(due)), int(keptPlaces*due))
		if quota := cs.quota(c); quota != before {
			cs.host.replan()
		}
	}
}

// relativeUplink is the node's uplink over the mean of its reachable neighbours', or zero if nobody can hand it work.
// A neighbour counts for as much as it is trusted, so the next fastest nodes get ready when the fastest fail.
func (cs *cells) relativeUplink() float64 {
	if !cs.reach.reachable() {
		return 0
	}
	own := cs.uplink.bytes()
	sum, count := own, 1.0
	for _, p := range cs.table.within(cs.self.Subtree(cs.table.wide)) {
		if p.Reachable {
			sum, count = sum+contactOf(p).uplink.bytes()*p.Score(cs.env.Now()), count+1
		}
	}
	return own * count / sum
}
