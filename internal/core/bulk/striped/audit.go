package striped

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/handoff"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// witnessesPerHop is how many nodes of a cell are asked, for each hop from its delegate down. More
	// blame a delegate less often for the faults of those below it, and cost two packets each.
	witnessesPerHop = 3
	// auditGather is how long an audit waits for more stripes to become due.
	auditGather = 30 * time.Millisecond
)

// audit follows the data stripes that the delegates of one cell have acked, until the cell has them.
// An ack costs a delegate nothing, so the sender asks witnesses in the cell what was pushed to them.
// The delegate cannot know who they are.
type audit struct {
	flight *flight
	cell   route.Cell
	timer  *env.Timer
	// A round is under way while asked has any. It is about the stripes in due; the rest wait.
	waiting, due []followed
	asked        []*peer.Peer // those that have not answered yet
	answers      []*wire.Seen
}

// followed is a stripe, and when it should have reached all of its cell.
type followed struct {
	*transfer
	by env.Time
}

// hops is how many relays a stripe passes from a cell's delegate on.
func (n *node) hops(c route.Cell) int {
	if c.Last() {
		return 1
	}
	return 1 + max(1, (n.Table.Depth()-int(c.Subtree.Depth)+route.Digit-2)/route.Digit)
}

// grace is how long a stripe may take through so many relays, the last hop included. Data stripes
// lead the last hop's queues, and one witness is enough, so it does not wait for all of the planned time.
func (f *flight) grace(hops int) time.Duration {
	return f.plan().time*3/4 + time.Duration(hops)*(f.farRoundTrips(0.5)+relaySchedDelays*f.NeighbourLag.SchedDelay()+f.queues(hopQueues))
}

// follow puts an acked stripe on its cell's audit.
func (f *flight) follow(t *transfer) {
	if t.unaudited || t.duty.index >= f.common() || len(t.cell.Relays) < 2 {
		return
	}
	pace := uplink.Duration(t.duty.index*f.stripeBytes(), medianDownlink(t.cell.Relays))
	if pace > longestPace {
		return // the last hop does not wait so long, and leaves such members to pull
	}
	a := f.audits[t.cell.Subtree]
	if a == nil {
		a = &audit{flight: f, cell: t.cell}
		a.timer = f.Env.NewTimer(a.step)
		f.audits[t.cell.Subtree] = a
	}
	jitter := min(t.To().Timeout()-t.To().SmoothedRTT(), f.farRoundTrips(0.5)) // a delegate must not buy time by it
	by := max(t.LeftAt()+f.grace(f.hops(t.cell))+jitter+relaySchedDelays*t.To().Lag(), f.first+pace+f.farRoundTrips(1))
	a.waiting = append(a.waiting, followed{t, by})
	f.active = max(f.active, by)
	if len(a.due) == 0 {
		a.timer.Within(by + auditGather - f.Env.Now())
	}
}

