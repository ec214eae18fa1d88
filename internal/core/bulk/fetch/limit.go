package fetch

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// Tuning of the limit.
const (
	// A round lasts at least roundTime and roundMessages, or else longRound and one piece.
	roundTime, roundMessages, longRound = 100 * time.Millisecond, 48, 500 * time.Millisecond
	// recentRounds are remembered, unless nothing is asked for pausedAfter: they may then be of another link.
	recentRounds, pausedAfter = 6, time.Second
	// There is a queue if every answer for half a round has waited over standing. More misses a shallow buffer.
	standing = 12 * time.Millisecond
	// The link is congested if over overrun of a round's messages were lost or late. Less takes random loss for congestion.
	overrun = 0.35
	// The rate then falls to backoff of what arrived, and again each round trip, down to drained of it.
	// A mere queue takes it only to what arrived, since the pace drains that.
	backoff, drained = 0.95, 0.7
	// Each later round trip that uses filled of the rate raises it: by firstStep, then by twice as much, up to lastStep.
	filled, firstStep, lastStep = 0.85, 0.05, 2
	// A queue counts only while 1/nearShare of the rate arrives. Else it is the peers that are slow.
	nearShare = 3
	// idleGap between two shreds means that the link was idle, which says nothing of its rate.
	idleGap = 20 * time.Millisecond
	// limitFor is how long a rate is believed without more evidence, and minRate how slow at worst, in bytes a second.
	limitFor, minRate = 10 * time.Second, 32 << 10
)

// limit is the downlink's rate as the answers show it. It replaces the link's estimate while requests fill the link.
type limit struct {
	rate, step   float64
	until        env.Time
	changed, cut env.Time // when the rate last did, and when it last fell

	began            env.Time // the round
	received         int      // the node's count of bytes then
	messages, missed int
	shreds           int           // their bytes, pushed or pulled
	busy             time.Duration // in which those were arriving
	latest           env.Time      // when the last did
	arrivals, losses []float64     // of the recent rounds

	prompt, waited env.Time // when an answer last began without a wait, and after one
	waiter         *source  // whose that was
	shared         bool     // since the last prompt one, those of several peers have waited
}

func (l *limit) restart(now env.Time, received int) {
	l.arrivals, l.losses = nil, nil
	l.beginRound(now, received)
}

func (l *limit) beginRound(now env.Time, received int) {
	l.began, l.received, l.messages, l.missed = now, received, 0, 0
	l.shreds, l.busy = 0, 0
}

// arrived counts a verified shred.
func (l *limit) arrived(now env.Time, bytes int) {
	l.shreds, l.busy, l.latest = l.shreds+bytes, l.busy+min(now-l.latest, idleGap), now
}

// timed notes how much longer than its peer's quickest an answer took to begin. It may stand behind one piece without a queue.
func (l *limit) timed(now env.Time, s *source, wait time.Duration, rate float64) {
	if wait > standing+uplink.Duration(minPiece*block.MaxShred, rate) {
		l.waited, l.shared, l.waiter = now, l.shared || l.waiter != nil && l.waiter != s, s
	} else {
		l.prompt, l.shared, l.waiter = now, false, nil
	}
}

// settled counts the messages of the answer to a request, and those of them that did not come in time.
// If that ends the round it corrects the rate, unless the request was sent too early to show the last correction.
func (l *limit) settled(now, sent env.Time, messages, missed, received int, rate float64) {
	l.messages, l.missed = l.messages+messages, l.missed+missed
	took := now - l.began
	if took < roundTime || l.messages < roundMessages && (took < longRound || l.messages < minPiece) {
		return
	}
	arrived, loss := float64(received-l.received)/took.Seconds(), float64(l.missed)/float64(l.messages)
	carried := arrived
	if loss > overrun {
		// Losses show only after a timeout, during which the link may have been idle or cut.
		carried = max(arrived, float64(l.shreds)/max(l.busy, idleGap).Seconds())
	}
	l.arrivals, l.losses = env.AppendLatest(l.arrivals, recentRounds, carried), env.AppendLatest(l.losses, recentRounds, loss)
	queued := l.waited-l.prompt > roundTime/2 && l.waited > l.began && arrived > rate/nearShare
	if l.beginRound(now, received); now >= l.until {
		l.step = lastStep
	}
	// A peer that stalls leaves the link idle for a round, so the best one counts. The least loss is taken for random.
	best := slices.Max(l.arrivals) / (1 - min(slices.Min(l.losses), overrun/2))
	// One peer's queue may be its own, to which its window answers. The link's shows as a steady rate below what is asked for.
	steady := slices.Min(l.arrivals[max(0, len(l.arrivals)-recentRounds/2):]) > filled*slices.Max(l.arrivals)
	switch congested := loss > overrun || queued && (l.shared || steady && best < filled*rate); {
	case congested && sent >= l.cut:
		if l.rate, l.step, l.cut = max(min(rate, best), minRate), firstStep, now; loss > overrun {
			l.rate = max(backoff*l.rate, min(rate, drained*best), minRate)
		}
		if best < rate/nearShare {
			l.step = lastStep / 2 // so deep a fall may have been an outage
		}
	case !congested && !queued && sent >= l.changed && arrived > filled*rate*(1-loss):
		l.rate, l.step = max(rate*(1+l.step), backoff*arrived), min(2*l.step, lastStep)
	default:
		return
	}
	l.changed, l.until = now, now+limitFor
}
