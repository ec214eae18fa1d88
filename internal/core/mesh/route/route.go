// Package route divides the subtree that a node was handed among the peers that will cover it.
package route

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Digit is how many bits of the ID one hop resolves.
const Digit = 4

// Cell is a subtree, and the contacts in it that can take it over.
type Cell struct {
	Subtree ident.Subtree
	Relays  []*peer.Peer // reachable or sentries, in order of ID; some may be suspect
}

// Step is one hop's division of a subtree. Cells, Members, the node itself and its own subtree at
// depth Next are disjoint, and together they are the whole. That needs only a contact in each
// non-empty bucket: a range is split only where both halves have a relay, and is otherwise left to a
// delegate inside it, who knows it better.
type Step struct {
	// Cells each go to one delegate, who is told the cell's depth.
	Cells []Cell
	// Members are sent to directly, and pass nothing on.
	Members []*peer.Peer
	// Next is the depth of the node's own cell, which is left for a further step, or Done.
	Next int
}

// Done is Step.Next when nothing is left to cover.
const Done = -1

// Router computes steps from the routing table, and keeps them until the table changes.
type Router struct {
	self    ident.ID
	table   peer.Table
	version uint64
	steps   map[int]*Step
}

// New returns a router for the node with the given ID.
func New(self ident.ID, table peer.Table) *Router {
	return &Router{self: self, table: table, steps: map[int]*Step{}}
}

// Step divides the node's own subtree of the given depth, from 0 to ident.MaxDepth. The result is
// never changed afterwards.
func (r *Router) Step(depth int) *Step {
	if v := r.table.Version(); v != r.version {
		r.version = v
		clear(r.steps)
	}
	s := r.steps[depth]
	if s == nil {
		s = r.divide(depth)
		r.steps[depth] = s
	}
	return s
}

func (r *Router) divide(depth int) *Step {
	known := r.table.Depth()
	if depth >= known {
		return &Step{Members: slices.Clone(r.table.Within(r.self.Subtree(depth))), Next: Done}
	}
	boundary := (depth/Digit + 1) * Digit
	s := &Step{Next: boundary}
	if known <= boundary+1 {
		s.Next = known
	}
	for bucket := depth; bucket < s.Next; bucket++ {
		r.split(s, r.Cell(r.self.Bucket(bucket)), boundary)
	}
	return s
}

func (r *Router) split(s *Step, c Cell, boundary int) {
	if len(c.Relays) == 0 {
		s.Members = append(s.Members, r.table.Within(c.Subtree)...)
		return
	}
	// One bit past the boundary is worth it where that saves a whole hop.
	limit := c.neighbourhoodDepth()
	if limit > boundary+1 {
		limit = boundary
	}
	if int(c.Subtree.Depth) < min(limit, ident.MaxDepth) {
		low, high := c.Subtree.Halves()
		if i := slices.IndexFunc(c.Relays, func(p *peer.Peer) bool { return high.Contains(p.ID) }); i > 0 {
			r.split(s, Cell{low, c.Relays[:i]}, boundary)
			r.split(s, Cell{high, c.Relays[i:]}, boundary)
			return
		}
	}
	s.Cells = append(s.Cells, c)
}

// Cell returns the relays that the table has in a subtree now.
func (r *Router) Cell(s ident.Subtree) Cell {
	c := Cell{Subtree: s}
	for _, p := range r.table.Within(s) {
		if p.Reachable || r.table.BehindSentries() {
			c.Relays = append(c.Relays, p)
		}
	}
	return c
}

// Buckets counts the non-empty buckets in the node's own subtree of the given depth.
func (r *Router) Buckets(depth int) int {
	count := 0
	for ; depth < ident.MaxDepth && len(r.table.Within(r.self.Subtree(depth))) > 0; depth++ {
		if len(r.table.Within(r.self.Bucket(depth))) > 0 {
			count++
		}
	}
	return count
}

// Last reports whether the cell's delegate will send straight to its members.
func (c Cell) Last() bool { return len(c.Relays) > 0 && c.neighbourhoodDepth() <= int(c.Subtree.Depth) }

// neighbourhoodDepth is the median of what the relays say, so that no one of them decides it.
func (c Cell) neighbourhoodDepth() int {
	var count [256]uint16
	for _, p := range c.Relays {
		count[p.Depth]++
	}
	depth := 0
	for seen := int(count[0]); 2*seen <= len(c.Relays); seen += int(count[depth]) {
		depth++
	}
	return depth
}
