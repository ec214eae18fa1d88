package striped

import (
	"slices"
	"sort"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// A lean push waits for nearly all of its stripes, so its slowest path is its time. While relays can be trusted, a sender
// therefore shares the pushed stripes by water-filling: each relay gets what it can pass on by one deadline, the earliest
// that leaves nothing over. A far or slow relay gets none. See journal/one-deadline.md.

// leastShare keeps a relay with no share in the draw, for when the others have declined. It is in seconds of its uplink.
const leastShare = 1e-8

// trusting reports whether the pushed stripes may be staked on the few best relays.
func (f *flight) trusting() bool { return f.trusted && f.reach == 0 }

// trusts reports whether recent pushes have come whole and on time, through relays that still answer.
// The spare stripes must be enough to reach most other relays, or the mean would rest on the few that push.
func (n *node) trusts(l block.Layout) bool {
	return manySpare(l) && n.Table.Depth() > 0 && n.advisor.yield >= calmYield && n.distrust() <= calmDistrust &&
		!n.advisor.slow && !n.crowded() && !n.congested() && !n.Uplink.Congestion().Limited
}

// manySpare reports whether a block's spare stripes are enough to reach most relays.
func manySpare(l block.Layout) bool {
	return l.Stripes()-advice{push: widePush}.stripes(l) >= leastSpare
}

// shares returns the bytes that each relay of a cell can pass on by the deadline.
func (f *flight) shares(cell route.Cell, tried []*peer.Peer) func(*peer.Peer) float64 {
	now, last := f.Env.Now(), cell.Last()
	relays := slices.DeleteFunc(slices.Clone(cell.Relays), func(p *peer.Peer) bool { return !p.Usable(now) || slices.Contains(tried, p) })
	trust := make([]float64, len(relays))
	for i, p := range relays {
		trust[i] = f.reliance(p)
	}

	// One stripe costs a relay so many bytes. Together they send work, and none more than most.
	var stripe, work, most float64
	if last {
		// The table has only a sample of the cell's relays, which takes its part of a last hop like this node's own.
		stripe, most = float64(len(f.neighbours())*f.stripeBytes()), float64(2*f.blockSizes(f.header.Beta+1))
		for i, p := range relays {
			work += trust[i] * min(usableBound*most, f.believed(p)*f.plan().time.Seconds())
		}
	} else {
		stripe = float64(f.stripeBytes() << route.Digit)
		work = stripe * float64(f.pushed)
		if most = work / firstDelegates; !f.own {
			work = most
		}
	}
	most = min(most, work/float64(f.header.Beta)+1)

	share := func(p *peer.Peer, deadlineMs int) float64 {
		up := f.believed(p)
		if !last {
			up = min(up, upperUplink*width(f.layout))
		}
		if bytes := up * (time.Duration(deadlineMs)*time.Millisecond - p.RTT/2).Seconds(); bytes >= stripe {
			return min(bytes, most)
		}
		return 0
	}
	deadlineMs := sort.Search(int((f.plan().time + allowance).Milliseconds()), func(ms int) bool {
		sum := 0.0
		for i, p := range relays {
			sum += trust[i] * share(p, ms)
		}
		return sum >= work
	})
	return func(p *peer.Peer) float64 { return share(p, deadlineMs) + f.believed(p)*leastShare }
}
