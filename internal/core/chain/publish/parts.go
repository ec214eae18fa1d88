package publish

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// parts is the progress of a block that has more stretches or replaced predecessors than one request can name. The node asks for
// the lowest first. Each part gets its own receipts, and only those of the last confirm the block.
type parts struct {
	done    uint64       // the predecessors up to this number have had their receipts
	end     uint64       // every request with the present salt covers them up to this one; zero if none has left any out
	highest wire.Stretch // the first below the block's own, or zero
}

// next returns what a request names of a branch, besides the block's own stretch. Both lists have the highest first.
// If there are too many stretches, it begins above one that an earlier confirmation has covered.
func (p *parts) next(branch logs.Branch, covered wire.Stretch) (earlier []wire.Stretch, replaced []wire.Version) {
	if earlier = branch.Stretches[1:]; len(earlier) > 0 {
		p.highest = earlier[0]
	}
	if len(earlier) > wire.MaxStretches && slices.Contains(earlier, covered) {
		p.done = max(p.done, covered.Last)
	}
	return lowestOf(p, earlier, wire.MaxStretches, func(s wire.Stretch) uint64 { return s.Last }),
		lowestOf(p, branch.Replaced, wire.MaxReplaced, func(v wire.Version) uint64 { return v.Seq })
}

// lowestOf returns as many of the items that are not done as fit, and ends the part with them if that is not all.
func lowestOf[T any](p *parts, items []T, fit int, seq func(T) uint64) []T {
	items = slices.DeleteFunc(items, func(item T) bool { return seq(item) <= p.done })
	if over := len(items) - fit; over > 0 {
		items = items[over:]
		p.end = min(cmp.Or(p.end, seq(items[0])), seq(items[0]))
	}
	return items
}

// more reports whether another part follows the present one.
func (p *parts) more() bool { return p.end != 0 }
