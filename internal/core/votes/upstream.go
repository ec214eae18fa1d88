package votes

import (
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// upstream is a sentry's answering for the votes of its private peers. They can ask nobody but their sentries, and
// so take a sentry's word that a vote has spread. While it is cut off or stopping, it gives them no answer.
// They then turn to another sentry, or count their votes and refuse more.
type upstream struct {
	env      *env.Env
	table    peer.Table
	load     *load
	window   *window
	stopping bool
	// bySlot counts the private peers' votes in each slot of the window.
	bySlot map[uint64]int
	ready  func() bool
	// hadPeers says that an earlier run had contacts.
	hadPeers bool
	// silence is that of the contacts, towards the node's polls.
	silence silence
	// taken is the private peers' votes that no contact has answered after, oldest first.
	taken []takenVotes
	// older is how many of those have left taken uncounted. Contacts that come back count them by this node's past,
	// which does not outlive its run.
	older int
}

type takenVotes struct {
	at    env.Time
	count int
}

func (u *upstream) private(p *peer.Peer) bool { return slices.Contains(u.table.Private(), p) }

// refuses reports whether a peer is to get no answer. Silent contacts may also be dead, and leave the sentry and
// its private peers as the whole network. The chain judges that, and is then ready.
func (u *upstream) refuses(p *peer.Peer) bool {
	return (u.stopping || u.silence.lasts() && !u.ready()) && u.private(p)
}

// whole reports whether the node and its private peers are the whole network.
func (u *upstream) whole() bool { return len(u.table.Within(ident.Subtree{})) == 0 && u.ready() }

// alone reports whether the node and its private peers have always been the whole network. Contacts that have gone may be alive behind a cut.
func (u *upstream) alone() bool { return !u.hadPeers && !u.silence.everAnswered && u.whole() }

// owed returns how many of the private peers' votes may have reached no contact.
func (u *upstream) owed() int {
	unanswered := u.older
	for _, t := range u.taken {
		unanswered += t.count
	}
	return max(unanswered, u.untallied())
}

// untallied returns how many of the private peers' votes are in slots that no contact's tally has shown in full.
func (u *upstream) untallied() (votes int) {
	for index, count := range u.bySlot {
		s := u.window.slot(index)
		if index >= u.window.oldest() && (s == nil || len(s.holders) == 0) {
			votes += count
		}
	}
	return votes
}

// took notes the new votes of a handoff.
func (u *upstream) took(from *peer.Peer, votes []*wire.Vote, fresh int) {
	if fresh == 0 || !u.private(from) || u.whole() && !u.silence.everAnswered {
		return
	}
	u.taken = append(u.taken, takenVotes{u.env.Now(), fresh})
	if u.whole() {
		return
	}
	for _, vote := range votes {
		if timely(vote, u.window.now(), 0) {
			u.bySlot[vote.Time>>slotBits]++
		}
	}
}

// tookOwn notes one of the node's own votes that some peers have acked. If all of them are private, it has come no further than theirs.
func (u *upstream) tookOwn(vote *wire.Vote, holders []*peer.Peer) {
	if len(holders) > 0 && !slices.ContainsFunc(holders, func(p *peer.Peer) bool { return !u.private(p) }) {
		u.took(holders[0], []*wire.Vote{vote}, 1)
	}
}

// answered notes an answer. A contact's shows that the votes which left a round trip ago had a way out.
func (u *upstream) answered(from *peer.Peer) {
	if u.private(from) {
		return
	}
	u.silence.answered()
	u.older = 0
	u.countExpired()
	left := u.env.Now() - from.SmoothedRTT() - u.load.tick()
	u.taken = slices.DeleteFunc(u.taken, func(t takenVotes) bool { return t.at <= left })
}

// polling is called at each round of polls. It counts the votes whose window has ended with no answer.
func (u *upstream) polling() {
	maps.DeleteFunc(u.bySlot, func(index uint64, _ int) bool { return index < u.window.oldest() })
	u.silence.sent()
	if !u.whole() {
		u.countExpired()
		return
	}
	// The chain may yet find that the node is cut off, or a contact come back that has missed the votes.
	for len(u.taken) > 0 && u.env.Now()-u.taken[0].at > verdictTime {
		u.older += u.taken[0].count
		u.taken = u.taken[1:]
	}
}

func (u *upstream) countExpired() {
	for len(u.taken) > 0 && u.env.Now()-u.taken[0].at >= Window {
		u.env.Add("drop_vote_unacknowledged", u.taken[0].count)
		u.taken = u.taken[1:]
	}
}

// came notes from whom an accepted vote first came. A private peer hands off only its own votes, but serves any,
// so one that was fetched from it may be that of any private peer.
//
// Invariant: unless the sentry is alone, it sends a private peer no vote that may be that peer's until a contact has sent it.
func (u *upstream) came(vote *wire.Vote, by *peer.Peer, handedOff bool) {
	if !u.private(by) || u.alone() {
		return
	}
	s := u.window.slotOf(vote)
	if s.handedBy == nil {
		s.handedBy = map[*wire.Vote]*peer.Peer{}
	}
	if !handedOff {
		by = nil
	}
	s.handedBy[vote] = by
}

// mayBeOf reports whether a vote may be a private peer's, and has yet to come from a contact.
func (u *upstream) mayBeOf(vote *wire.Vote, p *peer.Peer) bool {
	s := u.window.slotOf(vote)
	if s == nil {
		return false
	}
	by, inside := s.handedBy[vote]
	return inside && (by == nil || by.Key == p.Key)
}

// split parts the votes that may be a private peer's from the others. Sending it one of the first gives it a receipt.
func (u *upstream) split(votes []*wire.Vote, p *peer.Peer) (its, others []*wire.Vote) {
	if !u.private(p) {
		return nil, votes
	}
	for _, vote := range votes {
		if u.mayBeOf(vote, p) {
			its = append(its, vote)
		} else {
			others = append(others, vote)
		}
	}
	return its, others
}
