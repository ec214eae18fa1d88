package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// trustedPoll is the time between polls of a trusted node, which thousands of nodes may poll. It leaves a fetch time inside the Window.
const trustedPoll = 3 * time.Second

// pollTrusted polls the trusted nodes that are due, since every contact may be withholding votes, or swallowing this node's.
func (r *recovery) pollTrusted(tally *wire.VoteTally) {
	if r.trusted == nil {
		return
	}
	now := r.env.Now()
	for _, p := range r.trusted() {
		if due := r.trustedDue.Of(p); now >= *due && r.intake.relay.interest.holds(p) && !slices.ContainsFunc(r.polls, func(open poll) bool { return open.peer == p }) {
			*due, r.polls = now+trustedPoll-idlePoll, append(r.polls, poll{p, now}) // the next round may be an idlePoll later
			r.out.send(p, rankControl, tally)
		}
	}
}

// pollAgain has a peer polled in the next round, if it is a trusted node.
func (r *recovery) pollAgain(p *peer.Peer) {
	if due := r.trustedDue.Find(p); due != nil {
		*due = 0
	}
}
