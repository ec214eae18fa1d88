package record

import (
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// WatchHandoffs returns a strategy that also tells handed of each subtree that it takes on.
func WatchHandoffs(strategy spread.Maker, handed func(ref block.Ref, depth int)) spread.Maker {
	return func(p spread.Parts) spread.Strategy {
		own := p.Handed
		p.Handed = func(ref block.Ref, depth int) {
			own(ref, depth)
			handed(ref, depth)
		}
		return strategy(p)
	}
}
