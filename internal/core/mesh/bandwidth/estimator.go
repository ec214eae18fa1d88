// Package bandwidth estimates what each direction of the node's own link carries.
//
// A link is a peak rate and a token bucket. Trains measure the peak, also of a link that is idle: each puts a lower and an
// upper bound on it, and the estimate stays where it is until bounds exclude it. Probes that go unanswered bring the
// next train forward. So does a link that stays full, and a downlink that far outruns its estimate.
//
// Trains are too short to empty a bucket, so a gauge finds that from the loss of the data itself. There is one for the uplink and
// one for each flow, which peers' reports feed, and one for the downlink, which the gaps in their counters feed.
package bandwidth

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Config is what an estimator needs.
type Config struct {
	Env *env.Env
	// UpMbit and DownMbit are the configured rates: believed until trains refute them, and never
	// exceeded. Zero is unknown.
	UpMbit, DownMbit float64
	// Remembered is where the rates start that are not configured.
	Remembered Memory
}

// Traffic is all that the services tell the link. It measures the rates for them, and each keeps its own control law.
type Traffic struct {
	// Busy reports that a block is arriving, which a train would delay.
	Busy func() bool
	// Reserved reports that the uplink is needed for data that would be lost behind a train. None is sent meanwhile.
	Reserved func() bool
	// Full reports that catch-up fills the downlink, and knows its rate from that. A train waits for it to end.
	Full func() bool
	// BlockDemand and VoteDemand return the bytes a second of the latest blocks and votes, whether or not they have come.
	BlockDemand, VoteDemand func() float64
	// Backlog returns the bytes of the blocks that the node is fetching.
	Backlog func() int
}

// NoTraffic returns that of a node without services.
func NoTraffic() Traffic {
	no, none := func() bool { return false }, func() float64 { return 0 }
	return Traffic{Busy: no, Reserved: no, Full: no, BlockDemand: none, VoteDemand: none, Backlog: func() int { return 0 }}
}

// Estimator implements uplink.Estimator.
type Estimator struct {
	// Tell is called when peers must learn of the rates at once, or their next push may cut the node off or leave out its votes.
	Tell func()

	env     *env.Env
	table   peer.Table
	uplink  uplink.Sender
	traffic Traffic

	up, down direction
	lastID   uint16 // of trains and probes
	received int    // bytes of all authentic datagrams
	arriving map[*peer.Peer]*arrival
	probes   map[uint16]*probe
	served   env.Bucket

	flows      peer.Slot[flow]
	unsampled  int // bytes that have left since the uplink's latest load
	complaints env.Bucket
	depth      depth // of all flows together

	// overtaken is how many of the next gaps in the counters are taken for reordering: those that have been filled late,
	// and a few more, or chance loss would use them up.
	overtaken float64

	underrated  stretch // of the downlink
	bursts      bursts
	floodFilter floodFilter
	echoes      echoes
	deliveries  deliveries
	carriers    carriers
	// limitedUntil is when DownlinkLimits may next bring a train forward.
	limitedUntil env.Time
	trials       trials
}

// direction is the uplink or the downlink.
type direction struct {
	estimate
	gauge
	fan      fan // only the uplink has any
	majority float64
	cuts     env.Counter

	// timer is always set: to give up on the pending train if there is one, and else to start the next.
	timer     *env.Timer
	pending   bool
	awaited   []sentTrain // the latest with no result, oldest first
	spent     env.Bucket
	hopeful   bool // the next train may find more: the link is full, or the last one did
	pause     time.Duration
	followUps int           // that are left
	waited    time.Duration // by the next train, for a quiet link
	fullUntil env.Time      // before which that wait would be in vain
	full      stretch
	halfPaid  bool // the next train is, by a stretch

	unprobed int // bytes since the last probe
	missed   int // probes in a row
	sampler  sampler
}

// New returns an estimator that believes the configured rates. It measures nothing until Start.
func New(c Config) *Estimator {
	e := &Estimator{env: c.Env, arriving: map[*peer.Peer]*arrival{}, probes: map[uint16]*probe{}}
	e.up.estimate = newEstimate(c.UpMbit*wire.Mbit, initialUp)
	e.down.estimate = newEstimate(c.DownMbit*wire.Mbit, initialDown)
	e.up.sampler.period, e.down.sampler.period = upProbePeriod, downProbePeriod
	e.up.majority, e.down.majority = upMajority, downMajority
	e.up.cuts, e.down.cuts = "link_cuts", "link_down_cuts"
	e.traffic, e.Tell = NoTraffic(), func() {}
	e.recall(c.Remembered)
	return e
}

// Start begins to measure.
func (e *Estimator) Start(table peer.Table, sender uplink.Sender, traffic Traffic) {
	e.table, e.uplink, e.traffic = table, sender, traffic
	for _, d := range []*direction{&e.up, &e.down} {
		d.pause, d.followUps = firstPause, followUps
		d.timer = e.env.After(e.spread(firstPause), func() { e.onTimer(d) })
	}
}

// Forget takes the rates back to the configured ones, or at least the first guesses. It is for a node that has moved to TCP, which what
// was found of UDP may not hold for.
func (e *Estimator) Forget() {
	forget := func(d *direction, guess float64) {
		if d.limit < math.Inf(1) {
			d.estimate = newEstimate(d.limit, guess)
		} else {
			d.estimate = newEstimate(0, max(guess, d.rate))
		}
		d.gauge, d.pause, d.followUps = gauge{}, firstPause, followUps
	}
	forget(&e.up, initialUp)
	forget(&e.down, initialDown)
	e.deliveries, e.echoes = deliveries{}, echoes{}
	e.Tell()
}

