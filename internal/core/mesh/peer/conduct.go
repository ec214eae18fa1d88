package peer

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// Tuning of the score.
const (
	// blameFactor is what is left of a score after one failure. Less drops a bad peer sooner, and an
	// unlucky one too.
	blameFactor = 0.25
	// creditGap is the least time between two credits that count, so that many small favours do not
	// hide one large failure. Longer keeps an unlucky peer idle for longer.
	creditGap = time.Second
	// forgiveness is the time in which half of a lost score comes back by itself. Shorter finds a mended
	// peer sooner, and hands a bad one more work.
	forgiveness = 2 * time.Minute
)

// Tuning of the ban. More tokens let a forger waste more verifications; a slower refill keeps a mended
// peer, which may be the only way to some data, unheard for longer.
const (
	forgeryTokens = 3
	forgeryRefill = 2 * time.Second
)

// conduct is what a peer has been seen to do. The zero value has nothing against it.
type conduct struct {
	lost      float64  // the part of the score that was lost, as of judged
	judged    env.Time // the last credit or blame that counted
	worked    env.Time // the last credit, unless blame has followed
	class     *Class
	forgeries env.Pacer // is due when the bucket of failed verifications is full again
}

// Score is 1 for a peer that does the work it accepts, and falls towards 0 for one that does not.
// Whoever chooses among peers weighs them by it. A peer shares the record of its class until it has
// been seen to work.
func (p *Peer) Score(now env.Time) float64 {
	if p.class == nil || p.worked > 0 && p.worked >= p.class.fell {
		return p.OwnScore(now)
	}
	return p.OwnScore(now) * p.class.Worth(now)
}

// OwnScore is Score without the class: what the peer itself has been seen to do.
func (p *Peer) OwnScore(now env.Time) float64 { return 1 - p.lostAt(now) }

func (c *conduct) lostAt(now env.Time) float64 {
	if c.lost == 0 {
		return 0
	}
	return c.lost * math.Exp2(-float64(now-c.judged)/float64(forgiveness))
}

// Credit records that the peer was seen to do work: verified data came from it, or through it.
// An ack is not work.
func (p *Peer) Credit(now env.Time) {
	if p.worked = now; p.lost > 0 && now-p.judged >= creditGap {
		p.lost, p.judged = p.lostAt(now)/2, now
	}
}

// Works reports whether the peer has been seen to do work, and has not been blamed since.
func (p *Peer) Works() bool { return p.worked > 0 }

// Blame records that the peer accepted work, or claimed to hold data, and did not deliver.
// Silence is for Missed, and a refusal is no fault.
func (p *Peer) Blame(now env.Time) {
	p.lost, p.judged, p.worked = 1-p.OwnScore(now)*blameFactor, now, 0
}

// Forged records that data from the peer failed a verification that any honest node makes before it
// passes data on. It costs the peer its whole score and one token.
func (p *Peer) Forged(now env.Time) {
	p.lost, p.judged = 1, now
	p.forgeries.Book(now, forgeryRefill)
	p.forgeries.Limit(now + forgeryTokens*forgeryRefill)
}

// Banned reports whether the peer has no token left. What it sends is then dropped unverified, and it
// is asked for nothing. A ban ends by itself, so a forger costs one failed verification for each refill.
func (p *Peer) Banned(now env.Time) bool {
	return p.forgeries.Wait(now) > (forgeryTokens-1)*forgeryRefill
}
