package main

import (
	"cmp"
	"slices"
)

// signsOfReadiness returns what showed a node to be ready in one life, the first to end first: its status, a denied block,
// or a new block. The last stands for a head of one less than its number.
func (c *trialChecker) signsOfReadiness(l life) (signs []sight) {
	end := c.endOf(l)
	for _, s := range c.Sights {
		if s.Node == l.Node && s.Ready && s.From >= l.At && s.To < end {
			signs = append(signs, s)
		}
	}
	for at, receipts := range c.receipts {
		for _, r := range receipts {
			if r.Node == l.Node && r.made() && !r.Replace && r.began() >= l.At && r.To < end {
				signs = append(signs, sight{To: r.To, Heads: map[int]uint64{at.producer: at.seq - 1}})
			}
		}
	}
	slices.SortFunc(signs, func(a, b sight) int { return cmp.Compare(a.To, b.To) })
	return signs
}

// endOf returns when the node's next life began.
func (c *trialChecker) endOf(l life) moment {
	for _, next := range c.Lives {
		if next.Node == l.Node && next.At > l.At {
			return next.At
		}
	}
	return forever
}

// readiness checks that each life had a quorum before it was ready, and then had what the holders in its reach had.
func (c *trialChecker) readiness() {
	for _, l := range c.Lives {
		signs := c.signsOfReadiness(l)
		if len(signs) == 0 {
			continue
		}
		ready := signs[0].To
		c.Checked["starts and wakings that got ready"]++
		if !c.mayHaveHadQuorum(l, ready) {
			c.fail(2, "no_quorum", "node %d began at %.2f s, remembering %v, and was ready by %.2f s with no quorum in reach",
				l.Node, l.At.Seconds(), l.Peers, ready.Seconds())
		}
		for holder := range c.Size {
			if holder == l.Node {
				continue
			}
			owed := c.surelyDialled(l, holder, ready)
			for key := range c.Size + 1 {
				head := c.headBefore(holder, key, l.At, ready)
				short := slices.IndexFunc(signs, func(s sight) bool {
					seq, shown := s.Heads[key]
					return shown && seq < head
				})
				switch {
				case owed && short >= 0:
					c.fail(2, "ready_early", "node %d began at %.2f s, and at %.2f s was ready with %d blocks of key %d, of the %d that node %d held in its reach",
						l.Node, l.At.Seconds(), signs[short].To.Seconds(), signs[short].Heads[key], key, head, holder)
				case owed && head > 0:
					c.Checked["heads owed at readiness"]++
				case short >= 0:
					c.Checked["excused: ready without the head of a holder that was out of reach"]++
				}
			}
		}
	}
}

// surelyDialled reports whether a node had a holder's address, or must have been sent it, and could dial it all through its wait.
func (c *trialChecker) surelyDialled(l life, holder int, ready moment) bool {
	// The node's own fault ends a moment after its life begins.
	others := &trial{Faults: slices.DeleteFunc(slices.Clone(c.Faults), func(f *fault) bool {
		return f.Way == 0 && f.Nodes[0] == l.Node && f.From < l.At
	})}
	return others.undisturbed(l.Node, holder, l.At, ready) && slices.ContainsFunc(slices.Concat(c.Bootstrap, l.Peers), func(known int) bool {
		tells := known != l.Node && others.undisturbed(l.Node, known, l.At, ready) && c.undisturbed(known, holder, l.At-reach, ready)
		return known == holder || tells
	})
}

// mayHaveHadQuorum reports whether the nodes that can have answered in a life, up to a moment, make one of the three quorums.
func (c *trialChecker) mayHaveHadQuorum(l life, by moment) bool {
	var answered, ready, remembered, unlisted, seeds int
	for peer := range c.Size {
		if peer == l.Node || !c.mayHavePassed(l.Node, peer, l.At, by) || !c.mayHavePassed(peer, l.Node, l.At, by) {
			continue
		}
		answered++
		if c.mayHaveBeenReady(peer, l.At, by) {
			ready++
		}
		if slices.Contains(l.Peers, peer) {
			remembered++
		} else if l.Store {
			unlisted++ // The store may remember it.
		}
		if slices.Contains(c.Bootstrap, peer) {
			seeds++
		}
	}
	if slices.Contains(c.Bootstrap, l.Node) {
		seeds++
	}
	needed := min(max(c.Confirmations, 1), 3)
	known := len(l.Peers) + unlisted
	mostRemembered := known > 0 && 2*(remembered+unlisted+1) > known+1
	mostSeeds := answered > 0 && 2*seeds > len(c.Bootstrap)
	needsNobody := c.Confirmations == 0 && slices.Equal(c.Bootstrap, []int{l.Node})
	return ready >= needed || mostRemembered || len(l.Peers) == 0 && (mostSeeds || needsNobody)
}

// mayHaveBeenReady reports whether a node may have been ready at some time in a span.
func (c *trialChecker) mayHaveBeenReady(node int, from, to moment) bool {
	return slices.ContainsFunc(c.Lives, func(l life) bool {
		if l.Node != node || c.endOf(l) < from {
			return false
		}
		notYet := l.At
		for _, s := range c.Sights {
			if s.Node != node || s.From < l.At {
				continue
			}
			if s.Ready || s.To >= c.endOf(l) {
				break
			}
			notYet = s.From
		}
		return notYet < to
	})
}

// heads checks that no head falls on a disk that is kept, and that after 10 s of calm each node has what another had.
func (c *trialChecker) heads() {
	previous := map[int]sight{}
	for _, s := range c.Sights {
		before := previous[s.Node]
		previous[s.Node] = s
		for key, seq := range before.Heads {
			if s.Heads[key] < seq && !c.lost(s.Node, before.From, s.To) {
				c.fail(1, "forgot", "at %.2f s node %d held %d blocks of key %d, and before that %d", s.To.Seconds(), s.Node, s.Heads[key], key, seq)
			}
		}
		if !c.calm(s.From-reach, s.To) {
			continue
		}
		c.Checked["heads after 10 s of calm"]++
		for key := range c.Size + 1 {
			for holder := range c.Size {
				if head := c.headBefore(holder, key, s.From-reach, s.To); s.Heads[key] < head {
					c.fail(2, "late", "at %.2f s node %d held %d blocks of key %d, of the %d that node %d had 10 s before",
						s.From.Seconds(), s.Node, s.Heads[key], key, head, holder)
				}
			}
		}
	}
}
