package check

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// node is a node's record, with the times at which the promises apply to it.
type node struct {
	*record.Node
	spec  *plan.Node
	class string

	running spans // its process exists, paused or not
	online  spans // it runs, is not paused, and has a way into the network; partitions apart
	honest  spans
	serves  spans // online and honest: it can be a source of blocks
	saves   spans // it serves and has room on its disk: blocks are owed to it
	hears   spans // it serves, its clock is right and its application runs: votes are owed to it
	app     spans // its application is not crashed
	unseen  spans // its record is lost: it counts as dead, but may have run

	ahead   time.Duration // how far its machine's clock is ahead of the record's
	cheats  bool          // it was dishonest at some time
	firstUp time.Duration // or plan.Forever
	hit     time.Duration // when a fault first hit it, or plan.Forever
	rotted  time.Duration // likewise, for bit rot

	// damaged is when a block that the node counts as held is rotten. That is excused until the node can
	// know of it, but makes it no source of the block.
	damaged   map[*version]*spans
	delivered map[position]time.Duration
}

func (n *node) String() string { return fmt.Sprintf("node %d on %q", n.Index, n.class) }

func (c *checker) tracePresence() {
	for i, r := range c.record.Nodes {
		n := &node{Node: r, spec: &c.plan.Nodes[i], class: c.topology.Class(i).Name, hit: plan.Forever, rotted: plan.Forever}
		n.replay(c.plan.End)
		c.nodes = append(c.nodes, n)
		for _, f := range n.Failures {
			c.violate(NodeFailed, "%v failed at %s: %q", n, stamp(f.At), f.Reason)
		}
	}
	for _, f := range c.plan.Partitions() {
		c.cuts = append(c.cuts, span{f.At, f.Until()})
	}
	c.hitSmallerSides()
	public := c.plan.Select(func(n *plan.Node) bool { return !n.NAT })
	ways := make([]spans, len(c.nodes))
	for i, n := range c.nodes {
		ways[i] = n.online.and(c.introduced(n))
		if n.spec.NAT {
			ways[i] = ways[i].and(c.reachesWhile(n, public, func(way *node) spans { return way.online.and(way.honest) }))
		}
	}
	for i, n := range c.nodes {
		n.online = ways[i]
		n.serves = n.online.and(n.honest)
		n.saves, n.hears = n.saves.and(n.serves), n.hears.and(n.serves)
	}
}

// replay works out what follows from the node's own history.
func (n *node) replay(end time.Duration) {
	up, paused := !n.spec.Joiner, false
	enter := func(at time.Duration, s plan.State) {
		n.running.set(at, up)
		n.online.set(at, up && !paused && (s.Link.Loss == nil || *s.Link.Loss < 1))
		n.honest.set(at, !s.Mute && !s.Corrupt)
		n.saves.set(at, !s.DiskFull)
		n.hears.set(at, s.ClockOffset == 0 && !s.AppDown)
		n.app.set(at, !s.AppDown)
		n.cheats = n.cheats || s.Mute || s.Corrupt
	}
	enter(-plan.Forever, plan.State{})
	for _, a := range n.History {
		if a.At >= end {
			break
		}
		switch a.Do {
		case plan.Start:
			up, paused = true, false
		case plan.Kill, plan.CutPower:
			up = false
		case plan.Pause, plan.Resume:
			paused = a.Do == plan.Pause
		case plan.Rot:
			n.rotted = min(n.rotted, a.At)
		}
		enter(a.At, a.State)
		a.State.Link.Cuts = nil // a partition sets every node's state, but hits only one side
		if a.Do != plan.Set && a.Do != plan.Start || !reflect.ValueOf(a.State).IsZero() {
			n.hit = min(n.hit, a.At)
		}
	}
	if len(n.Barred) > 0 {
		free := spansOf(n.Barred).not()
		n.running, n.online = n.running.and(free), n.online.and(free)
	}
	n.firstUp = n.running.next(-plan.Forever)
}

// reaches returns the times at which n is online and can talk to one of the others.
func (c *checker) reaches(n *node, others []int) spans {
	return c.reachesWhile(n, others, func(other *node) spans { return other.online })
}

// reachesWhile is reaches, with each of the others counted only at the times that are given for it.
func (c *checker) reachesWhile(n *node, others []int, counts func(*node) spans) spans {
	alone := n.online
	for _, i := range others {
		if len(alone) == 0 {
			break
		}
		if i == n.Index {
			continue
		}
		together := counts(c.nodes[i])
		for k, cut := range c.topology.Cuts {
			if cut.Picked[i] != cut.Picked[n.Index] {
				together = together.and(spans{c.cuts[k]}.not())
			}
		}
		alone = alone.and(together.not())
	}
	return n.online.and(alone.not())
}

// connected reports whether no partition parts two nodes at any moment from first to last. A one-way
// partition parts them too, since no request gets both through and answered.
func (c *checker) connected(a, b *node, first, last time.Duration) bool {
	for k, cut := range c.topology.Cuts {
		if cut.Picked[a.Index] != cut.Picked[b.Index] && c.cuts[k].meets(first, last) {
			return false
		}
	}
	return true
}

// partitioned reports whether any partition is in force at some moment from first to last.
func (c *checker) partitioned(first, last time.Duration) bool {
	return slices.ContainsFunc(c.cuts, func(cut span) bool { return cut.meets(first, last) })
}

// count returns how many nodes besides n match.
func (c *checker) count(n *node, match func(*node) bool) (total int) {
	for _, other := range c.nodes {
		if other != n && match(other) {
			total++
		}
	}
	return total
}
