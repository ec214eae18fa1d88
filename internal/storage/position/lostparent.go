package position

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// ParentOf returns the block that a header names as its predecessor.
func ParentOf(h *block.Header) Position { return Position{h.Producer, h.Seq - 1, h.Prev} }

// AvoidedParent reports whether the reader has passed the number before a block's, since its start, and only by
// other versions than that block's parent.
func (r *Reader) AvoidedParent(child *block.Header) bool {
	p, lineage := ParentOf(child), child.ParentLineage()
	if p.Hash == (ident.Hash{}) || lineage.Short == 0 || p.Seq <= max(r.began, r.vague) || p == r.Position || r.Had(p) {
		return false
	}
	passes := func(b *branch) bool { return b.low <= p.Seq && p.Seq <= b.last }
	mayName := func(b *branch) bool {
		named := b.refAt(p.Seq)
		return passes(b) && (!named.known() || !named.checkable(lineage) || named.fits(lineage))
	}
	return slices.ContainsFunc(r.branches, passes) && !slices.ContainsFunc(r.branches, mayName)
}

// NoteLacking has the mark remember that the reader has missed a block, as Lacks does.
func (r *Reader) NoteLacking(p Position) { r.had = putFirst(r.had, ^p.checksum(), maxHad) }

// StillLacks reports whether the mark remembers that the reader has missed a block, and has not accepted its loss.
func (r *Reader) StillLacks(p Position) bool {
	return p.Seq > r.vague && slices.Contains(r.had, ^p.checksum())
}
