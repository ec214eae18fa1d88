package chain

import (
	"fmt"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// loadReplaced finds the numbers of a key at which the store holds a replacement.
func (c *Chain) loadReplaced(p *publisher) {
	for _, h := range c.Store.Between(p.Key, 1, maxSeq) {
		p.noteReplacement(h)
	}
}

func (p *publisher) noteReplacement(h *block.Header) {
	if i, found := slices.BinarySearch(p.replaced, h.Seq); h.Replaces && !found {
		p.replaced = slices.Insert(p.replaced, i, h.Seq)
	}
}

// replacing reports whether a replacement of a number, or of an earlier one, is being saved. It can no longer be
// refused, so the block that it replaces must not be confirmed.
func (p *publisher) replacing(seq uint64) bool {
	return len(p.drafts) > 0 && p.drafts[0].state == writing && p.drafts[0].header.Replaces && p.drafts[0].header.Seq <= seq
}

// bypassedBelow returns the highest number below seq at which the key's next block names a version that has
// been replaced, or zero. Where it names the replacement, replicas need that like any predecessor.
func (c *Chain) bypassedBelow(p *publisher, seq uint64) uint64 {
	below, _ := slices.BinarySearch(p.replaced, seq)
	for _, at := range slices.Backward(p.replaced[:below]) {
		replacement := c.Store.Replacement(p.Key, at)
		namesAnother := func(next *block.Header) bool { return !next.Follows(replacement) && c.replacementOf(next) == nil }
		if replacement != nil && slices.ContainsFunc(c.Store.Versions(p.Key, at+1), namesAnother) {
			return at
		}
	}
	return 0
}

// noteOwnSaved follows the saving of any block, whichever node has signed it.
func (c *Chain) noteOwnSaved(h *block.Header) {
	p := c.publisher(h.Producer)
	if p == nil || c.Store.Replacement(p.Key, h.Seq) == nil {
		return
	}
	expired, _ := slices.BinarySearch(p.replaced, c.Store.Base(p.Key))
	p.replaced = p.replaced[expired:]
	p.noteReplacement(h)
	c.failPending(p, h, func(own *block.Header) bool {
		return own.Seq == h.Seq && (c.replacementOf(own) != nil || c.challenges(h))
	})
}

// replacementOf returns the held header that stands in place of a block of the node's keys, or nil.
func (c *Chain) replacementOf(h *block.Header) *block.Header {
	if r := c.prevailing(c.publisher(h.Producer), h.Seq); r != nil && !r.SameBlock(h) {
		return r
	}
	return nil
}

// mayReplace returns why a held block that is not known to be confirmed must not be replaced yet, or nil. Only of
// an original that it has signed itself does a run know that it is pending. Any other takes a peer's objection.
func (c *Chain) mayReplace(p *publisher, seq uint64) error {
	if seq > p.inherited && c.Store.Replacement(p.Key, seq) == nil {
		return nil
	}
	if c.isObjected(p, seq) {
		return nil
	}
	return fmt.Errorf("%w: block %d may be confirmed, and no peer has rejected it", ErrNotReady, seq)
}

// probe asks for the receipts of a held block that may have been confirmed unknown to this run, unless it is pending.
// Those of a later block would cover it, but that one may have been rejected.
func (c *Chain) probe(p *publisher, h *block.Header) {
	if h.Seq <= c.confirmedThrough(p) || c.rivalOf(p, h) != nil || p.pendingAt(h.Seq) != nil {
		return
	}
	c.resume(p, h, nil)
}

// pendingAt returns a key's pending block with a number, or nil.
func (p *publisher) pendingAt(seq uint64) *pending {
	if i := slices.IndexFunc(p.pending, func(b *pending) bool { return b.header.Seq == seq }); i >= 0 {
		return p.pending[i]
	}
	return nil
}

// probesConfirmation reports whether a draft that would replace another node's block waits for that block's receipts.
// A standby has asked for none, and so does not know if the block is confirmed or rejected.
// An objection does not end the wait, since it comes sooner than the receipts of those who hold the block.
func (c *Chain) probesConfirmation(p *publisher, l *log, d *draft) bool {
	held := c.Store.Preferred(l.key, d.Seq)
	if !d.Replace || d.Seq <= c.confirmedThrough(p) || held == nil {
		return false
	}
	switch b := p.pendingAt(d.Seq); {
	case d.probed != 0:
	case b == nil:
		d.probed = c.Env.Now()
		c.probe(p, held)
		c.resumeUnconfirmed(p, l)
	case d.Seq <= p.inherited:
		d.probed = b.since
	}
	return d.probed != 0 && c.Env.Now()-d.probed < lastChase
}
