package votes

import (
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxSought is how many votes one round asks for. Their wants take about half of the requests that a peer answers.
const maxSought = 256

// receipts tells callers that wait whether a peer has their vote.
//
// Invariant: a receipt is given only when a peer has sent that very vote back. An ack would not do: it covers a
// whole datagram, and is sent before any of its votes is verified, charged or judged.
//
// The push brings many votes back by itself. Peers are asked for the others.
//
// Sentries are the operator's own, so a node behind them takes no receipt from what they send back. It asks them to
// get one from a node that is none of them.
type receipts struct {
	env    *env.Env
	outbox *outbox

	awaited map[*wire.Vote]*awaitedVote
	// order is oldest first, and also has those that were settled since the last round.
	order []*wire.Vote
	timer *env.Timer
}

type awaitedVote struct {
	done            func(held bool)
	askAt, deadline env.Time
	// sentries has the tags of the peers that can give no receipt for it.
	sentries []uint32
	// unmet is how many more peers that hold it may be sentries.
	unmet uint8
	asked *peer.Peer // last
}

func newReceipts(o *outbox) *receipts {
	r := &receipts{env: o.env, outbox: o, awaited: map[*wire.Vote]*awaitedVote{}}
	r.timer = r.env.NewTimer(r.round)
	return r
}

// AwaitReceipt takes a vote that Cast has just accepted, and calls done once: with true when a peer has shown that it
// holds the vote, or with false if none has within Window.
func (v *Votes) AwaitReceipt(vote *wire.Vote, done func(held bool)) {
	v.relay.outbox.receipts.await(vote, nil, 0, done)
}

func (r *receipts) await(vote *wire.Vote, sentries []uint32, unmet uint8, done func(held bool)) {
	r.awaited[vote] = &awaitedVote{done: done, deadline: r.env.Now() + Window, sentries: sentries, unmet: unmet}
	r.order = append(r.order, vote)
	r.timer.Within(minPoll)
}

// forward gets receipts for a private peer's votes, and passes each on. The peer asks again for one that has yet to come.
func (r *receipts) forward(to *peer.Peer, m *wire.VoteReceiptWant) {
	o := r.outbox
	if !o.upstream.private(to) {
		r.env.Count("drop_vote_malformed")
		return
	}
	sentries := slices.Clone(m.Sentries)
	alone := o.upstream.alone(sentries)
	for _, ref := range m.Votes {
		vote := r.find(ref)
		if vote == nil || r.awaited[vote] != nil || o.window.slotOf(vote).marks[vote].withheld {
			continue
		}
		r.await(vote, sentries, m.Unmet, func(held bool) {
			if held {
				o.out.send(to, rankControl, &wire.VoteReceipt{Vote: ref})
			}
		})
		if alone {
			r.settle(vote, true)
		}
	}
}

// forwarded takes a receipt that a sentry has got.
func (r *receipts) forwarded(m *wire.VoteReceipt) {
	if r.outbox.relay.table.BehindSentries() {
		r.settle(r.find(m.Vote), true)
	}
}

func (r *receipts) find(ref wire.VoteRef) *wire.Vote {
	return r.outbox.window.find(&wire.Vote{Time: ref.Time, ID: ref.ID})
}

// returned notes that a peer has sent a vote which the node holds. A private peer is the operator's own, and gives no receipt.
func (r *receipts) returned(vote *wire.Vote, from *peer.Peer) {
	a, u := r.awaited[vote], r.outbox.upstream
	switch {
	case a == nil || u.table.BehindSentries() || !a.countsFrom(from) || u.private(from) && !u.alone(nil):
	case a.unmet > 0:
		a.unmet, a.sentries, a.askAt = a.unmet-1, append(slices.Clip(a.sentries), from.Tag()), 0
	default:
		r.settle(vote, true)
	}
}

func (a *awaitedVote) countsFrom(p *peer.Peer) bool { return !slices.Contains(a.sentries, p.Tag()) }

// settle ends the wait for a vote, if there is one.
func (r *receipts) settle(vote *wire.Vote, held bool) {
	if a := r.awaited[vote]; a != nil {
		delete(r.awaited, vote)
		a.done(held)
	}
}

// round ends the waits whose time is over, and asks one peer for the votes that are due.
func (r *receipts) round() {
	now := r.env.Now()
	var due []*wire.Vote
	for _, vote := range r.order {
		switch a := r.awaited[vote]; {
		case a == nil:
		case now >= a.deadline:
			r.settle(vote, false)
		case now >= a.askAt && !r.outbox.isSending(vote) && len(due) < maxSought:
			due = append(due, vote)
		}
	}
	r.order = slices.DeleteFunc(r.order, func(vote *wire.Vote) bool { return r.awaited[vote] == nil })
	if len(due) > 0 {
		r.ask(due)
	}
	if len(r.order) > 0 {
		r.timer.Reset(minPoll)
	}
}

// witnessFor draws a peer that can give a vote's receipt, if possible another than last time. It returns nil if there is none.
func (r *receipts) witnessFor(a *awaitedVote) *peer.Peer {
	able := slices.DeleteFunc(slices.Clone(r.outbox.relay.interest.holders()), func(p *peer.Peer) bool { return !a.countsFrom(p) })
	if other := pick(r.env, able, []*peer.Peer{a.asked}, pollWeight); other != nil && other.Usable(r.env.Now()) {
		return other
	}
	return pick(r.env, able, nil, pollWeight)
}

// ask picks the witness for a random one of some votes, since those of several private peers may need different ones.
func (r *receipts) ask(votes []*wire.Vote) {
	o := r.outbox
	witness := r.witnessFor(r.awaited[votes[r.env.Rand.IntN(len(votes))]])
	if witness == nil {
		return
	}
	votes = slices.DeleteFunc(votes, func(vote *wire.Vote) bool { return !r.awaited[vote].countsFrom(witness) })
	if o.relay.table.BehindSentries() {
		sentries, unmet := o.upstream.sentries()
		o.out.send(witness, rankControl, receiptWants(votes, sentries, unmet)...)
	} else {
		o.out.send(witness, rankControl, o.window.wantsFor(votes, func(vote *wire.Vote) bool { return r.awaited[vote] != nil })...)
	}
	for _, vote := range votes {
		a := r.awaited[vote]
		a.asked, a.askAt = witness, r.env.Now()+witness.RTT+answerSlack
	}
}

func receiptWants(votes []*wire.Vote, sentries []uint32, unmet uint8) (wants []wire.Message) {
	for some := range slices.Chunk(votes, wire.MaxReceiptVotes) {
		want := &wire.VoteReceiptWant{Sentries: sentries, Unmet: unmet}
		for _, vote := range some {
			want.Votes = append(want.Votes, wire.VoteRef{Time: vote.Time, ID: vote.ID})
		}
		wants = append(wants, want)
	}
	return wants
}

// upstream is a sentry's answering for the votes of its private peers. They can ask nobody but their sentries, and
// so take a sentry's word that a vote has spread. While it is cut off or stopping, or its judge is down, it gives them no answer.
// They then turn to another sentry, or count their votes and refuse more.
type upstream struct {
	env      *env.Env
	table    peer.Table
	load     *load
	window   *window
	stopping bool
	// bySlot counts the private peers' votes in each slot of the window.
	bySlot           map[uint64]int
	ready, judgeDown func() bool
	listed           func() (known []ident.ID, unmet int)
	// met has the tags of the latest contacts that have answered, and remembered those of an earlier run's.
	// A full met is longer than any list of sentries.
	met, remembered []uint32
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
	return u.private(p) && (u.stopping || u.silence.lasts() && !u.ready() || u.cannotJudge())
}

func (u *upstream) cannotJudge() bool { return u.judgeDown != nil && u.judgeDown() }

// whole reports whether the node and its private peers are the whole network.
func (u *upstream) whole() bool { return len(u.table.Within(ident.Subtree{})) == 0 && u.ready() }

// neverMet reports whether the node and its private peers have been the whole network throughout this run.
func (u *upstream) neverMet() bool { return !u.silence.everAnswered && u.whole() }

// alone reports whether the node, its private peers and some of their sentries have always been the whole network.
// Contacts that have gone may be alive behind a cut.
func (u *upstream) alone(sentries []uint32) bool {
	outside := func(tag uint32) bool { return !slices.Contains(sentries, tag) }
	return !slices.ContainsFunc(u.met, outside) && !slices.ContainsFunc(u.remembered, outside) &&
		!slices.ContainsFunc(u.table.Within(ident.Subtree{}), func(p *peer.Peer) bool { return outside(p.Tag()) }) && u.ready()
}

// sentries returns the tags of the node's own sentries, with those that it has lost touch with, in an earlier run too.
// It cannot name those that it has never met.
func (u *upstream) sentries() (tags []uint32, unnamed uint8) {
	known, unmet := u.listed()
	for _, id := range known {
		u.meet(tagOfID(id))
	}
	for _, tag := range u.remembered {
		u.meet(tag)
	}
	for _, p := range u.table.Within(ident.Subtree{}) {
		u.meet(p.Tag())
	}
	return slices.Clone(u.met[max(0, len(u.met)-wire.MaxReceiptSentries):]), uint8(min(unmet, wire.MaxReceiptSentries))
}

func tagOfID(id ident.ID) uint32 { return (&peer.Peer{ID: id}).Tag() }

func (u *upstream) meet(tag uint32) {
	if !slices.Contains(u.met, tag) {
		u.met = env.AppendLatest(u.met, wire.MaxReceiptSentries+1, tag)
	}
}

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
	u.meet(from.Tag())
	if u.silence.lasts() && len(u.table.Private()) > 0 { // whose answers have hidden it
		u.load.endSilence(u.env.Now() - u.silence.since)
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
