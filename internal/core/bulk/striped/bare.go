package striped

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// barePush is advised by a node whose missed blocks wait for its downlink. Each byte of surplus would take the place of
// one of theirs, so it gets none, and pulls what is lost. See journal/return-to-a-full-link.md.
const barePush = 1

// bareBurst is the most bytes by which it lets a push run ahead, since the answers to its pulls are in the queue too.
const bareBurst = 150_000

// filteredBurst is that of a node behind a flood filter. More trips smaller filters.
const filteredBurst = 10_000

func (n *node) behind() bool { return n.Behind != nil && n.Behind() }

func (n *node) adviceToGive() advice {
	a := n.advisor.advice
	if n.behind() {
		a.push, a.burst = barePush, min(a.burst, bareBurst)
	}
	if n.Uplink.Congestion().Filtered {
		a.burst = filteredBurst
	}
	return a
}

// bareReach returns how far a member that wants no surplus is topped up: by one stripe for each that has not come.
func (f *flight) bareReach(m *member) int {
	came, _ := f.shortOf(m.limit)
	return 2*m.limit - came
}

// pausedBehindQueue reports whether the push to a node that catches up has come near its end, and no stripe is arriving.
func (f *flight) pausedBehindQueue() bool {
	return !f.review.done && f.list == nil && f.progress.tail != env.Never && f.Env.Now()-f.progress.latest >= tick+f.pause() && f.CatchingUp != nil && f.CatchingUp()
}

// stillComing returns the shreds that such a push may still bring: those of the stripes that have not begun, for as long as their
// paths explain it. The node's own queue delays all stripes alike, so unlike pushDue it goes by round trips without queues.
func (f *flight) stillComing() (shreds int) {
	far := f.farAmongNeighbours((*peer.Peer).LeastRTT)
	if f.Env.Now()-f.progress.tail > max(time.Duration(pathSpread*float64(far)), f.plan().time) {
		return 0
	}
	for i := range f.adviceToGive().stripes(f.layout) {
		if f.parts.Stripe(f.numberOf(i)) == nil {
			shreds += f.layout.StripeLen
		}
	}
	return shreds
}
