package striped

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
)

// On one site the links are faster than the delegates' processors. Stripes that were all handed off at once would overflow
// their sockets, and the spare ones would leave before anybody could say Done. So there the producer keeps a reserve,
// and deals from it as acks come. See journal/spare-stripes.md.

// oneSite reports whether every node is a member that can answer before a top-up is due.
func (n *node) oneSite() bool {
	return n.Table.Depth() == 0 && 2*n.longestRoundTrip() <= topUpHorizon
}

// longestRoundTrip is that to the furthest member, without queueing.
func (n *node) longestRoundTrip() (longest time.Duration) {
	for _, p := range n.neighbours() {
		longest = max(longest, p.LeastRTT())
	}
	return longest
}

// dealReserve hands off stripes while the delegates keep up. It stops at the spare ones, unless a member has reported losses.
func (f *flight) dealReserve() {
	if len(f.reserve) == 0 {
		return
	}
	up, _ := f.Uplink.Rates()
	window, usual := int(2*maxBurst+up*f.longestRoundTrip().Seconds()), advice{push: widePush}.stripes(f.layout)
	lossy := slices.ContainsFunc(f.neighbours(), func(p *peer.Peer) bool { return f.advisor.of(p).stripes(f.layout) > usual })
	for len(f.reserve) > 0 && f.unacked < window && (lossy || !f.spare(f.reserve[0].duty)) {
		f.dealNext()
	}
}

func (f *flight) dealNext() {
	t := f.reserve[0]
	f.reserve = f.reserve[1:]
	f.handOff(t)
}

// reviewReserve hands off all of the reserve if a member is not done when the last hop should have ended.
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
		f.whileHeld(wait, f.reviewReserve)
		return
	}
	for len(f.reserve) > 0 {
		f.dealNext()
	}
	f.reserve = nil
}
