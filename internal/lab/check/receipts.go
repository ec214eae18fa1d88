package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// receipt is a node's word that it has saved a block and its predecessors.
type receipt struct {
	at time.Duration
	v  *version
}

// checkReceipts holds that an honest node gives receipts for one version of a number: the first that it
// saved, or a replacement. It returns each node's receipts, and nil for a record that has none.
func (c *checker) checkReceipts() map[*node][]receipt {
	var given map[*node][]receipt
	for _, n := range c.nodes {
		earlier := map[position][]receipt{}
		for _, r := range n.Receipts {
			v := c.byRef[r.Ref]
			if v == nil {
				continue
			}
			if given == nil {
				given = map[*node][]receipt{}
			}
			place, next := positionOf(v.Block), receipt{r.At, v}
			c.checkReceipt(n, next, earlier[place])
			given[n], earlier[place] = append(given[n], next), append(earlier[place], next)
		}
	}
	return given
}

func (c *checker) checkReceipt(n *node, r receipt, earlier []receipt) {
	if !n.honest.contains(r.at) || r.v.replaced <= r.at {
		return
	}
	if first := c.savedFirst(n, r.v, r.at); first != nil {
		c.violate(FalseReceipt, "%v gave a receipt for %v at %s, though it had saved %v first", n, r.v, stamp(r.at), first)
		return
	}
	for _, other := range earlier {
		if other.v != r.v && other.v.replaced > other.at && n.kept(other.v).covers(other.at, r.at) {
			c.violate(FalseReceipt, "%v gave a receipt for %v at %s, and one for %v before", n, r.v, stamp(r.at), other.v)
			return
		}
	}
}

// savedFirst returns a rival that a node's disk had before v, and has kept whole until a time.
func (c *checker) savedFirst(n *node, v *version, at time.Duration) *version {
	saved := v.held[n.Index].next(n.diskSince(at))
	for _, rival := range c.byPlace[positionOf(v.Block)] {
		if rival != v && saved <= at && n.kept(rival).covers(saved-c.record.Tolerance-1, at) {
			return rival
		}
	}
	return nil
}

// checkConfirmation holds that as many other nodes as the network file asks for had really saved the block,
// and said so. None of them may be bound to a rival, so two blocks with one number share no such node.
func (c *checker) checkConfirmation(v *version, given map[*node][]receipt) {
	by := v.confirmed + c.record.Tolerance
	replicas, unbound := 0, 0
	for _, n := range c.nodes {
		if n == v.signer || !c.savedChain(n, v, by) {
			continue
		}
		// A receipt for a later block may cover this one.
		var times []time.Duration
		for _, r := range given[n] {
			if r.v.producer == v.producer && (r.v == v || r.v.Seq > v.Seq) && v.savedAt(n) <= r.at && r.at <= by {
				times = append(times, r.at)
			}
		}
		if given == nil {
			times = []time.Duration{v.savedAt(n), by}
		}
		replicas += one(len(times) > 0)
		unbound += one(slices.ContainsFunc(times, func(at time.Duration) bool {
			return v.replaced <= by || !n.honest.contains(at) || c.savedFirst(n, v, at) == nil
		}))
		if unbound >= c.confirmations {
			return
		}
	}
	switch rivals := c.byPlace[positionOf(v.Block)]; {
	case unbound >= c.confirmations:
	case replicas < c.confirmations:
		c.violate(EarlyConfirmation, "%v was confirmed at %s, when %d other nodes had vouched for it and its predecessors; %d are needed",
			v, stamp(v.confirmed), replicas, c.confirmations)
	case slices.ContainsFunc(rivals, func(u *version) bool { return u != v && u.confirmed < plan.Forever }):
		c.violate(ConfirmedTwice, "%v was confirmed at %s, and so was a rival which some of its replicas had saved first", v, stamp(v.confirmed))
	default:
		c.violate(EarlyConfirmation, "%v was confirmed at %s by replicas that had saved a rival first", v, stamp(v.confirmed))
	}
}

// checkUncontested holds that a block is not confirmed once its node has been shown a rival's header.
// A replacement is meant to have rivals.
func (c *checker) checkUncontested(v *version) {
	n, at := v.signer, v.confirmed
	if v.replaced <= at {
		return
	}
	isRival := func(b record.Block) bool { return positionOf(b) == positionOf(v.Block) && b != v.Block }
	if header, found := c.shown(n, at, isRival); found {
		c.violate(RivalIgnored, "%v was confirmed at %s, though a rival's header had reached its node at %s", v, stamp(at), stamp(header.At))
		return
	}
	for _, rival := range c.byPlace[positionOf(v.Block)] {
		if rival != v && n.kept(rival).covers(at-c.record.Tolerance-1, at) {
			c.violate(RivalIgnored, "%v was confirmed at %s, with %v on its node's disk", v, stamp(at), rival)
			return
		}
	}
}

// checkRivalries holds that a publish which fails for a rival names its own block, and another that its key had signed.
func (c *checker) checkRivalries(n *node) {
	for _, r := range n.Rivalries {
		rival := record.Block{Producer: r.Producer, Seq: r.Seq, Hash: r.Rival}
		if rival == r.Block || !c.signedBy(r.Block, r.At) || !c.signedBy(rival, r.At) {
			c.violate(FalseRival, "%v failed a publish of number %d at %s for a rival, but no two such blocks had been signed", n, r.Seq, stamp(r.At))
		}
	}
}

// signedBy reports whether any node had signed a block by a time.
func (c *checker) signedBy(b record.Block, at time.Duration) bool {
	if v := c.byName[b]; v != nil {
		return v.signed <= at
	}
	return slices.ContainsFunc(c.nodes, func(n *node) bool { // a crash may have left only its header
		return slices.ContainsFunc(n.Signatures, func(s record.Signature) bool { return s.Block == b && s.At <= at })
	})
}
