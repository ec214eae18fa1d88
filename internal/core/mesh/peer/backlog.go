package peer

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// What a slow downlink cannot take waits in TCP connections, and still comes. Asked for again, it would come twice and keep
// the link full. So waits allow for that backlog. See journal/tcp.md.

const (
	// maxBacklog is the most that counts. More spares a slower link, and lets senders that leave probes unanswered delay a repair for longer.
	maxBacklog = 2 * time.Second
	// backlogHalfLife is how fast it fades once probes come back.
	backlogHalfLife = time.Second
)

// ObserveBacklog takes how long what is sent to this node has lately waited in its connections.
func (c *NeighbourLag) ObserveBacklog(waited time.Duration) {
	if c != nil && waited > c.Backlog() {
		c.backlog, c.backlogAt = min(waited, maxBacklog), c.env.Now()
	}
}

// Backlog is how long a message to this node may wait for its downlink. It is zero on UDP.
func (c *NeighbourLag) Backlog() time.Duration {
	if c == nil || c.backlog == 0 {
		return 0
	}
	return env.Fade(c.backlog, c.env.Now()-c.backlogAt, backlogHalfLife)
}
