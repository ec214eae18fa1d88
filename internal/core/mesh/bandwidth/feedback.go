package bandwidth

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// flow is what is kept for one peer.
type flow struct {
	unreported unreported
	turns      []turn // that await a report, oldest first
	gauge             // of what is sent to it
	out, in    witness
	depth      depth
	marks      marks
	downlink   float64 // as the peer last claimed it
}

// witness is what one direction of a flow says of the link.
type witness struct {
	datagrams    float64 // lately, as of at
	regularUntil env.Time
	at           env.Time
	sent, lost   float64  // of those whose fate is known, and faded likewise
	known        env.Time // when the last of them was offered
}

func faded(after time.Duration) float64 {
	if after == 0 { // as for all but the first datagram of a packet
		return 1
	}
	return math.Exp2(-after.Seconds() / witnessHalfLife.Seconds())
}

func (w *witness) lately(now env.Time) float64 { return w.datagrams * faded(now-w.at) }

func (w *witness) exchanged(at env.Time, datagrams int) {
	if w.datagrams, w.at = w.lately(at)+float64(datagrams), at; w.datagrams >= fullSay/2 {
		w.regularUntil = at + regularFor
	}
}

func (w *witness) add(s sample) {
	kept := faded(s.at - w.known)
	w.sent, w.lost, w.known = kept*w.sent+float64(s.sent), kept*w.lost+float64(s.lost), s.at
}

// turn is the datagrams with counters from first to before end. Reports have reached next.
type turn struct {
	first, next, end uint32
	missing, lost    int // the latter without those at a crowded receiver
	lostLast         bool
	link, flow       load
}

// Left implements uplink.Feedback.
func (e *Estimator) Left(t uplink.Turn) wire.Message {
	if !t.To.TCP {
		e.sentOverUDP(t)
	} else if t.Class != wire.Control && e.measuredByTCP() { // TCP paces itself, and its gaps are datagrams that votes have overtaken
		return e.sentOverTCP(t)
	}
	return nil
}

func (e *Estimator) sentOverUDP(t uplink.Turn) {
	if t.Class != wire.Control { // which may need no answer
		e.floodFilter.sent(t.At)
	}
	// What no report will name is taken to fare like the next turn that one does.
	e.unsampled = min(e.unsampled, shortTrain*fullDatagram) + t.Bytes
	if t.Bytes <= smallDatagram || t.Class == wire.Control {
		return
	}
	f, pace := e.flows.Of(t.To), e.up.pace(t.At)
	// A peer that only asks for data could make itself a majority.
	if t.Class == wire.Live || t.Class == wire.Votes {
		f.out.exchanged(t.At, int(t.To.Sealed-t.First))
	}
	for len(f.turns) > 0 && (t.At-f.turns[0].link.at > memory || f.turns[0].first >= t.First) { // or the session has new keys
		f.turns = f.turns[1:]
	}
	f.turns = append(f.turns, turn{
		first: t.First, next: t.First, end: t.To.Sealed,
		link: e.up.offer(t.At, e.unsampled, pace), flow: f.offer(t.At, t.Bytes, min(pace, f.allowed(t.At))),
	})
	e.unsampled = 0
}

func (e *Estimator) onArrivals(from *peer.Peer, m *wire.Arrivals) {
	f, now := e.flows.Find(from), e.env.Now()
	if f == nil || m.Last >= from.Sealed {
		return
	}
	if f.since < e.up.since { // the link's verdict explains what the flow has lost until then
		f.acquit(e.up.since)
	}
	var link, flow bool
	for ; len(f.turns) > 0 && f.turns[0].count(m); f.turns = f.turns[1:] {
		if t := &f.turns[0]; now-t.link.at < memory {
			s := sample{t.link, int(t.end - t.first), t.lost}
			f.out.add(s)
			f.depth.passed(now, t)
			e.depth.passed(now, t)
			if f.depth.add(now, t, &f.gauge); e.up.limits(now) { // which a few peers cannot bring about
				e.depth.add(now, t, &e.up.gauge)
			}
			link = e.up.add(s) || link
			s.load = t.flow
			flow = f.add(s) || flow
		}
	}
	if len(f.turns) == 0 {
		f.turns = nil
	}
	if link && e.up.losing() {
		e.judge(&e.up)
	}
	if o := &f.overrun; flow && o.lastLost-o.at >= flowTime {
		if _, possible := e.shared(&e.up, o.at); !possible {
			e.env.Count("link_flow_cuts")
			f.cut(now)
			e.capFlows(&f.gauge)
		}
	}
}

// capFlows gives every flow the limit of one, if over a third of the busy ones have been found to have it. The uplink's
// own limit was then the sum of the few flows that happened to be full.
func (e *Estimator) capFlows(like *gauge) {
	now, contacts := e.env.Now(), e.table.Within(ident.Subtree{})
	var busy, capped, sum float64
	for _, p := range contacts {
		if f := e.flows.Find(p); f != nil && now-f.out.at < memory {
			if busy++; f.limits(now) && alike(f.found, like.found) {
				capped, sum = capped+1, sum+f.found
			}
		}
	}
	if !e.up.limits(now) || capped < leastWitnesses || 3*capped <= busy {
		return
	}
	for _, p := range contacts {
		e.flows.Of(p).set(now, sum/capped, e.up.hold)
	}
	e.up.set(now, sum/capped*float64(len(contacts)), e.up.hold)
}

// count takes what a report says for the first time of the turn, and reports whether it is now all known.
func (t *turn) count(m *wire.Arrivals) bool {
	end := m.Last + 1
	for i, run := range m.Runs {
		first := end - min(uint32(run), end)
		if missing := int(min(end, t.end)) - int(max(first, t.next)); i%2 == 1 && missing > 0 {
			if t.missing, t.lostLast = t.missing+missing, t.lostLast || t.end <= end; !m.Crowded {
				t.lost += missing
			}
		}
		end = first
	}
	t.next = max(t.next, m.Last+1)
	return t.next >= t.end
}

