package striped

import (
	"slices"
	"sort"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/handoff"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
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

// dealer is a sliding window over the handoffs of all this node's blocks, oldest block first. What is dealt goes to every
// member, through one delegate or another. So none has more than a window in its socket while it is itself a delegate.
type dealer struct {
	waiting []*flight // those that have something to deal
	out     []dealt   // from the oldest handoff that is not settled
	bytes   int       // of those
	timer   *env.Timer
	// done has each member's latest Done for a block of this node.
	done peer.Slot[lastDone]
}

type dealt struct {
	*transfer
	at env.Time
}

type lastDone struct{ at, blockBegan env.Time }

// settled reports whether the first delegate has answered, or has been given up.
func (d dealt) settled() bool {
	return d.flight.over || len(d.Tried()) > 1 || d.State() != handoff.Queued && d.State() != handoff.Sent
}

// left returns when an unsettled handoff left the uplink, or should have, if a window takes so long there.
func (d dealt) left(sending time.Duration) env.Time {
	if d.State() == handoff.Sent {
		return d.LeftAt()
	}
	if d.flight.spare(d.duty) { // it waits for all other data, and must not hold that up
		return d.at
	}
	return d.at + sending
}

// dealReserve follows each change to a flight's reserve, and each ack.
func (f *flight) dealReserve() {
	if d := &f.dealer; len(f.reserve) > 0 && !slices.Contains(d.waiting, f) {
		behind := slices.IndexFunc(d.waiting, func(other *flight) bool { return other.first > f.first })
		if behind < 0 {
			behind = len(d.waiting)
		}
		d.waiting = slices.Insert(d.waiting, behind, f)
	}
	f.deal()
}

// deal hands off stripes while the delegates keep up. One that is late holds up the others for a moment only. So the
// window does not bind where their links are the limit: there a queue has to stand in the network, where all producers see it.
func (n *node) deal() {
	d, now := &n.dealer, n.Env.Now()
	if len(d.waiting)+len(d.out) == 0 {
		return
	}
	up, _ := n.Uplink.Rates()
	window := int(2*maxBurst + up*n.longestRoundTrip().Seconds())
	patience, sending := topUpHorizon+n.pause(), uplink.Duration(window, up)
	for len(d.out) > 0 && (d.out[0].settled() || now >= d.out[0].left(sending)+patience) {
		d.bytes -= d.out[0].flight.stripeBytes()
		d.out[0], d.out = dealt{}, d.out[1:]
	}
	for len(d.waiting) > 0 && d.bytes < window {
		f := d.waiting[0]
		for wanted := f.wantedOfReserve(); wanted > 0 && d.bytes < window; wanted-- {
			t := f.reserve[0]
			f.reserve, d.out, d.bytes = f.reserve[1:], append(d.out, dealt{t, now}), d.bytes+f.stripeBytes()
			f.handOff(t)
		}
		if d.bytes < window {
			d.waiting = slices.Delete(d.waiting, 0, 1)
		}
	}
	if len(d.out) > 0 {
		d.timer.Within(min(patience, d.out[0].left(sending)+patience-now))
	}
}

// wantedOfReserve returns how many stripes of the reserve some member has asked for. That is all, once one is overdue or has reported losses.
func (f *flight) wantedOfReserve() int {
	asked := 0
	for _, p := range f.neighbours() {
		asked = max(asked, f.stripesFor(f.advisor.of(p), f.layout))
	}
	if f.overdue || asked > (advice{push: widePush}).stripes(f.layout) {
		return len(f.reserve)
	}
	return sort.Search(len(f.reserve), func(i int) bool { return f.reserve[i].duty.index >= asked })
}

func (f *flight) lossReported() bool {
	usual := advice{push: widePush}.stripes(f.layout)
	return slices.ContainsFunc(f.neighbours(), func(p *peer.Peer) bool { return f.advisor.of(p).stripes(f.layout) > usual })
}

// noteDone takes a member's Done for a block of this node.
func (f *flight) noteDone(from *peer.Peer) { *f.dealer.done.Of(from) = lastDone{f.Env.Now(), f.first} }

// reviewReserve lets all of the reserve go if a member is not done when the last hop should have ended. Lateness alone is no
// reason: a block's time begins when its turn has come, here and at that member.
func (f *flight) reviewReserve() {
	if !f.reserving {
		return
	}
	now, since := f.Env.Now(), env.Never
	if f.queued > 0 || slices.Contains(f.dealer.waiting, f) {
		f.active = max(f.active, now)
	}
	for _, p := range f.neighbours() {
		switch last := f.dealer.done.Get(p); {
		case !f.lacking(p):
		case last.blockBegan < f.first:
			since = min(since, max(f.active, last.at))
		default:
			since = min(since, f.active)
		}
	}
	if since == env.Never || f.thrifty() && !slices.Contains(f.dealer.waiting, f) || len(f.reserve) == 0 && !f.stripesToCome() {
		f.reserve, f.coded = nil, nil
	} else if wait := since + max(f.plan().time, topUpHorizon) + f.pause() - now; wait > 0 {
		f.whileHeld(wait, f.reviewReserve)
	} else {
		f.overdue = true
		f.makeUpTo(f.layout.Stripes())
		f.dealReserve()
	}
}
