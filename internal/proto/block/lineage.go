package block

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

const domainLineage = "larkcast lineage"

// LongLineage is a lineage with the next 128 bits of its hash. A key can give two histories one Short for 2^32 hashes,
// but not one Tail. A zero Tail is unknown.
type LongLineage struct {
	Short Ref
	Tail  Digest
}

// Agrees reports whether two lineages are the same as far as both are known.
func (l LongLineage) Agrees(other LongLineage) bool {
	return l.Short == other.Short && (l.Tail == other.Tail || l.Tail == Digest{} || other.Tail == Digest{})
}

// Lineage stands for the bodies of this block and all before it. It leaves out how they were signed,
// so a history that is published again with the same links has its old lineage, whatever its labels, redundancy or ranks.
func (h *Header) Lineage() Ref { return h.LongLineage().Short }

// LongLineage returns all 192 bits of Lineage.
func (h *Header) LongLineage() LongLineage {
	b := append(make([]byte, 0, 136), domainLineage...)
	b = binary.BigEndian.AppendUint64(append(b, h.Producer[:]...), uint64(h.Parent))
	b = append(append(b, h.Prev[:]...), h.Hash[:]...)
	if h.ParentTail != (Digest{}) {
		b = append(b, h.ParentTail[:]...)
	}
	sum := sha256.Sum256(b)
	return LongLineage{Ref(binary.BigEndian.Uint64(sum[:])), Digest(sum[8:])}
}

// ParentLineage returns as much of its predecessor's lineage as h has.
func (h *Header) ParentLineage() LongLineage { return LongLineage{h.Parent, h.ParentTail} }

// Children returns the links that a block with some hash can have if it follows h: the long ones and the short ones.
// That is enough for Lineage, so a parent can be tried for a block whose header is missing.
func (h *Header) Children(hash ident.Hash) []*Header {
	lineage := h.LongLineage()
	short := Header{Producer: h.Producer, Seq: h.Seq + 1, Hash: hash, Prev: h.Hash, Parent: lineage.Short}
	long := short
	long.Version, long.ParentTail = V3, lineage.Tail
	return []*Header{&long, &short}
}

// IsParentOf reports whether the block with a hash and a lineage follows h. That needs no header of that block.
func (h *Header) IsParentOf(hash ident.Hash, lineage LongLineage) bool {
	return slices.ContainsFunc(h.Children(hash), func(child *Header) bool { return child.LongLineage().Agrees(lineage) })
}

// Follows reports whether h names this block, with its history, as its predecessor.
func (h *Header) Follows(before *Header) bool {
	if h.Prev != before.Hash {
		return false
	} else if h.ParentTail != (Digest{}) {
		return h.ParentLineage() == before.LongLineage()
	}
	return h.Parent == 0 || h.Parent == before.Lineage() || h.Parent == before.Ref()
}

// NeededBy reports whether one of its successors follows this block, and none of the other versions of its number.
// So a successor lets one version past the bound on versions, and no more.
func (h *Header) NeededBy(successors, others []*Header) bool {
	return slices.ContainsFunc(successors, func(next *Header) bool {
		return next.Follows(h) && !slices.ContainsFunc(others, next.Follows)
	})
}
