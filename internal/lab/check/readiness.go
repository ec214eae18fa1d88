package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
)

// readyWithin is how long a node that lacks nothing may take to get ready among peers. The promises
// give no time, so this is only long enough to call the wait a deadlock.
const readyWithin = 30 * time.Second

func (c *checker) checkReadiness() {
	for _, n := range c.nodes {
		var ready spans
		for _, r := range n.Readiness {
			ready.set(r.At, r.Ready)
		}
		for _, life := range n.running {
			if at := ready.next(life.from); life.from > -plan.Forever && at < life.to {
				c.checkCaughtUp(n, life.from, at)
			}
		}
		if !ready.open() {
			c.checkStuck(n, ready)
		}
	}
}

// checkCaughtUp holds that a node which has started is ready only once it has the blocks that its
// peers already had at its start.
func (c *checker) checkCaughtUp(n *node, start, ready time.Duration) {
	for _, v := range c.versions {
		if v.publish.At < start && v.retained(ready) && n.rotted > ready && len(c.byPlace[positionOf(v.Block)]) == 1 &&
			v.held[n.Index].next(start) > ready+c.record.Tolerance && c.commonKnowledge(v, n, start, ready) {
			c.violate(ReadyEarly, "%v started at %s and was ready at %s without %v", n, stamp(start), stamp(ready), v)
			return
		}
	}
}

func (c *checker) checkStuck(n *node, ready spans) {
	end := c.plan.End
	from := end - readyWithin
	if ready.next(from) < plan.Forever || from < -c.plan.Warmup || !n.saves.covers(from, end) || c.partitioned(from, end) {
		return
	}
	catchingUp := slices.ContainsFunc(c.versions, func(v *version) bool {
		return v.publish.At < from && v.retained(end) && !v.held[n.Index].contains(from)
	})
	peers := c.count(n, func(other *node) bool { return other.serves.covers(from, end) })
	if !catchingUp && peers >= min(c.plan.Beta, len(c.nodes)-1) {
		c.violate(NeverReady, "%v was connected and whole for the last %s, but not ready", n, stamp(readyWithin))
	}
}
