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
	// maxPiggybacks is the most messages that wait for a datagram to one peer. With one more, they all leave.
	maxPiggybacks = wire.MaxBundled - 1
	// PiggybackFraming is the most that a bundle adds to a piggyback's size.
	PiggybackFraming = 2
)

// waitingGroup is the messages that wait for a datagram to one peer.
type waitingGroup struct {
	to      *peer.Peer
	compose []func() wire.Message // empty once they have left
	due     env.Time              // when they leave alone
}

// piggybacks is all messages that wait to be piggybacked.
type piggybacks struct {
	byPeer map[*peer.Peer]*waitingGroup
	groups []*waitingGroup // those that may come due, oldest first
	timer  *env.Timer
}

// Piggyback implements Sender.
func (s *Scheduler) Piggyback(to *peer.Peer, within time.Duration, compose func() wire.Message) {
	r := &s.piggybacks
	p := r.byPeer[to]
	if p == nil {
		p = &waitingGroup{to: to, due: env.Never}
		r.byPeer[to] = p
		r.groups = append(r.groups, p)
	}
	p.compose = append(p.compose, compose)
	if len(p.compose) > maxPiggybacks {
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

// sendOverdue queues the piggybacks that have found no datagram in time.
func (s *Scheduler) sendOverdue() {
	r, now := &s.piggybacks, s.Env.Now()
	for _, p := range r.groups {
		if len(p.compose) == 0 {
			continue
		}
		if p.due > now {
			r.timer.Within(p.due - now)
			continue
		}
		for _, m := range bundle(s.takeWaiting(p.to)) {
			s.Send(p.to, wire.Control, m)
		}
	}
	r.groups = slices.DeleteFunc(r.groups, func(p *waitingGroup) bool { return len(p.compose) == 0 })
}

// takeWaiting composes the messages that wait for a peer. They then wait no more.
func (s *Scheduler) takeWaiting(to *peer.Peer) (messages []wire.Message) {
	p := s.piggybacks.byPeer[to]
	if p == nil {
		return nil
	}
	delete(s.piggybacks.byPeer, to)
	composers := p.compose
	p.compose = nil
	for _, compose := range composers {
		m := compose()
		if m != nil {
			messages = append(messages, s.stamp(m, 0))
		}
	}
	return messages
}

// load puts the first of the piggybacks into a carrier's datagram, as many as fit, and returns the others.
func load(carrier wire.Message, piggybacks []wire.Message) (loaded wire.Message, rest []wire.Message) {
	_, bundled := carrier.(*wire.Bundle)
	if len(piggybacks) == 0 || bundled {
		return carrier, piggybacks
	}
	room, n := wire.MaxMessage-wire.Size(carrier), 0
	for _, m := range piggybacks[:min(len(piggybacks), maxPiggybacks)] {
		room -= wire.Size(m) + PiggybackFraming
		if room < 0 {
			break
		}
		n++
	}
	if n == 0 {
		return carrier, piggybacks
	}
	return &wire.Bundle{Piggybacks: piggybacks[:n:n], Carrier: carrier}, piggybacks[n:]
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
