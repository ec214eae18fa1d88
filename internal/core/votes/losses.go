package votes

import (
	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// lossBurst and Capacity bound what false tallies can add to the count of losses, as they bound the genuine votes.
const lossBurst = capacityBurst + Capacity

// losses counts the votes that peers had and that never reached this node, because the push missed them and
// recovery did not make up for it. Only an operator reads the count: nothing is decided by it.
type losses struct {
	env    *env.Env
	window *window
	ring   [ringSlots]slotCounts
	// counted is charged with the losses that are counted.
	counted env.Bucket
}

// slotCounts is how many votes of one slot came here, held or dropped, and the most that a peer has had.
type slotCounts struct {
	index      uint64
	came, most int
}

// of returns the counts of a slot. It begins none for a slot that is outside the window, or older than the node.
func (l *losses) of(index, wall uint64) *slotCounts {
	c := &l.ring[index%ringSlots]
	if c.index == index {
		return c
	}
	first := max(before(wall, Window+grace)>>slotBits, l.window.start()>>slotBits+1)
	if index < first || index > (wall+micros(Window))>>slotBits {
		return nil
	}
	l.close(c)
	c.index = index
	return c
}

// came notes a vote that is now held, or whose drop has been counted.
func (l *losses) came(vote *wire.Vote, wall uint64) {
	c := l.of(vote.Time>>slotBits, wall)
	if c != nil {
		c.came++
	}
}

// told notes how many votes a peer has.
func (l *losses) told(tally *wire.VoteTally) {
	wall := l.window.now()
	for i, sum := range tally.Slots {
		c := l.of(tally.First+uint64(i), wall)
		if c != nil {
			c.most = max(c.most, int(min(uint64(sum.Count), lossBurst)))
		}
	}
}

// expire counts the losses of the slots in which no vote can be delivered any more. waiting gives the votes
// of the slots before some end that are still queued, and will be counted as they leave their queues.
func (l *losses) expire(waiting func(end uint64) map[uint64]idSet) {
	past := before(l.window.now(), Window+grace) >> slotBits
	queued := waiting(past)
	for i := range l.ring {
		c := &l.ring[i]
		if c.index < past {
			c.came += len(queued[c.index])
			l.close(c)
		}
	}
}

func (l *losses) close(c *slotCounts) {
	lost := c.most - c.came
	for lost > 0 && !l.counted.Take(l.env.Now(), float64(lost), Capacity, lossBurst) {
		lost /= 2
	}
	if lost > 0 {
		l.env.Add("drop_vote_never_came", lost)
	}
	*c = slotCounts{}
}
