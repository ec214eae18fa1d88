package bandwidth

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// TCP hides loss, and a train would measure a connection's window. So a node with only TCP to go by finds its uplink as BBR does, from the
// rate at which its data is delivered. A small probe, or mark, follows the data in each connection, and its answer acknowledges all before it.
// While the marks wait in a queue, what all connections deliver together is what the link carries.
//
// Invariant: each new rate is a multiple of a delivery rate, so neither rises nor cuts add up on a full link.

const (
	// The marks of one connection are markBytes apart, and markGap at least. The latest maxMarks are awaited.
	markBytes, markGap, maxMarks = 16 << 10, 6 * time.Millisecond, 256
	// A round is judged once it has roundMarks answers, and has lasted roundTime. It ends unjudged when the uplink idles for that long.
	roundMarks, roundTime = 16, 100 * time.Millisecond
	// Near the link's rate it lasts twice as long, and roundTrips at least, since answers come in bursts after each loss.
	roundTrips = 5
	// A delay of over longDelay shows a full link. The rate then goes to drainShare of what was delivered, and to half at the least.
	longDelay, drainShare = 100 * time.Millisecond, 0.9
	// Below shortDelay the rate rises. In between a window may be opening, so that counts as long only near the link's rate.
	shortDelay = 50 * time.Millisecond
	// A rise adds 1/caution of what was delivered. Each cut multiplies caution by cutCaution, up to mostCaution. Each prompt round that
	// delivers keptUp of the rate divides it by riseCaution, down to 1. More caution overfills a link less often, and finds its recovery later.
	cutCaution, riseCaution, mostCaution, keptUp = 4, 1.5, 100, 0.97
	// cautionHalfLife is how fast caution fades while the uplink idles, and so shows nothing of the link.
	cautionHalfLife = 1500 * time.Millisecond
	// latelyHalfLife is how fast what was delivered fades. Longer undoes more false cuts, and overfills a fallen link more often.
	latelyHalfLife = 3 * time.Second
	// baseLife is for how long a connection's least round trip is kept, at the least.
	baseLife = 10 * time.Second
	// tcpShare is what TCP's larger headers and its retransmissions leave of a configured rate.
	tcpShare = 0.95
)

// marks counts the data of one connection, in bytes since its first.
type marks struct {
	sent, delivered int
	latest          mark
	awaited         []mark // oldest first
	base            baseRTT
}

// mark is a probe that has left behind data.
type mark struct {
	id         uint16
	at         env.Time
	offset     int // the connection's bytes before it
	backlogged bool
}

// baseRTT is the least time that a connection's marks have taken, in the last two spans of baseLife that had any. Peer.RTT takes in a
// queue within a second of data, and Peer.LeastRTT never follows a longer route.
type baseRTT struct {
	earlier, latest time.Duration
	until           env.Time
}

func (b *baseRTT) observe(now env.Time, sample time.Duration) time.Duration {
	if now >= b.until {
		b.earlier, b.latest, b.until = cmp.Or(b.latest, sample), sample, now+baseLife
	}
	b.latest = min(b.latest, sample)
	return min(b.earlier, b.latest)
}

// deliveries is what the answers to marks have shown.
type deliveries struct {
	round    round
	answered env.Time // when the latest answer came
	// Nothing is delivered while TCP repairs what an overflow has lost, and then a burst. So a cut goes by an episode: the rounds
	// that have cut the rate in a row, and the one before them. lately is all rounds, faded, to undo a cut that such a stall has caused.
	episode, lately delivery
	caution         float64 // over 1 while the rate is near the link's
}

// delivery is the sum of some rounds.
type delivery struct{ bytes, seconds float64 }

func (d delivery) rate() float64 { return d.bytes / d.seconds }

// add returns the sum with another round, after which a share of the earlier ones is kept.
func (d delivery) add(r delivery, kept float64) delivery {
	return delivery{kept*d.bytes + r.bytes, kept*d.seconds + r.seconds}
}

// round is the answers of one stretch of sending.
type round struct {
	began   env.Time
	bytes   int // delivered since then
	answers int
	prompt  int          // answers with a short delay
	queued  []*peer.Peer // for each answer with a long one, if more data was waiting when its mark left
}

