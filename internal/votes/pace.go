package votes

import (
	"bytes"
	"time"

	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// How long a vote waits for others to share its check. The first wait recurs on every hop.
	urgentWait  = 4 * time.Millisecond
	patientWait = 80 * time.Millisecond
	// yieldFactor is the pause between two checks during a block, as a multiple of the node's lateness.
	// So a little lateness leaves room for thousands of votes a second, and much of it for none.
	yieldFactor = 20
	// yieldAfter is for how many times its lateness a node goes on yielding, while it saves the block.
	yieldAfter = 2
	// A node that is later than crowded pauses between blocks too, for backOff times the excess. The next
	// block has to reach its owner before it is known, and may be at another node on the same host.
	crowded, backOff = 50 * time.Millisecond, 4
)

// Yield tells that the node is at work on a block. If it is short of CPU, votes will wait.
func (v *Votes) Yield() { v.blockAt = v.Env.Now() }

// urgentDelay ignores blocks: the votes to relay are few, and whole subtrees wait for them.
func urgentDelay(b *checkBatch) time.Duration {
	if b.full() {
		return 0
	}
	return urgentWait
}

// patientDelay has a late node check larger batches, which are cheaper, and put blocks before them.
func (v *Votes) patientDelay(b *checkBatch) time.Duration {
	late, rested := v.Env.Late(), max(0, v.patient.finished-b.opened)+patientWait
	switch {
	case v.Env.Now()-v.blockAt < yieldAfter*late:
		return rested + yieldFactor*late
	case late > crowded:
		return rested + late + backOff*(late-crowded)
	case b.full():
		return 0
	default:
		return patientWait + late
	}
}

// sift takes out of a batch that waited long the votes that need no check any more. Only an exact copy
// stands for another unchecked vote, so a forgery shadows nothing.
func (v *Votes) sift(b *checkBatch) {
	open, seen, kept := v.window.open(), make(map[uint64]*wire.Vote, len(b.votes)), 0
	for i, vote := range b.votes {
		a := b.arrivals[i]
		switch known := v.window.find(vote); {
		case known != nil:
			v.repeated(known, &a)
		case !open.contains(vote.Time):
			v.Env.Count("drop_vote_outside_window")
		case !a.relay && same(seen[vote.ID()], vote):
			v.Env.Count("votes_duplicate")
		default:
			seen[vote.ID()], b.votes[kept], b.arrivals[kept] = vote, vote, a
			kept++
		}
	}
	b.votes, b.arrivals = b.votes[:kept], b.arrivals[:kept]
}

func same(a, b *wire.Vote) bool {
	return a != nil && a.Sig == b.Sig && prefix(&a.Voter) == prefix(&b.Voter) && a.Time == b.Time && a.Rank == b.Rank && bytes.Equal(a.Data, b.Data)
}
