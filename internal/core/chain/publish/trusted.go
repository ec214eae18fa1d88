package publish

import (
	"bytes"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Where the network file lists trusted nodes, some of a block's receipts must be theirs. Each signs the whole request,
// so no contact or sentry can confirm a block that it withholds. All are asked, so one that is silent costs no time.

const (
	// trustedReceipts is how many there must be. One of the listed nodes may lie.
	trustedReceipts = 2
	// inquiryFor is how long one request is repeated. Only the blocks that are chased get another.
	inquiryFor = 5 * time.Second
)

// inquiry is a block's latest request to the trusted nodes.
type inquiry struct {
	*trust.Inquiry
	about []byte // its Confirm without Pending, which only falls away as earlier blocks are confirmed
}

// trustedNeeded returns how many listed nodes must be among a block's replicas.
func (ks *Keys) trustedNeeded() int {
	if !ks.node.Network.TrustedConfirmations {
		return 0
	}
	return min(trustedReceipts, ks.otherListed(), ks.node.Network.Confirmations)
}

// otherListed returns how many trusted nodes the network file lists, apart from this one.
func (ks *Keys) otherListed() int {
	return len(ks.node.Trust.Listed()) - log.One(ks.node.Trust.SelfListed())
}

// lacksTrusted reports whether too few of the nodes that are listed now have signed receipts.
func (ks *Keys) lacksTrusted(t *tally) bool {
	return log.Count(t.signed, ks.node.Trust.IsListed) < ks.trustedNeeded()
}

// hasReceipts reports whether a block has all the receipts that it needs.
func (ks *Keys) hasReceipts(b *pending) bool {
	return ks.replicas(b) >= ks.node.Network.Confirmations && !ks.lacksTrusted(&b.receipts)
}

// askTrusted sends a request to the listed nodes that have not signed for a block, unless the same is under way.
// They count as replicas too, so they can confirm a block that no contact takes.
func (ks *Keys) askTrusted(p *publisher, b *pending, confirm wire.Confirm) {
	if ks.trustedNeeded() == 0 {
		return
	}
	confirm.Relay = false
	query := wire.ReceiptQuery{Confirm: confirm}
	_, query.RefTail = b.header.LongRef()
	confirm.Pending = 0
	about := wire.Marshal(&confirm)
	if b.inquiry.Open() && bytes.Equal(b.inquiry.about, about) {
		return
	}
	b.inquiry.Cancel()
	b.inquiry.about, b.inquiry.Inquiry = about, ks.node.Trust.Ask(trust.Question{
		Kind: wire.WordReceipt, Query: wire.Marshal(&query), For: inquiryFor,
		To:     slices.DeleteFunc(slices.Clone(ks.node.Trust.Listed()), func(key ident.Key) bool { return slices.Contains(b.receipts.signed, key) }),
		Answer: func(w trust.Word) { ks.onSignedReceipt(p, b, confirm.Salt, w) },
	})
}

// census counts the listed nodes that are in reach of a draft.
type census struct {
	inquiry *trust.Inquiry
	heard   int
}

func (c *census) open() bool { return c != nil && c.inquiry.Open() }

// shareHeard returns the part of the network that has been heard since a draft came. A node behind sentries, or one that has long been
// cut off, takes its side for the whole. So if the block will need trusted nodes, their share counts too, and they are asked.
func (ks *Keys) shareHeard(d *draft) float64 {
	nodesHeard, nodes := ks.memory.HeardSince(d.called)
	share := float64(nodesHeard) / float64(nodes)
	if ks.trustedNeeded() == 0 {
		return share
	}
	if d.census == nil {
		c := &census{heard: log.One(ks.node.Trust.SelfListed())}
		c.inquiry = ks.node.Trust.Ask(trust.Question{Kind: wire.WordPresent, For: inquiryFor, Answer: func(trust.Word) { c.heard++ }})
		d.census = c
	}
	return min(share, float64(d.census.heard)/float64(len(ks.node.Trust.Listed())))
}

func (ks *Keys) onSignedReceipt(p *publisher, b *pending, salt uint64, w trust.Word) {
	var m wire.Receipt
	switch err := wire.Unmarshal(w.Payload, &m); {
	case !slices.Contains(p.pending, b) || salt != b.salt:
		ks.node.Env.Count("drop_receipt_not_awaited")
	case err != nil || m.Replica != w.Key || m.Block != b.confirm.Block || m.Sample != b.sample:
		ks.node.Env.Count("drop_receipt_false")
	case ks.missesSkipped(p, m.Lost):
		b.lacking.addSigned(w.Via, &m)
		ks.reviewLacking(p, b, m.Lost)
	default:
		b.withNewKeys.addSigned(w.Via, &m)
		if ks.seen.note(w.Key, ks.node.Now()) <= b.drawn {
			b.receipts.addSigned(w.Via, &m)
		}
		ks.hurryNewSalt(b)
		ks.settle(p, b)
	}
}
