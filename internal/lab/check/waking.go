package check

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// waking is what a node could know between a start or the end of a sleep, and a later time. All of it comes
// from its disk and from the messages that were delivered to it.
type waking struct {
	n         *node
	start, by time.Duration
	// answers is those to questions that it asked since the start, and first is each peer's first.
	answers []record.Exchange
	first   map[int]record.Exchange
	// known is from when it had each other node's address.
	known map[int]time.Duration
	// unlocated is the nodes that it lists or remembers, but had no present address of at the start.
	unlocated []int
	// quorum is when the answers made one, or plan.Forever.
	quorum time.Duration
	// backlogs is nil until it is needed.
	backlogs []backlog
}

// wokeAt returns the node's last start or waking up to a time.
func (n *node) wokeAt(at time.Duration) time.Duration { return n.wakings.latest(at).from }

// forcedIn reports whether the operator declared the node ready from first to last.
func (n *node) forcedIn(first, last time.Duration) bool {
	return slices.ContainsFunc(n.Forced, func(at time.Duration) bool { return first <= at && at <= last })
}

// wakingUntil returns what n could know from its last start or waking until a time.
func (c *checker) wakingUntil(n *node, by time.Duration) *waking {
	w := &waking{n: n, start: n.wokeAt(by), by: by, first: map[int]record.Exchange{}, known: map[int]time.Duration{}}
	for _, e := range n.Exchanges {
		if !c.during(w, e.Began) || !c.during(w, e.At) {
			continue
		}
		w.answers = append(w.answers, e)
		if _, repeat := w.first[e.From]; !repeat {
			w.first[e.From] = e
		}
	}
	memory := n.Remembered(by + c.record.Tolerance)
	c.traceAddresses(w, memory)
	w.quorum = c.quorumTime(w, memory)
	return w
}

// during reports whether a time falls in a waking.
func (c *checker) during(w *waking, at time.Duration) bool {
	return w.start-c.record.Tolerance <= at && at <= w.by+c.record.Tolerance
}

// traceAddresses finds the nodes that a waking knew or learnt of. One behind NAT cannot be dialled at an
// address that a peer gives, so it counts only if the two have been in touch.
func (c *checker) traceAddresses(w *waking, memory record.Memory) {
	learn := func(node int, at time.Duration) {
		since, known := w.known[node]
		if node != w.n.Index && (!known || at < since) {
			w.known[node] = at
		}
	}
	for _, seed := range c.bootstrap {
		at := max(w.start, w.n.resolvedAt(seed, w.start))
		if at <= w.by {
			learn(seed, at)
		} else if seed != w.n.Index {
			w.unlocated = append(w.unlocated, seed)
		}
	}
	for _, node := range slices.Concat(memory.Store, memory.File) {
		if slices.Contains(memory.Moved, node) {
			w.unlocated = append(w.unlocated, node)
		} else {
			learn(node, w.start)
		}
	}
	for _, node := range c.peersBefore(w.n, w.start) {
		if !c.movedIn(node, w.n.awake.latest(w.start-1).to, w.start) {
			learn(node, w.start)
		}
	}
	for _, caller := range w.n.Callers {
		if c.during(w, caller.At) {
			learn(caller.From, caller.At)
		}
	}
	for _, e := range w.answers {
		learn(e.From, e.At)
	}
	for _, referral := range w.n.Referrals {
		if c.during(w, referral.At) && !c.nodes[referral.Node].spec.NAT {
			learn(referral.Node, referral.At)
		}
	}
}

// peersBefore returns the peers that a node which wakes at a time had heard from in its last 10 s awake, and
// had no cause to give up before it slept.
func (c *checker) peersBefore(n *node, woke time.Duration) (peers []int) {
	slept := n.awake.latest(woke - 1).to
	for _, silence := range n.Silences {
		for _, last := range silence.Peers {
			if silence.Began < woke && woke <= silence.At && last.At > slept-deadline && n.running.covers(last.At, woke) &&
				c.inTouch(n, c.nodes[last.From], last.At, slept-1) {
				peers = append(peers, last.From)
			}
		}
	}
	return peers
}

// quorumTime returns when a waking's answers first made a quorum, or plan.Forever.
func (c *checker) quorumTime(w *waking, memory record.Memory) time.Duration {
	// place is what ready peers must differ in. A peer at a private address has no subnet, and a place of its own.
	type place struct {
		subnet netip.Prefix
		node   int
	}
	rule := c.quorums.For(w.n.Index, memory)
	if rule.Alone {
		return w.start
	}
	ready, members, listed := map[place]bool{}, map[int]bool{}, map[int]bool{}
	for _, e := range w.answers {
		if e.Ready && e.Subnet.IsValid() {
			ready[place{subnet: e.Subnet}] = true
		} else if e.Ready {
			ready[place{node: e.From}] = true
		}
		filed := len(memory.Store) == 0 && slices.Contains(w.n.Remembered(e.At).File, e.From) // it may have moved since
		if filed || slices.Contains(rule.Members, e.From) {
			members[e.From] = true
		}
		if slices.Contains(rule.Listed, e.From) {
			listed[e.From] = true
		}
		if rule.Met(len(ready), len(members), len(listed), 1) {
			return e.At
		}
	}
	return plan.Forever
}

// unanswered returns the first node that a waking knew of and had no answer from, or nil.
func (c *checker) unanswered(w *waking) *node {
	for _, other := range c.nodes {
		_, known := w.known[other.Index]
		_, answered := w.first[other.Index]
		if (known || slices.Contains(w.unlocated, other.Index)) && !answered {
			return other
		}
	}
	return nil
}

// dialledHolders returns the honest holders of a block whose addresses a waking had in time to ask, and that
// could be dialled all through it.
func (c *checker) dialledHolders(v *version, w *waking) (holders []*node) {
	for _, holder := range c.nodes {
		if c.dialled(holder, w) && holder.offers(v, w.start, w.by) {
			holders = append(holders, holder)
		}
	}
	return holders
}

// dialled reports whether a waking had an honest node's address in time to ask, and could dial it all through.
func (c *checker) dialled(other *node, w *waking) bool {
	since, known := w.known[other.Index]
	return known && (since <= w.start || since <= w.by-notice) && !other.spec.NAT && c.inTouch(other, w.n, w.start, w.by)
}

// inTouch reports whether two nodes are honest, and pass each other's packets, from first to last.
func (c *checker) inTouch(a, b *node, first, last time.Duration) bool {
	return a.serves.covers(first, last) && b.serves.covers(first, last) && c.connected(a, b, first, last)
}
