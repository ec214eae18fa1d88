package peer

import (
	"cmp"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// initialTimeout is for a peer whose round trip has never been measured.
	initialTimeout = 500 * time.Millisecond
	// granularity is the least allowance for variance: a timer's and a scheduler's imprecision.
	granularity = 5 * time.Millisecond
	// maxTimeout keeps a peer that answers ever later from holding work for ever longer.
	maxTimeout = 3 * time.Second
)

// ObserveRTT takes the time from a request's leaving to its answer. A request that was sent twice
// gives no sample, unless the answer says which copy it is for.
func (p *Peer) ObserveRTT(sample time.Duration) {
	sample, p.timedOut = max(sample, time.Microsecond), 0
	if p.RTT == 0 {
		p.RTT = sample
	}
	p.leastRTT = min(p.LeastRTT(), sample)
	if c := p.NeighbourLag; c != nil {
		c.noteRequest(p, c.env.Now()-sample, sample-p.RTT > lateBy)
	}
	// Timeout adds the scheduling delays of the moment. In the estimate they would count twice, and long outlast the load.
	unloaded := max(sample-p.heldUp(), min(sample, p.RTT))
	smoothed, variance := p.estimate()
	p.variance = variance + ((smoothed-unloaded).Abs()-variance)/4
	p.smoothed = smoothed + (unloaded-smoothed)/8
	p.RTT = min(sample, p.RTT+(unloaded-p.RTT)/64)
}

// TimedOut records that a request which left at sent has had no answer in time. A peer that has been
// silent since is suspect. One that is heard, but leaves one request after another unanswered, ignores
// this node or cannot hear it, and is blamed. A single timeout may be a lost packet.
func (p *Peer) TimedOut(now, sent env.Time) {
	p.NeighbourLag.noteRequest(p, sent, true)
	switch {
	case p.Heard <= sent:
		p.Missed(now)
	case p.timedOut != 0 && sent >= p.timedOut:
		p.Blame(now)
		p.timedOut = now
	}
	if p.timedOut == 0 {
		p.timedOut = now
	}
}

// Answered records an answer whose delay says nothing of the round trip.
func (p *Peer) Answered() { p.timedOut = 0 }

// estimate starts from the handshake's round trip. RFC 9002 takes half of the first sample for the
// variance, but most peers are sampled only by a rare ping, and would be waited for three round
// trips for minutes.
func (p *Peer) estimate() (smoothed, variance time.Duration) {
	if p.smoothed == 0 {
		return p.RTT, p.RTT / 16
	}
	return p.smoothed, p.variance
}

// LeastRTT is the shortest round trip of the session. Unlike RTT it stays put under a load that lasts.
func (p *Peer) LeastRTT() time.Duration { return cmp.Or(p.leastRTT, p.RTT) }

// SmoothedRTT is how long an answer usually takes, queues included and lag not.
func (p *Peer) SmoothedRTT() time.Duration {
	smoothed, _ := p.estimate()
	return smoothed
}

// tcpRounds is how many round trips more an answer may take on TCP.
const tcpRounds = 2

// Timeout is how long to wait for an answer that the peer sends at once: the probe timeout of
// RFC 9002, section 6.2.1, and a scheduling and a queueing delay each way.
// The caller adds what its own protocol lets the answer be delayed by.
func (p *Peer) Timeout() time.Duration {
	smoothed, variance := p.estimate()
	if smoothed == 0 {
		return initialTimeout + p.heldUp()
	}
	if p.TCP { // which repairs a loss by itself, and may first have to widen its window
		smoothed += tcpRounds * p.RTT
	}
	return min(smoothed+max(4*variance, granularity)+p.heldUp(), maxTimeout)
}

// heldUp is what busy processors and full links may add to a round trip now.
func (p *Peer) heldUp() time.Duration {
	return 2*p.SchedDelay() + timeoutQueues*p.NeighbourLag.QueueDelay()
}
