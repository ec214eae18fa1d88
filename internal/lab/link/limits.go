package link

import (
	"time"

	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// bucket is a token bucket. It is kept as the time at which it will be full again.
type bucket struct {
	nanosPerToken float64 // zero if it sets no limit
	burst         float64
	fullAt        time.Duration
}

func newBucket(perSecond, burst float64) bucket {
	if perSecond == 0 {
		return bucket{}
	}
	return bucket{float64(time.Second) / perSecond, burst, longAgo}
}

func (b *bucket) limits() bool { return b.nanosPerToken > 0 }

// readyAt returns from when the bucket holds so many tokens.
func (b *bucket) readyAt(tokens int) time.Duration {
	if !b.limits() {
		return longAgo
	}
	return b.fullAt - time.Duration((b.burst-float64(tokens))*b.nanosPerToken)
}

// take removes tokens, if the bucket holds them.
func (b *bucket) take(now time.Duration, tokens int) bool {
	if now < b.readyAt(tokens) {
		return false
	}
	b.fullAt = max(b.fullAt, now) + time.Duration(float64(tokens)*b.nanosPerToken)
	return true
}

// limiter enforces the scenario.Limits of one direction.
type limiter struct {
	packets, bytes bucket // these drop
	shaper         bucket // this delays
	newFlow        bucket
	flows          map[int]bucket // by peer
	// A packet beyond the policer bars all for a time.
	bar, barredUntil time.Duration
}

func newLimiter(l *scenario.Limits) *limiter {
	if *l == (scenario.Limits{}) {
		return nil
	}
	made := &limiter{packets: newBucket(l.PolicerPPS, l.PolicerBurst), newFlow: newBucket(l.FlowPPS, l.FlowBurst), flows: map[int]bucket{}}
	made.bar, made.barredUntil = scenario.Milliseconds(l.PolicerBarMs), longAgo
	if bytes := newBucket(l.BucketMbit*wire.Mbit, l.BucketBytes); l.BucketDrops {
		made.bytes = bytes
	} else {
		made.shaper = bytes
	}
	return made
}

// admits reports whether a packet passes the policers, one after another. A nil limiter admits all.
func (l *limiter) admits(now time.Duration, peer, size int) bool {
	return l == nil || l.flowAdmits(now, peer) && l.policerAdmits(now) && l.bytes.take(now, size)
}

func (l *limiter) policerAdmits(now time.Duration) bool {
	if now < l.barredUntil {
		return false
	}
	passes := l.packets.take(now, 1)
	if !passes && l.bar > 0 {
		l.barredUntil = now + l.bar
	}
	return passes
}

func (l *limiter) flowAdmits(now time.Duration, peer int) bool {
	if !l.newFlow.limits() {
		return true
	}
	flow, known := l.flows[peer]
	if !known {
		flow = l.newFlow
	}
	passes := flow.take(now, 1)
	l.flows[peer] = flow
	return passes
}

// Allowance is a limit in bytes on the wire. It passes at most Burst, and Rate more each second.
type Allowance struct{ Rate, Burst float64 }

// Allowances returns the limits on a node's link, if it exchanges the protocol's largest datagrams with so many peers.
func (t *Topology) Allowances(node, peers int) (up, down []Allowance) {
	class := t.Class(node)
	packet := float64(min(class.MTU, wire.MaxDatagram+wire.IPOverhead))
	return allowances(&class.Limits, packet, float64(peers)), allowances(&class.Down, packet, float64(peers))
}

func allowances(l *scenario.Limits, packet, flows float64) (all []Allowance) {
	if l.PolicerPPS > 0 {
		all = append(all, Allowance{l.PolicerPPS * packet, l.PolicerBurst * packet})
	}
	if l.FlowPPS > 0 {
		all = append(all, Allowance{l.FlowPPS * packet * flows, l.FlowBurst * packet * flows})
	}
	if l.BucketMbit > 0 {
		all = append(all, Allowance{l.BucketMbit * wire.Mbit, l.BucketBytes})
	}
	return all
}
