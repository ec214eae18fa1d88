package votes

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// castBurst is how many seconds' worth of its limits a voter may use at once.
	castBurst = 2.0
	// castShare is the most of the uplink that one copy of the node's own votes may take.
	castShare = 0.6
	// Casting is refused while this much waits for the uplink. It is more than relaying may queue,
	// so other nodes' votes cannot block the node's own.
	castBacklog      = 500 * time.Millisecond
	castBacklogBytes = 7 << 20
)

// caster is the state of the node as a voter.
type caster struct {
	votes, bytes env.Bucket
	stamp        uint64   // Time of the last vote
	recent       float64  // votes cast, fading with a time constant of a second: about their rate
	at           env.Time // of recent
	count        uint64
}

// Cast signs a copy of data and broadcasts it.
func (v *Votes) Cast(data []byte) error {
	if len(data) == 0 || len(data) > MaxSize {
		return ErrSize
	}
	if i, ok := v.roll.find(&v.self); !ok || v.roll.keys[i] != v.self {
		return ErrNotVoter
	}
	vote := &wire.Vote{Voter: v.self, Data: slices.Clone(data)}
	if !v.mayCast(vote) {
		v.Env.Count("votes_refused")
		return ErrBusy
	}
	c, now := &v.caster, v.Env.Now()
	c.recent, c.at = c.recent*math.Exp((c.at-now).Seconds())+1, now
	c.stamp = nextStamp(c.stamp, v.window.now())
	c.count++
	vote.Time, vote.Rank = c.stamp, uint16(min(c.recent*ranksPerVote, math.MaxUint16)*v.Env.Rand.Float64())
	v.Suite.SignVote(v.Key, v.domain, vote)

	v.window.add(vote, false)
	v.load.note(vote)
	v.relay.take(vote, duty{own: true})
	v.delivered++
	v.Deliver(vote)
	return nil
}

// mayCast charges a vote to the node's limits, if all of them have room.
func (v *Votes) mayCast(vote *wire.Vote) bool {
	waiting := v.Uplink.Backlog(wire.Votes) + v.relay.waiting
	if waiting > v.backlogLimit(castBacklog, castBacklogBytes) || len(v.relay.pending) > maxPending/2 || v.window.full() {
		return false
	}
	up, _ := v.Uplink.Rates()
	now, limit, votes := v.Env.Now(), v.Network.Limits.VotesPerSecond, v.caster.votes
	if !votes.Take(now, 1, limit, max(1, limit*castBurst)) ||
		!v.caster.bytes.Take(now, float64(vote.Size()), up*castShare, up*castShare*castBurst) {
		return false
	}
	v.caster.votes = votes
	return true
}

// nextStamp returns a time that no recent vote of this node has, so that the same data cast twice is
// two votes. It follows a clock that was set back by more than a second.
func nextStamp(last, now uint64) uint64 {
	if now <= last && last-now < micros(time.Second) {
		return last + 1
	}
	return now
}
