package gauge

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// The pause between measurements grows from firstPause, and starts again at any surprise.
	firstPause     = 400 * time.Millisecond
	lastPause      = 5 * time.Minute
	confirmedPause = time.Minute
	// However noisy the results, trains take at most trainRate bytes a second after trainBurst.
	trainRate, trainBurst = 8 << 10, 8 << 20

	// A short train fits a 64 KB buffer. A faster link gets one that lasts about trainTime.
	shortTrain, longTrain = 40, 360
	trainTime             = 8 * time.Millisecond
	carBytes              = wire.MaxDatagram + wire.IPOverhead
	// trainEnd is the silence that ends a train whose last datagram was lost.
	trainEnd = 100 * time.Millisecond
	// resolution keeps a train that arrived all at once from reading as infinitely fast.
	resolution  = 200 * time.Microsecond
	maxArriving = 16
)

var fill = make([]byte, wire.MaxMessage-3)

type trains struct {
	next          *env.Timer
	pause         time.Duration
	arriving      map[*peer.Peer]*arrival
	served, spent env.Bucket
}

// arrival is a train on its way in.
type arrival struct {
	times []env.Time
	asked bool
	end   *env.Timer
}

func (g *Gauge) crowded() bool { return g.busy() || g.uplink.Backlog(wire.Live) > 0 }

// measure sends one train and asks for one.
func (g *Gauge) measure() {
	to := g.fastPeer(func(p *peer.Peer) float64 { return g.up.worth(min(float64(p.DownKbit), 4*float64(p.UpKbit))) })
	from := g.fastPeer(func(p *peer.Peer) float64 { return g.down.worth(float64(p.UpKbit)) })
	// A link that is never quiet is measured all the same, once the wait has grown long.
	if to == nil || from == nil || g.crowded() && g.env.Rand.IntN(8) > 0 {
		g.next.Reset(g.jitter(firstPause))
		return
	}
	if g.up.doubted {
		// A short train is enough to show that a link has slowed down, and is always affordable.
		if !g.spend(g.up.count) {
			g.up.count = shortTrain
		}
		g.up.via = to
		g.sendTrain(to, g.up.count, false)
		g.next.Reset(g.jitter(max(firstDoubt, g.pause/8)))
		g.pause = min(lastPause, 2*g.pause)
		return
	}
	if g.spend(g.up.count + g.down.count) {
		g.up.via, g.down.via = to, from
		g.uplink.Send(from, wire.Control, &wire.TrainAsk{Count: uint16(g.down.count)})
		g.sendTrain(to, g.up.count, false)
	}
	switch {
	case g.up.confirmed() && g.down.confirmed():
		g.pause = max(confirmedPause, 3*g.pause)
	case g.up.settled() || g.up.confirmed():
		g.pause *= 3
	default:
		g.pause += g.pause / 2
	}
	g.pause = min(lastPause, g.pause)
	g.next.Reset(g.jitter(g.pause))
}

// spend reports whether the node can afford this many more datagrams for measuring.
func (g *Gauge) spend(count int) bool {
	return g.spent.Take(g.env.Now(), float64(count*carBytes), trainRate, trainBurst)
}

func (g *Gauge) jitter(d time.Duration) time.Duration {
	return d + time.Duration(g.env.Rand.Int64N(int64(d/2)))
}

// hurry measures again soon, and then at growing intervals.
func (g *Gauge) hurry() {
	g.pause = firstPause
	g.next.Within(g.jitter(firstPause))
}

func (g *Gauge) sendTrain(to *peer.Peer, count int, asked bool) {
	g.env.Count("link_trains")
	cars, car := make([]wire.Message, count), &wire.Train{Asked: asked, Fill: fill}
	for i := range cars {
		cars[i] = car
	}
	cars[count-1] = &wire.Train{Asked: asked, Last: true, Fill: fill}
	g.uplink.Queue(uplink.Run{To: to, Class: wire.Control, Messages: cars, Unpaced: true})
}

