package votes

import (
	"cmp"
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/route"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// minCrew is how many relays share a last hop at the least, so that no one of them carries it all.
	minCrew = 3
	// votesPerRelay is the rate at which a relay fills its datagrams in time.
	votesPerRelay = 150
	// crewShare is the share of their uplinks that a crew is planned to use. It leaves room for
	// bursts below relayShare.
	crewShare = 0.2
	// quietRate is the votes a second below which no crew could fill a datagram, so anyone relays.
	quietRate = 50
	// crewLife is how long a crew is used before it is chosen again.
	crewLife = loadPeriod
)

// crew is the few fast nodes that do a neighbourhood's last hop. The fewer they are, the fuller their
// datagrams. Every member works it out alike from what peers claim; where two differ, that costs only
// some emptier datagrams.
type crew struct {
	others       []*peer.Peer
	includesSelf bool
	until        env.Time
}

// crew returns the crew for the node's own subtree of a depth, or for its neighbourhood if smaller.
func (r *relay) crew(depth uint8) *crew {
	depth = max(depth, uint8(r.Table.Depth()))
	c := r.crews[depth]
	if c == nil || r.Env.Now() >= c.until {
		c = r.chooseCrew(depth)
		r.crews[depth] = c
	}
	return c
}

func (r *relay) chooseCrew(depth uint8) *crew {
	type candidate struct {
		*peer.Peer
		speed int // coarse, so that a learnt rate's wobble does not change the order
	}
	up, _ := r.Uplink.Rates()
	self := &peer.Peer{ID: r.id, UpKbit: uint32(up / wire.Kbit), Reachable: r.Table.Reachable()}
	members := r.Table.Within(r.id.Subtree(int(depth)))
	var candidates []candidate
	for _, p := range append(slices.Clip(members), self) {
		if p.Reachable && r.eligible(p) {
			candidates = append(candidates, candidate{p, int(math.Log2(route.Uplink(p)))})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(b.speed-a.speed, a.ID.Compare(b.ID)) })

	c := &crew{includesSelf: r.load.rate() < quietRate, until: r.Env.Now() + crewLife}
	lacking := r.load.bytesPerSecond * float64(len(members))
	for i, p := range candidates {
		const nearlyAsFast = 2 // powers of two
		useful := float64(i) < r.load.rate()/votesPerRelay && p.speed >= candidates[0].speed-nearlyAsFast
		if i >= minCrew && lacking <= 0 && !useful {
			break
		}
		lacking -= route.Uplink(p.Peer) * crewShare
		if p.Peer == self {
			c.includesSelf = true
		} else {
			c.others = append(c.others, p.Peer)
		}
	}
	return c
}
