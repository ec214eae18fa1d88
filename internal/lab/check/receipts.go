package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/record"
)

// receipt is a node's word that it has saved a block and its predecessors.
type receipt struct {
	at time.Duration
	v  *version
}

// checkReceipts holds that an honest node gives receipts only for blocks that it has saved. It returns each
// node's receipts, and nil for a record that has none.
func (c *checker) checkReceipts() map[*node][]receipt {
	var given map[*node][]receipt
	for _, n := range c.nodes {
		for _, r := range n.Receipts {
			v := c.byRef[r.Ref]
			if v == nil {
				continue
			}
			if given == nil {
				given = map[*node][]receipt{}
			}
			if n.honest.contains(r.At) && v.held[n.Index].next(n.diskSince(r.At)) > r.At {
				c.violate(FalseReceipt, "%v gave a receipt for %v at %s, which it had not saved on that disk", n, v, stamp(r.At))
			}
			given[n] = append(given[n], receipt{r.At, v})
		}
	}
	return given
}

// checkConfirmation holds that as many other nodes as the network file asks for had really saved the block, and said so,
// with as many trusted ones among them.
func (c *checker) checkConfirmation(v *version, given map[*node][]receipt) {
	by := v.confirmed + c.record.Tolerance
	replicas, trusted, trustedNeeded := 0, 0, c.trustedNeeded(v.signer)
	for _, n := range c.nodes {
		if replicas >= c.confirmations && trusted >= trustedNeeded {
			break
		}
		covers := func(r receipt) bool { // a receipt for a later block may cover this one
			return r.v.producer == v.producer && (r.v == v || r.v.Seq > v.Seq) && v.savedAt(n) <= r.at && r.at <= by
		}
		vouched := n != v.signer && c.savedChain(n, v, by) && (given == nil || slices.ContainsFunc(given[n], covers))
		replicas, trusted = replicas+one(vouched), trusted+one(vouched && n.spec.Trusted)
	}
	if trusted < trustedNeeded {
		c.violate(EarlyConfirmation, "%v was confirmed at %s, when %d other trusted nodes had vouched for it and its predecessors; %d are needed",
			v, stamp(v.confirmed), trusted, trustedNeeded)
	}
	if replicas < c.confirmations {
		c.violate(EarlyConfirmation, "%v was confirmed at %s, when %d other nodes had vouched for it and its predecessors; %d are needed",
			v, stamp(v.confirmed), replicas, c.confirmations)
	}
}

// trustedNeeded returns how many trusted nodes must confirm a node's blocks.
func (c *checker) trustedNeeded(producer *node) int {
	if !c.listsTrusted {
		return 0
	}
	return c.plan.TrustedConfirmations(producer.Index)
}

// checkSiblingsNamed holds that a confirmation names each other version on its node's disk, and none that its key had not signed.
func (c *checker) checkSiblingsNamed(n *node) {
	for _, p := range n.Publishes {
		v, at := c.byName[p.Answer], p.ConfirmedAt
		if v == nil || !p.Confirmed || c.record.Mode != record.Simulated {
			continue
		}
		for _, other := range c.byPlace[positionOf(v.Block)] {
			if other != v && n.kept(other).covers(at-c.record.Tolerance-1, at) && !slices.Contains(p.Siblings, other.Hash) {
				c.violate(SiblingUnnamed, "%v was confirmed at %s, with no word of %v on its node's disk", v, stamp(at), other)
			}
		}
		for _, hash := range p.Siblings {
			if hash == v.Hash || !c.signedBy(record.Block{Producer: v.Producer, Seq: v.Seq, Hash: hash}, at+c.record.Tolerance) {
				c.violate(FalseSibling, "%v was confirmed at %s with a sibling that nobody had signed", v, stamp(at))
			}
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
