package votes

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// urgentRate is the votes a second of one key that are urgent, after a burst of as many. Relays allow twice that.
	urgentRate = 20
	// A vote is in step with the chain if it is among its key's first roundVotes after a block, and within roundTime of it.
	// More of either takes more of the votes that nobody waits for to be urgent.
	roundVotes, roundTime = 3, time.Second
)

// urgent reports whether consensus waits for a vote. The rank is signed, so only the voter decides that.
func urgent(vote *wire.Vote) bool { return vote.Rank == 0 }

// urgency decides which of one key's votes are urgent: those that the caller flags, and those of a key that votes as a validator does.
type urgency struct {
	limit env.Bucket
	// The key has cast count votes since the block that was saved at block.
	block env.Time
	count int
	// doubt is how many more votes must be in step before they count as urgent.
	doubt int
}

// inStep notes a vote, and reports whether it and a round's worth before it were in step with the chain.
// saved is when the node saved its latest block, or zero.
func (u *urgency) inStep(now, saved env.Time) bool {
	if u.block != saved {
		u.block, u.count = saved, 0
	}
	u.count++
	u.doubt--
	if saved == 0 || u.count > roundVotes || now-saved > roundTime {
		u.doubt = roundVotes + 1
	}
	u.doubt = max(u.doubt, 0)
	return u.doubt == 0
}

// BlockSaved tells that the node has saved a block, which its voters may now vote on.
func (v *Votes) BlockSaved() { v.caster.saved = v.env.Now() }

// urges reports whether a key's next vote is urgent. Where votes are many, only the flag makes it so.
func (c *caster) urges(u *urgency, flagged bool) bool {
	now := c.out.env.Now()
	inStep := u.inStep(now, c.saved) && c.intake.load.meanRate < expressRate
	return (flagged || inStep) && u.limit.Take(now, 1, urgentRate, urgentRate)
}
