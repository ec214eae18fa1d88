package votes

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// Receiving a vote costs more than verifying and delivering it, so a node that a storm has left behind soon catches up afterwards.
// A vote that came in time therefore waits for the processor for as long as its copies can be recognised. See journal/votes-backlog.md.
//
// Invariant: a vote that is not delivered by the end of the grace is counted as dropped, even if it still waits. So the counts
// are as prompt as on any node, and a kill takes no more votes uncounted. If it is delivered after all, it counts as regained.

const (
	// A vote may be queuedGrace past the window when it is verified, and settledGrace when it is delivered. Without that
	// difference, a node whose backlog is that long would verify each batch in vain.
	queuedGrace, settledGrace = settledGrace - time.Second, retention - Window - time.Second
	// Up to maxBacklogged votes wait for this node alone, with up to maxBackloggedBytes of data: 5,000 small ones a second, for all that time.
	maxBacklogged, maxBackloggedBytes = 96 << 10, 40 << 20
)

// mayAdd reports whether a vote that has waited can still enter the window.
func (in *intake) mayAdd(e *entry, wall uint64) bool {
	if e.stage == unverified {
		return in.window.open(e.vote, wall, queuedGrace)
	}
	return in.window.open(e.vote, wall, settledGrace)
}

// hasTimeForMore reports whether a vote that is fetched would take no other's place. A node that is behind must be starved:
// only then does recovery wait until the push has surely failed.
func (in *intake) hasTimeForMore() bool {
	return !in.behind() || in.load.starved() && len(in.queues[fetched].entries) <= behindVotes && in.queues[leaf].waited(in.env.Now()) < queuedGrace
}

// countLosses counts the votes that have not been delivered by the end of the grace.
func (in *intake) countLosses() {
	wall := in.window.now()
	end := before(wall, Window+grace) >> slotBits
	for which := range rejudge {
		for i := range in.queues[which].entries {
			e := &in.queues[which].entries[i]
			if !e.counted && e.stage <= verified && e.vote.Time>>slotBits < end && in.window.find(e.vote) == nil && !in.window.overdue(e.vote, wall) {
				in.drop(e, "drop_vote_no_time", wall)
			}
		}
	}
	in.losses.expire(in.waiting, in.firstQueued())
}

// firstQueued returns the first slot that has a vote which may yet enter the window, counted or not.
func (in *intake) firstQueued() uint64 {
	first, kept := uint64(math.MaxUint64), in.window.oldestKept()
	note := func(entries []entry) {
		for i := range entries {
			if e := &entries[i]; e.stage <= verified {
				first = min(first, max(e.vote.Time>>slotBits, kept))
			}
		}
	}
	note(in.batch.entries)
	note(in.background.entries)
	for which := range rejudge {
		note(in.queues[which].entries)
	}
	return first
}

// drop counts an entry's vote as dropped, unless it has been.
func (in *intake) drop(e *entry, cause env.Counter, wall uint64) {
	if !e.counted {
		e.counted = true
		in.losses.drop(e.vote, cause, wall)
	}
}