// mostlyQueued reports whether three in four answers were late. A queue delays them all, and a lossy path only those behind a loss.
func (r *round) mostlyQueued() bool { return 4*len(r.queued) >= 3*r.answers }

// sentOverTCP takes a turn of data, on a node that is measuredByTCP. It returns a mark if one is due.
func (e *Estimator) sentOverTCP(t uplink.Turn) wire.Message {
	c, now := &e.flows.Of(t.To).marks, e.env.Now()
	if c.sent += t.Bytes; c.sent-c.latest.offset < markBytes || now-c.latest.at < markGap {
		return nil
	}
	e.lastID++
	c.latest = mark{id: e.lastID, at: now, offset: c.sent, backlogged: t.Backlogged}
	c.awaited = env.AppendLatest(c.awaited, maxMarks, c.latest)
	return &wire.Probe{ID: e.lastID}
}

func (e *Estimator) onMarkAnswered(from *peer.Peer, id uint16) {
	f := e.flows.Find(from)
	if f == nil {
		return
	}
	c, d, now := &f.marks, &e.deliveries, e.env.Now()
	i := slices.IndexFunc(c.awaited, func(m mark) bool { return m.id == id })
	if i < 0 {
		return
	}
	m := c.awaited[i]
	bytes, base := m.offset-c.delivered, c.base.observe(now, now-m.at)
	c.awaited, c.delivered = slices.Delete(c.awaited, 0, i+1), m.offset
	idle, first := m.at-d.answered-uplink.Duration(bytes, e.up.rate), d.answered == 0
	if d.answered = now; first || idle > roundTime {
		d.round, d.caution = round{began: now}, d.caution*math.Exp2(-idle.Seconds()/cautionHalfLife.Seconds())
		return
	}
	r := &d.round
	r.bytes, r.answers = r.bytes+bytes, r.answers+1
	// A lost segment holds up all behind it for up to a second round trip, which is no queue. Nor is the answer's wait on its way back.
	switch delay := now - m.at - base - 2*from.SchedDelay() - from.NeighbourLag.Backlog(); {
	case delay < shortDelay+base/2:
		r.prompt++
	case m.backlogged && (delay > longDelay+base || d.caution > 1):
		r.queued = append(r.queued, from)
	}
	lasts := roundTime
	if d.caution > 1 || r.mostlyQueued() {
		lasts = max(2*roundTime, roundTrips*base)
	}
	if r.answers >= roundMarks && now-r.began >= lasts {
		e.judgeRound()
	}
}

func (e *Estimator) judgeRound() {
	d, now := &e.deliveries, e.env.Now()
	r, rate, caution := d.round, e.up.rate, max(d.caution, 1)
	took := (now - r.began).Seconds()
	latest := delivery{float64(r.bytes), took}
	d.lately = d.lately.add(latest, math.Exp2(-took/latelyHalfLife.Seconds()))
	if r.mostlyQueued() && e.widespread(r.queued) {
		d.episode = d.episode.add(latest, 1)
		rate, d.caution = max(drainShare*d.episode.rate(), rate/2), min(cutCaution*caution, mostCaution)
	} else {
		delivered := min(latest.rate(), rate) // the rest is a burst
		d.episode = delivery{delivered * took, took}
		if 2*r.prompt > r.answers {
			if delivered > keptUp*rate {
				d.caution = caution / riseCaution
			}
			rate = max(rate, delivered*(1+1/caution), min(d.lately.rate(), laterStep*rate))
		}
	}
	e.up.rate = min(max(rate, minRate), tcpShare*e.up.limit, maxUnverified)
	e.up.tested = e.up.rate
	d.round = round{began: now}
}

// widespread reports whether some peers are enough to speak for the link. One never is: it may be the slow end, and its connection
// paces the data better than a rate could, which would leave it idle after each stall.
func (e *Estimator) widespread(peers []*peer.Peer) bool {
	distinct := map[*peer.Peer]bool{}
	for _, p := range peers {
		distinct[p] = true
	}
	return len(distinct) >= min(max(len(e.table.Within(ident.Subtree{}))/2+1, 2), leastWitnesses)
}
