package votes

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// urgentRate is the votes a second of one key that are urgent, after a burst of as many. Relays allow twice that.
	urgentRate = 20
	// A vote is in step with the chain if it is among its key's first roundVotes after a block, and within roundTime of it.
	// More of either takes more of the votes that nobody waits for to be urgent.
	roundVotes, roundTime = 3, time.Second
	// A key answers a block if its first vote comes before it would have cast byChance of one at its recent rate, and is
	// a validator's after enoughAnswers in a row. So about one in 2,000 of the keys that vote at random passes for one.
	byChance, enoughAnswers = 0.25, 5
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
	// answers is how many blocks in a row the key has voted on sooner than its rate explains.
	answers int
}

// inStep notes a vote, and reports whether it may be a validator's. saved is when the node saved its latest block, or zero.
//
// That is so if it and a round's worth before it were in step with the chain. A key that casts other votes too shows itself
// by answering blocks. Its ballots cannot be told from the rest, so all its votes in half of the roundTime count.
func (u *urgency) inStep(now, saved env.Time) bool {
	if u.block != saved {
		expected := float64(u.count) * float64(now-saved) / float64(saved-u.block)
		u.answers++
		if expected >= byChance {
			u.answers = 0
		}
		u.block, u.count = saved, 0
	}
	inRound := saved > 0 && now-saved <= roundTime
	u.count++
	u.doubt = max(u.doubt-1, 0)
	if !inRound || u.count > roundVotes {
		u.doubt = roundVotes + 1
	}
	return u.doubt == 0 || now-saved <= roundTime/2 && u.answers >= enoughAnswers
}

// BlockSaved tells that the node has saved a block, which its voters may now vote on.
func (v *Votes) BlockSaved() { v.caster.saved = v.env.Now() }

// urges reports whether a key's next vote is urgent. Where many keys cast as many votes, only the flag makes it so.
func (c *caster) urges(key *ident.Key, u *urgency, flagged bool) bool {
	now := c.out.env.Now()
	inStep := u.inStep(now, c.saved) && c.intake.load.meanRate*c.window.fairPart(key, func(r row) uint16 { return r.cast }) < expressRate
	if flagged {
		u.answers = 0 // its caller tells the ballots from the rest
	}
	return (flagged || inStep) && u.limit.Take(now, 1, urgentRate, urgentRate)
}
