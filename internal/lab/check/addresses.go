package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
)

// This file follows addresses that stop leading to their nodes, and names that do not resolve.

// resolvedAt returns from when a node that runs at some time has the address of a bootstrap node, in that life.
func (n *node) resolvedAt(seed int, during time.Duration) time.Duration {
	started := n.running.latest(during).from
	failing := false
	for _, a := range n.History {
		if a.At > started && !failing {
			break
		}
		failing = slices.Contains(a.State.Unresolved, seed)
		if a.At > started && !failing {
			return a.At
		}
	}
	if failing {
		return plan.Forever
	}
	return started
}

// resolved returns the times at which a node runs and has the address of a bootstrap node.
func (n *node) resolved(seed int) (times spans) {
	for _, life := range n.running {
		if at := n.resolvedAt(seed, life.from); at < life.to {
			times.extend(span{at, life.to})
		}
	}
	return times
}

// resolvedAddresses returns the bootstrap addresses that nodes get only after their starts.
func (c *checker) resolvedAddresses() (all []address) {
	for _, n := range c.nodes {
		for _, life := range n.running {
			for _, seed := range c.bootstrap {
				if at := n.resolvedAt(seed, life.from); life.from < at && at < life.to {
					all = append(all, address{at, n.Index, seed})
				}
			}
		}
	}
	return all
}

// movedIn reports whether a node got another address from first to last.
func (c *checker) movedIn(node int, first, last time.Duration) bool {
	return slices.ContainsFunc(c.moves, func(f plan.Fault) bool { return first <= f.At && f.At <= last && slices.Contains(f.Nodes, node) })
}

// forget takes nodes that have moved out of every address book.
func (s *survey) forget(moved []int) {
	gone, shrunk := bookOf(moved), map[*addressBook]*addressBook{}
	without := func(book *addressBook) *addressBook {
		if shrunk[book] == nil {
			shrunk[book] = new(addressBook).AndNot(book, gone)
		}
		return shrunk[book]
	}
	s.first = without(s.first)
	for i, book := range s.books {
		s.books[i] = without(book)
	}
}
