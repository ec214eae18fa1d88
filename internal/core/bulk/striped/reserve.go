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

// dealReserve follows the start of a flight, and each ack. It hands off stripes while the delegates keep up, the oldest block's
// first. All blocks share one window, since they share the delegates' sockets. One whose acks have stopped counts no longer.
func (f *flight) dealReserve() {
	now := f.Env.Now()
	if f.dealt = now; len(f.reserve) > 0 && !slices.Contains(f.dealing, f) {
		f.dealing = append(f.dealing, f)
	}
	f.dealing = slices.DeleteFunc(f.dealing, func(o *flight) bool {
		return o.over || now-o.dealt > topUpHorizon || o != f && o.unacked == 0 && !o.hasToDeal()
	})
	if len(f.dealing) == 0 {
		return
	}
	up, _ := f.Uplink.Rates()
	room := int(2*maxBurst + up*f.longestRoundTrip().Seconds())
	for _, o := range f.dealing {
		room -= o.unacked
	}
	for _, o := range f.dealing {
		for room > 0 && o.hasToDeal() {
			before := o.unacked
			o.dealNext()
			room, o.dealt = room-(o.unacked-before), now
		}
		if o.unacked == 0 && o.hasToDeal() { // its turn has not come, so it is not late
			o.active, o.dealt = max(o.active, now), now
		}
	}
}

// hasToDeal reports whether the reserve's next stripe is wanted. A spare one is not, unless a member has reported losses.
func (f *flight) hasToDeal() bool {
	if len(f.reserve) == 0 {
		return false
	}
	return !f.spare(f.reserve[0].duty) || f.lossReported()
}

func (f *flight) lossReported() bool {
	usual := advice{push: widePush}.stripes(f.layout)
	return slices.ContainsFunc(f.neighbours(), func(p *peer.Peer) bool { return f.advisor.of(p).stripes(f.layout) > usual })
}

func (f *flight) dealNext() {
	t := f.reserve[0]
	f.reserve = f.reserve[1:]
	f.handOff(t)
}

// reviewReserve hands off all of the reserve if a member is not done when the last hop should have ended.
func (f *flight) reviewReserve() {
	if !f.reserving {
		return
	}
	if len(f.reserve) == 0 && !f.stripesToCome() || !slices.ContainsFunc(f.neighbours(), f.lacking) {
		f.reserve, f.coded = nil, nil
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
	f.reserve, f.reserving = nil, false
	f.codeUpTo(f.layout.Stripes())
}
