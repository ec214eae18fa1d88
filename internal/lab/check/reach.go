package check

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// stay is a time in which an honest node belongs to one group. A group is the nodes that can reach
// each other over any path of honest nodes, where each step is between two that no partition parts,
// one of which knows the other's address and finds it not behind NAT.
type stay struct {
	span
	standing
}

type standing struct {
	group int // the least index in it
	// alone says that it has no other, and company that it has enough others to confirm a block, and at least one.
	alone, company bool
}

const noGroup = -1

// addressBook is a set of nodes. Once made it is never changed, so nodes that know the same share one.
type addressBook = big.Int

// survey follows the groups through the run.
type survey struct {
	*checker
	first *addressBook // of the first nodes
	books []*addressBook
	// blank says, by node, that it has had an empty disk and nobody in reach since. It has no address to keep over a restart.
	blank     []bool
	recent    []snapshot // those of the last notice
	addresses []address  // those that are yet to be delivered
}

// address is the address of one node, as it was delivered to another.
type address struct {
	at     time.Duration
	to, of int
}

type snapshot struct {
	until  time.Duration
	groups []int // by node
}

// traceReach gives each node its stays. The first nodes know each other. An empty disk knows the
// bootstrap nodes. Any node learns the addresses that are delivered to it, and is taken to know all
// that it has shared a group with for notice.
func (c *checker) traceReach() {
	s := survey{checker: c, first: bookOf(c.plan.Initial()), addresses: c.deliveredAddresses()}
	s.blank = make([]bool, len(c.nodes))
	replaced := map[time.Duration][]plan.Action{}
	for _, n := range c.nodes {
		s.books = append(s.books, s.first)
		for _, a := range n.History {
			if a.Do == plan.Start && losesDisk(a) && a.Disk != scenario.PeersOnly {
				a.Node = n.Index
				replaced[s.round(a.At)] = append(replaced[s.round(a.At)], a)
			}
		}
	}
	edges := s.edges()
	for i, from := range edges[:len(edges)-1] {
		s.learn(from)
		s.receive(from)
		for _, move := range c.moves {
			if s.round(move.At) == from {
				s.forget(move.Nodes)
			}
		}
		for _, a := range replaced[from] {
			resolved := slices.DeleteFunc(slices.Clone(c.bootstrap), func(seed int) bool { return slices.Contains(a.State.Unresolved, seed) })
			if s.books[a.Node] = bookOf(resolved); a.Disk == scenario.Old && !c.nodes[a.Node].spec.Joiner {
				s.books[a.Node] = s.first
			}
			s.blank[a.Node] = a.Disk != scenario.Old
		}
		s.restartBlank(from)
		epoch := span{from, edges[i+1]}
		groups := s.groups(epoch)
		if last := len(s.recent) - 1; last >= 0 && slices.Equal(s.recent[last].groups, groups) {
			s.recent = s.recent[:last]
		}
		s.recent = append(s.recent, snapshot{epoch.to, groups})
		s.note(epoch, groups)
	}
}

// restartBlank leaves each blank node whose process starts at an edge with the bootstrap nodes whose names resolve then.
func (s *survey) restartBlank(edge time.Duration) {
	for i, n := range s.nodes {
		if !s.blank[i] {
			continue
		}
		for _, life := range n.running {
			if life.from > -plan.Forever && s.round(life.from) == edge {
				unresolved := func(seed int) bool { return n.resolvedAt(seed, life.from) > life.from }
				s.books[i] = bookOf(slices.DeleteFunc(slices.Clone(s.bootstrap), unresolved))
			}
		}
	}
}

func bookOf(nodes []int) *addressBook {
	book := new(addressBook)
	for _, i := range nodes {
		with(book, i)
	}
	return book
}

// with adds a node to a set that is being made, or begins one.
func with(book *addressBook, node int) *addressBook {
	if book == nil {
		book = new(addressBook)
	}
	return book.SetBit(book, node, 1)
}

// round moves a time up to a multiple of the tolerance, so that a real run has few edges.
func (c *checker) round(at time.Duration) time.Duration {
	grain := max(1, c.record.Tolerance)
	if rounded := at.Truncate(grain); rounded >= at {
		return rounded
	}
	return at.Truncate(grain) + grain
}

