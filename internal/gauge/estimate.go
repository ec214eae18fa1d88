package gauge

import (
	"slices"

	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	keptSamples = 5
	leastRate   = 0.25 * wire.Mbit
	// mostUnproven is how much of a configured rate is believed when no peer is fast enough to test it.
	mostUnproven = 1000 * wire.Mbit
	// doubt is the share of a configured rate below which measurements overrule it. They are too
	// coarse to correct a smaller error, which the marks catch.
	doubt = 0.6
	// margin keeps the node's pace just under what was measured, so that the modem's queue drains.
	margin = 0.95
	// A peer may lie about a train. So it takes opinions slow ones in a row to lower the rate, and
	// steepOpinions to cut it by more than steep.
	opinions, steepOpinions, steep = 3, 6, 64
	// A train this many times faster than the estimate shows it to be wrong.
	surprise = 1.5
	// ample is how many times a rate a far end has to carry to test it as well as any other.
	ample = 4
)

// estimate is the rate of one direction of the link, in bytes a second.
type estimate struct {
	rate       float64
	configured float64
	samples    []float64  // newest last
	via        *peer.Peer // with whom a measurement is under way
	count      int        // datagrams in the next train
	doubted    bool       // congestion is being looked into
	lows       []float64  // the latest trains, while all were slow and they are too few to be believed
	expected   float64    // the rate at the start
}

func newEstimate(configured, guess float64) estimate {
	e := estimate{rate: guess, configured: configured, count: shortTrain}
	if configured > 0 {
		e.rate = configured
	}
	e.expected = e.rate
	return e
}

// confirmed reports whether a measurement has borne out the configured rate.
func (e *estimate) confirmed() bool { return len(e.samples) > 0 && e.rate == e.configured }

// settled reports whether there are enough samples, and none far above the estimate.
func (e *estimate) settled() bool {
	return len(e.samples) > 3 && doubt*slices.Max(e.samples) < e.rate
}

// worth scores a far end by the rate that it claims. While a low rate is in question all that are fast
// enough to refute it tie, so that boasting does not make a liar the one who is asked.
func (e *estimate) worth(claimedKbit float64) float64 {
	switch {
	case len(e.lows) > 0:
		return min(claimedKbit*wire.Kbit, ample*max(leastRate, slices.Max(e.lows)))
	case e.rate < doubt*e.expected:
		return min(claimedKbit*wire.Kbit, ample*e.rate)
	}
	return claimedKbit * wire.Kbit
}

// fell takes a slow train, and reports whether it is the last of enough in a row. The earlier ones
// then replace the samples.
func (e *estimate) fell(sample float64) bool {
	e.lows = append(e.lows, sample)
	if len(e.lows) < opinions || len(e.lows) < steepOpinions && steep*slices.Min(e.lows) < e.rate {
		return false
	}
	e.samples, e.lows = e.lows[:len(e.lows)-1], nil
	return true
}

// add takes one train's rate. If that was all that the far end could do, the link may be faster.
func (e *estimate) add(sample float64, farEndLimited bool) {
	if farEndLimited {
		if e.rate <= mostUnproven && sample*margin < e.rate {
			return
		}
		sample = max(sample, min(e.rate, mostUnproven))
	}
	e.samples = append(e.samples, sample)
	e.samples = e.samples[max(0, len(e.samples)-keptSamples):]

	// Other traffic makes a train look slow, and a late reader now and then makes one look fast.
	sorted := slices.Sorted(slices.Values(e.samples))
	measured := sorted[len(sorted)-1]
	if len(sorted) > 2 && e.rate != e.configured {
		measured = sorted[len(sorted)-2]
	}
	e.rate = max(leastRate, measured*margin)
	if e.configured > 0 && measured > doubt*e.configured {
		e.rate = e.configured
	}
}
