package tcpmodel

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	fullSegment = headers + wire.MaxDatagram
	// A window begins at firstWindow, and is never below leastWindow.
	firstWindow, leastWindow = 10 * fullSegment, 4 * fullSegment
	// The window is windowGain round trips at the estimated rate. Pacing lets the segments of one quantum leave together.
	windowGain, quantum = 2, time.Millisecond
	// A connection paces at startGain times the rate, until that has not grown by startGrowth for startRounds.
	startGain, startGrowth, startRounds = 2.77, 1.25, 3
	// rateRounds is for how many round trips the highest rate is remembered.
	rateRounds = 10
)

// gains is the pacing's factors after the start, one for each round trip.
var gains = [...]float64{0.75, 1, 1, 1, 1, 1, 1, 1.25}

// bbr is the congestion control that the host asks for. It follows the rate of delivery, and takes no loss for congestion.
type bbr struct {
	rtt, leastRTT time.Duration
	rates         [rateRounds]float64 // the highest of each round, in bytes a second
	rounds        int                 // those in which the sender had data throughout
	roundEnd      int                 // of delivered
	startRate     float64
	flatRounds    int

	inFlight, delivered int
	idleUntil           int // of delivered: what is sent before that may show too low a rate
	// deliveredAt is when the last acknowledged segment was, and thatSentAt when it had been sent.
	deliveredAt, thatSentAt time.Duration
	sendAt                  time.Duration
}

// sample is the state of a bbr when it sent a segment.
type sample struct {
	size, delivered             int
	at, deliveredAt, thatSentAt time.Duration
	idle                        bool
}

func (b *bbr) rate() float64 { return slices.Max(b.rates[:]) }

func (b *bbr) starting() bool { return b.flatRounds < startRounds }

func (b *bbr) hasRoom() bool {
	window := max(leastWindow, int(windowGain*b.rate()*(b.leastRTT+quantum).Seconds()))
	return b.inFlight < window || b.starting() && b.inFlight < firstWindow
}

// idle notes that there was room, and nothing to send.
func (b *bbr) idle() { b.idleUntil = b.delivered + b.inFlight + 1 }

func (b *bbr) sent(now time.Duration, size int) sample {
	if b.inFlight == 0 {
		b.deliveredAt, b.thatSentAt = now, now
	}
	pace := gains[b.rounds%len(gains)] * b.rate()
	if b.starting() {
		pace = startGain * max(b.rate(), firstWindow/max(b.rtt, quantum).Seconds())
	}
	b.inFlight += size
	b.sendAt = max(b.sendAt, now-quantum) + time.Duration(float64(size)/max(pace, fullSegment)*float64(time.Second))
	return sample{size, b.delivered, now, b.deliveredAt, b.thatSentAt, b.delivered < b.idleUntil}
}

func (b *bbr) observeRTT(rtt time.Duration) {
	b.rtt = (7*cmp.Or(b.rtt, rtt) + rtt) / 8
	b.leastRTT = min(cmp.Or(b.leastRTT, rtt), rtt)
}

func (b *bbr) acknowledged(now time.Duration, s sample) {
	b.observeRTT(now - s.at)
	b.inFlight, b.delivered = b.inFlight-s.size, b.delivered+s.size
	b.deliveredAt, b.thatSentAt = now, s.at
	if s.delivered >= b.roundEnd && !s.idle {
		if b.roundEnd = b.delivered; b.starting() && b.rate() >= startGrowth*b.startRate {
			b.startRate, b.flatRounds = b.rate(), 0
		} else {
			b.flatRounds++
		}
		b.rounds++
		b.rates[b.rounds%rateRounds] = 0
	}
	highest := &b.rates[b.rounds%rateRounds]
	*highest = max(*highest, float64(b.delivered-s.delivered)/max(now-s.deliveredAt, s.at-s.thatSentAt).Seconds())
}
