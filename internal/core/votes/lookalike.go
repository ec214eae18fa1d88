package votes

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// guesses counts the keys under which a vote has yet to fail. Only a prefix of its voter's key is sent, and anybody
// can make up a key with the same one.
type guesses struct{ left int }

// failed takes a vote whose signature does not hold under the key that it was named for. It is queued again for
// each other key with that prefix, and is a forgery once all have failed.
func (in *intake) failed(e *entry) {
	if e.guesses != nil {
		if e.guesses.left--; e.guesses.left == 0 {
			in.forged(e)
		}
		return
	}
	others, q := in.roll.lookalikes(&e.vote.Voter), &in.queues[hurried]
	switch {
	case len(others) == 0:
		in.forged(e)
	case len(q.entries) >= maxQueued:
		in.drop(e, "drop_vote_check_queue_full", in.window.now())
	default:
		guess, data := *e, slices.Clone(e.vote.Data)
		guess.guesses, guess.inSlab = &guesses{len(others)}, false
		for _, key := range others {
			guess.vote = &wire.Vote{Time: e.vote.Time, Rank: e.vote.Rank, Data: data, Sig: e.vote.Sig}
			guess.vote.Name(key, in.roll.domain)
			q.push(in.env.Now(), guess)
		}
	}
}
