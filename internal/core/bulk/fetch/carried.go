package fetch

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// Tuning of the rate that arrivals show.
const (
	// Arrivals are counted over at least carriedSpan, and the highest rate fades with carriedMemory. A shorter memory
	// takes peers that slow down for a slower link.
	carriedSpan, carriedMemory = 100 * time.Millisecond, 20 * time.Second
	// On a slow link a span lasts for spanBytes, so that it has several answers.
	spanBytes = 64 << 10
	// The link has a queue if every answer of a span has waited over standing. More misses a shallow buffer.
	standing = 12 * time.Millisecond
	// That counts only once 1/nearShare of its estimate has arrived, and as much of the span was answers. Else it is
	// the peers that are slow, or busy with a push.
	nearShare = 3
	// It may be overflowing if a span loses over lossyShare. More loses more to a policer.
	lossyShare = 0.03
	// After either, the pace exceeds the arrivals slowly at first, and is twice them after doubleAfter. Less builds deeper queues.
	doubleAfter = 2 * time.Second
	// Beyond the estimate it is at most probeGain times them. More fills a fast link sooner, and overflows it by more.
	probeGain = 2
)

// carried is the highest rate at which data has arrived while the node was pulling. It corrects the link's
// estimate both ways, since trains say little on a link that is full. See journal/pace-by-arrivals.md.
type carried struct {
	rate   float64
	latest float64 // of the last span
	span   span
	// queued and lossy are when a span last was, or zero. A queue that may be the holders' counts as loss: the pace keeps to the estimate.
	queued, lossy env.Time
}

// span is what has been seen since a time, at which the node had received so many bytes.
type span struct {
	since             env.Time
	received          int
	unasked           int // bytes
	waited, prompt    int // answers
	messages, missing int // of answers
}

func (s *span) timed(wait time.Duration) {
	if wait > standing {
		s.waited++
	} else {
		s.prompt++
	}
}

func (s *span) lost(missing, of int) { s.messages, s.missing = s.messages+of, s.missing+missing }

// count takes the node's count of bytes. A rate must last for two spans: one may hold what had waited in the socket.
func (c *carried) count(now env.Time, received int, estimate float64) {
	s, took, bytes := c.span, now-c.span.since, received-c.span.received
	if took < carriedSpan || bytes < spanBytes && took < pausedAfter {
		return
	}
	rate, faded := float64(bytes)/took.Seconds(), c.rate*math.Exp(-float64(took)/float64(carriedMemory))
	c.rate, c.latest, c.span = max(min(rate, c.latest), faded), rate, span{since: now, received: received}
	waited := s.waited > 0 && s.prompt == 0 && nearShare*c.rate > estimate
	if waited && nearShare*(bytes-s.unasked) > bytes {
		c.queued = now
	}
	if waited && c.queued != now || float64(s.missing) > lossyShare*float64(s.messages) {
		c.lossy = now
	}
	if max(c.queued, c.lossy) == now { // the link may have fallen
		c.rate = min(c.rate, max(rate, estimate))
	}
}

// full reports whether answers have lately waited for this node's link.
func (c *carried) full(now env.Time) bool { return c.queued != 0 && now-c.queued < pausedAfter }

// correct returns the rate to count on, given the link's estimate.
func (c *carried) correct(now env.Time, estimate float64) float64 {
	rate := max(estimate, c.rate*min(gainSince(c.lossy, now), probeGain))
	if c.queued != 0 {
		rate = min(rate, max(c.rate, estimate/nearShare)*gainSince(c.queued, now))
	}
	return rate
}

func gainSince(full, now env.Time) float64 {
	if full == 0 {
		return math.Inf(1)
	}
	doublings := float64(now-full) / float64(doubleAfter)
	return math.Exp2(doublings * doublings)
}
