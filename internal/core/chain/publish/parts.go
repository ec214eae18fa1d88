package publish

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// parts is the progress of a block that has more replaced predecessors than one request can name. The node asks for
// the lowest first. Each part gets its own receipts, and only those of the last confirm the block.
type parts struct {
	done uint64 // the replaced predecessors up to this number have had their receipts
	end  uint64 // every request with the present salt covers them up to this one; zero if none has left any out
}

// next returns the replaced predecessors that a request names. Both lists have the highest first.
func (p *parts) next(replaced []wire.Version) []wire.Version {
	replaced = slices.DeleteFunc(replaced, func(v wire.Version) bool { return v.Seq <= p.done })
	if over := len(replaced) - wire.MaxReplaced; over > 0 {
		replaced = replaced[over:]
		p.end = min(cmp.Or(p.end, replaced[0].Seq), replaced[0].Seq)
	}
	return replaced
}

// more reports whether another part follows the present one.
func (p *parts) more() bool { return p.end != 0 }
