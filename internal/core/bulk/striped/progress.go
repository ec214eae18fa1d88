package striped

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

const (
	tick       = 20 * time.Millisecond
	rateWindow = 3 * tick
	// stall is the silence after which a push is over even if the producer seems to be sending still.
	stall = 250 * time.Millisecond
	// So is one that falls dripGrace behind a pace of minPace bytes a second, or of paceShare of the downlink
	// if that is less. A peer could otherwise hold off the pull with a shred now and then.
	dripGrace          = time.Second
	minPace, paceShare = 500_000, 1.0 / 8
	// steadyShare is how much of its mean pace a push keeps while a link, and not its end, is what limits it.
	steadyShare = 0.7
)

// progress measures how the push of one block arrives.
type progress struct {
	layout        block.Layout
	first, latest env.Time // when the block's turn began, and when a new shred last came
	shreds        int
	recent        [rateWindow/tick + 1]int // shreds in the tick of the latest, and in those before it
	// tail is when a stripe near the end of the data first arrived, or env.Never. The producer had sent them all by then.
	tail env.Time
	// earliest is the time from which a wait for the push counts, if the block has queued.
	earliest env.Time
	// released is until when the relays may have held stripes back, because they had seen too few others.
	released env.Time
}

func (p *progress) add(now env.Time, stripe, shreds int) {
	for range min(int(now/tick-p.latest/tick), len(p.recent)) {
		copy(p.recent[1:], p.recent[:])
		p.recent[0] = 0
	}
	p.recent[0] += shreds
	p.shreds += shreds
	p.latest = now
	if (stripe+1)*p.layout.StripeLen >= p.layout.Data*9/10 {
		p.tail = min(p.tail, now)
	}
}

// postpone says that the block's turn has not come yet.
func (p *progress) postpone(now env.Time) { p.first, p.earliest = now, now+rateWindow }

// pace returns the bytes a second that were pushed in about the last rateWindow.
func (p *progress) pace(now env.Time) float64 {
	shreds := 0
	for _, n := range p.recent[:max(0, len(p.recent)-int(now/tick-p.latest/tick))] {
		shreds += n
	}
	return float64(shreds*p.layout.ShredSize) / (rateWindow + now%tick).Seconds()
}

func (p *progress) dripping(now env.Time, down float64) bool {
	return now-p.first > dripGrace+uplink.Duration(p.shreds*p.layout.ShredSize, min(minPace, down*paceShare))
}

// steady reports whether the pace has not fallen off.
func (p *progress) steady(now env.Time) bool {
	return p.pace(now)*(now-p.first).Seconds() > steadyShare*float64(p.shreds*p.layout.ShredSize)
}

// due returns when the push is overdue, if the stripes' paths differ by spread, of which the part lastHop follows their release.
func (p *progress) due(spread time.Duration, lastHop float64) env.Time {
	silent := max(p.latest, p.earliest, p.released) + stall
	if p.tail == env.Never {
		return silent
	}
	return min(silent, max(max(p.tail, p.earliest)+spread, p.released+time.Duration(lastHop*float64(spread))))
}

// promises reports whether asking for the missing shreds would not help: the downlink is busy, or they will be
// here within the horizon, or within a good part of the time so far.
func (p *progress) promises(now env.Time, missing int, down float64, horizon time.Duration) bool {
	pace := p.pace(now)
	return pace >= down/2 || pace*max(horizon, (now-p.first)/4).Seconds() >= float64(missing*p.layout.ShredSize)
}
