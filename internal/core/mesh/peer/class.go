package peer

import (
	"math"
	"math/bits"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// BelievedKbit caps what a peer gains by claiming a fast uplink.
const BelievedKbit = 1_000_000

// MostBelievedKbit is that cap for the widest blocks.
const MostBelievedKbit = 10_000_000

// Tuning of the classes' records.
const (
	// recentHalfLife is the memory in which a sudden change must show. Shorter notices it with fewer
	// blocks when slots are short, and takes more chance failures for one.
	recentHalfLife = 500 * time.Millisecond
	// settledHalfLife is how long a class is held to its record. Shorter hands a bad class more work to
	// try it, and finds a mended one sooner.
	settledHalfLife = time.Minute
)

// Class is the record of the peers that claim about the same uplink. A claim is the one thing by which
// a few nodes can draw most of the work, and a node meets most of its contacts too seldom to know them.
// So a stranger's claim is worth what such claims have lately been worth.
type Class struct {
	recent, settled tally
	// fell is when the record was last found to have halved. Work done before then proves nothing.
	fell env.Time
}

// Classes holds a class for each power of two of Mbit/s. The zero value believes every claim.
type Classes [15]Class

// Of returns the class of a claimed uplink.
func (cs *Classes) Of(upKbit uint32) *Class {
	return &cs[bits.Len32(min(upKbit, MostBelievedKbit)/1000)]
}

// tally counts pieces of work, and forgets them gradually.
type tally struct {
	due, done float64
	at        env.Time
}

func (t tally) aged(now env.Time, halfLife time.Duration) tally {
	keep := math.Exp2(-float64(now-t.at) / float64(halfLife))
	return tally{t.due * keep, t.done * keep, now}
}

// bound is the highest share of work done that the counts leave plausible.
func (t tally) bound() float64 {
	if t.done+1 >= t.due {
		return 1
	}
	return min(1, (t.done+1+math.Sqrt(t.done))/t.due)
}

// Observe records how many pieces of work were expected of the class's peers, and how many were done.
// A nil class keeps no record.
func (c *Class) Observe(now env.Time, due, done float64) {
	if c == nil {
		return
	}
	before := c.Worth(now)
	c.recent, c.settled = c.recent.aged(now, recentHalfLife), c.settled.aged(now, settledHalfLife)
	c.recent.due, c.recent.done = c.recent.due+due, c.recent.done+done
	c.settled.due, c.settled.done = c.settled.due+due, c.settled.done+done
	if c.recent.bound() < before/2 { // a long good record must not hide a sudden change
		c.settled, c.fell = c.recent, now
	}
}

// Worth is the share of their work that the class's peers are taken to do. It is 1 without evidence.
func (c *Class) Worth(now env.Time) float64 {
	if c == nil || c.settled.bound() == 1 {
		return 1
	}
	return c.settled.aged(now, settledHalfLife).bound()
}

// Class returns the class of the peer's claim, or nil before it has made one.
func (p *Peer) Class() *Class { return p.class }

// Claim records the peer's uplink, and puts it in that class. It takes its score along, so a new claim
// is no way out of a class with a bad record.
func (p *Peer) Claim(now env.Time, upKbit uint32, classes *Classes) {
	class := classes.Of(upKbit)
	if class != p.class && p.Score(now) < p.OwnScore(now) {
		p.lost, p.judged = 1-p.Score(now), now
	}
	p.UpKbit, p.class = upKbit, class
}
