package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

func (c *checker) checkPublishes() {
	accepted := map[*record.Publish]bool{}
	for _, v := range c.versions {
		accepted[v.publish] = true
		c.checkSyncedFirst(v)
		c.checkNumber(v)
	}
	offers := make([]*record.Publish, len(c.plan.Slots))
	for _, n := range c.nodes {
		for i := range n.Publishes {
			p := &n.Publishes[i]
			if offers[p.Slot] = p; p.Confirmed && c.byName[p.Answer] != nil {
				c.checkConfirmation(c.byName[p.Answer], p.ConfirmedAt)
			}
		}
	}
	counts := &c.result.Publishes
	for i, slot := range c.plan.Slots {
		p := offers[i]
		switch {
		case !slot.Measured():
		case p == nil:
			counts.Skipped++
			c.checkRefusal(slot, "it was skipped")
		case p.Confirmed:
			counts.Offered, counts.Accepted, counts.Confirmed = counts.Offered+1, counts.Accepted+1, counts.Confirmed+1
		default:
			if counts.Offered++; accepted[p] {
				counts.Accepted++
			}
			c.checkRefusal(slot, cmp.Or(p.Error, "it is still pending"))
		}
	}
}

// checkSyncedFirst holds that no node can have a block before its producer has saved it.
func (c *checker) checkSyncedFirst(v *version) {
	own := v.savedAt(v.producer)
	for _, n := range c.nodes {
		at := v.savedAt(n)
		if at+c.record.Tolerance < own && at < plan.Forever && !v.producer.unseen.meets(v.publish.At, at) {
			c.violate(SentUnsaved, "%v had %v at %s, before its producer had saved it", n, v, stamp(at))
			return
		}
	}
}

// quorum returns how many other nodes must hold a block that is confirmed at a time. Nodes that have
// left for good, or first met the others too lately for the producer to know, are not part of the network.
func (c *checker) quorum(producer *node, at time.Duration) int {
	others := c.count(producer, func(n *node) bool {
		return n.online.next(-plan.Forever) <= at-deadline && n.running.next(at) < plan.Forever
	})
	return max(1, min(c.plan.Beta, others))
}

func (c *checker) checkConfirmation(v *version, at time.Duration) {
	need, have := c.quorum(v.producer, at), 0
	for _, n := range c.nodes {
		if n != v.producer && c.savedChain(n, v, at+c.record.Tolerance) {
			if have++; have == need {
				return
			}
		}
	}
	c.violate(EarlyConfirmation, "%v was confirmed at %s, when %d other nodes had saved it and its predecessors; %d are needed",
		v, stamp(at), have, need)
}

// savedChain reports whether n had saved v, and a version of each retained predecessor, by a time.
func (c *checker) savedChain(n *node, v *version, by time.Duration) bool {
	had := func(v *version) bool { return v.savedAt(n) <= by || n.unseen.meets(v.publish.At, by) }
	if !had(v) {
		return false
	}
	for seq := v.Seq - 1; seq > 0; seq-- {
		versions := c.byPlace[position{v.Producer, seq}]
		if len(versions) == 0 || !versions[0].retained(by) {
			break
		}
		if !slices.ContainsFunc(versions, had) {
			return false
		}
	}
	return true
}

// checkNumber holds that a producer signs a second block with one number only if the first was lost
// with its disk, and its peers could not have told it.
func (c *checker) checkNumber(v *version) {
	n, at := v.producer, v.publish.At
	if signed := v.savedAt(n); signed < plan.Forever {
		at = max(at, signed) // the first call may have died with an earlier disk
	}
	for _, first := range c.byPlace[positionOf(v.Block)] {
		if first == v {
			return
		}
		if first.held[n.Index].contains(at) && n.rotted > at {
			c.violate(SeqReused, "%v has the number of a block that was on its producer's disk", v)
			return
		}
		if start := n.lastStart(at); start > first.publish.At && c.commonKnowledge(first, n, start, at) {
			c.violate(SeqReused, "%v has the number of a block that its producer's peers held", v)
			return
		}
	}
}

// lastStart returns when the process that runs at a time began.
func (n *node) lastStart(at time.Duration) time.Duration {
	start := -plan.Forever
	for _, life := range n.running {
		if life.from <= at {
			start = life.from
		}
	}
	return start
}

// checkRefusal judges a slot that was not confirmed. A fault excuses it if it hit the producer before
// the slot's ten seconds were over, or left it too few nodes to confirm with.
func (c *checker) checkRefusal(slot plan.Slot, why string) {
	n, by := c.nodes[slot.Producer], c.dueBy(slot.At)
	if n.hit <= by {
		return
	}
	witnesses := c.count(n, func(other *node) bool {
		return other.saves.covers(slot.At-settling, by) && c.connected(n, other, slot.At-settling, by)
	})
	if n.online.covers(slot.At, by) && witnesses >= min(c.plan.Beta, c.count(n, func(o *node) bool { return o.firstUp <= by })) {
		c.violate(PublishRefused, "no fault had hit %v, but its slot at %s was not confirmed: %q", n, stamp(slot.At), why)
	}
}