// Rates implements uplink.Estimator.
func (e *Estimator) Rates() (up, down float64) {
	return e.up.pace(e.env.Now()), e.down.pace(e.env.Now())
}

func (d *direction) pace(now env.Time) float64 { return min(d.peak(), d.allowed(now)) }

// Lasting is Rates without a burst, or a limit that is about to end. It is what peers are told.
func (e *Estimator) Lasting() (up, down float64) {
	then := e.env.Now() + lastingHold
	return min(e.up.peak(), e.up.sustained(then)), min(e.down.rate, e.down.sustained(then))
}

// BytesReceived returns the bytes on the wire of all authentic datagrams so far.
func (e *Estimator) BytesReceived() int { return e.received }

// Sent implements uplink.Estimator.
func (e *Estimator) Sent(bytes int) {
	e.carried(&e.up, bytes)
	if e.up.full.add(e.env.Now(), bytes, fullShare*e.up.peak(), fullFor) {
		e.sendFan()
		e.onFull(&e.up, trainBurst/2)
	}
}

// Received is told of each authentic datagram's bytes on the wire, before its message is handled.
func (e *Estimator) Received(from *peer.Peer, carrier wire.Type, bytes int, waited time.Duration) {
	e.ReceivedRun(from, carrier, 1, bytes, waited)
}

// ReceivedRun is Received for n datagrams that have come together, of which the last has the peer's Counter.
// If they are several, no gap lies before or among them.
func (e *Estimator) ReceivedRun(from *peer.Peer, carrier wire.Type, n, bytes int, waited time.Duration) {
	if e.received += bytes; from.TCP {
		if e.measuredByTCP() {
			e.receivedOverTCP(from)
		}
		return
	}
	e.noteArrival(from, carrier, n, bytes)
	e.heedFilter(e.env.Now()-waited, carrier, bytes)
	if carrier.Family() == wire.FamilyLink {
		return // trains overflow queues on purpose
	}
	if e.bursts.add(e.env.Now()-waited, bytes, e.down.rate) && e.table != nil && (e.outrun(waited) || e.alone(from)) {
		e.DownlinkLimits() // the estimate may be of a lone peer's uplink, which does not say when it recovers
	}
	full := e.down.full.add(e.env.Now(), bytes, saturated*e.down.rate, fullFor) && e.bursts.worthATrain()
	if e.underrated.add(e.env.Now(), bytes, gain*e.down.rate, underratedFor) || full {
		e.onFull(&e.down, trainReserve/2)
	}
	e.trials.carried(bytes)
	e.sampleArrival(from, n, bytes, e.env.Now()-waited)
	e.carried(&e.down, bytes*int(1+min(from.Skipped, fullSay)))
}

// outrun reports whether the latest datagram shows the downlink to be faster than its estimate, and a train can be spared to confirm that.
func (e *Estimator) outrun(waited time.Duration) bool {
	return e.bursts.outran == e.env.Now()-waited && e.down.spent.Take(e.env.Now(), 0, trainRate, trainBurst-trainReserve)
}

// DownlinkLimits is told that data is held back for the estimate of the downlink. Peers keep within that
// estimate too, so nothing else would show that the link has recovered.
func (e *Estimator) DownlinkLimits() {
	now := e.env.Now()
	if now >= e.limitedUntil {
		e.limitedUntil = now + max(fullFor, uplink.Duration(fullBytes, e.down.rate))
		e.measureSoon(&e.down)
	}
}

// Handle takes a message of the link family.
// waited is how long ago the message arrived: a busy node must not take its own delay for the link's.
func (e *Estimator) Handle(from *peer.Peer, m wire.Message, waited time.Duration) {
	switch m := m.(type) {
	case *wire.Train:
		e.onTrain(from, m, e.env.Now()-waited)
	case *wire.TrainAsk:
		e.onAsk(from, m)
	case *wire.TrainReport:
		e.measured(&e.up, from, m.ID, boundsOf(m))
	case *wire.Probe:
		e.uplink.Reply(from, &wire.ProbeAck{ID: m.ID})
	case *wire.Arrivals:
		e.onArrivals(from, m)
	case *wire.ArrivalsAsk:
		e.reportSoon(from)
	case *wire.ProbeAck:
		e.onProbeAck(from, m)
	}
}

// fastPeer returns the best of a few contacts by score and promptness, or nil. None is on TCP, whose window would be measured and not the link.
// Callers cap the score at what is fast enough, so that boasting does not make a liar the one who is asked.
func (e *Estimator) fastPeer(score func(*peer.Peer) float64) (best *peer.Peer) {
	contacts, most := e.table.Within(ident.Subtree{}), -1.0
	for range min(draws, 2*len(contacts)) {
		p := contacts[e.env.Rand.IntN(len(contacts))]
		worth := score(p) * p.Promptness()
		if p.Usable(e.env.Now()) && !p.TCP && worth > most {
			best, most = p, worth
		}
	}
	return best
}

// spread lengthens a pause by up to a half, so that nodes do not measure in step.
func (e *Estimator) spread(d time.Duration) time.Duration {
	return d + time.Duration(e.env.Rand.Int64N(int64(d/2)))
}

var filler [wire.MaxMessage]byte

// fill returns what makes a full datagram of a message that has none yet.
// The filler's length then takes one byte more.
func fill(m wire.Message) []byte { return filler[wire.Size(m)+1:] }
