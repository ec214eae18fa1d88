package bandwidth

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
)

// bounds is what one train says of a link's rate, in bytes a second: lower <= upper, which may be infinite.
type bounds struct{ lower, upper float64 }

var unbounded = bounds{0, math.Inf(1)}

// estimate is the rate of one direction of the link, in bytes a second.
// minRate <= rate <= limit holds, unless the limit is lower still.
type estimate struct {
	rate  float64
	limit float64 // the configured rate, or infinity
	shown float64 // the highest lower bound of any train
	// tested is the rate that the next train is made for: the estimate, or what the last train put in its place.
	tested float64
	span   time.Duration // of the next train, at that rate

	latest [window]bounds     // oldest first
	via    [window]*peer.Peer // the far end of each
}

func newEstimate(configured, guess float64) estimate {
	e := estimate{rate: guess, limit: math.Inf(1), span: minSpan}
	if configured > 0 {
		e.rate, e.limit = min(configured, maxUnverified), configured
	}
	e.tested = e.rate
	for i := range e.latest {
		e.latest[i] = unbounded
	}
	return e
}

// verdict is what a train did to an estimate.
type verdict uint8

const (
	moved      verdict = iota // it was the last of enough trains that contradict the estimate
	open                      // it or an unrefuted one before it contradicts the estimate, or a longer train would tell more
	consistent                // the link may be faster or slower, but this path cannot tell
	confirmed                 // the link carries about the configured rate
)

// count returns the length of the next train.
func (e *estimate) count() int { return trainLength(e.tested, e.span) }

func trainLength(rate float64, span time.Duration) int {
	return int(min(max(rate*span.Seconds()/fullDatagram, shortTrain), longTrain))
}

// bound takes one train's bounds.
func (e *estimate) bound(b bounds, via *peer.Peer) verdict {
	// A train that is made for a lower rate is shorter. If jitter hides it, that does not speak against the fall.
	if b == unbounded && e.tested < e.rate {
		e.tested, e.span = e.rate, maxSpan
		return open
	}
	b.lower = min(b.lower, e.limit, e.rate*maxStep)
	copy(e.latest[:], e.latest[1:])
	copy(e.via[:], e.via[1:])
	e.latest[window-1], e.via[window-1] = b, via

	before, span := e.rate, uplink.Duration(e.count()*fullDatagram, e.tested)
	longest := e.count() == trainLength(e.tested, maxSpan)
	// One train may be wrong in either direction, or a lie, so the highest of each bound is passed over.
	least := secondHighest(e.latest, func(b bounds) float64 { return b.lower })
	most := secondHighest(e.latest, func(b bounds) float64 { return b.upper })
	if least > e.rate || most*tolerance < e.rate {
		e.rate = min(max(least, e.rate/maxStep, minRate), e.limit)
	}
	if e.shown = max(e.shown, b.lower); 2*e.shown < e.rate && b.upper*tolerance < e.rate {
		e.rate = min(e.rate, max(e.shown, refutable))
	}
	contradicts := b.lower > e.rate*tolerance || b.upper*tolerance < e.rate
	if e.tested = e.rate; contradicts {
		e.tested = max(b.lower, e.rate/maxStep, minRate)
	} else if higher := e.unrefuted(); higher > e.rate*tolerance {
		e.tested, contradicts = higher, true
	}
	switch {
	case max(before, e.rate) > tolerance*min(before, e.rate):
		return moved
	case contradicts:
		return open
	case e.rate == e.limit && 2*b.lower > e.rate:
		return confirmed
	case b.upper > maxSpread*b.lower && !longest:
		e.span = min(3*max(span, e.span), maxSpan)
		return open
	}
	return consistent
}

// unrefuted returns the highest lower bound that no later train excludes. A train that met a slow far
// end has no upper bound, and so leaves the question open.
func (e *estimate) unrefuted() (rate float64) {
	for _, b := range e.latest {
		if b.upper < rate {
			rate = 0
		}
		rate = max(rate, b.lower)
	}
	return rate
}

func secondHighest(all [window]bounds, key func(bounds) float64) float64 {
	slices.SortFunc(all[:], func(a, b bounds) int { return cmp.Compare(key(b), key(a)) })
	return key(all[1])
}