func (g *Gauge) onAsk(from *peer.Peer, count int) {
	// A thirtieth of the uplink goes to trains for others at most, and none of it during a block.
	share := g.up.rate / 30
	count = min(max(count, shortTrain), g.up.count)
	if g.crowded() || !g.served.Take(g.env.Now(), float64(count*carBytes), share, max(4*share, 2*shortTrain*carBytes)) {
		g.env.Count("link_trains_declined")
		return
	}
	g.sendTrain(from, count, true)
}

func (g *Gauge) onTrain(from *peer.Peer, m *wire.Train, at env.Time) {
	a := g.arriving[from]
	if a == nil {
		if len(g.arriving) >= maxArriving && from != g.down.via {
			g.env.Count("drop_too_many_trains")
			return
		}
		a = &arrival{asked: m.Asked}
		a.end = g.env.NewTimer(func() { g.arrived(from, a) })
		g.arriving[from] = a
	}
	a.times = append(a.times, at)
	if a.end.Reset(trainEnd); m.Last || len(a.times) == longTrain {
		g.arrived(from, a)
	}
}

func (g *Gauge) arrived(from *peer.Peer, a *arrival) {
	a.end.Stop()
	delete(g.arriving, from)
	if len(a.times) < shortTrain/2 {
		return
	}
	a.times = withoutStragglers(a.times)
	// The head of a train is stretched by jitter or squeezed by a burst allowance, so skip it, up to
	// the end of a batch that was read at once.
	start := len(a.times) / 4
	for start < len(a.times)/2 && a.times[start+1] == a.times[start] {
		start++
	}
	took := max(a.times[len(a.times)-1]-a.times[start], resolution)
	rate := float64((len(a.times)-1-start)*carBytes) / took.Seconds()
	if a.asked {
		g.sample(&g.down, from, rate, from.UpKbit)
	} else {
		g.uplink.Send(from, wire.Control, &wire.TrainRate{Kbit: uint32(rate / wire.Kbit)})
	}
}

// withoutStragglers cuts a train at a gap in its second half that is over half as long as all of it
// before, if the rest comes so thinly that it adds over twice that time. That is datagrams which the
// path held back, unless the train was merely read in a few batches.
func withoutStragglers(times []env.Time) []env.Time {
	batches := 1
	for i := 1; i < len(times); i++ {
		gap, head := times[i]-times[i-1], times[i-1]-times[0]
		thin := times[len(times)-1]-times[i-1] > 2*head+time.Duration(len(times)-i)*head/time.Duration(i)
		if i >= len(times)/2 && batches >= shortTrain/4 && 2*gap > head && thin {
			return times[:i]
		}
		if gap > 0 {
			batches++
		}
	}
	return times
}

// sample takes the result of this node's own measurement. farKbit is what the far end claims to carry.
func (g *Gauge) sample(e *estimate, via *peer.Peer, rate float64, farKbit uint32) {
	if e.via != via {
		return
	}
	fits := min(longTrain, max(shortTrain, int(rate*trainTime.Seconds())/carBytes))
	tooShort, farEndLimited := fits > 2*e.count, rate > doubt*float64(farKbit)*wire.Kbit
	e.via, e.count = nil, fits
	slow := rate < doubt*e.rate && !tooShort && !farEndLimited
	if slow && !e.fell(rate) {
		g.next.Within(g.jitter(firstPause / 2))
		return
	}
	e.lows = nil
	if e.doubted {
		g.resolve(slow)
		if !slow {
			return
		}
	}
	if slow || !e.confirmed() && (tooShort || rate > surprise*e.rate) {
		g.hurry()
	}
	// Slow or busy senders make a downlink look slow, and none may be fast enough to clear it.
	if e == &g.down && farEndLimited && e.configured > 0 && rate > surprise*e.rate {
		e.rate, e.samples = min(e.configured, mostUnproven), nil
	}
	if !tooShort {
		e.add(rate, farEndLimited)
	}
}
