package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// checkReads holds that a read gives a saved block's true bytes, and never denies a block that the node has to know of.
func (c *checker) checkReads() {
	for _, n := range c.nodes {
		for _, r := range n.Reads {
			versions := slices.DeleteFunc(slices.Clone(c.byPlace[positionOf(r.Block)]), func(v *version) bool {
				return r.Hash != v.Hash && r.Hash != ident.Hash{}
			})
			switch r.Answer {
			case record.Found:
				c.checkFound(n, r, versions)
			case record.Several:
				if len(versions) < 2 {
					c.violate(WrongRead, "%v answered at %s that number %d has several versions", n, stamp(r.At), r.Seq)
				}
			default:
				if r.Answer != record.NotReady && r.Answer != record.Fetching {
					c.checkInformed(n, r)
				}
				for _, v := range versions {
					c.checkDenial(n, r, v)
				}
			}
		}
	}
}

func (c *checker) checkFound(n *node, r record.Read, versions []*version) {
	i := slices.IndexFunc(versions, func(v *version) bool { return v.Hash == r.Got })
	if i < 0 {
		c.violate(WrongRead, "%v answered a read of number %d at %s with bytes that were not published so", n, r.Seq, stamp(r.At))
	} else if v := versions[i]; v.savedAt(n) > r.At+c.record.Tolerance && !n.unseen.contains(r.At) {
		c.violate(ShownUnsaved, "%v showed %v at %s, before it had saved it", n, v, stamp(r.At))
	}
}

func (c *checker) checkDenial(n *node, r record.Read, v *version) {
	at := r.At - c.record.Tolerance
	deny := func(why string) {
		c.violate(FalseAbsence, "%v answered %q at %s for %v, %s", n, r.Answer, stamp(r.At), v, why)
	}
	switch woke := n.wokeAt(at); {
	case !v.retained(r.At) || !c.needed(v) || n.unlisted[v.producer.Index].meets(at-deadline, r.At):
	case n.kept(v).covers(at-1, r.At+c.record.Tolerance):
		c.violate(WrongRead, "%v answered %q at %s for %v, which was whole on its disk", n, r.Answer, stamp(r.At), v)
	case r.Answer == record.NotReady || r.Answer == record.Fetching:
	case r.Answer == record.Expired:
		if c.toBeHad(v, n, at) {
			deny("which was retained and to be had")
		}
	case r.Answer == record.Absent && v.confirmed < at:
		deny("which was confirmed")
	case r.Hash == ident.Hash{} && slices.ContainsFunc(c.versions, func(later *version) bool {
		return later.producer == v.producer && later.Seq >= v.Seq && n.recorded(later, at-1)
	}):
		deny("though it had saved that number or a later one")
	case c.wasShown(n, v, at):
		deny("though it had been sent the header, and a holder was in its reach")
	case v.confirmed < woke && c.hadToKnow(v, n, at):
		deny("which was confirmed before the node started or woke, and which it had to know of")
	}
}

// checkInformed holds that a node denies no block until a quorum has answered it.
func (c *checker) checkInformed(n *node, r record.Read) {
	woke := n.wokeAt(r.At - c.record.Tolerance)
	if woke == -plan.Forever || woke != n.wokeAt(r.At) || n.forcedIn(woke, r.At) || !n.honest.covers(woke, r.At) || n.unseen.meets(woke, r.At) {
		return
	}
	if c.wakingUntil(n, min(r.At, n.ready.next(woke))).quorum == plan.Forever {
		c.violate(FalseAbsence, "%v answered %q at %s for number %d, with no quorum since %s", n, r.Answer, stamp(r.At), r.Seq, stamp(woke))
	}
}

// wasShown reports whether a running node knows of a block at a time: since its start or waking an honest holder has
// sent it the header, and has been there to supply the body, which it had room for. One that forged in the
// 10 s before may be unheard.
func (c *checker) wasShown(n *node, v *version, at time.Duration) bool {
	return v.allowed == v.at && slices.ContainsFunc(n.Headers, func(h record.Header) bool {
		holder := c.nodes[h.From]
		return h.Block == v.Block && n.wokeAt(at) <= h.At && h.At < at && n.accepts(v.producer).covers(h.At, at) &&
			!holder.forges.meets(h.At-deadline, at) && holder.offers(v, h.At, at) && c.inTouch(holder, n, h.At, at)
	})
}

// hadToKnow reports whether a node must know at a time of a block from before its start or waking: it had no
// excuse to get ready without it, or a holder has since been in its reach for 10 s, over links that could carry the blocks.
func (c *checker) hadToKnow(v *version, n *node, at time.Duration) bool {
	woke := n.wokeAt(at)
	if n.forcedIn(woke, at) {
		return false
	}
	w := c.wakingUntil(n, min(at, n.ready.next(woke)))
	_, fault := c.mayLack(v, w)
	return fault != "" || !c.overLimit(v, w) && !n.overloaded.contains(at) && v.inReach(n).covers(at-deadline, at)
}
