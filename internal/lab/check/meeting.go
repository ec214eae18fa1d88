package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// introduced leaves out the times at which a node could not be in touch with anyone: from a start with
// an empty disk until it could reach a bootstrap node, or be called by a node that had known it, for
// long enough to meet the others.
func (c *checker) introduced(n *node) spans {
	known := spans{{-plan.Forever, plan.Forever}}
	if len(c.bootstrap) == 0 || len(c.bootstrap) == 1 && n.spec.Bootstrap {
		return known
	}
	for _, a := range n.History {
		if a.Do != plan.Start || a.Disk != scenario.Empty {
			continue
		}
		met := c.reaches(n, c.bootstrap).lasting(a.At, meeting)
		if met > a.At {
			met = min(met, c.called(n, a.At))
		}
		if met > a.At {
			known = known.and(spans{{a.At, met}}.not())
		}
	}
	return known
}

// called returns the first time from a start on at which a node that still knows n's address can dial it.
func (c *checker) called(n *node, start time.Duration) time.Duration {
	first := plan.Forever
	if n.spec.NAT || n.spec.Joiner {
		return first
	}
	for _, caller := range c.nodes {
		if at := c.reaches(n, []int{caller.Index}).lasting(start, meeting); !caller.spec.Joiner && caller.emptied(at) == -plan.Forever {
			first = min(first, at)
		}
	}
	return first
}

// meeting is how long a node needs another to learn of the rest: a handshake, a lookup and one lost packet.
const meeting = 2 * time.Second

// acquainted reports whether two nodes can know of each other early in the time from first to last:
// through a bootstrap node, or through any node that each of them knows in that way. Two nodes behind
// NAT cannot talk, so they need a go-between that is not, and is there at the time.
func (c *checker) acquainted(a, b *node, first, last time.Duration) bool {
	linked := func(a, b *node) bool { return (!a.spec.NAT || !b.spec.NAT) && c.inAddressBook(a, b, first, last) }
	since := max(a.emptied(last), b.emptied(last))
	if a.spec.NAT && b.spec.NAT {
		since = max(since, first)
	}
	return linked(a, b) || slices.ContainsFunc(c.nodes, func(via *node) bool {
		return via != a && via != b && c.metAt(via.Index, a, b, since, first) && linked(a, via) && linked(b, via)
	})
}

// inAddressBook is acquainted with no go-between but the bootstrap nodes. An empty disk forgets the
// others, but they do not forget its address: it is enough that one of the two knows the other and can dial it.
func (c *checker) inAddressBook(a, b *node, first, last time.Duration) bool {
	sinceA, sinceB := a.emptied(last), b.emptied(last)
	return c.met(a, b, max(sinceA, sinceB), first) ||
		!b.spec.NAT && c.met(a, b, sinceA, first) || !a.spec.NAT && c.met(a, b, sinceB, first)
}

// emptied returns the node's last start with an empty disk up to a time, or -plan.Forever.
func (n *node) emptied(by time.Duration) time.Duration {
	since := -plan.Forever
	for _, action := range n.History {
		if action.Do == plan.Start && action.Disk == scenario.Empty && action.At <= by {
			since = action.At
		}
	}
	return since
}

// met reports whether two nodes have known each other from the beginning, or met at a bootstrap node since.
func (c *checker) met(a, b *node, since, first time.Duration) bool {
	return since == -plan.Forever && !a.spec.Joiner && !b.spec.Joiner ||
		slices.ContainsFunc(c.bootstrap, func(i int) bool { return c.metAt(i, a, b, since, first) })
}

// metAt reports whether a node was in reach of two at once, from since until soon after first.
func (c *checker) metAt(via int, a, b *node, since, first time.Duration) bool {
	together := spans{{since, first + settling}}
	for _, n := range []*node{a, b} {
		if n.Index != via {
			together = together.and(c.reaches(n, []int{via}))
		}
	}
	return together.lasting(since, meeting) < plan.Forever
}
