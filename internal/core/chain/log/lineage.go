package log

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
	parents := slices.DeleteFunc(ls.node.Store.Headers(h.Producer, h.Seq-1), func(v *block.Header) bool { return !h.Follows(v) })
	if h.Parent == 0 || len(parents) != 1 {
		return nil
	}
	return parents[0]
}

// predecessor returns the held block that a header names with its history, or nil.
func (ls *Set) predecessor(h *block.Header) *block.Header {
	versions := ls.node.Store.Headers(h.Producer, h.Seq-1)
	if i := slices.IndexFunc(versions, h.Follows); i >= 0 {
		return versions[i]
	}
	return nil
}

// ancestor returns a held block that a header descends from, or nil if it has no predecessor. That is the predecessor
// itself, unless the store can skip more, down to floor at most. No block that it skips has been replaced.
func (ls *Set) ancestor(h *block.Header, floor uint64) *block.Header {
	if lower := ls.node.Store.Descend(h, floor); lower != h {
		return lower
	}
	return ls.predecessor(h)
}

// Linked returns the number down to which a held block's predecessors are held in the versions that
// their successors name. It is zero if no named version is missing from the base on.
func (ls *Set) Linked(l *Log, h *block.Header) uint64 { return ls.linkedFrom(h, l.Base) }

func (ls *Set) linkedFrom(h *block.Header, first uint64) uint64 {
	broken := ls.node.Store.Unlinked(h.Producer)
	for len(broken) > 0 && h.Seq > max(broken[0], first) {
		before := ls.ancestor(h, max(broken[0], first))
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
		h = ls.ancestor(h, first)
	}
	return h != nil
}

// Descends reports whether a held block is, or may be, another or one of its predecessors. It is false for a nil descendant.
func (ls *Set) Descends(h, from *block.Header) bool {
	if h == nil || h.Seq < from.Seq {
		return false
	} else if len(ls.node.Store.Headers(from.Producer, from.Seq)) == 1 && !slices.Contains(ls.node.Store.Unlinked(from.Producer), from.Seq) {
		return true
	}
	for h != nil && h.Seq > from.Seq {
		h = ls.ancestor(h, from.Seq)
	}
	return h == nil || h.LongLineage() == from.LongLineage()
}

// Root returns the lowest block to which the held predecessors of a header lead.
func (ls *Set) Root(h *block.Header) *block.Header {
	for before := h; before != nil; before = ls.ancestor(h, 0) {
		h = before
	}
	return h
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
	return slices.ContainsFunc(append(ls.node.Store.Headers(l.Key, seq+1), ls.Latest(l)), func(next *block.Header) bool {
		return next != nil && next.Seq == seq+1 && next.Prev == hash
	})
}

// A replacement is one more version of its number, and takes nothing back. It differs from the others in two ways:
// the key builds on it, and a replica that cannot take the version that it replaces may do without it.

// Replaced reports whether the node holds a replacement for a block's number, and the last one is another block.
func (ls *Set) Replaced(h *block.Header) bool {
	last := ls.node.Store.Replacement(h.Producer, h.Seq)
	return last != nil && !last.SameBlock(h)
}

// NeedsPredecessor reports whether a held block's missing predecessor counts: it may be inside the window, is not replaced,
// and its bytes are not held under its number. Bytes that are published again can have another lineage.
func (ls *Set) NeedsPredecessor(h *block.Header) bool {
	return ls.node.Store.Replacement(h.Producer, h.Seq-1) == nil && ls.node.Store.FindHeader(h.Producer, h.Seq-1, h.Prev) == nil && !ls.PastWindow(h)
}

// Branch is what a replica must hold of a block: every held block that is or may be its predecessor.
type Branch struct {
	// Stretches begins with the block's own. They lie between the versions that are replaced or missing.
	Stretches []wire.Stretch
	// Replaced has the replaced ones, the highest first. Peers may never take those.
	Replaced []wire.Version
	// Orphans has the blocks whose predecessors this node lacks.
	Orphans []*block.Header
	// Untraced, unless it is zero, is the number up to which any block may be a predecessor. The branch has them all.
	Untraced uint64
}

// EndOf returns the last block of a stretch.
func EndOf(s wire.Stretch) wire.Version { return wire.Version{Block: s.Block, Seq: s.Last} }

// CompareVersions orders by number, and the versions of one by their refs.
func CompareVersions(a, b wire.Version) int {
	return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Block, b.Block))
}

