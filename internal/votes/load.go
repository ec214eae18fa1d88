package votes

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/wire"
)

// Capacity is the votes a second, from all voters together, above which a node sheds them.
const Capacity = 12_000

const (
	// capacityBurst is how many votes beyond Capacity pass before shedding starts.
	capacityBurst = 2 * Capacity
	// ranksPerVote scales ranks. A voter draws each evenly below this times its own rate, so a
	// ceiling on ranks cuts every voter to the same rate and leaves slower ones alone. Nodes see the
	// same ranks and so choose about the same ceiling, without having to agree.
	ranksPerVote = 4
	// noCeiling sheds nothing.
	noCeiling = math.MaxUint16
	// loadPeriod is how often the load is judged.
	loadPeriod = 200 * time.Millisecond
	// maxRankSample bounds the ranks that are sorted to find a ceiling.
	maxRankSample = 4096
)

// load measures the accepted votes and sets the highest rank that is accepted.
type load struct {
	env     *env.Env
	timer   *env.Timer // runs while there is any load
	ceiling uint16

	since        env.Time
	count, bytes int
	ranks        []uint16 // of this period's votes, under pressure only

	votesPerSecond, bytesPerSecond float64
	excess                         float64 // votes beyond Capacity, not yet made up for
}

func (l *load) init(e *env.Env) { l.env, l.timer, l.ceiling = e, e.NewTimer(l.judge), noCeiling }

func (l *load) shedding() bool { return l.ceiling < noCeiling }

func (l *load) rate() float64 { return l.votesPerSecond }

// fairRate returns the votes a second that the ceiling leaves to each voter.
func (l *load) fairRate() float64 { return (float64(l.ceiling) + 1) / ranksPerVote }

// note counts a genuine vote. Forged ones must not move the ceiling.
func (l *load) note(v *wire.Vote) {
	if !l.timer.Active() {
		l.since = l.env.Now()
		l.timer.Reset(loadPeriod)
	}
	l.count++
	l.bytes += v.Size()
	if (l.excess > 0 || l.shedding()) && len(l.ranks) < maxRankSample {
		l.ranks = append(l.ranks, v.Rank)
	}
}

func (l *load) judge() {
	seconds := (l.env.Now() - l.since).Seconds()
	rate := float64(l.count) / seconds
	// A rise counts at once and a fall slowly, since too few relays cost more than too many.
	follow := func(old, now float64) float64 { return max(now, 0.8*old+0.2*now) }
	l.votesPerSecond = follow(l.votesPerSecond, rate)
	l.bytesPerSecond = follow(l.bytesPerSecond, float64(l.bytes)/seconds)
	l.excess = min(max(0, l.excess+float64(l.count)-Capacity*seconds), capacityBurst)

	switch {
	case rate > Capacity && len(l.ranks) > 0 && (l.shedding() || l.excess == capacityBurst):
		slices.Sort(l.ranks)
		l.ceiling = min(l.ranks[int(float64(len(l.ranks))*Capacity/rate)], noCeiling-1)
	case l.shedding():
		const fastestRise = 4
		l.ceiling = uint16(min((float64(l.ceiling)+1)*Capacity/max(rate, Capacity/fastestRise), noCeiling))
	}

	l.since, l.count, l.bytes, l.ranks = l.env.Now(), 0, 0, nil
	if l.votesPerSecond >= 1 || l.shedding() {
		l.timer.Reset(loadPeriod)
	} else {
		l.votesPerSecond, l.bytesPerSecond, l.excess = 0, 0, 0
	}
}
