package bandwidth

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// probe is a Probe that has left and is not overdue yet. A deep queue in either direction delays it.
// One that tests the uplink is a full datagram, which a shallow queue drops like the data around it.
type probe struct {
	to       *peer.Peer
	tests    *direction
	overdue  *env.Timer
	extended bool
}

// sampler takes about one chance in each period, evenly by their count. A token bucket would take the first chances
// of each burst, when no queue has built up yet.
type sampler struct {
	period time.Duration
	recent float64  // the chances in about the last period
	latest env.Time // when the last one came
	credit float64
}

// take reports whether to take a chance that has just come.
func (s *sampler) take(now env.Time) bool {
	s.recent = 1 + s.recent*math.Exp(-float64(now-s.latest)/float64(s.period))
	s.latest = now
	s.credit += 1 / s.recent
	if s.credit < 1 {
		return false
	}
	s.credit--
	return true
}

// carried counts bulk data, and sends a probe when one is due.
func (e *Estimator) carried(d *direction, bytes int) {
	d.unprobed += bytes
	if d.unprobed < probeEvery || e.table == nil {
		return
	}
	d.unprobed = 0
	if d.missed == 0 && !d.sampler.take(e.env.Now()) {
		return
	}
	to := e.fastPeer(func(p *peer.Peer) float64 { return min(float64(min(p.UpKbit, p.DownKbit))*wire.Kbit, wellConnected) })
	if to == nil {
		return
	}
	e.lastID++
	m := &wire.Probe{ID: e.lastID}
	if d == &e.up {
		m.Fill = fill(m)
	}
	e.uplink.Queue(uplink.Run{To: to, Class: wire.Control, Messages: []wire.Message{m}, Left: func(sent bool) {
		if sent {
			wait := to.Timeout() + probeSlack + uplink.Duration(probeQueue, e.down.rate)
			e.probes[m.ID] = &probe{to: to, tests: d, overdue: e.env.After(wait, func() { e.missed(d, m.ID) })}
		}
	}})
}

func (e *Estimator) missed(d *direction, id uint16) {
	// A lag or a queue may have begun, or become known, since the probe left.
	p := e.probes[id]
	if delay := p.to.SchedDelay() + p.to.NeighbourLag.QueueDelay(); delay > 0 && !p.extended {
		p.extended = true
		p.overdue.Reset(4 * delay)
		return
	}
	delete(e.probes, id)
	d.missed++
	if d.missed < congestedAfter && d.rate < burstyRate {
		d.unprobed = max(d.unprobed, probeEvery-reprobeEvery)
		return
	}
	d.missed = 0
	e.onCongestion(d)
}

func (e *Estimator) onProbeAck(from *peer.Peer, m *wire.ProbeAck) {
	e.onMarkAnswered(from, m.ID)
	e.onEcho(from, m.ID)
	e.up.fan.answered(from, m.ID, e.env.Now())
	if p := e.probes[m.ID]; p != nil && p.to == from {
		delete(e.probes, m.ID)
		p.overdue.Stop()
		p.tests.missed = 0
	}
}
