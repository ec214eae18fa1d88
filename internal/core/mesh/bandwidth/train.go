package bandwidth

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// sentTrain names a train that this node has sent or asked for.
type sentTrain struct {
	via *peer.Peer
	id  uint16
	// at is when that was, and received the estimator's count by then.
	at       env.Time
	received int
}

func (e *Estimator) linkBusy() bool { return e.traffic.Busy() || e.uplink.Backlog(wire.Live) > 0 }

// catchingUp reports whether catch-up fills the downlink. Answers also wait at peers that keep to an estimate which is too low,
// but their bursts then outrun it.
func (e *Estimator) catchingUp(d *direction) bool {
	outran := e.bursts.outran > 0 && e.env.Now()-e.bursts.outran < fullFor
	return d == &e.down && e.traffic.Full() && !outran
}

func (e *Estimator) lagging() bool { return e.env.Lag() > noisyLag }

func (e *Estimator) onTimer(d *direction) {
	if d.pending {
		e.schedule(d, open) // the train was lost or declined, or waits in a deep queue
		return
	}
	if d == &e.up && e.traffic.Reserved() || d == &e.down && e.Congestion().Filtered { // a train would trip the filter
		d.timer.Reset(quietPoll)
		return
	}
	if d.waited < quietWait && e.env.Now() >= d.fullUntil && e.linkBusy() || d.waited < fullWait && e.catchingUp(d) {
		d.waited += quietPoll
		d.timer.Reset(quietPoll)
		return
	}
	d.waited = 0
	via, count, pace := e.reflector(d), min(d.count(), trainLength(d.sustained(e.env.Now()), d.span)), gain*d.tested
	if via == nil {
		d.timer.Reset(e.spread(firstPause))
		return
	}
	if !d.afford(e.env.Now(), count) {
		// A short train is enough to show a collapse.
		if count = shortTrain; !d.afford(e.env.Now(), count) {
			d.timer.Reset(e.spread(uplink.Duration(count*fullDatagram, trainRate)))
			return
		}
	}
	e.lastID++
	d.pending, d.awaited = true, env.AppendLatest(d.awaited, window, sentTrain{via, e.lastID, e.env.Now(), e.received})
	d.timer.Reset(via.Timeout() + 2*uplink.Duration(count*fullDatagram, d.tested) + 2*trainSilence)
	if d == &e.up {
		e.sendTrain(via, wire.Train{ID: e.lastID, Count: uint16(count), Kbit: kbit(pace)})
	} else {
		e.uplink.Send(via, wire.Control, &wire.TrainAsk{ID: e.lastID, Count: uint16(count), Kbit: kbit(pace)})
	}
}

// reflector picks a peer whose link will not be what limits the next train, and if it can one that has
// no say in the estimate yet.
func (e *Estimator) reflector(d *direction) *peer.Peer {
	return e.fastPeer(func(p *peer.Peer) float64 {
		if slices.Contains(d.via[1:], p) || d.awaits(p) {
			return 0
		}
		claimed := float64(p.UpKbit)
		if d == &e.up {
			claimed = min(float64(p.DownKbit), 4*claimed) // a downlink is more often a guess than an uplink is
		}
		return min(claimed*wire.Kbit, 2*gain*d.tested, maxUnverified)
	})
}

func (d *direction) awaits(p *peer.Peer) bool {
	return slices.ContainsFunc(d.awaited, func(t sentTrain) bool { return t.via == p })
}

// find returns the place of a train among the awaited, or -1.
func (d *direction) find(via *peer.Peer, id uint16) int {
	return slices.IndexFunc(d.awaited, func(t sentTrain) bool { return t.via == via && t.id == id })
}

// afford charges a train. Only a short one may use the reserve, and only a hopeful one its second half.
func (d *direction) afford(now env.Time, count int) bool {
	burst := float64(trainBurst)
	if count > shortTrain {
		burst -= trainReserve
	} else if !d.hopeful {
		burst -= trainReserve / 2
	}
	return d.spent.Take(now, float64(count*fullDatagram), trainRate, burst)
}

