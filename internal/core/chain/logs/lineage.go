package logs

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// ProvenParent returns the held block that a header names with its history, or nil unless there is just one. Versions
// that differ only in their labels have one lineage, and a replica may hold either.
func (ls *Set) ProvenParent(h *block.Header) *block.Header {
	parents := slices.DeleteFunc(ls.node.Store.Versions(h.Producer, h.Seq-1), func(v *block.Header) bool { return !h.Follows(v) })
	if h.Parent == 0 || len(parents) != 1 {
		return nil
	}
	return parents[0]
}

// predecessor returns the held block that a header names with its history, or nil.
func (ls *Set) predecessor(h *block.Header) *block.Header {
	versions := ls.node.Store.Versions(h.Producer, h.Seq-1)
	if i := slices.IndexFunc(versions, h.Follows); i >= 0 {
		return versions[i]
	}
	return nil
}

// Linked returns the number down to which a held block's predecessors are held in the versions that
// their successors name. It is zero if no named version is missing.
func (ls *Set) Linked(l *Log, h *block.Header) uint64 {
	broken := ls.node.Store.Unlinked(l.Key)
	for len(broken) > 0 && h.Seq > max(broken[0], l.Base) {
		before := ls.predecessor(h)
		if before == nil {
			return h.Seq
		}
		h = before
	}
	return 0
}

// HoldsDownTo reports whether the node holds the very blocks that a header descends from, down to a number.
func (ls *Set) HoldsDownTo(h *block.Header, first uint64) bool {
	for h != nil && h.Seq > first {
		h = ls.predecessor(h)
	}
	return h != nil
}

// PositionOf returns where a block stands, or for nil nowhere.
func PositionOf(h *block.Header) store.Position {
	if h == nil {
		return store.Position{}
	}
	return store.Position{Producer: h.Producer, Seq: h.Seq, Hash: h.Hash}
}

// KeptAt returns what the node keeps of blocks that have expired, the best evidence first.
func (ls *Set) KeptAt(l *Log) []store.Position {
	latest, base := ls.Latest(l), *cmp.Or(l.NewBase, new(ls.node.Store.BeginsAfter(l.Key)))
	if latest != nil && latest.Replaces {
		return []store.Position{PositionOf(latest), base, l.Reported}
	}
	return []store.Position{base, PositionOf(latest), l.Reported}
}

// NamedNext reports whether a header that the node keeps names a hash as that of block seq.
func (ls *Set) NamedNext(l *Log, seq uint64, hash ident.Hash) bool {
	return slices.ContainsFunc(append(ls.node.Store.Versions(l.Key, seq+1), ls.Latest(l)), func(next *block.Header) bool {
		return next != nil && next.Seq == seq+1 && next.Prev == hash
	})
}

// A replacement is one more version of its number, and takes nothing back. It differs from the others in two ways:
// the key builds on it, and replicas may do without the version that it replaces.

// Replaced reports whether the node holds a replacement for a block's number, and the last one is another block.
func (ls *Set) Replaced(h *block.Header) bool {
	last := ls.node.Store.Replacement(h.Producer, h.Seq)
	return last != nil && !last.SameBlock(h)
}

// Stretches returns what a replica must hold of a block's branch, beginning with the block itself. That is all that
// this node holds of it, but for the blocks that have been replaced: peers may never take those.
func (ls *Set) Stretches(l *Log, h *block.Header) (all []wire.Stretch) {
	for h != nil {
		held := ls.heldFrom(l, h)
		s := wire.Stretch{Block: h.Ref(), First: held, Last: h.Seq}
		if len(all) < wire.MaxStretches {
			s.First = ls.unreplacedFrom(l, h, held)
		}
		if all = append(all, s); s.First == held {
			break
		}
		for h != nil && (h.Seq >= s.First || ls.Replaced(h)) {
			if h.Seq <= held {
				return all
			}
			h = ls.predecessor(h)
		}
	}
	return all
}

// heldFrom returns the number down to which the history has the very versions that a block descends from, or zero for all.
func (ls *Set) heldFrom(l *Log, h *block.Header) (from uint64) {
	if h.Seq <= l.Through {
		from = ls.Linked(l, h)
	}
	if base := ls.node.Store.BeginsAfter(l.Key).Seq + 1; base > 1 && base <= h.Seq {
		from = max(from, base) // the node cannot tell what was replaced below it
	}
	return from
}

// unreplacedFrom returns the number after a block's last predecessor that has been replaced, if that is above from.
func (ls *Set) unreplacedFrom(l *Log, h *block.Header, from uint64) uint64 {
	lowest := slices.IndexFunc(l.forks, func(f fork) bool { return ls.node.Store.Replacement(l.Key, f.seq) != nil })
	if lowest < 0 || l.forks[lowest].seq >= h.Seq {
		return from
	}
	for _, before := range slices.Backward(ls.node.Store.Between(l.Key, max(from, l.forks[lowest].seq), h.Seq-1)) {
		beyondHole := before.Seq < h.Seq-1 // any version may be the ancestor there
		if !beyondHole && (before.Seq == h.Seq || !h.Follows(before)) {
			continue
		}
		if h = before; ls.Replaced(h) {
			return h.Seq + 1
		}
	}
	return from
}
