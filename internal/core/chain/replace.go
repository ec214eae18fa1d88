package chain

import (
	"cmp"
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

// replacedBelow returns the highest number below seq that has been replaced, or zero.
func (p *publisher) replacedBelow(seq uint64) uint64 {
	i, _ := slices.BinarySearch(p.replaced, seq)
	if i == 0 {
		return 0
	}
	return p.replaced[i-1]
}

// noteOwnSaved follows the saving of any block, whichever node has signed it.
func (c *Chain) noteOwnSaved(h *block.Header) {
	p := c.publisher(h.Producer)
	if p == nil || !h.Replaces {
		return
	}
	expired, _ := slices.BinarySearch(p.replaced, c.Store.Base(p.Key))
	p.replaced = p.replaced[expired:]
	p.noteReplacement(h)
	c.failPending(p, h, func(own *block.Header) bool { return own.Seq == h.Seq && c.replacementOf(own) != nil })
}

// replacement returns the held replacement of a number that was published last, or nil. The order of
// saving says that only on the node that signed them all.
func (c *Chain) replacement(l *log, seq uint64) *block.Header {
	replacements := slices.DeleteFunc(c.Store.Versions(l.key, seq), func(h *block.Header) bool { return !h.Replaces })
	if len(replacements) == 0 {
		return nil
	}
	slices.Reverse(replacements)
	return slices.MinFunc(replacements, func(a, b *block.Header) int {
		ageA, _ := c.Store.Age(a, c.Env.Now())
		ageB, _ := c.Store.Age(b, c.Env.Now())
		return cmp.Compare(ageA+c.Store.Downtime(a), ageB+c.Store.Downtime(b))
	})
}

// replacementOf returns the held header that has replaced a block, or nil.
func (c *Chain) replacementOf(h *block.Header) *block.Header {
	l := c.log(h.Producer)
	if l == nil {
		return nil
	}
	if r := c.replacement(l, h.Seq); r != nil && !r.SameBlock(h) {
		return r
	}
	return nil
}

// mayReplace returns why a held block that is not known to be confirmed must not be replaced yet, or nil. Only of
// an original that it has signed itself does a run know that it is pending. Any other takes a peer's objection.
func (c *Chain) mayReplace(p *publisher, l *log, seq uint64) error {
	if seq > p.inherited && c.replacement(l, seq) == nil {
		return nil
	}
	if slices.ContainsFunc(c.objections(p), func(h *block.Header) bool { return h.Seq == seq }) {
		return nil
	}
	return fmt.Errorf("%w: block %d may be confirmed, and no peer has rejected it", ErrNotReady, seq)
}
