package session

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// The whole network calls a listed trusted node at once, and every confirmation waits for that node's own blocks and receipts.
// So its key exchanges take only the time that other work leaves. journal/trusted-crowds.md has the measurements.
const (
	// A Hello that has waited for crowdQueue on the host shows that work is queueing. None then has a turn for as long again,
	// in which the queue drains and timers fire.
	crowdQueue = 50 * time.Millisecond
	// leastPerSecond have one all the same, since a host may be slow for another cause.
	leastPerSecond, leastBurst = 20, 100
)

// crowd decides which of the Hellos that are not urgent have a turn.
type crowd struct {
	rationed    bool
	pausedUntil env.Time
	least       env.Bucket
}

// RationCrowd says whether Hellos that are not urgent give way to the node's other work.
func (l *Layer) RationCrowd(rationed bool) { l.acceptor.crowd.rationed = rationed }

func (c *crowd) hasTurn(now env.Time, waited time.Duration) bool {
	if waited >= crowdQueue {
		c.pausedUntil = now + crowdQueue
	}
	return !c.rationed || now >= c.pausedUntil || c.least.Take(now, 1, leastPerSecond, leastBurst)
}
