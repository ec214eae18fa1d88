package bandwidth

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// fan is a train of probes that goes to many peers in turn. A train to one peer cannot tell a shaper on
// each flow from a slow uplink, and a node that keeps to that rate loses nothing for a gauge to see.
type fan struct {
	single      float64 // the rate of one flow, for which it was sent
	times       float64 // that the uplink carries, or zero
	awaited     map[uint16]*peer.Peer
	count       int
	began, last env.Time // when the first left, and the latest that was answered had passed the uplink
}

// peak returns what all flows together carry.
func (d *direction) peak() float64 {
	if d.fan.times > 0 && d.rate < leastFan*d.fan.single {
		return min(max(d.rate, d.fan.single*d.fan.times), d.limit)
	}
	return d.rate
}

// sendFan tests a rate that holds blocks back for seconds. A fan is longer than any burst that the trains have used up.
func (e *Estimator) sendFan() {
	d, now := &e.up, e.env.Now()
	f, count := &d.fan, leastFan*d.count()
	tested := alike(d.rate, f.single) && now-f.began < fanPause
	if tested || e.table == nil || count > longTrain || e.traffic.Reserved() || d.peak() == d.rate && uplink.Duration(e.uplink.Backlog(wire.Live), d.rate) < fullFor {
		return
	}
	peers := slices.DeleteFunc(slices.Clone(e.table.Within(ident.Subtree{})), func(p *peer.Peer) bool { return !p.Usable(now) || p.TCP })
	if len(peers) <= leastFan || leastFan*d.rate > d.limit || !d.spent.Take(now, float64(count*fullDatagram), trainRate, trainBurst) {
		return
	}
	if f.awaited != nil { // the last one was lost
		f.times = 0
	}
	*f = fan{single: d.rate, times: f.times, awaited: map[uint16]*peer.Peer{}, count: count, began: now}
	for i := range count {
		e.lastID++
		m, to := &wire.Probe{ID: e.lastID}, peers[i%len(peers)]
		m.Fill, f.awaited[m.ID] = fill(m), to
		run := uplink.Run{To: to, Class: wire.Control, Rank: 1, Pace: d.rate * float64(min(len(peers), maxStep)), Messages: []wire.Message{m}}
		if i == 0 {
			run.Left = func(bool) { f.began = e.env.Now() }
		}
		e.uplink.Queue(run)
	}
}

// answered takes a probe's ack. Two thirds of them give the rate, so a third of the peers can neither hasten nor delay it.
func (f *fan) answered(from *peer.Peer, id uint16, now env.Time) {
	if f.awaited[id] != from {
		return
	}
	delete(f.awaited, id)
	if f.last = max(f.last, now-from.LeastRTT()); 3*len(f.awaited) > f.count {
		return
	}
	rate := float64((f.count-len(f.awaited))*fullDatagram) / max(f.last-f.began, resolution).Seconds()
	if f.times, f.awaited = min(rate/f.single, maxStep), nil; f.times < leastFan {
		f.times = 0
	}
}
