package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// parts is the progress of a block that has more stretches or replaced predecessors than one request can name. The node asks for
// the lowest first. Each part gets its own receipts, and only those of the last confirm the block.
type parts struct {
	done    wire.Version // the predecessors up to this one have had their receipts
	end     wire.Version // every request with the present salt covers them up to this one; zero if none has left any out
	highest wire.Stretch // the first below the block's own, or zero
}

// next returns what a request names of a branch, besides the block's own stretch. Both lists have the highest first.
// If there are too many stretches, it begins above one that an earlier confirmation has covered.
func (p *parts) next(branch log.Branch, covered wire.Stretch) (earlier []wire.Stretch, replaced []wire.Version) {
	if earlier = branch.Stretches[1:]; len(earlier) > 0 {
		p.highest = earlier[0]
	}
	if len(earlier) > wire.MaxStretches && slices.Contains(earlier, covered) && branch.Untraced == 0 && covered.Last > p.done.Seq {
		p.done = log.EndOf(covered)
	}
	return lowestOf(p, earlier, wire.MaxStretches, log.EndOf),
		lowestOf(p, branch.Replaced, wire.MaxReplaced, func(v wire.Version) wire.Version { return v })
}

// lowestOf returns as many of the items that are not done as fit, and ends the part with them if that is not all.
func lowestOf[T any](p *parts, items []T, fit int, last func(T) wire.Version) []T {
	items = slices.DeleteFunc(items, func(item T) bool { return log.CompareVersions(last(item), p.done) <= 0 })
	if over := len(items) - fit; over > 0 {
		items = items[over:]
		if end := last(items[0]); !p.more() || log.CompareVersions(end, p.end) < 0 {
			p.end = end
		}
	}
	return items
}

// more reports whether another part follows the present one.
func (p *parts) more() bool { return p.end.Seq != 0 }
