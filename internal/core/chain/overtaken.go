package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// A replacement does not name what it replaces, but it cannot have meant an original that was published after it.
// Ages come from peers, so only a node that has made one of the two goes by them.

// prevailing returns the version that stands for a number which has a replacement, or else nil. That is the last
// replacement, unless an original has overtaken it.
func (c *Chain) prevailing(p *publisher, seq uint64) *block.Header {
	replacement := c.Store.Replacement(p.Key, seq)
	for _, h := range c.Store.Versions(p.Key, seq) {
		if c.cameAfter(h, replacement) && c.overtakes(p, h, replacement) {
			return h
		}
	}
	return replacement
}

// cameAfter reports whether a held block is an original with other bytes than a replacement, and was published later.
func (c *Chain) cameAfter(h, replacement *block.Header) bool {
	return replacement != nil && !h.Replaces && h.Hash != replacement.Hash && c.Store.PublishedAfter(h, replacement)
}

// overtakes reports whether an original stands in place of a replacement that it came after.
func (c *Chain) overtakes(p *publisher, original, replacement *block.Header) bool {
	keyWentOn := c.builtOn(original) && !c.builtOn(replacement)
	if !c.Store.MadeHere(replacement) {
		return c.Store.MadeHere(original) && (keyWentOn || c.knownConfirmed(p, original))
	}
	if keyWentOn {
		return !c.knownConfirmed(p, replacement)
	}
	poll := p.pollOf(original.Seq)
	leader, _ := poll.leader()
	return poll != nil && poll.ended && leader == original.Hash && c.challenges(original)
}

// challenges reports whether a block came after a replacement of this node's that is neither built on nor known to be
// confirmed. Either may have been confirmed through another node, so the peers have to say which they saved first.
func (c *Chain) challenges(h *block.Header) bool {
	p := c.publisher(h.Producer)
	if p == nil || h.Seq <= c.confirmedThrough(p) {
		return false
	}
	replacement := c.Store.Replacement(p.Key, h.Seq)
	return c.cameAfter(h, replacement) && c.Store.MadeHere(replacement) && !c.builtOn(replacement)
}

// builtOn reports whether a held block follows this one.
func (c *Chain) builtOn(h *block.Header) bool {
	return slices.ContainsFunc(c.Store.Versions(h.Producer, h.Seq+1), func(next *block.Header) bool { return next.Follows(h) })
}
