package bandwidth

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// minTimed is the fewest datagrams of a train that say anything.
const minTimed = 4

// arrival is a train on its way in.
type arrival struct {
	train    wire.Train // without its Fill
	times    []env.Time
	received [2]int // the estimator's count before the first datagram, and after the latest
	silence  *env.Timer
	ended    bool // the message that ends it has come
	// highest is the sender's highest counter so far, at each of the times.
	highest []uint32
	// disorder is the longest that a datagram has come after one that was sent behind it.
	disorder time.Duration
}

func (e *Estimator) onTrain(from *peer.Peer, m *wire.Train, at env.Time) {
	a := e.arriving[from]
	if a != nil && (a.train.ID != m.ID || a.train.Asked != m.Asked) {
		e.arrived(from, a)
		a = nil
	}
	if a == nil {
		if len(e.arriving) >= maxArriving && !e.down.awaits(from) {
			e.env.Count("drop_too_many_trains")
			return
		}
		a = &arrival{train: *m, received: [2]int{e.received - fullDatagram}}
		a.train.Fill, a.silence = nil, e.env.NewTimer(func() { e.arrived(from, a) })
		e.arriving[from] = a
	}
	full := len(a.times) == longTrain
	if len(m.Fill) == 0 {
		a.ended = true
	} else if !full {
		a.add(from.Counter, at)
		a.received[1] = e.received
	}
	// Where datagrams overtake each other, those that are missing at the end may still come. If too few have come to show that, other data tells.
	reorders := a.disorder > 0 || len(a.times) < minTimed && e.overtaken > 0 || len(m.Fill) > 0 && a.ended
	if full || a.ended && (len(a.times) >= int(a.train.Count) || !reorders) {
		e.arrived(from, a)
		return
	}
	a.silence.Reset(trainSilence)
}

func (a *arrival) add(counter uint32, at env.Time) {
	if i, _ := slices.BinarySearch(a.highest, counter+1); i < len(a.highest) {
		a.disorder, counter = max(a.disorder, at-a.times[i]), a.highest[len(a.highest)-1]
	}
	a.times, a.highest = append(a.times, at), append(a.highest, counter)
}

// withoutStragglers revises the bounds of a reordered train. If it has outlasted the jitter, a link has spaced all but its last datagrams,
// which jitter has spread thinly behind the rest. If it has not, its upper bound would only outvote those of longer trains.
func (a *arrival) withoutStragglers(b bounds, pace float64) bounds {
	if b.upper > outlasted*pace {
		return bounds{b.lower, unbounded.upper}
	}
	n, end := len(a.times), a.times[len(a.times)-1]-a.disorder
	for n > max(2*len(a.times)/3, minTimed) && a.times[n-1] > end {
		n--
	}
	b.lower = min(max(b.lower, trainBounds(a.times[:n], n, pace, 0).lower), b.upper)
	return b
}

// arrived works out what a train says of the link that was being measured.
func (e *Estimator) arrived(from *peer.Peer, a *arrival) {
	a.silence.Stop()
	delete(e.arriving, from)
	if len(a.times) < minTimed {
		if a.train.Asked {
			e.shutOut(from, a.train.ID)
		}
		return
	}
	pace := float64(a.train.Kbit) * wire.Kbit
	// A slow link draws out the disorder that arose before it. Jitter itself is no longer than an answer may take.
	b := trainBounds(a.times, int(a.train.Count), pace, min(a.disorder, from.Timeout()))
	if a.times[len(a.times)-1]-a.times[0] < 4*from.SchedDelay() {
		b.upper = unbounded.upper // a wait for a processor, at either end, may be all that stretched it
	}
	// The train had only its share of this node's downlink.
	crossTraffic := max(1, float64(a.received[1]-a.received[0])/float64(len(a.times)*fullDatagram))
	if a.train.Asked {
		b = b.below(min(pace, float64(from.UpKbit)*wire.Kbit))
		e.measured(&e.down, from, a.train.ID, bounds{b.lower * crossTraffic, b.upper * crossTraffic})
		return
	}
	b = b.below(min(pace, e.down.rate/crossTraffic))
	if a.disorder > 0 {
		b = a.withoutStragglers(b, pace)
	}
	report := &wire.TrainReport{ID: a.train.ID, LowerKbit: kbit(b.lower)}
	if !math.IsInf(b.upper, 1) {
		report.UpperKbit = kbit(b.upper)
	} else if a.disorder > 0 && gain*b.lower < pace {
		report.LowerKbit = 0 // jitter has hidden whether the link carries the rate in question
	}
	e.uplink.Reply(from, report)
}

// shutOut judges a train that was sent, and of which next to nothing came. If other data was coming meanwhile, the train
// has met a full queue, and that data shows what the downlink carries.
func (e *Estimator) shutOut(from *peer.Peer, id uint16) {
	i := e.down.find(from, id)
	// Where a processor is late, it may be the socket that was full.
	if i < 0 || e.lagging() {
		return
	}
	asked := e.down.awaited[i]
	bytes, took := e.received-asked.received, e.env.Now()-asked.at
	if bytes < minTimed*fullDatagram || took <= 0 {
		return
	}
	rate := float64(bytes) / took.Seconds()
	e.measured(&e.down, from, id, bounds{rate, shutOutSpread * rate})
}

func boundsOf(m *wire.TrainReport) bounds {
	b := bounds{float64(m.LowerKbit) * wire.Kbit, unbounded.upper}
	if m.UpperKbit > 0 {
		b.upper = max(b.lower, float64(m.UpperKbit)*wire.Kbit)
	}
	return b
}

// below drops the upper bound unless it is clearly below another limit that the train was under.
func (b bounds) below(limit float64) bounds {
	if b.upper > saturated*limit {
		b.upper = unbounded.upper
	}
	return b
}

// trainBounds returns the rate of a path, given when the datagrams of a train arrived, and how many
// were sent at what pace. A slow link spaces them evenly, whereas jitter and a busy host move them in
// clumps. So how far they stray from an even spacing is how far the train's duration may be off.
func trainBounds(times []env.Time, sent int, pace float64, disorder time.Duration) bounds {
	delivered := pace * float64(len(times)) / float64(max(sent, len(times)))
	// The head of a train passes on a shaper's burst allowance, and is what jitter stretches most.
	times = times[len(times)/3:]
	gaps := time.Duration(len(times) - 1)
	took := max(0, times[gaps]-times[0])
	var early, late time.Duration
	for i, at := range times {
		off := at - times[0] - took*time.Duration(i)/gaps
		early, late = min(early, off), max(late, off)
	}
	strays, bytes := late-early+took/gaps/2, float64(gaps*fullDatagram)
	// A host that gathers arrivals makes clumps, unless it has gathered the whole train. So a fast link, which the longest train
	// crosses in about the resolution, needs no wider margin than any other.
	longest := max(took+strays+min(resolution, took/marginShare), resolution)
	b, noise := bounds{lower: min(bytes/longest.Seconds(), pace), upper: unbounded.upper}, strays+resolution
	// Jitter that holds up each datagram on its own spreads a train without clumps, by as long as it reorders them.
	// It leaves them about the root of their number of gaps astray. A train that is far more even was spaced by a link behind the jitter.
	if (late - early).Seconds() > took.Seconds()/math.Sqrt(float64(gaps))/2 {
		noise = max(noise, disorder)
	}
	if took > noise {
		b.upper = bytes / (took - noise).Seconds()
	}
	// What a queue dropped, the link could not carry in the time that the train took to send.
	b.upper = max(b.lower, min(b.upper, delivered))
	return b
}