// measured takes the result of a train, if it is one that is awaited.
func (e *Estimator) measured(d *direction, via *peer.Peer, id uint16, b bounds) {
	if i := d.find(via, id); i >= 0 {
		d.awaited = d.awaited[i+1:] // what is older than a result is out of date
		if d == &e.up && e.alone(via) {
			b.upper = unbounded.upper
		}
		before := d.rate
		d.hopeful = b.lower > tolerance*before
		e.schedule(d, d.bound(b, via))
		d.followTrains(before, d.rate)
		if e.withholdsVotes(d) {
			e.tryWithoutLimit(b)
		}
		if d == &e.up && alike(b.upper, d.rate) {
			e.sendFan()
		}
	}
}

// schedule sets the time of the next train by the verdict on the last.
func (e *Estimator) schedule(d *direction, v verdict) {
	d.pending = false
	switch v {
	case moved:
		d.pause, d.followUps = firstPause, followUps
	case confirmed:
		d.pause = lastPause // there is nothing to gain, and probes watch for a fall
	}
	if v <= open && d.followUps > 0 && !e.lagging() {
		d.followUps--
		d.timer.Reset(e.spread(followUpGap))
		return
	}
	d.timer.Reset(e.spread(d.pause))
	d.pause, d.followUps = env.Backoff{First: firstPause, Last: lastPause, Factor: 3}.Next(d.pause), followUps
}

// onCongestion brings the next train forward.
func (e *Estimator) onCongestion(d *direction) {
	if d.followUps = followUps; !d.pending {
		e.env.Count("link_congested")
		d.timer.Within(followUpGap)
	}
}

// stretch is a time in which one direction has kept up a rate.
type stretch struct {
	since env.Time
	bytes int
}

// add counts data, and reports whether the rate has now been kept up for fullBytes and the least time.
func (s *stretch) add(now env.Time, bytes int, rate float64, least time.Duration) bool {
	if now-s.since > uplink.Duration(s.bytes+fullDatagram, rate)+least/4 {
		*s = stretch{since: now}
	}
	if s.bytes += bytes; now-s.since < least || s.bytes < fullBytes {
		return false
	}
	*s = stretch{since: now}
	return true
}

// onFull brings the next train forward, unless fewer than keep bytes would be left to measure a fall. The data of two such
// times then pays for a short one, or a spent allowance would keep a recovered link slow.
func (e *Estimator) onFull(d *direction, keep float64) {
	if !d.spent.Take(e.env.Now(), 0, trainRate, trainBurst-keep) {
		if d.halfPaid = !d.halfPaid; d.halfPaid {
			return
		}
		d.spent.Refund(shortTrain * fullDatagram)
	}
	e.measureSoon(d)
}

// measureSoon brings the next train forward, if it could find a faster link.
func (e *Estimator) measureSoon(d *direction) {
	if e.table != nil && !d.pending && (d.rate*tolerance < d.limit || e.withholdsVotes(d)) {
		d.fullUntil, d.hopeful = e.env.Now()+fullFor, true
		d.pause = max(d.pause/3, firstPause) // an extra train does not lengthen the pause
		d.timer.Within(followUpGap)
	}
}

func (e *Estimator) onAsk(from *peer.Peer, m *wire.TrainAsk) {
	up, _ := e.Lasting()
	count := min(max(int(m.Count), shortTrain), trainLength(up, maxSpan/2))
	share := up * servedShare
	if e.uplink.Backlog(wire.Live) > 0 || e.traffic.Reserved() ||
		!e.served.Take(e.env.Now(), float64(count*fullDatagram), share, max(4*share, 2*shortTrain*fullDatagram)) {
		e.env.Count("link_trains_declined")
		return
	}
	// The asker must not make the train hold up this node's uplink for longer than its bytes take.
	pace := min(max(float64(m.Kbit)*wire.Kbit, minRate), e.up.rate)
	e.sendTrain(from, wire.Train{ID: m.ID, Asked: true, Count: uint16(count), Kbit: kbit(pace)})
}

func (e *Estimator) sendTrain(to *peer.Peer, end wire.Train) {
	e.env.Count("link_trains")
	full := end
	full.Fill = fill(&end)
	e.uplink.Queue(uplink.Run{
		To: to, Class: wire.Control, Rank: 1, Pace: max(float64(end.Kbit)*wire.Kbit, e.up.rate),
		Messages: append(slices.Repeat([]wire.Message{&full}, int(end.Count)), &end),
	})
}

func kbit(rate float64) uint32 { return uint32(min(math.Ceil(rate/wire.Kbit), math.MaxUint32)) }
