package bandwidth

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// queueing is the delay that most peers saw in the latest round that they have timed.
type queueing struct {
	delay       time.Duration
	round, told env.Time // when that round began, and when it was last reported on
}

// pace returns the rate at which the node may send now.
func (e *Estimator) pace() float64 { return min(e.up.rate, e.ceiling.at(e.env.Now())) }

// Congestion implements uplink.Feedback.
func (e *Estimator) Congestion() uplink.Congestion {
	return uplink.Congestion{
		Limited: e.pace() < e.up.rate,
		Queue:   env.Fade(e.queueing.delay, e.env.Now()-e.queueing.told, queueHalfLife),
		Loss:    e.usual.loss,
	}
}

// heldBack reports whether data waits because of the ceiling.
func (e *Estimator) heldBack() bool {
	for class := wire.Live; class < wire.Classes && e.pace() < e.up.rate; class++ {
		if e.uplink.Backlog(class) > 0 {
			return true
		}
	}
	return false
}

// judge moves the ceiling by a round, after a report on one of its shares.
func (e *Estimator) judge(s *share) {
	r, c, now := s.round, &e.ceiling, e.env.Now()
	limited := now < c.until
	if r.train {
		return
	}
	if !limited && s.lost == 0 && max(s.delay, r.delay, e.queueing.delay) < longQueue/2 { // nearly every report ends here
		r.timed = r.timed || s.timed
		return
	}
	t := r.testimony(true)
	margin := firstLoss
	if limited && r.full() {
		margin = furtherLoss
	}
	queues, lossy := e.usual.queues(t.delay), e.usual.lossy(t.tally, margin)
	enough := t.peers >= min(leastWitnesses, len(e.table.Within(ident.Subtree{})))
	outage := r.lost == r.reported // which says nothing of the rate
	r.capped = limited && lossy && c.cappedByFlows(r)
	r.delay, r.timed, r.congested = t.delay, t.timed, enough && (lossy || queues) && !outage && !r.capped
	if r.timed && enough && r.begins >= e.queueing.round {
		e.queueing = queueing{r.delay, r.begins, now}
	}

	// News of a queue that has long drained sets no ceiling. Nor does some loss behind a deep one, unless the node was sending all
	// that it could: the link is then likely to be shared, and a slower pace would only split its sends.
	queue := max(e.queueing.delay, s.delay)
	until, deep := r.ends+queue+leastHold, queue >= deepQueue
	switch sent, delivered := r.delivery(); {
	case r.begins < c.round:
	case limited && lossy && c.futile(r.begins, r.pace, t.tally, &e.usual):
		r.congested = false
	case r.congested && lossy && (!deep || r.full() || t.loss() > overfull):
		e.cut(r, until, delivered)
		c.loss, c.flows = t.loss(), r.flows()
	case r.congested && r.full() && delivered < overfull*sent:
		// Others may have filled the queue, and one round cannot tell.
		e.cut(r, until, max(delivered, min(r.pace/2, c.at(now))))
	case limited && !lossy && !queues && e.carriedWell(r):
		c.raise(r.begins, r.pace)
	}
	if e.heldBack() {
		c.until = max(c.until, now+heldHold)
	}
	// Trains find a bottleneck that has a deep queue. Only the ceiling can remember one that has none.
	if r.congested && !deep && now-r.ends < leastHold {
		c.pay(now, (r.lost-r.paid)*r.bytes/r.datagrams)
		r.paid = r.lost
	}
}

func (e *Estimator) cut(r *round, until env.Time, rate float64) {
	if r.begins != e.ceiling.cutBy {
		e.env.Count("link_cuts")
	}
	e.ceiling.cut(r.begins, until, rate)
}

// carriedWell reports whether a round reached its pace and lost nothing by it. It waits for most of the reports, since
// the first datagrams pass on any burst allowance.
func (e *Estimator) carriedWell(r *round) bool {
	if !r.full() || 3*r.reported < 2*r.datagrams {
		return false
	}
	all := r.testimony(false)
	return all.reported > 0 && !e.usual.lossy(all.tally, 0)
}
