package bandwidth

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// FlowRate implements uplink.Feedback.
func (e *Estimator) FlowRate(to *peer.Peer) float64 {
	if f := e.flows.Find(to); f != nil {
		return f.ceiling.at(e.env.Now())
	}
	return math.Inf(1)
}

// judgeFlow moves one peer's own ceiling. Loss that the other peers do not share is a cap on that flow, or the peer's downlink.
func (e *Estimator) judgeFlow(s *share) {
	r, c, now := s.round, &s.flow.ceiling, e.env.Now()
	full := now < c.until && float64(s.bytes) > overfull*s.pace*(r.closes-r.begins).Seconds()
	if full {
		c.until = max(c.until, now+heldHold)
	}
	switch {
	case r.train || r.begins < c.round:
	case !s.flow.usual.lossy(s.tally, 0):
		if full && s.next >= s.turns[len(s.turns)-1].end {
			c.raise(r.begins, s.pace)
		}
	case !e.overran(s) || now < c.until && c.futile(r.begins, s.pace, s.tally, &s.flow.usual):
	default:
		rate, rounds := e.flowDelivery(s)
		if rounds < flowRounds || rounds < loneFlowRounds && now >= c.until && !e.Congestion().Limited {
			return
		}
		if r.begins != c.cutBy {
			e.env.Count("link_flow_cuts")
		}
		c.cut(r.begins, r.ends+leastHold, rate)
		c.loss = s.loss()
		// A lone flow's limit is likely to be its share of the peer's downlink, which changes with each block.
		if e.Congestion().Limited {
			c.pay(now, (s.lost-s.paid)*s.bytes/s.reported)
		}
		s.paid = s.lost
	}
}

// overran reports whether a share lost much, and the uplink was not to blame.
func (e *Estimator) overran(s *share) bool {
	r := s.round
	others := tally{r.reported - s.reported, r.lost - s.lost}
	alone := r.capped || len(r.shares) < leastWitnesses || others.reported >= leastReported && others.loss() < s.loss()/3
	return alone && !r.congested && s.lost < s.reported && e.usual.lossy(s.tally, firstLoss) && s.flow.usual.lossy(s.tally, firstLoss)
}

// flowDelivery returns the rate at which a peer has been getting data since its flow was first overrun, and in how many rounds it was.
func (e *Estimator) flowDelivery(last *share) (rate float64, rounds int) {
	var passed, came float64
	var span time.Duration
	var since env.Time
	for _, s := range last.flow.shares {
		r := s.round
		if e.overran(s) {
			rounds++
		}
		if rounds > 0 {
			passed, came = passed+float64(s.bytes)*(1-s.loss()), came+float64(s.reported-s.lost)
			if r.begins-since > 2*roundTime { // the flow was idle
				since = r.begins
			}
			span, since = span+r.closes-since, r.closes
		}
		if s == last {
			break
		}
	}
	return passed * (1 + doubt/came) / span.Seconds(), rounds
}
