package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/quorum"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// traceWaits finds when a node has cause not to be ready: from when it is down, alone or behind, or its disk, list
// or clock fails it, until it has had 10 s without any of that and with a quorum in reach. If some node cannot
// answer, the 5 s for the last answers come on top.
func (c *checker) traceWaits(n *node) {
	causes := c.causesToWait(n)
	if len(causes) == 0 {
		return
	}
	n.noQuorum = c.quorumInReach(n).not()
	able := n.noQuorum.or(causes...).not()
	for _, cause := range causes {
		from := able.lasting(cause.to, deadline)
		if from < plan.Forever && c.someoneIsSilent(n, cause.to, from+deadline) {
			from = able.lasting(from, deadline+lastAnswers) + lastAnswers
		}
		for _, forced := range n.Forced {
			if forced >= cause.to {
				from = min(from, forced)
			}
		}
		n.mayWait = n.mayWait.or(span{cause.from, min(from+deadline, plan.Forever)})
	}
}

func (c *checker) causesToWait(n *node) spans {
	causes := n.while(func(s standing) bool { return !s.alone }).not().or(slices.Concat(n.behind, n.full, n.jumps, c.fetchesFromUnlisted(n))...)
	for _, times := range n.unlisted {
		causes = causes.or(times...)
	}
	for v, damaged := range n.damaged { // it may find damage by itself, and is behind until it has the block again
		for _, part := range *damaged {
			if slices.Contains(n.unlinks, part.from) {
				causes = causes.orIfNew(spans{part}.and(v.inReach(n)))
			} else if part.to < plan.Forever {
				causes = causes.orIfNew(spans{{max(part.from, part.to-deadline), part.to}})
			}
		}
	}
	if !n.ready.contains(-c.plan.Warmup) {
		causes = causes.or(span{-plan.Forever, -c.plan.Warmup})
	}
	return causes
}

// fetchesFromUnlisted returns when n's starts fetch blocks that were named by the first answer of a holder which does not
// list their producer. Such a holder puts no block in reach, since it need not serve it. If it does serve, the start must
// wait. It has the time that the two links need for each top that the holder sent, and that the start saved.
func (c *checker) fetchesFromUnlisted(n *node) (times spans) {
	for _, holder := range c.nodes {
		if len(holder.unlisted) == 0 {
			continue
		}
		for _, life := range n.wakings {
			w := c.wakingUntil(n, min(n.ready.next(life.from), life.to-1, c.plan.End))
			times = times.or(c.fetchFromUnlisted(w, holder)...)
		}
	}
	return times
}

func (c *checker) fetchFromUnlisted(w *waking, holder *node) spans {
	answer, answered := w.first[holder.Index]
	if !answered {
		return nil
	}
	var lacking spans
	bytes := 0
	for ref, sentTo := range holder.Traffic.Served {
		v := c.byRef[ref]
		if v == nil || sentTo[w.n.Index] == 0 || !v.held[w.n.Index].contains(w.by) {
			continue
		}
		held := v.held[w.n.Index]
		if holder.unlisted[v.producer.Index].contains(answer.At) && c.names(answer, v, w) && !held.contains(answer.At) {
			lacking = lacking.or(span{answer.At, held.next(answer.At)})
			bytes += v.size
		}
	}
	up, _ := c.rates(holder, answer.At, w.by)
	_, down := c.rates(w.n, answer.At, w.by)
	needed := transfer(bytes, nearly*min(down, spare*up))
	fetching := lacking.and(spans{{answer.At, answer.At + needed}}).and(together(w.n, holder))
	// As with a block in reach, a short fetch has to fit in the time that every start has.
	return slices.DeleteFunc(fetching, func(part span) bool { return part.length() <= deadline-notice })
}

// someoneIsSilent reports whether n may have had the address of a node that could not answer it, from first to last.
func (c *checker) someoneIsSilent(n *node, first, last time.Duration) bool {
	return slices.ContainsFunc(c.nodes, func(other *node) bool {
		if other == n || other.firstUp > last {
			return false
		}
		if c.quorums.CanTalk(n.Index, other.Index) {
			return !c.inTouch(n, other, first, last)
		}
		memory := n.Remembered(last)
		return slices.Contains(memory.Store, other.Index) || slices.Contains(memory.File, other.Index) ||
			slices.ContainsFunc(n.Referrals, func(r record.Referral) bool { return r.Node == other.Index && first <= r.At && r.At <= last })
	})
}

