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
)

// echo is a probe to a peer that is sending.
type echo struct {
	to       *peer.Peer
	id       uint16
	at       env.Time
	received int // the estimator's count by then
}

type echoes struct {
	out    []echo
	latest echo
	wasCut bool
	held   int
	most   float64 // the highest rate while those were held up
}

// receivedOverTCP is told of each datagram, on a node that is measuredByTCP.
func (e *Estimator) receivedOverTCP(from *peer.Peer) {
	s, now := &e.echoes, e.env.Now()
	s.out = slices.DeleteFunc(s.out, func(o echo) bool { return now-o.at > echoLife })
	if len(s.out) > 1 { // one may have gone to a peer that has since died
		from.NeighbourLag.ObserveBacklog(now - s.out[1].at - s.out[1].to.RTT)
	}
	if e.received-s.latest.received < echoBytes || now-s.latest.at < echoGap || !e.traffic.Busy() {
		return
	}
	e.lastID++
	s.latest = echo{from, e.lastID, now, e.received}
	s.out = append(s.out, s.latest)
	e.uplink.Send(from, wire.Control, &wire.Probe{ID: e.lastID})
}

func (e *Estimator) onEcho(from *peer.Peer, id uint16) {
	s, d := &e.echoes, &e.down
	i := slices.IndexFunc(s.out, func(o echo) bool { return o.to == from && o.id == id })
	if i < 0 {
		return
	}
	took, bytes := e.env.Now()-s.out[i].at, e.received-s.out[i].received
	s.out = slices.Delete(s.out, i, i+1)
	rate := float64(bytes) / max(took, time.Millisecond).Seconds()
	if took-from.RTT < heldUp+2*from.SchedDelay() || bytes < echoBytes { // with so little, it was an outage
		if s.held, s.most = 0, 0; rate > fullShare*d.rate && took-from.RTT < heldUp/2 {
			d.rate = min(stepAfter(s.wasCut)*d.rate, d.limit, max(d.rate, maxUnverified))
		}
	} else if s.held, s.most = s.held+1, max(s.most, rate); s.held == heldEchoes {
		d.rate, s.held, s.most, s.wasCut = min(d.rate, max(laterStep*s.most, minRate)), 0, 0, true
		e.Tell()
	}
	d.tested = d.rate
}
