package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// traceSignatures finds when each block was signed, and when it was first signed as a replacement.
func (c *checker) traceSignatures() {
	for _, v := range c.versions {
		v.signed, v.replaced = v.signer.signedAt(v), plan.Forever
	}
	for _, n := range c.nodes {
		for _, r := range n.Replacements {
			if v := c.byName[r.Block]; v != nil {
				v.replaced = min(v.replaced, r.At)
			}
		}
	}
}

// signedAt returns when the node made the signature that first reached a disk.
func (n *node) signedAt(v *version) time.Duration {
	for _, s := range slices.Backward(n.Signatures) {
		if s.Block == v.Block && s.At <= v.born {
			return s.At
		}
	}
	// The record of a real run has only the save. One that a crash cut short is first seen at the next start.
	ready := n.ready.latest(v.born)
	if v.born == plan.Forever || ready.to == -plan.Forever {
		return v.born
	}
	return min(v.born, ready.to-1)
}

// checkSignsWhenReady holds that a node which starts or wakes signs nothing until it is ready.
func (c *checker) checkSignsWhenReady(n *node) {
	for _, s := range n.Signatures {
		if !n.ready.meets(n.wokeAt(s.At), s.At) {
			c.violate(SeqReused, "%v signed number %d at %s, before it was ready", n, s.Seq, stamp(s.At))
		}
	}
}

// checkNumber holds that a node signs a used number only at its operator's call, or if it could not know of the other block.
func (c *checker) checkNumber(v *version) Excuse {
	n, at := v.signer, v.signed
	if v.born == plan.Forever {
		return "" // it never left the node, and so used no number
	}
	earlier := slices.DeleteFunc(slices.Clone(c.byPlace[positionOf(v.Block)]), func(u *version) bool { return !u.before(v) })
	if v.replaced <= at {
		return c.checkReplacement(v, earlier)
	}
	if u := c.usedOnDisk(v); u != nil {
		c.violate(SeqReused, "%v was signed at %s, though its node's disk had held %v", v, stamp(at), u)
		return ""
	}
	shown, found := c.shown(n, at, func(b record.Block) bool { return b.Producer == v.Producer && b.Seq >= v.Seq && b != v.Block })
	if found {
		c.violate(SeqReused, "%v was signed at %s, though a header with number %d had reached its node at %s", v, stamp(at), shown.Seq, stamp(shown.At))
		return ""
	}
	for _, first := range earlier {
		if why := c.whyKnowable(first, n, at); why != "" {
			c.violate(SeqReused, "%v has the number of %v, %s", v, first, why)
			return ""
		}
	}
	if len(earlier) > 0 {
		return CouldNotKnow
	}
	return ""
}

// before reports whether v was signed before another block.
func (v *version) before(other *version) bool {
	return v.signed < other.signed || v.signed == other.signed && v.born < other.born
}

// checkReplacement holds that what a node had its operator replace was really not to be had.
func (c *checker) checkReplacement(v *version, earlier []*version) Excuse {
	if len(earlier) == 0 {
		return ""
	}
	c.result.Operator.Replaced++
	n, at := v.signer, v.replaced
	kept := func(u *version) bool { return n.kept(u).contains(at) }
	toBeHad := func(u *version) bool { return kept(u) || u.inReach(n).covers(at-deadline, at) }
	// Beside a version that the node has, what is lost is another, from which one of its blocks descends through lost ones alone.
	// One replacement mends that.
	var lostAncestor func(u *version) bool
	lostAncestor = func(u *version) bool {
		return !toBeHad(u) && slices.ContainsFunc(c.versions, func(child *version) bool {
			return child.producer == u.producer && child.Seq == u.Seq+1 && slices.Contains(child.prevs, u.Hash) && (kept(child) || lostAncestor(child))
		})
	}
	lostParent := func(u *version) bool {
		mended := slices.ContainsFunc(earlier, func(r *version) bool { return r.replaced < at && u.before(r) && kept(r) })
		return !mended && lostAncestor(u)
	}
	if slices.ContainsFunc(earlier, kept) && slices.ContainsFunc(earlier, lostParent) {
		return Unreachable
	}
	for _, first := range earlier {
		if toBeHad(first) {
			c.violate(FalseLoss, "%v was called lost and replaced at %s, with a holder in reach", first, stamp(at))
			return ""
		}
	}
	return Unreachable
}