func medianDownlink(peers []*peer.Peer) float64 {
	rates := make([]float64, 0, 64)
	for _, p := range peers[:min(len(peers), cap(rates))] {
		rates = append(rates, downlink(p))
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}

func (a *audit) step() {
	switch {
	case a.flight.over:
	case len(a.due) > 0:
		a.conclude()
	default:
		a.ask()
	}
}

func (a *audit) ask() {
	f, now := a.flight, a.flight.Env.Now()
	slices.SortStableFunc(a.waiting, func(x, y followed) int { return cmp.Compare(x.by, y.by) })
	n := 1
	for n < len(a.waiting) && a.waiting[n].by <= now {
		n++
	}
	a.due, a.waiting = a.waiting[:n:n], a.waiting[n:]
	var wait time.Duration
	for range witnessesPerHop * f.hops(a.cell) {
		w := f.witness(a.cell, a.mayWitness)
		if w == nil {
			break
		}
		a.asked, wait = append(a.asked, w), max(wait, w.Timeout())
		f.Uplink.Send(w, wire.Control, &wire.Audit{Block: f.ref})
	}
	a.timer.Reset(wait)
}

func (a *audit) mayWitness(p *peer.Peer) bool {
	m := a.flight.members[p]
	return !slices.Contains(a.asked, p) && (m == nil || !m.declined && !m.producer) && (len(a.due) > 1 || a.due[0].To() != p)
}

// witness draws a relay of a cell. Claimed rates play no part, so boasting wins no say.
func (n *node) witness(cell route.Cell, fit func(*peer.Peer) bool) *peer.Peer {
	return cell.Pick(n.Env.Rand.Float64(), 1, func(p *peer.Peer) float64 {
		if !p.Usable(n.Env.Now()) || !fit(p) {
			return 0
		}
		return max(p.OwnScore(n.Env.Now()), 0.01) * p.Promptness() / (nearLast + p.RTT).Seconds()
	})
}

func (f *flight) onSeen(from *peer.Peer, m *wire.Seen) {
	for depth := range ident.MaxDepth {
		a := f.audits[from.ID.Subtree(depth)]
		if a == nil || !slices.Contains(a.asked, from) {
			continue
		}
		a.asked = slices.DeleteFunc(a.asked, func(p *peer.Peer) bool { return p == from })
		if a.answers = append(a.answers, m); len(a.asked) == 0 {
			a.conclude()
		}
	}
}

// conclude ends a round. A stripe has arrived if any witness has it, so one that lies cannot accuse a
// delegate. The third of them that report most are not heard, so those cannot cover for one.
func (a *audit) conclude() {
	f, now := a.flight, a.flight.Env.Now()
	slices.SortStableFunc(a.answers, func(x, y *wire.Seen) int { return cmp.Compare(reported(x), reported(y)) })
	if a.queued() {
		f.Env.Count("audits_put_off")
		a.putOff()
	} else if heard := a.answers[:len(a.answers)-len(a.answers)/3]; len(heard) > 0 {
		arrived := func(t followed) bool {
			return slices.ContainsFunc(heard, func(s *wire.Seen) bool { return has(s.Stripes, t.duty.number) })
		}
		f.judge(a.due, arrived)
		if slices.ContainsFunc(heard, func(s *wire.Seen) bool { return !s.Done }) {
			for _, t := range a.due {
				if !arrived(t) {
					f.Env.Count("stripes_undelivered")
					t.failed = true
					t.Fail()
				}
			}
		}
	}
	a.due, a.asked, a.answers = nil, nil, nil
	a.timer.Stop()
	for _, t := range a.waiting {
		a.timer.Within(t.by + auditGather - now)
	}
}

// recall reroutes the stripes that wait for their audit with a delegate that has been found idle meanwhile.
func (a *audit) recall() {
	a.waiting = slices.DeleteFunc(a.waiting, func(t followed) bool {
		if t.State() != handoff.Acked || !t.discredited() {
			return false
		}
		a.flight.Env.Count("stripes_recalled")
		t.failed = true
		t.Fail()
		return true
	})
	if len(a.waiting)+len(a.due) == 0 {
		a.timer.Stop()
	}
}

// putOff has the stripes that were due asked about again, while a witness still needs any.
func (a *audit) putOff() {
	if slices.ContainsFunc(a.answers, func(s *wire.Seen) bool { return !s.Done }) {
		for _, t := range a.due {
			a.waiting = append(a.waiting, followed{t.transfer, a.flight.Env.Now() + a.flight.grace(1)})
		}
	}
}

// queued reports whether blocks queue on their way to most of the witnesses. A stripe that they lack may then
// wait behind others, or have been withdrawn as needless.
func (a *audit) queued() bool {
	n := 0
	for _, s := range a.answers {
		if s.QueueMs > 0 {
			n++
		}
	}
	return 2*n > len(a.answers)
}

// judge scores each delegate once. It has done its work if three in four of its stripes arrived.
func (f *flight) judge(stripes []followed, arrived func(followed) bool) {
	now, balance := f.Env.Now(), map[*peer.Peer]int{}
	for _, t := range stripes {
		if balance[t.To()]++; !arrived(t) {
			balance[t.To()] -= 4
		}
	}
	for _, t := range stripes {
		p := t.To()
		b, open := balance[p]
		switch delete(balance, p); {
		case !open || t.State() != handoff.Acked:
		case b >= 0:
			p.Class().Observe(now, 1, 1)
			p.Credit(now)
		default:
			f.Env.Count("delegates_blamed")
			p.Class().Observe(now, 1, 0)
			p.Blame(now)
		}
	}
}

func has(set []byte, i int) bool { return i/8 < len(set) && set[i/8]>>(i%8)&1 == 1 }

func reported(s *wire.Seen) (stripes int) {
	for _, b := range s.Stripes {
		stripes += bits.OnesCount8(b)
	}
	return stripes
}

// report returns which of the audited stripes have been pushed to this node, by their places in the push.
func (f *flight) report() *wire.Seen {
	seen := &wire.Seen{Block: f.ref, Done: !f.collecting(), Stripes: make([]byte, (len(f.received)+7)/8)}
	for i, shreds := range f.received[:f.common()] {
		if 2*shreds.Count() > f.parts.Whole(f.numberOf(i)).Count() {
			seen.Stripes[i/8] |= 1 << (i % 8)
		}
	}
	return seen
}

// reviewNeighbours holds the claims of the neighbourhood's relays against what they have pushed. The
// neighbourhood is a random sample of the network, so every node learns from every block what each
// class of claim is worth. Only relays that claim more than an even share can be expected to show.
func (f *flight) reviewNeighbours() {
	now, arrived := f.Env.Now(), float64(reported(f.report()))
	var relays []*peer.Peer
	total := 0.0
	share := func(p *peer.Peer) float64 {
		return f.lastHopWeight(f.believed(p)) * f.reliance(p) * p.Promptness()
	}
	for _, p := range f.neighbours() {
		if m := f.members[p]; p.Reachable && p.Usable(now) && (m == nil || !m.producer) {
			relays, total = append(relays, p), total+share(p)
		}
	}
	type count struct{ due, done float64 }
	counts := map[*peer.Class]count{}
	for _, p := range relays {
		if total > 0 && f.lastHopWeight(f.believed(p))*float64(len(relays)) >= total {
			c := counts[p.Class()]
			c.due += 1 - math.Exp(-arrived*share(p)/total)
			if m := f.members[p]; m != nil && m.delivered {
				c.done++
			}
			counts[p.Class()] = c
		}
	}
	for class, c := range counts {
		class.Observe(now, c.due, c.done)
	}
	for _, p := range relays {
		if m := f.members[p]; m != nil && m.brought > 0 {
			p.Credit(now)
		}
	}
}