// sampleArrival takes a datagram, and those that its sender's counter shows to be missing before it.
func (e *Estimator) sampleArrival(from *peer.Peer, n, bytes int, at env.Time) {
	in, lost := &e.flows.Of(from).in, 0
	// An older gap may be from any time. On a node that lags, it is the socket that has overflowed.
	if at-in.at < witnessHalfLife && in.at >= e.trials.began && from.Skipped > 0 && !e.lagging() {
		lost = int(min(from.Skipped, maxMissing))
	}
	if from.Overtaken {
		e.overtaken = min(e.overtaken+1+firstLoss, maxMissing)
	}
	late := min(lost, int(e.overtaken))
	lost, e.overtaken = lost-late, e.overtaken-float64(late)
	s := sample{e.down.offer(at, bytes, e.down.pace(at)), n + lost, lost}
	s.bytes *= 1 + lost
	in.exchanged(at, s.sent)
	if in.add(s); !e.down.add(s) {
		return
	}
	// A lone peer's losses prove nothing. But a train can find what causes them, and later that it has gone.
	if o := &e.down.overrun; o.loss() > mostChance && maxStep*o.delivered < e.down.rate*(o.lastLost-o.at).Seconds() && e.table != nil && e.alone(from) {
		e.onCongestion(&e.down)
	}
	e.judge(&e.down)
}

// judge cuts a direction of the link if most peers share its overrun. Else their own paths are the cause, or they lie.
func (e *Estimator) judge(d *direction) {
	if proved, _ := e.shared(d, d.overrun.at); !proved {
		return
	}
	e.env.Count(d.cuts)
	now := e.env.Now()
	limited := d.limits(now)
	if d.putDownToChance(now) {
		return
	}
	// The peak may have changed too. The downlink has few probes to show that.
	if d.cut(now); d == &e.down && !limited && !alike(d.found, d.rate) {
		e.onCongestion(d)
	}
	if e.withholdsVotes(d) {
		e.trials.toPass = 0
		e.Tell() // until peers know, their votes crowd out the blocks
	}
}

// shared reports whether most peers have been losing data since some time, and whether reports that are still due could show that.
func (e *Estimator) shared(d *direction, since env.Time) (proved, possible bool) {
	now, contacts := e.env.Now(), e.table.Within(ident.Subtree{})
	var all, losing, due, loudest float64
	for _, p := range contacts {
		f := e.flows.Find(p)
		if f == nil {
			continue
		}
		w, explained := &f.in, false
		if d == &e.up {
			w, explained = &f.out, f.limits(now) && f.overrun.offered() > alikeShare*f.overrun.pace
		}
		say := min(w.lately(now), fullSay)
		// Senders choose when to send, so a few could otherwise be all that there are between two blocks.
		if d == &e.down && now < w.regularUntil {
			all += max(0, regularSay-say)
		}
		switch all += say; {
		case explained:
		case w.known >= since && w.lost > w.sent*d.tolerated(now)/2:
			losing, loudest = losing+say, max(loudest, say)
		case w.known < since && w.at >= since:
			due += say
		}
	}
	witnesses := min(max(len(contacts)/2+1, 2), leastWitnesses)
	if d == &e.down {
		witnesses = max(witnesses, min(len(contacts)/3+1, downWitnesses))
	}
	enough := max(d.majority*all, loudest*(float64(witnesses)-0.5))
	possible = losing+due > max(enough, undisputed*all)
	return possible && losing > enough, possible
}

// alone reports whether one peer is all that the node can measure its uplink by. Either end may then be the slow one.
// A sentry has other peers to learn its own link from.
func (e *Estimator) alone(with *peer.Peer) bool {
	other := func(p *peer.Peer) bool { return p != with && p.Usable(e.env.Now()) }
	return !slices.ContainsFunc(e.table.Within(ident.Subtree{}), other) && !e.table.BehindSentries()
}

// Congestion implements uplink.Feedback.
func (e *Estimator) Congestion() uplink.Congestion {
	return uplink.Congestion{Limited: e.up.sustained(e.env.Now()) < e.up.rate || e.up.peak() > e.up.rate, Filtered: e.down.filtered && e.down.limits(e.env.Now())}
}

// FlowRate implements uplink.Feedback.
func (e *Estimator) FlowRate(to *peer.Peer) float64 {
	rate := math.Inf(1)
	if e.up.peak() > e.up.rate {
		rate = e.up.rate
	}
	if f := e.flows.Find(to); f != nil {
		f.followClaim(to)
		rate = min(rate, f.allowed(e.env.Now()))
		if _, shallow := e.ShortTurn(to); shallow {
			rate = min(rate, max(2*f.downlink, leastLimit), e.up.pace(e.env.Now())) // so that data can prove the claim too low
		}
	}
	return rate
}

// ShortTurn implements uplink.Feedback.
func (e *Estimator) ShortTurn(to *peer.Peer) (datagrams int, ok bool) {
	if to.Filtered {
		return filteredTurn, true
	}
	if f := e.flows.Find(to); f != nil && f.depth.shallow(e.env.Now()) {
		return f.depth.longest, true
	}
	return e.depth.longest, e.depth.shallow(e.env.Now())
}

// followClaim takes what a peer's own trains have found of its downlink.
func (f *flow) followClaim(p *peer.Peer) {
	claimed := float64(p.DownKbit) * wire.Kbit
	if f.downlink > 0 {
		f.followTrains(f.downlink, claimed)
	}
	f.downlink = claimed
}
