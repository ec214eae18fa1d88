package votes

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
)

// upstream is a sentry's answering for the votes of its private peers. They can ask nobody but their sentries, and
// so take a sentry's word that a vote has spread. While no contact hears the sentry, it gives them no answer.
// They then turn to another sentry, or count their votes and refuse more.
type upstream struct {
	env   *env.Env
	table peer.Table
	load  *load
	ready func() bool
	// silence is that of the contacts, towards the node's polls.
	silence silence
	// taken is the private peers' votes that no contact has answered after, oldest first.
	taken []takenVotes
}

type takenVotes struct {
	at    env.Time
	count int
}

func (u *upstream) private(p *peer.Peer) bool { return slices.Contains(u.table.Private(), p) }

// refuses reports whether a peer is to get no answer.
func (u *upstream) refuses(p *peer.Peer) bool { return u.silence.lasts() && u.private(p) }

// took notes the new votes of a handoff.
func (u *upstream) took(from *peer.Peer, count int) {
	if count > 0 && u.private(from) {
		u.taken = append(u.taken, takenVotes{u.env.Now(), count})
	}
}

// answered notes an answer. A contact's shows that the votes which left a round trip ago had a way out.
func (u *upstream) answered(from *peer.Peer) {
	if u.private(from) {
		return
	}
	u.silence.answered()
	left := u.env.Now() - from.SmoothedRTT() - u.load.tick()
	u.taken = slices.DeleteFunc(u.taken, func(t takenVotes) bool { return t.at <= left })
}

// polling is called at each round of polls. It counts the votes whose window has ended with no answer.
// A node that is ready though no contact has ever answered is the whole network, with its private peers.
func (u *upstream) polling() {
	if !u.silence.everAnswered && u.ready() {
		u.silence, u.taken = silence{env: u.env}, nil
		return
	}
	u.silence.sent()
	for len(u.taken) > 0 && u.env.Now()-u.taken[0].at >= Window {
		u.env.Add("drop_vote_not_spread", u.taken[0].count)
		u.taken = u.taken[1:]
	}
}
