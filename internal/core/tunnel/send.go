package tunnel

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// upShare leaves room for an estimate that is too high. A stream never pauses, so any excess would fill the modem's queue.
	upShare = 0.7
	// A run lasts for about runTime at its rate. Longer ones save wake-ups, and hold up votes for longer.
	runTime, maxRun = 2 * time.Millisecond, 16
	// Without a grant a peer is sent freeRate bytes a second. Under any rate freeBurst bytes go at once, so short exchanges never wait.
	freeRate, freeBurst = 256 * wire.Kbit, 16 << 10
	// leastGrant keeps a connection alive.
	leastGrant = 16 * wire.Kbit
	// grantLasts is how long a sender follows a grant.
	grantLasts = 2 * time.Second
)

// spend books bytes that go now. Idle time earns a credit of up to burst bytes, or what a late timer may cost.
func spend(p *env.Pacer, now env.Time, bytes int, rate float64, burst int) {
	credit := max(uplink.Duration(burst, rate), 2*runTime)
	p.Book(now-credit, uplink.Duration(bytes, rate))
}

// grant is a rate in bytes a second, and when it was given.
type grant struct {
	rate float64
	at   env.Time
}

// inForce returns the rate that a sender now keeps to.
func (g grant) inForce(now env.Time) float64 {
	if g.rate == 0 || now-g.at >= grantLasts {
		return freeRate
	}
	return g.rate
}

// outgoing is what goes to one peer.
type outgoing struct {
	waiting []wire.Message
	grant   grant
	pacer   env.Pacer
	// served is the bytes sent, weighted by the peers of its origin that waited too. The least served goes next.
	served int64
}

// sender is what goes to all peers. It has one run at a time in the uplink's queue.
type sender struct {
	backlogged []*Path
	queued     bool
	served     int64 // of the path that went last
	pacer      env.Pacer
	timer      *env.Timer
}

// Send queues packets. The host bounds how many of them have not left.
func (t *Tunnel) Send(to *Path, packets []wire.Message) {
	if to.peer.Gone {
		t.drop(packets)
		return
	}
	t.Overlay.Hold(to.peer, HoldFor)
	if len(to.out.waiting) == 0 && len(packets) > 0 {
		t.sender.backlogged = append(t.sender.backlogged, to)
		to.out.served = max(to.out.served, t.sender.served) // a path earns nothing while it is idle
	}
	to.out.waiting = append(to.out.waiting, packets...)
	t.release()
}

func (t *Tunnel) onGrant(p *Path, m *wire.Grant) {
	now := t.Env.Now()
	p.out.grant = grant{max(float64(m.Kbit)*wire.Kbit, leastGrant), now}
	p.out.pacer.Limit(now + max(runTime, uplink.Duration(wire.MaxDatagram, p.out.grant.rate)))
	t.release()
}

// release gives the uplink the next run, or sets the timer for it.
func (t *Tunnel) release() {
	s, now := &t.sender, t.Env.Now()
	if s.queued || len(s.backlogged) == 0 {
		return
	}
	var next *Path
	soonest := env.Never
	for _, p := range s.backlogged {
		due := max(p.out.pacer.Due(), s.pacer.Due())
		if soonest = min(soonest, due); due <= now && (next == nil || p.out.served < next.out.served) {
			next = p
		}
	}
	if next == nil {
		s.timer.Within(max(soonest-now, runTime/2))
		return
	}
	run := t.takeRun(next)
	left := func(bool) {
		s.queued = false
		if !next.peer.Gone {
			t.Host.Left(next, len(run))
		}
		t.release()
	}
	s.queued = true
	if !t.Uplink.Queue(uplink.Run{To: next.peer, Class: wire.Streams, Messages: run, Left: left}) {
		left(false)
	}
}

// takeRun takes a path's next packets, and charges for them.
func (t *Tunnel) takeRun(p *Path) []wire.Message {
	s, out, now := &t.sender, &p.out, t.Env.Now()
	up, _ := t.Uplink.Rates()
	share, granted := upShare*up, out.grant.inForce(now)
	count, bytes := 0, 0
	for count < min(len(out.waiting), maxRun) && uplink.Duration(bytes, min(share, granted)) < runTime {
		bytes += uplink.WireSize(out.waiting[count])
		count++
	}
	spend(&s.pacer, now, bytes, share, 0)
	spend(&out.pacer, now, bytes, granted, freeBurst)
	s.served = max(s.served, out.served)
	for _, other := range s.backlogged {
		if other.Origin == p.Origin {
			out.served += int64(bytes)
		}
	}
	run := out.waiting[:count:count]
	if out.waiting = out.waiting[count:]; len(out.waiting) == 0 {
		out.waiting = nil
		s.backlogged = slices.DeleteFunc(s.backlogged, func(other *Path) bool { return other == p })
	}
	return run
}
