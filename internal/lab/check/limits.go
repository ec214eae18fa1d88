package check

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
)

// flows returns over how many peers a node with a flow cap can spread its traffic from first to last.
func (c *checker) flows(n *node, first, last time.Duration) (peers int) {
	if class := c.topology.Class(n.Index); class.FlowPPS > 0 || class.Down.FlowPPS > 0 {
		for _, other := range c.nodes {
			peers += one(other != n && c.mayAsk(n, other).meets(first, last))
		}
	}
	return max(1, peers)
}

// allowedRate returns the bytes a second that a provider's limits pass from first to last. What is left of
// a burst counts too, spread over that time or over the 10 s that a block has.
func (c *checker) allowedRate(n *node, limits []link.Allowance, first, last time.Duration) float64 {
	rate := math.Inf(1)
	for _, a := range limits {
		rate = min(rate, a.Rate+c.burstLeft(n, a, first)/max(deadline, last-first).Seconds())
	}
	return rate
}

// burstLeft returns the bytes in a token bucket at a time, had it carried just one copy of each block that the node
// saved, at nearly its rate. So a node that wastes its burst earns no excuse.
func (c *checker) burstLeft(n *node, a link.Allowance, at time.Duration) float64 {
	left, since := a.Burst, -c.plan.Warmup
	for _, s := range n.Saves {
		if v := c.byName[s.Block]; v != nil && since <= s.At && s.At <= at {
			left += a.Rate*(s.At-since).Seconds() - float64(v.size)/nearly
			left, since = min(max(0, left), a.Burst), s.At
		}
	}
	return min(a.Burst, left+a.Rate*max(0, at-since).Seconds())
}