// quorumInReach returns the times at which the nodes in n's reach would make a quorum, given what it remembers then.
func (c *checker) quorumInReach(n *node) (times spans) {
	var peers, ready []spans
	for _, other := range c.panel {
		reach := c.mayAsk(n, other)
		peers, ready = append(peers, reach), append(ready, reach.and(other.ready))
	}
	anybody, inMinority := atLeast(1, peers), c.amongMinority(n)
	// enough returns when a rule is met.
	enough := func(rule quorum.Rule) spans {
		if rule.Alone {
			return n.serves
		}
		var members []spans
		for _, i := range rule.Members {
			reach := c.mayAsk(n, c.nodes[i])
			if rule.ByName {
				reach = reach.and(n.resolved(i))
			}
			members = append(members, reach)
		}
		var listed []spans
		for _, i := range rule.Listed {
			listed = append(listed, c.mayAsk(n, c.nodes[i]).and(n.resolved(i)))
		}
		return atLeast(rule.ListedNeeded, listed).or(atLeast(max(1, rule.Needed), members)...).or(atLeast(rule.Needed, members).and(anybody)...).or(atLeast(rule.ReadyPeers, ready).without(inMinority)...)
	}
	from, memory := -plan.Forever, record.Memory{}
	for _, next := range slices.Concat(n.Memories, []record.Memory{{At: plan.Forever}}) {
		times = times.or(enough(c.quorums.For(n.Index, memory)).and(spans{{from, next.At}})...)
		from, memory = next.At, next
	}
	return times
}

// amongMinority returns when ready peers need not make a quorum for n: most of the nodes that have run, or of the dialable
// ones, are out of its reach. They still must after a brief pause of a ready node, until it has another cause for an initial sync.
func (c *checker) amongMinority(n *node) (times spans) {
	for _, withNAT := range []bool{false, true} {
		var halves []spans // two for a node that is out of reach, and one for a node that has yet to run
		nodes := 0
		for _, other := range c.panel {
			if other.spec.NAT && !withNAT {
				continue
			}
			if nodes++; other != n {
				apart := together(n, other).not()
				halves = append(halves, apart, apart.and(spans{{other.firstUp, plan.Forever}}))
			}
		}
		times = times.or(atLeast(nodes+1, halves)...)
	}
	cutOff := slices.DeleteFunc(n.while(func(s standing) bool { return s.alone }), func(alone span) bool { return alone.length() < deadline-notice })
	afresh := cutOff.or(n.leaps...)
	for _, pause := range n.running.without(n.awake) {
		brief := pause.length() < quorum.BriefPause-c.record.Tolerance && !n.leaps.meets(pause.from, pause.to)
		if brief && n.ready.contains(pause.from-1) && n.online.contains(pause.to) {
			times = times.without(spans{{pause.to, min(n.online.latest(pause.to).to, afresh.next(pause.to))}})
		}
	}
	return times
}

// mayAsk returns the times at which n can have another node's answer.
func (c *checker) mayAsk(n, other *node) spans {
	if !c.quorums.CanTalk(n.Index, other.Index) {
		return nil
	}
	return together(n, other)
}

// checkUnready holds that refusing work is no way to pass.
func (c *checker) checkUnready(n *node) {
	end := c.plan.End
	for _, idle := range (spans{{0, end}}).without(n.ready) {
		due := n.mayWait.latest(idle.to).to
		if wait := deadline - (due - idle.to); due > idle.from && idle.to < end && wait > deadline/2 {
			c.result.LongestWait = max(c.result.LongestWait, wait)
		}
	}
	for _, idle := range (spans{{-c.plan.Warmup, end}}).without(n.ready).without(n.mayWait) {
		if idle.length() <= c.record.Tolerance+c.record.StatusLag {
			continue
		}
		rule := ReadyLate
		if idle.to == end {
			rule = NeverReady
		}
		c.violate(rule, "%v was not ready from %s to %s, though it lacked nothing and had a quorum in reach", n, stamp(idle.from), stamp(idle.to))
		return
	}
}
