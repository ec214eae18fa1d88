package votes

import (
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// rationedShare of the capacity is divided among the voters. The rest lets an excess drain.
	rationedShare = 0.95
	// Each key is given room to grow by a factor of keyGrowth. Otherwise every loud key would claim all that the others leave.
	keyGrowth = 1.25
)

// rationing finds the votes a second that one key may cast while the network is over its capacity: its max-min fair
// share. Voters that keep to it refuse the casts that relays would otherwise have to shed.
//
// Invariant: whatever peers say, the ration is at least an equal share among the keys whose genuine votes the node has seen.
type rationing struct {
	capacity float64 // votes a second
	// rates has the votes a second of each voter, by tag. It is empty while the network has no excess.
	rates map[uint32]fading
	// own is the ration by the votes that this node has seen, or zero if there is none.
	own float64

	// reports are the answers of the latest pollSample peers that the node has polled.
	reports []rationReport
	// agreed is the ration by those reports, or zero. It lapses at agreedUntil.
	agreed      float64
	agreedUntil env.Time
}

// rationReport is a peer's own ration, or zero.
type rationReport struct {
	from   *peer.Peer
	ration uint16
}

// ration returns the votes a second that a key may cast, which is infinite unless the network is overloaded.
func (r *rationing) ration(now env.Time) float64 {
	ration := math.Inf(1)
	if r.own > 0 {
		ration = r.own
	}
	if r.agreed > 0 && now < r.agreedUntil {
		ration = min(ration, r.agreed)
	}
	return ration
}

// note counts a genuine vote.
func (r *rationing) note(now env.Time, voter uint32) {
	if r.rates == nil {
		r.rates = map[uint32]fading{}
	}
	rate := r.rates[voter]
	rate.add(now, 1)
	r.rates[voter] = rate
}

// measure sets the node's own ration. Rationing begins when the excess has used up the burst, and ends when it is made up for.
func (r *rationing) measure(now env.Time, excess float64) {
	switch {
	case excess == 0:
		r.rates, r.own = nil, 0
	case r.own > 0 || excess >= rationSeconds*r.capacity:
		rates := make([]float64, 0, len(r.rates))
		for _, rate := range r.rates {
			rates = append(rates, rate.value(now))
		}
		r.own = fairShare(rates, rationedShare*r.capacity)
	}
}

// fairShare returns what is left for each loud key once the quieter ones have all that they need. It sorts rates.
func fairShare(rates []float64, left float64) float64 {
	slices.Sort(rates)
	for len(rates) > 1 && rates[0]*keyGrowth < left/float64(len(rates)) {
		left -= rates[0] * keyGrowth
		rates = rates[1:]
	}
	return left / float64(max(1, len(rates)))
}

// report returns the node's own ration for a tally. What peers have said is never passed on, so it cannot keep itself alive.
func (r *rationing) report() uint16 { return uint16(math.Ceil(r.own)) }

// told takes the ration in a peer's answer to a poll. A node with a slow link or processor sees too few votes to find an
// overload for itself. It goes by its peers if over two thirds of those it asked, and at least two, report one.
// peers is how many the node could ask, and voters counts the keys that have lately voted.
func (r *rationing) told(now env.Time, report rationReport, peers int, voters func() int) {
	r.reports = slices.DeleteFunc(r.reports, func(old rationReport) bool { return old.from == report.from || !old.from.Usable(now) })
	r.reports = env.AppendLatest(r.reports, pollSample, report)
	var rations []uint16
	for _, each := range r.reports {
		if each.ration > 0 {
			rations = append(rations, each.ration)
		}
	}
	r.agreed = 0
	quorum := max(2, min(peers, pollSample)*2/3+1)
	if len(rations) >= quorum {
		slices.Sort(rations)
		equalShare := rationedShare * r.capacity / float64(max(1, voters()))
		r.agreed, r.agreedUntil = max(float64(rations[quorum-1]), equalShare), now+Window
	}
}
