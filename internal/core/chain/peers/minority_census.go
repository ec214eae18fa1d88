package peers

import (
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A peer's table is mostly its own neighbourhood, so near a half its verdict on the whole network is a matter of chance, and its
// neighbours share that chance. But it knows its neighbourhood exactly. An initial sync adds up those of its sample.

// Census counts a sudden loss of over a quarter of the neighbourhood that the node had before it.
func (mem *Memory) Census() wire.Census {
	now := mem.node.Now()
	if mem.counted != 0 && now-mem.counted < log.TickEvery/4 {
		return mem.census
	}
	mem.census, mem.counted = wire.Census{}, now
	depth := 0
	for _, c := range mem.contacts {
		if c.silent {
			depth = max(depth, c.depth)
		}
	}
	var found wire.Census
	large := func(lost, left int) bool {
		found = wire.Census{Depth: uint8(depth), Lost: uint8(min(lost, math.MaxUint8)), Left: uint8(min(left, math.MaxUint8))}
		return quorum.OverAQuarter(lost, lost+left)
	}
	if depth > 0 && !mem.waived && mem.anyLoss(mem.node.ID.Subtree(depth), -env.Never, false, large) {
		mem.census = found
	}
	return mem.census
}

// outnumbered reports whether the sample's neighbourhoods cover the network, and have together lost more nodes than they have left.
func (mem *Memory) outnumbered() bool {
	heard := slices.DeleteFunc(slices.Clone(mem.sample), func(r *Row) bool { return !r.MadeSure })
	margin, covered := censusOf(ident.Subtree{}, heard)
	return covered && margin > 0
}

// censusOf returns how many more nodes a subtree has lost than it has left, by the rows of some peers in it. It reports false unless
// most of those in each neighbourhood have counted it. Their median decides, so neither a few liars nor a few that have restarted do.
func censusOf(tree ident.Subtree, rows []*Row) (margin int, covered bool) {
	var margins []int
	for _, r := range rows {
		if r.census.Depth == tree.Depth && tree.Depth > 0 {
			margins = append(margins, int(r.census.Lost)-int(r.census.Left))
		}
	}
	if quorum.OverHalf(len(margins), len(rows)) {
		return quorum.UpperMedian(margins, len(margins))
	}
	if tree.Depth == ident.MaxDepth || !slices.ContainsFunc(rows, func(r *Row) bool { return r.census.Depth > tree.Depth }) {
		return 0, false
	}
	low, high := tree.Halves()
	for _, half := range []ident.Subtree{low, high} {
		part, ok := censusOf(half, slices.DeleteFunc(slices.Clone(rows), func(r *Row) bool { return !half.Contains(r.Peer.ID) }))
		if !ok {
			return 0, false
		}
		margin += part
	}
	return margin, true
}
