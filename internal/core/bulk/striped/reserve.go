package striped

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
)

// mayReserve reports whether the producer keeps its spare stripes until a member is overdue. A fast link would else send
// them all before anybody could say Done. That delays a top-up, so every node must be a member that can answer
// in time, and none may have asked for more than the least push. See journal/spare-stripes.md.
func (f *flight) mayReserve() bool {
	least := advice{push: widePush}.stripes(f.layout)
	return f.Table.Depth() == 0 && !slices.ContainsFunc(f.neighbours(), func(p *peer.Peer) bool {
		return 2*p.RTT > topUpHorizon || f.advisor.of(p).stripes(f.layout) > least
	})
}

// reviewReserve hands off the reserve if a member is not done when the last hop should have ended.
func (f *flight) reviewReserve() {
	if len(f.reserve) == 0 || !slices.ContainsFunc(f.neighbours(), f.lacking) {
		f.reserve = nil
		return
	}
	wait := max(f.plan().time, topUpHorizon) + f.pause()
	if f.queued == 0 {
		wait -= f.Env.Now() - f.active
	}
	if wait > 0 {
		f.Env.After(wait, f.reviewReserve)
		return
	}
	reserve := f.reserve
	f.reserve = nil
	for _, t := range reserve {
		f.handOff(t)
	}
}
