package bandwidth

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A node on TCP must claim no more downlink than it has, or pushed data fills every connection and answers wait behind it.
// So while data comes it probes the senders. What arrives while an answer is held up is what the link carries.

const (
	// An echo leaves after echoBytes and echoGap, and is awaited for echoLife.
	echoBytes, echoGap, echoLife = 16 << 10, 200 * time.Millisecond, 6 * time.Second
	// heldEchoes in a row that each take heldUp longer than a round trip lower the rate. A retransmission takes less. With 1.5 s, a slow link was
	// flooded for too long to recover (journal/tcp.md).
	heldEchoes, heldUp = 3, 300 * time.Millisecond
	// A prompt echo raises the rate by a factor of firstStep, or of laterStep once it has been cut, to at most firstStep times what has arrived.
	firstStep, laterStep = 2, 1.2
)

// echo is a probe to a peer that is sending.
type echo struct {
	to *peer.Peer
	id uint16
	// left is when it left, and before when the echo before it did.
	left, before reading
}

// reading is the estimator's count of received bytes at some time.
type reading struct {
	at       env.Time
	received int
}

// rateSince returns the bytes a second that have arrived since a reading. Less than shortDelay may show a shaper's burst.
func (e *Estimator) rateSince(r reading) float64 {
	return float64(e.received-r.received) / max(e.env.Now()-r.at, shortDelay).Seconds()
}

type echoes struct {
	out    []echo
	latest reading
	wasCut bool
	held   int
	most   float64 // the highest rate while those were held up
}

// receivedOverTCP is told of each datagram, on a node that is measuredByTCP.
func (e *Estimator) receivedOverTCP(from *peer.Peer) {
	s, now := &e.echoes, e.env.Now()
	s.out = slices.DeleteFunc(s.out, func(o echo) bool { return now-o.left.at > echoLife })
	if len(s.out) > 1 { // one may have gone to a peer that has since died
		from.NeighbourLag.ObserveBacklog(now - s.out[1].left.at - s.out[1].to.RTT)
	}
	if e.received-s.latest.received < echoBytes || now-s.latest.at < echoGap || !e.traffic.Busy() {
		return
	}
	e.lastID++
	left := reading{now, e.received}
	s.out, s.latest = append(s.out, echo{from, e.lastID, left, s.latest}), left
	e.uplink.Send(from, wire.Control, &wire.Probe{ID: e.lastID})
}

func (e *Estimator) onEcho(from *peer.Peer, id uint16) {
	s, d := &e.echoes, &e.down
	i := slices.IndexFunc(s.out, func(o echo) bool { return o.to == from && o.id == id })
	if i < 0 {
		return
	}
	o := s.out[i]
	s.out = slices.Delete(s.out, i, i+1)
	delay, rate := e.env.Now()-o.left.at-from.RTT, e.rateSince(o.left)
	if delay < heldUp+2*from.SchedDelay() || e.received-o.left.received < echoBytes { // with so little, it was an outage
		step := float64(firstStep)
		if s.wasCut { // near the link's rate, one round trip may show the burst after a retransmission
			step, rate = laterStep, min(rate, e.rateSince(o.before))
		}
		if s.held, s.most = 0, 0; delay < heldUp/2 {
			d.rate = max(d.rate, min(step*d.rate, firstStep*rate, d.limit, maxUnverified))
		}
	} else if s.held, s.most = s.held+1, max(s.most, rate); s.held == heldEchoes {
		d.rate, s.held, s.most, s.wasCut = min(d.rate, max(laterStep*s.most, minRate)), 0, 0, true
		e.Tell()
	}
	d.tested = d.rate
}
