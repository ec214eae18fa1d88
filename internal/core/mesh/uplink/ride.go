package uplink

import (
	"math/bits"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxRiders is the most messages that wait for a ride to one peer. With one more, they all leave.
	maxRiders = wire.MaxBundled - 1
	// riderFraming is the most that a bundle adds to a rider's size.
	riderFraming = 2
)

// party is the messages that wait for a ride to one peer.
type party struct {
	to      *peer.Peer
	compose []func() wire.Message // empty once they have left
	due     env.Time              // when they leave alone
}

// riders is all messages that wait for a ride.
type riders struct {
	byPeer  map[*peer.Peer]*party
	parties []*party // those that may come due, oldest first
	timer   *env.Timer
}

// Ride implements Sender.
func (s *Scheduler) Ride(to *peer.Peer, within time.Duration, compose func() wire.Message) {
	r := &s.riders
	p := r.byPeer[to]
	if p == nil {
		p = &party{to: to, due: env.Never}
		r.byPeer[to] = p
		r.parties = append(r.parties, p)
	}
	p.compose = append(p.compose, compose)
	if len(p.compose) > maxRiders {
		within = 0
	}
	p.due = min(p.due, sharedTick(s.Env.Now(), within))
	r.timer.Within(p.due - s.Env.Now())
}

// sharedTick returns a round time in the second half of a wait. Waits that overlap mostly end together,
// so the node wakes once for them.
func sharedTick(now env.Time, within time.Duration) env.Time {
	if within <= 1 {
		return now
	}
	step := time.Duration(1) << (bits.Len64(uint64(within)) - 2)
	return (now + within).Truncate(step)
}

// sendOverdue queues the riders that have found no ride in time.
func (s *Scheduler) sendOverdue() {
	r, now := &s.riders, s.Env.Now()
	for _, p := range r.parties {
		if len(p.compose) == 0 {
			continue
		}
		if p.due > now {
			r.timer.Within(p.due - now)
			continue
		}
		for _, m := range bundle(s.board(p.to)) {
			s.Send(p.to, wire.Control, m)
		}
	}
	r.parties = slices.DeleteFunc(r.parties, func(p *party) bool { return len(p.compose) == 0 })
}

// board composes the messages that wait for a peer. They then wait no more.
func (s *Scheduler) board(to *peer.Peer) (messages []wire.Message) {
	p := s.riders.byPeer[to]
	if p == nil {
		return nil
	}
	delete(s.riders.byPeer, to)
	composers := p.compose
	p.compose = nil
	for _, compose := range composers {
		m := compose()
		if m != nil {
			messages = append(messages, s.stamp(m))
		}
	}
	return messages
}

// load puts the first of the riders into a carrier's datagram, as many as fit, and returns the others.
func load(carrier wire.Message, riders []wire.Message) (loaded wire.Message, rest []wire.Message) {
	_, bundled := carrier.(*wire.Bundle)
	if len(riders) == 0 || bundled {
		return carrier, riders
	}
	room, n := wire.MaxMessage-wire.Size(carrier), 0
	for _, m := range riders[:min(len(riders), maxRiders)] {
		room -= wire.Size(m) + riderFraming
		if room < 0 {
			break
		}
		n++
	}
	if n == 0 {
		return carrier, riders
	}
	return &wire.Bundle{Riders: riders[:n:n], Carrier: carrier}, riders[n:]
}

// bundle packs messages into few datagrams.
func bundle(messages []wire.Message) (datagrams []wire.Message) {
	for len(messages) > 0 {
		var loaded wire.Message
		last := len(messages) - 1
		loaded, messages = load(messages[last], messages[:last])
		datagrams = append(datagrams, loaded)
	}
	return datagrams
}
