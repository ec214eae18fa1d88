package votes

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// repairs pushes a vote again that has left its voter and yet reached few nodes. The outbox checks only samples, and cannot
// see what relays further down have swallowed. But peers from all over the network compare tallies with the voter,
// and their wants name just the votes that they lack. Recovery alone is too slow to start from a few nodes of a large network.
type repairs struct {
	env    *env.Env
	relay  *relay
	budget env.Bucket
}

// suspicion is what has been seen of a vote since it got out.
type suspicion struct {
	lackedBy *peer.Peer // since the last repair, or nil
	repairs  int
}

// watch notes a vote that has entered the network from this node: its own, or a private peer's.
func (r *repairs) watch(vote *wire.Vote) {
	s := r.relay.window.slotOf(vote)
	// Where all nodes are one neighbourhood, recovery is as quick as a push.
	if s == nil || r.relay.table.Depth() == 0 {
		return
	}
	if s.watched == nil {
		s.watched = map[*wire.Vote]suspicion{}
	}
	s.watched[vote] = suspicion{}
}

// lacked notes that a peer has asked for votes. A whole neighbourhood misses a vote now and then,
// and soon recovers it. So it takes peers of two.
func (r *repairs) lacked(by *peer.Peer, votes []*wire.Vote) {
	// These lack votes however well the push went.
	if !r.relay.downlinks.keepsUp(by) || slices.Contains(r.relay.table.Private(), by) {
		return
	}
	var due []*wire.Vote
	// A younger vote may be on its way, and an older one would leave the window on its way.
	now, pushTime := r.relay.window.now(), r.relay.load.pushTime()
	oldest, newest := before(now, Window-minPushTime), before(now, pushTime)
	for _, vote := range votes {
		s := r.relay.window.slotOf(vote)
		seen, watched := s.watched[vote]
		switch {
		case !watched || vote.Time < oldest || vote.Time > newest || seen.repairs == maxRepairs:
		case seen.lackedBy == nil || seen.lackedBy.ID.Shared(by.ID) >= r.relay.table.Depth():
			s.watched[vote] = suspicion{lackedBy: by, repairs: seen.repairs}
		default:
			s.watched[vote] = suspicion{repairs: seen.repairs + 1}
			due = append(due, vote)
		}
	}
	if len(due) > 0 {
		r.push(due)
	}
}

// push hands votes to a carrier, as far as the uplink has room. The carrier is drawn afresh, since the usual ones have failed.
func (r *repairs) push(votes []*wire.Vote) {
	choose := func(tried []*peer.Peer) *peer.Peer {
		return pick(r.env, r.relay.router.Cell(ident.Subtree{}).Relays, tried, pollWeight)
	}
	carrier := choose(nil)
	for _, votes := range pack(votes) {
		if !r.relay.out.spend(&r.budget, replayShare, wireSize(votes)) {
			return
		}
		r.env.Add("votes_repaired", len(votes))
		r.relay.handoffs.start(carrier, &job{message: wire.VoteHandoff{Votes: votes}, delay: ackSlack, choose: choose})
	}
}
