package position

import (
	"cmp"
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// Salt keys the refs of one mark, so that no producer can search for two blocks that share one. It comes from the node
// that first hands the reader a block, and goes with the mark to any other. Zero is none.
type Salt uint32

// ref stands for a lineage. A mark has room for its high half only in the ends of branches. A half of zero is unknown.
//
// A plain ref is the short lineage. A salted one is hashes of that, or for a V3 block a hash of the long lineage and one of
// the short, which is all that a V2 child names. A mark may have refs of each kind, and does not say which is which.
type ref struct {
	low, high uint32
	salt      Salt
}

// refOf returns the ref of as much of a lineage as is known.
func (s Salt) refOf(l block.LongLineage) ref {
	if s == 0 || l.Short == 0 {
		return ref{uint32(l.Short >> 32), uint32(l.Short), s}
	}
	var b [8 + len(l.Tail)]byte
	binary.BigEndian.PutUint64(b[:], uint64(l.Short))
	short := siphash.Hash(uint64(s), 0, b[:8])
	r := ref{uint32(short >> 32), uint32(short), s}
	if l.Tail != (block.Digest{}) {
		copy(b[8:], l.Tail[:])
		r.low = uint32(siphash.Hash(uint64(s), 0, b[:]))
	}
	return r
}

// refTo returns the ref by which a mark names a block.
func (s Salt) refTo(b Block) ref { return s.refOf(b.link()) }

func shortened(l block.LongLineage) block.LongLineage { return block.LongLineage{Short: l.Short} }

// link returns as much of a block's lineage as a child of its own version has.
func (b Block) link() block.LongLineage {
	if b.Version == block.V3 {
		return b.Lineage
	}
	return shortened(b.Lineage)
}

func (r ref) known() bool { return r.low != 0 || r.high != 0 }

// half returns the part that every mark keeps.
func (r ref) half() ref { return ref{low: r.low, salt: r.salt} }

func (r ref) is(whole ref) bool { return r.low == whole.low && (r.high == 0 || r.high == whole.high) }

// fits reports whether r may stand for a lineage.
func (r ref) fits(l block.LongLineage) bool {
	if plain := r.is(Salt(0).refOf(l)); plain || r.salt == 0 {
		return plain
	}
	salted := r.salt.refOf(l)
	if l.Tail == (block.Digest{}) {
		return r.is(salted) || r.high != 0 && r.high == salted.high
	}
	return r.is(salted) || r.is(r.salt.refOf(shortened(l)))
}

// checkable reports whether a lineage that r does not fit is another block's. Half of a salted ref may stand for a long
// lineage, which the short one does not give.
func (r ref) checkable(l block.LongLineage) bool {
	return r.salt == 0 || r.high != 0 || l.Tail != block.Digest{}
}

// names reports whether r stands for a block. Older stores have a header's own ref in place of its lineage.
func (r ref) names(b Block) bool { return r.known() && (r.fits(b.Lineage) || r.fits(b.own())) }

// own returns what stands for that very header in place of a lineage.
func (b Block) own() block.LongLineage { return block.LongLineage{Short: b.Ref()} }

func blockOf(h *block.Header) Block { return Block{Header: h, Lineage: h.LongLineage()} }

// takeSalt gives a reader that has no salt that of its stream or else of its node, if that salts positions.
// The refs that it has stay as they are.
func (r *Reader) takeSalt() {
	if r.salt != 0 || r.history.Salt() == 0 {
		return
	}
	if r.forgot {
		r.lookAtAll(r.Seq + 1) // while the summary still counts
	}
	r.memory.salt = cmp.Or(r.memory.salt, r.history.Salt())
	if r.salt = r.memory.salt; r.view != nil {
		r.view.salt = r.salt
	}
	if r.forgot {
		r.summarize()
	}
}
