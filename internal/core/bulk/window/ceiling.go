package window

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
)

// journal/bugs/burst-of-large-blocks.md has the measurements behind these.
const (
	// horizon is the time in which all that is in flight has to arrive, at the measured rate. It is half of what a node is
	// promised, and leaves the rest to slower nodes and to a rate that falls.
	horizon = 5 * time.Second
	// presumedRate is the bytes a second that a network is taken to carry at least: about 20 Mbit/s.
	presumedRate = 2.5 * (1 << 20)
	// besideBytes and one block of any size may always be in flight, so that small blocks do not wait for a wide one.
	besideBytes = 4 << 20
	// rateLasts is how long a rate stands while no block arrives.
	rateLasts = time.Minute
)

// deliveries measures the rate at which a node's blocks arrive, as BBR does. The network carries at least that.
type deliveries struct {
	bytes    int     // ever
	rate     float64 // bytes a second: the best of the latest samples
	measured env.Time
}

// deliveryMark is where a block's sample begins: at the latest arrival before its push, or at that push if none was awaited.
type deliveryMark struct {
	bytes int
	at    env.Time
}

// sample follows a block's arrival. A few bytes can pass a link faster than it carries many, so no sample is shorter than the slack.
func (d *deliveries) sample(now env.Time, from deliveryMark) {
	rate := float64(d.bytes-from.bytes) / max(slack, now-from.at).Seconds()
	if rate >= d.rate || now-d.measured > memory {
		d.rate, d.measured = rate, now
	}
}

// needs returns how long some bytes take.
func (d *deliveries) needs(now env.Time, bytes int) time.Duration {
	if now-d.measured > rateLasts {
		d.rate = 0
	}
	return uplink.Duration(bytes, max(d.rate, presumedRate))
}

// overCeiling reports whether a draft would arrive beyond the horizon. Unlike full, it does not wait for a block to be
// late, by when a fast uplink has taken a whole burst.
//
// A large block keeps receipts away as a partition does. So silence lets blocks through singly, at half of the presumed
// rate, and their receipts are asked of other peers. It opens the window only after two horizons.
func (f *inFlight) overCeiling(now env.Time, next Load) bool {
	f.forgetUnanswered(now)
	bytes := f.bytes() + next.Bytes + next.Draft
	if bytes-next.Draft < mostBytes && f.delivered.needs(now, bytes) <= horizon {
		return false
	}
	largest := max(next.Draft, next.Bytes/max(1, next.Blocks))
	for _, b := range f.blocks {
		largest = max(largest, b.bytes())
	}
	if bytes-largest <= besideBytes {
		return false
	}
	if len(f.blocks) == 0 {
		return true
	}
	quiet := now - max(f.heard, f.blocks[len(f.blocks)-1].at)
	overdue := quiet > min(uplink.Duration(largest, presumedRate/2), horizon)
	return now-f.heard <= 2*horizon && (!overdue || next.Blocks > 0)
}

// forgetUnanswered ends a silence after which nothing was pushed, so that it does not leave the window open for the next burst.
func (f *inFlight) forgetUnanswered(now env.Time) {
	if n := len(f.blocks); n > 0 && now-max(f.heard, f.blocks[n-1].at) > 2*horizon {
		f.blocks, f.cost = nil, 0
	}
}