// edges returns the times at which a group or an address book may change.
func (s *survey) edges() []time.Duration {
	edges := []time.Duration{-plan.Forever, plan.Forever}
	add := func(at time.Duration) {
		if at.Abs() < plan.Forever {
			edges = append(edges, s.round(at-s.record.Tolerance), s.round(at), s.round(s.round(at)+notice))
		}
	}
	for _, move := range s.moves {
		add(move.At)
	}
	for _, a := range s.resolvedAddresses() {
		add(a.at)
		add(a.at + 1) // an address counts from the edge after it
	}
	for _, cut := range s.cuts {
		add(cut.from)
		add(cut.to)
	}
	for _, n := range s.nodes {
		for _, part := range slices.Concat(n.serves, n.running) {
			add(part.from)
			add(part.to)
		}
		for _, a := range n.History {
			if a.Do == plan.Start {
				add(a.At)
			}
		}
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// groups returns each node's group throughout an epoch.
func (s *survey) groups(epoch span) []int {
	// A clique is the nodes on one side of every partition that have one address book.
	type clique struct {
		side string
		book *addressBook
	}
	groups, members, dialable := make([]int, len(s.nodes)), map[clique]*addressBook{}, map[string]*addressBook{}
	for i, n := range s.nodes {
		if groups[i] = noGroup; !n.serves.covers(epoch.from, epoch.to-1) {
			continue
		}
		k := clique{s.sideOf(n, epoch), s.books[i]}
		if groups[i], members[k] = i, with(members[k], i); !n.spec.NAT {
			dialable[k.side] = with(dialable[k.side], i)
		}
	}
	var joined []*addressBook // the groups of several, so far
	for k, callers := range members {
		group, shared := new(addressBook).And(k.book, cmp.Or(dialable[k.side], new(addressBook))), new(addressBook)
		if group.Sign() == 0 {
			continue
		}
		group.Or(group, callers)
		joined = append(slices.DeleteFunc(joined, func(other *addressBook) bool {
			if shared.And(group, other).Sign() != 0 {
				group.Or(group, other)
			}
			return shared.Sign() != 0
		}), group)
	}
	for _, group := range joined {
		for least, i := int(group.TrailingZeroBits()), 0; i < len(groups); i++ {
			if group.Bit(i) == 1 {
				groups[i] = least
			}
		}
	}
	return groups
}

// sideOf returns a name that two nodes share if no partition parts them in an epoch.
func (s *survey) sideOf(n *node, epoch span) string {
	var side []byte
	for k, cut := range s.topology.Cuts {
		if s.cuts[k].meets(epoch.from, epoch.to-1) {
			if side = append(side, 0); cut.Picked[n.Index] {
				side[len(side)-1] = 1
			}
		}
	}
	return string(side)
}

// learn introduces the nodes that have been in one group for notice, up to a time.
func (s *survey) learn(at time.Duration) {
	s.recent = slices.DeleteFunc(s.recent, func(old snapshot) bool { return old.until <= at-notice })
	if len(s.recent) == 0 {
		return
	}
	circles := map[uint64][]int{} // by a hash of the groups that a node has been in
	for i := range s.nodes {
		var path uint64
		if !slices.ContainsFunc(s.recent, func(old snapshot) bool {
			path = (path + uint64(old.groups[i])) * 0x9e3779b97f4a7c15
			return old.groups[i] == noGroup
		}) {
			circles[path] = append(circles[path], i)
		}
	}
	books := map[string]*addressBook{}
	for _, circle := range circles {
		met, grown := bookOf(circle), map[*addressBook]*addressBook{}
		for _, i := range circle {
			old := s.books[i]
			if grown[old] == nil {
				book := new(addressBook).Or(old, met)
				content := string(book.Bytes())
				books[content] = cmp.Or(books[content], book)
				grown[old] = books[content]
			}
			s.books[i] = grown[old]
		}
	}
}

// receive adds the addresses that were delivered since the last call, and before a time.
func (s *survey) receive(before time.Duration) {
	for len(s.addresses) > 0 && s.addresses[0].at < before {
		a := s.addresses[0]
		s.addresses = s.addresses[1:]
		if book := s.books[a.to]; book.Bit(a.of) == 0 {
			s.books[a.to] = new(addressBook).SetBit(book, a.of, 1)
		}
	}
}

// deliveredAddresses returns, in order of time, every address that a node was sent or called from.
func (c *checker) deliveredAddresses() (all []address) {
	all = c.resolvedAddresses()
	for _, n := range c.nodes {
		for _, r := range n.Referrals {
			all = append(all, address{r.At, n.Index, r.Node})
		}
		for _, caller := range n.Callers {
			all = append(all, address{caller.At, n.Index, caller.From})
		}
	}
	slices.SortStableFunc(all, func(a, b address) int { return cmp.Compare(a.at, b.at) })
	return all
}

// note adds an epoch to the stays of the nodes in it.
func (s *survey) note(epoch span, groups []int) {
	sizes := make([]int, len(groups))
	for _, group := range groups {
		if group != noGroup {
			sizes[group]++
		}
	}
	for i, n := range s.nodes {
		group := groups[i]
		if group == noGroup {
			continue
		}
		now := standing{group: group, alone: sizes[group] == 1, company: sizes[group] > max(1, s.confirmations)}
		s.blank[i] = s.blank[i] && now.alone
		if last := len(n.stays) - 1; last >= 0 && n.stays[last].to == epoch.from && n.stays[last].standing == now {
			n.stays[last].to = epoch.to
		} else {
			n.stays = append(n.stays, stay{epoch, now})
		}
	}
}

func one(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// while returns the times at which the node's standing matches.
func (n *node) while(match func(standing) bool) (times spans) {
	for _, s := range n.stays {
		if match(s.standing) {
			times.extend(s.span)
		}
	}
	return times
}

func (n *node) groupAt(at time.Duration) int {
	for _, s := range n.stays {
		if s.meets(at, at) {
			return s.group
		}
	}
	return noGroup
}

// together returns the times at which two nodes can reach each other.
func together(a, b *node) (times spans) {
	for x, y := a.stays, b.stays; len(x) > 0 && len(y) > 0; {
		if both := (span{max(x[0].from, y[0].from), min(x[0].to, y[0].to)}); x[0].group == y[0].group && both.from < both.to {
			times.extend(both)
		}
		if x[0].to < y[0].to {
			x = x[1:]
		} else {
			y = y[1:]
		}
	}
	return times
}