// BranchOf returns the branch that ends with a block. It goes on below the base as far as the node holds every number.
func (ls *Set) BranchOf(l *Log, h *block.Header) Branch {
	b := ls.Trace(l, h)
	if b.Untraced == 0 {
		return b
	}
	for _, end := range ls.endsThrough(l, b.Untraced) {
		side := ls.Trace(l, end)
		if ls.Replaced(end) { // a trace takes its first block for one that is being published
			side = ls.Trace(l, end.Children(ident.Hash{})[0])
			side.Stretches = side.Stretches[1:]
		}
		b.Stretches, b.Replaced = append(b.Stretches, side.Stretches...), append(b.Replaced, side.Replaced...)
	}
	slices.SortFunc(b.Stretches, func(x, y wire.Stretch) int { return CompareVersions(EndOf(y), EndOf(x)) })
	slices.SortFunc(b.Replaced, func(x, y wire.Version) int { return CompareVersions(y, x) })
	b.Stretches, b.Replaced = slices.Compact(b.Stretches), slices.Compact(b.Replaced)
	return b
}

// endsThrough returns the held blocks up to a number that no other among them follows. One may come twice.
func (ls *Set) endsThrough(l *Log, last uint64) []*block.Header {
	ends, first := ls.node.Store.Headers(l.Key, last), ls.heldFrom(l.Key)
	numbers := ls.node.Store.Unlinked(l.Key)
	for _, f := range l.forks {
		numbers = append(numbers, f.seq)
	}
	for _, seq := range numbers {
		if seq < first || seq >= last {
			continue
		}
		next := ls.node.Store.Headers(l.Key, seq+1)
		for _, h := range ls.node.Store.Headers(l.Key, seq) {
			if !h.NeededBy(next, nil) {
				ends = append(ends, h)
			}
		}
	}
	return ends
}

// Trace is BranchOf without the blocks that are untraced.
func (ls *Set) Trace(l *Log, h *block.Header) (b Branch) {
	var floor uint64
	first := ls.heldFrom(l.Key)
	if first > 1 && first <= h.Seq {
		floor = first // the node cannot tell what was replaced below it
	}
	for h != nil && h.Seq >= floor {
		s := wire.Stretch{Block: h.Ref(), First: floor, Last: h.Seq}
		if h.Seq <= l.Through {
			s.First = max(floor, ls.linkedFrom(h, first))
		}
		s.First = ls.unreplacedFrom(l, h, s.First)
		if b.Stretches = append(b.Stretches, s); s.First == floor {
			break
		}
		for h != nil && h.Seq >= floor && (h.Seq >= s.First || ls.Replaced(h)) {
			if h.Seq < s.First {
				b.Replaced = append(b.Replaced, wire.Version{Block: h.Ref(), Seq: h.Seq})
			}
			before := ls.ancestor(h, s.First)
			if before == nil && h.Seq > first {
				b.Orphans, before = append(b.Orphans, h), ls.grandparent(h)
			}
			if before == nil && h.Seq >= first+2 && !ls.PastWindow(h) {
				b.Untraced = h.Seq - 2
			}
			h = before
		}
	}
	return b
}

// heldFrom returns a key's base, or the first of the held numbers that lead up to it.
func (ls *Set) heldFrom(key ident.Key) uint64 {
	base := ls.node.Store.Base(key)
	if held, found := ls.node.Store.RangeFrom(key, base-1); found {
		return min(base, held.First)
	}
	return base
}

// grandparent returns the held block that a header's missing predecessor follows, or nil.
func (ls *Set) grandparent(h *block.Header) *block.Header {
	for _, v := range ls.node.Store.Headers(h.Producer, h.Seq-2) {
		if h.Parent != 0 && slices.ContainsFunc(v.Children(h.Prev), h.Follows) {
			return v
		}
	}
	return nil
}

// unreplacedFrom returns the number after a block's last predecessor that has been replaced, if that is above from.
func (ls *Set) unreplacedFrom(l *Log, h *block.Header, from uint64) uint64 {
	lowest := slices.IndexFunc(l.forks, func(f fork) bool { return ls.node.Store.Replacement(l.Key, f.seq) != nil })
	if lowest < 0 || l.forks[lowest].seq >= h.Seq {
		return from
	}
	for floor := max(from, l.forks[lowest].seq); h.Seq > floor; {
		h = ls.node.Store.Descend(h, floor+1)
		before := ls.node.Store.LastBelow(l.Key, h.Seq-1) // beyond a hole any version may be the ancestor
		for _, v := range ls.node.Store.Headers(l.Key, h.Seq-1) {
			if h.Follows(v) {
				before = v
			}
		}
		if before == nil || before.Seq < floor {
			break
		}
		if h = before; ls.Replaced(h) {
			return h.Seq + 1
		}
	}
	return from
}
