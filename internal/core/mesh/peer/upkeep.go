package peer

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// After a mass restart or a heal, pings, searches and catch-up fill the machines for seconds. The system shares processors
// evenly among their nodes, so no node can hurry a block by itself. Instead all of them put that work off at the same time,
// from just before a block is due until it has spread. See journal/upkeep-gives-way.md.

const (
	// Upkeep pauses from dueLead before a block is due, so that the answers to its requests have come, and waits dueWait for it.
	dueLead, dueWait = 400 * time.Millisecond, 600 * time.Millisecond
	// workTail is how long it pauses after the node's own work on a block, for the neighbours that are later.
	workTail = 300 * time.Millisecond
	// longestPause keeps a NAT's keepalives in time. A chain with a shorter period leaves no better time for upkeep, and has no pauses.
	longestPause = 1800 * time.Millisecond
	// missedSlots is how many blocks may fail to come before none is expected.
	missedSlots = 5
	// lookAgain is how soon paused work asks again, since a pause may end early.
	lookAgain = 100 * time.Millisecond
)

// upkeep decides when the work pauses that no young block waits for.
type upkeep struct {
	cadence env.Cadence
	pauses  env.Pauses
	// busyUntil is workTail after the node was last at work on a block.
	busyUntil env.Time
}

// NotePublished takes the time at which a block that the node has heard of was published.
func (c *NeighbourLag) NotePublished(at env.Time) {
	if c != nil {
		c.upkeep.cadence.Note(at)
	}
}

// NoteBlockWork says that the node is receiving or relaying a push.
func (c *NeighbourLag) NoteBlockWork() { c.upkeep.busyUntil = c.env.Now() + workTail }

// UpkeepPaused reports whether work that can wait gives way to a block now. It never does while the node and most of its neighbours keep up.
func (c *NeighbourLag) UpkeepPaused() bool {
	if c.SchedDelay() == 0 || c.upkeep.cadence.Period() < longestPause {
		return false
	}
	u, now := &c.upkeep, c.env.Now()
	wanted, period := u.busyUntil, u.cadence.Period()
	if since := now - (u.cadence.Next() - dueLead); since >= 0 && since/period < missedSlots {
		wanted = max(wanted, now-since%period+dueLead+dueWait)
	}
	return now < u.pauses.Until(now, wanted, longestPause)
}

// Postpones reports whether upkeep is paused, and if so has a timer of it fire again soon.
func (c *NeighbourLag) Postpones(t *env.Timer) bool {
	paused := c.UpkeepPaused()
	if paused {
		t.Within(lookAgain)
	}
	return paused
}
