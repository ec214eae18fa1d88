package check

import (
	"slices"
	"time"
)

// briefAbsence is too short for others to miss a node, which so still counts for its side.
const briefAbsence = 2 * time.Second

// hitSmallerSides counts partitions as a fault of the nodes that they leave in touch with under half of
// the network, whichever side the plan lists, and of those that they keep from sending. Such a node cannot
// tell the dead from the parted, and rightly stops to catch up afterwards.
func (c *checker) hitSmallerSides() {
	var edges []time.Duration
	for _, f := range c.plan.Partitions() {
		edges = append(edges, f.At, min(f.Until(), c.plan.End))
		for _, i := range f.Nodes {
			if f.OneWay {
				c.nodes[i].hit = min(c.nodes[i].hit, f.At)
			}
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := 1; i < len(edges); i++ {
		from, to := edges[i-1], edges[i]
		if !c.partitioned(from, from) {
			continue
		}
		inTouch, all := map[string]int{}, 0
		for _, n := range c.nodes {
			if n.firstUp > from {
				continue
			}
			if all++; n.online.not().lasting(from-briefAbsence+1, briefAbsence)+briefAbsence >= to {
				inTouch[c.sideOf(n, from)]++
			}
		}
		for _, n := range c.nodes {
			if 2*inTouch[c.sideOf(n, from)] < all {
				n.hit = min(n.hit, from)
			}
		}
	}
}

// sideOf returns a name that two nodes share if no partition parts them at a time.
func (c *checker) sideOf(n *node, at time.Duration) string {
	side := make([]byte, len(c.cuts))
	for k, cut := range c.topology.Cuts {
		if c.cuts[k].meets(at, at) && cut.Picked[n.Index] {
			side[k] = 1
		}
	}
	return string(side)
}