// usedOnDisk returns a block with v's number or a higher one that its signer's disk had held, whatever became of that copy.
func (c *checker) usedOnDisk(v *version) *version {
	since := v.signer.diskSince(v.signed)
	for _, u := range c.versions {
		if u.producer == v.producer && u.Seq >= v.Seq && u.before(v) && u.held[v.signer.Index].meets(since, v.signed) {
			return u
		}
	}
	return nil
}

// diskSince returns when the node started on the disk that it has at a time.
func (n *node) diskSince(at time.Duration) time.Duration {
	for _, a := range slices.Backward(n.History) {
		if a.At <= at && a.Do == plan.Start && losesDisk(a) {
			return a.At
		}
	}
	return -plan.Forever
}

// shown returns a matching header that was delivered to a node between its start and a time.
func (c *checker) shown(n *node, at time.Duration, match func(record.Block) bool) (record.Header, bool) {
	start := n.running.latest(at).from
	for _, h := range n.Headers {
		if start <= h.At && h.At+c.record.Tolerance < at && match(h.Block) {
			return h, true
		}
	}
	return record.Header{}, false
}

// whyKnowable says why a node that had been shown no header of a block by a time has no excuse for that. It
// returns "" if it has one. Any node that has saved the block can show its header, even if the body is gone.
func (c *checker) whyKnowable(v *version, n *node, at time.Duration) string {
	keeps := func(other *node, from time.Duration) bool {
		return other != n && other.recorded(v, from) && !other.unlisted[v.producer.Index].meets(from, at)
	}
	for _, other := range c.nodes {
		if keeps(other, at-deadline) && together(other, n).covers(at-deadline, at) {
			return fmt.Sprintf("which %v had saved, and that had been in reach for 10 s", other)
		}
	}
	start := n.wokeAt(at)
	if v.signer != n && v.signed > start {
		return ""
	}
	w := c.wakingUntil(n, n.ready.next(start))
	if w.quorum == plan.Forever && !n.forcedIn(start, w.by) {
		return "and its node had no quorum"
	}
	if c.mentioned(v, n, start, at) {
		return "which a message had named while its node got ready"
	}
	for _, other := range c.nodes {
		if keeps(other, start) && c.dialled(other, w) {
			return fmt.Sprintf("which %v had saved, whose address its node knew at the start", other)
		}
	}
	return ""
}

// mentioned reports whether a message without a header named a block, or its number, to a node that was not ready.
// A ref shows neither key nor number, so it counts only if its sender could then be asked.
func (c *checker) mentioned(v *version, n *node, first, last time.Duration) bool {
	names := func(h record.Head) bool { return h.Producer == wire.ProducerOf(v.Producer) && h.Top >= v.Seq }
	return slices.ContainsFunc(n.Exchanges, func(e record.Exchange) bool {
		return first <= e.At && e.At < last && slices.ContainsFunc(e.Heads, names)
	}) || slices.ContainsFunc(n.Mentions, func(m record.Mention) bool {
		return first <= m.At && m.At < last && c.byRef[m.Ref] == v && c.couldAsk(n, c.nodes[m.From], v, m.At, last)
	})
}

// couldAsk reports whether a node had 2 s in touch with the sender of a ref: those after it came, if the sender
// had the header by then, or any before a later time in which the sender had it.
func (c *checker) couldAsk(n, sender *node, v *version, came, by time.Duration) bool {
	_, shown := c.shown(sender, came+notice, func(b record.Block) bool { return b == v.Block })
	hasHeader := shown || sender.recorded(v, came)
	if hasHeader && c.inTouch(sender, n, came, came+notice) {
		return true
	}
	has := sender.kept(v)
	header, gotHeader := c.shown(sender, by, func(b record.Block) bool { return b == v.Block })
	if gotHeader {
		has = has.or(span{header.At, by})
	}
	open := has.and(sender.serves).and(n.serves).and(spans{{came, by}})
	for k, cut := range c.topology.Cuts {
		if cut.Picked[sender.Index] != cut.Picked[n.Index] {
			open = open.without(spans{c.cuts[k]})
		}
	}
	return slices.ContainsFunc(open, func(s span) bool { return s.length() > notice })
}
