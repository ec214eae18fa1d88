package gauge

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// A mark follows each markEvery of sending time, or markBytes if that is more.
	markEvery = 20 * time.Millisecond
	markBytes = 48 << 10
	// queued is the delay, beyond the scheduler's own lead, that means a standing queue.
	queued = 15 * time.Millisecond
	// markLost is how long past the round trip a mark is waited for.
	markLost = 300 * time.Millisecond
	// drift is how far two clocks may part, as a share of the time that passes.
	drift = 2e-4

	backOff, recovery, leastShare = 0.7, 1.1, 0.1
	// calm is how long after backing off the full rate is tried again, if no marks have restored it.
	calm = 3 * time.Second
	// Congestion sets off a measurement at most every firstDoubt. Each false alarm doubles that, and
	// adds to the delay that marks may have, for a busy host holds up marks as a queue would.
	firstDoubt, lastDoubt        = 2 * time.Second, time.Minute
	toleranceStep, mostTolerance = 25 * time.Millisecond, 100 * time.Millisecond
)

// marks watch the one-way delay to two fast peers. Each has its own downlink, so a queue that both
// see is in this node's uplink.
type marks struct {
	share      float64 // of the uplink's rate that is used
	witnesses  [2]witness
	turn       int // the witness that got the last mark
	sinceMark  int
	lastID     uint16
	cutAt      env.Time
	doubtAt    env.Time // congestion before this sets off no measurement
	doubtEvery time.Duration
	tolerance  time.Duration
	restore    *env.Timer
}

type witness struct {
	*peer.Peer
	// base is the least delay seen, in microseconds with the clocks' offset, and baseAt when.
	base     uint32
	baseAt   env.Time
	hasBase  bool
	waiting  map[uint16]env.Time // when each unanswered mark left
	answered env.Time            // when the latest answered mark left
	troubled bool
}

// Sent implements uplink.Gauge.
func (g *Gauge) Sent(bytes int) {
	up, _ := g.Rates()
	if g.sinceMark += bytes; g.table == nil || g.sinceMark < max(markBytes, int(up*markEvery.Seconds())) {
		return
	}
	g.sinceMark, g.turn = 0, 1-g.turn
	w, other := &g.witnesses[g.turn], &g.witnesses[1-g.turn]
	if w.Peer == nil || !w.Usable(g.env.Now()) {
		p := g.fastPeer(func(p *peer.Peer) float64 { return float64(p.DownKbit) / (p.RTT + markLost).Seconds() })
		if p == nil || p == other.Peer {
			return
		}
		*w = witness{Peer: p, waiting: map[uint16]env.Time{}}
		// One mark should find the link idle, to learn the delay with no queue.
		g.env.After(time.Second, func() { g.mark(w) })
	}
	g.mark(w)
}

func (g *Gauge) mark(w *witness) {
	g.lastID++
	to, id := w.Peer, g.lastID
	g.uplink.Queue(uplink.Run{To: to, Class: wire.Control, Messages: []wire.Message{&wire.Mark{ID: id}}, Left: func(sent bool) {
		if !sent || w.Peer != to {
			return
		}
		left := g.env.Now()
		w.waiting[id] = left
		g.env.After(to.RTT+markLost, func() {
			if _, lost := w.waiting[id]; lost && w.Peer == to {
				delete(w.waiting, id)
				if to.Heard < left {
					to.Missed(g.env.Now())
				}
				// A full queue lets some marks through. A peer that has answered none since the last
				// cut may be out of reach, and no further cut would cure that.
				if w.answered > g.cutAt {
					g.judge(w, left, true)
				}
			}
		})
	}})
}

func (g *Gauge) onMarkSeen(from *peer.Peer, m *wire.MarkSeen) {
	w := &g.witnesses[0]
	if w.Peer != from {
		w = &g.witnesses[1]
	}
	left, waited := w.waiting[m.ID]
	if w.Peer != from || !waited {
		return
	}
	delete(w.waiting, m.ID)
	w.answered = max(w.answered, left)
	delay := m.Clock - uint32(left.Microseconds())
	excess := time.Duration(int32(delay-w.base))*time.Microsecond - time.Duration(drift*float64(left-w.baseAt))
	if !w.hasBase || excess <= 0 {
		w.base, w.baseAt, w.hasBase, excess = delay, left, true, 0
	}
	up, _ := g.Rates()
	g.judge(w, left, excess > queued+g.tolerance+uplink.Duration(markBytes, up))
}

// judge takes the fate of a mark that left at the given time.
func (g *Gauge) judge(w *witness, left env.Time, troubled bool) {
	now := g.env.Now()
	if w.troubled = troubled; !troubled {
		g.share = min(1, g.share*recovery)
	}
	if !g.witnesses[0].troubled || !g.witnesses[1].troubled || left < g.cutAt {
		return
	}
	g.env.Count("link_congested")
	g.share, g.cutAt = max(leastShare, g.share*backOff), now
	g.witnesses[0].troubled, g.witnesses[1].troubled = false, false
	if g.restore == nil {
		g.restore = g.env.NewTimer(func() { g.share = 1 })
	}
	g.restore.Reset(calm)
	if now >= g.doubtAt {
		g.doubtAt, g.up.doubted = now+max(firstDoubt, g.doubtEvery), true
		g.next.Within(g.jitter(firstPause))
	}
}

// resolve ends an alarm, once trains have shown whether the rate has fallen.
func (g *Gauge) resolve(fallen bool) {
	g.up.doubted, g.share = false, 1
	if fallen {
		g.doubtEvery, g.tolerance = 0, 0
		return
	}
	g.doubtEvery = min(lastDoubt, 2*max(firstDoubt, g.doubtEvery))
	g.tolerance = min(mostTolerance, g.tolerance+toleranceStep)
}
