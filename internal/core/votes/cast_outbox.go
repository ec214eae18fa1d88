package votes

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// whereabouts is how far one of the node's own votes has come.
type whereabouts uint8

const (
	// inQueue: it waits for the uplink.
	inQueue whereabouts = iota
	// handedOff: it has been sent, and nobody has acked it.
	handedOff
	// withFirstHop: a first hop has acked it, and no other node has been seen to have it.
	withFirstHop
)

// custody is what is known of an own vote that has yet to get out.
type custody struct {
	where    whereabouts
	added    env.Time
	tries    int
	left     env.Time  // when its last try left the node, if that timed out
	ownBatch *ownBatch // in which it last went to a first hop
	// toNeighbours says that its first try went to the neighbourhood, where nobody acks.
	toNeighbours bool
	// nearest is the peer that lacked the fewest of its parts, so many, when it asked at askedAt.
	nearest *peer.Peer
	lacks   int
	askedAt env.Time
	// cameBack says that another node than its first hop has sent it.
	cameBack bool
	// Where no peer can carry it, holders are the members that have acked it, and awaited those that have yet to.
	holders, awaited []*peer.Peer
	copies           map[*peer.Peer]memberCopy
}

// memberCopy is what has become of one member's copy of a vote.
type memberCopy struct {
	tries    int
	ownBatch *ownBatch // in which it is on its way, or nil
}

// outbox answers for the node's own votes until they have got out, or their window is over. It sends them
// oldest first and no faster than the uplink carries them, and takes new ones only while it has credit.
//
// Invariant: a vote leaves the outbox by release, when a peer has shown that it has the vote, or by giveUp,
// which counts it or leaves that to doubts. Only a node that has always been alone owes its votes to nobody.
//
// Where the uplink has room, the node hands them to every cell itself. Where it is congested, one copy goes
// to a first hop, which does that in its place.
type outbox struct {
	env       *env.Env
	out       *sender
	window    *window
	relay     *relay
	firstHops *firstHops
	goodput   *goodput
	credit    *credit
	flights   *flights
	receipts  *receipts
	silence   silence
	paths     paths
	refusals  refusals
	doubts    *doubts
	upstream  *upstream

	votes map[*wire.Vote]*custody
	// queue is the votes that wait, oldest first. Those that got out meanwhile are skipped.
	queue       []*wire.Vote
	queuedBytes int
	// Of the handoffs to first hops, unackedBytes await their acks, and unsentBytes of those their turn on the uplink.
	unackedBytes, unsentBytes int
	timer, expiry             *env.Timer
	pacer                     env.Pacer // is due when the uplink's share has paid for all that was sent

	recent   fading // bytes cast
	gathered fading // batches sent to gatherers
}

func newOutbox(r *relay) *outbox {
	o := &outbox{
		env: r.env, out: r.out, window: r.window, relay: r, credit: &credit{env: r.env, load: r.load, copies: 1},
		votes: map[*wire.Vote]*custody{}, silence: silence{env: r.env}, refusals: refusals{env: r.env},
	}
	o.paths.env = o.env
	o.goodput = newGoodput(o.env, o.credit, o.hasOtherThan)
	o.flights = newFlights(o.env, o.credit, o.goodput)
	o.firstHops = newFirstHops(o)
	o.receipts = newReceipts(o)
	o.doubts = newDoubts(o)
	o.timer = o.env.NewTimer(func() {
		o.send()
		r.flush()
	})
	o.expiry = o.env.NewTimer(o.expire)
	return o
}

// rate returns the bytes a second that the node's own votes may take.
func (o *outbox) rate() float64 { return min(o.out.up()*castShare, o.goodput.limit()) }

// wait returns how long a vote that is cast now will take to leave. A block takes every other turn on the uplink.
func (o *outbox) wait() time.Duration {
	bytes := o.queuedBytes*o.credit.copies + o.unsentBytes
	return uplink.Duration(bytes+min(bytes, o.out.uplink.Backlog(wire.Live)), o.rate())
}

// pressed reports whether the node's own votes wait for the uplink, and other nodes can serve in its place.
func (o *outbox) pressed() bool {
	return o.credit.copies == 1 && (o.wait() > answerSlack || o.goodput.congested())
}

// room returns how many more bytes of votes may be drafted, which can be negative. Casts can wait unsigned, so only
// those are signed that can leave at once. Second tries therefore come before new votes.
func (o *outbox) room(t Terms) float64 {
	sendable := max(o.rate()*(sendAhead+o.env.Lag()).Seconds(), leastSendAhead)
	queueRoom := (sendable-float64(o.unsentBytes))/float64(o.credit.copies) - float64(o.queuedBytes)
	// The rest of the votes' traffic can fill the uplink too, and a new vote may leave only after it. Relaying stops at half of this.
	others := o.out.uplink.Backlog(wire.Votes) - o.unsentBytes
	uplinkRoom := 2*o.out.up()*o.relay.backlog().Seconds() - float64(others)
	return min(min(o.credit.room(o.rate()), queueRoom, uplinkRoom)-float64(o.credit.drafts.bytes), o.unackedRoom(t))
}

func (o *outbox) hasCredit(t Terms) bool { return o.room(t) > 0 && !o.silence.lasts() }

// add takes votes that were cast here and are in the window. They are withheld from recovery until they have
// got out. Else peers would fetch them over the very uplink that is congested, and a witness would prove nothing.
func (o *outbox) add(votes []*wire.Vote) {
	for _, vote := range votes {
		o.votes[vote] = &custody{added: o.env.Now()}
		o.withhold(vote, true)
		o.enqueue(vote)
		o.recent.add(o.env.Now(), float64(packedSize(vote)))
	}
	o.expiry.Within(expiryPoll)
	o.send()
}

func (o *outbox) withhold(vote *wire.Vote, withheld bool) {
	if o.window.find(vote) != nil {
		o.window.slotOf(vote).withhold(vote, withheld)
	}
}

// release ends the outbox's answering for a vote.
func (o *outbox) release(vote *wire.Vote) {
	o.upstream.tookOwn(vote, o.votes[vote].holders)
	// No peer sends a narrow node its wants, so that one has to ask. A loud one can ask only for the votes that have not come back.
	c := o.votes[vote]
	doubted := o.window.narrow() && (!c.cameBack || o.recent.value(o.env.Now()) < quietBytes)
	o.relay.repairs.watch(vote, c.ownBatch == nil || doubted)
	delete(o.votes, vote)
	o.credit.settle(vote)
	o.withhold(vote, false)
}

// giveUp ends the outbox's answering for a vote whose window is over. Members that lack a vote which
// another member has acked count that loss themselves.
func (o *outbox) giveUp(vote *wire.Vote) {
	c := o.votes[vote]
	out := len(c.holders) > 0 || o.tallied(vote, c.ownBatch)
	switch {
	case out:
	case c.where == inQueue && !o.silence.lastedSince(c.added): // peers were heard all along, and every try has failed
		o.env.Count("drop_vote_not_spread")
	case c.where == withFirstHop && o.relay.load.starved():
		o.doubts.add(vote, c)
	default: // it may be only the answer that is missing
		o.env.Count("drop_vote_unacknowledged")
	}
	o.credit.unacked.remove(vote) // so that it earns no credit
	o.release(vote)
	if !out {
		o.window.strand(vote)
	}
}

// tallied reports whether the tally of a peer other than its first hop has shown a vote.
func (o *outbox) tallied(vote *wire.Vote, last *ownBatch) bool {
	s := o.window.slotOf(vote)
	return s != nil && slices.ContainsFunc(s.holders, func(p *peer.Peer) bool { return last == nil || p != last.firstHop })
}

// expire gives up the votes that have been in the outbox for a whole window, wherever they are on their way.
func (o *outbox) expire() {
	var over []*wire.Vote
	for vote, c := range o.votes {
		if o.env.Now()-c.added >= Window {
			over = append(over, vote)
		}
	}
	slices.SortFunc(over, byTime) // peers are served them in this order
	for _, vote := range over {
		o.giveUp(vote)
	}
	if len(o.votes) > 0 {
		o.expiry.Reset(expiryPoll)
	}
}

func (o *outbox) enqueue(vote *wire.Vote) {
	place, _ := slices.BinarySearchFunc(o.queue, vote, byTime)
	o.queue = slices.Insert(o.queue, place, vote)
	o.queuedBytes += packedSize(vote)
}

// send sends as much of the queue as the uplink has room for.
func (o *outbox) send() {
	now, rate := o.env.Now(), o.rate()
	turn := min(max(rate*sendTurn.Seconds(), wire.MaxDatagram), maxOwnBatch)
	// A turn that was missed is made up for, so that a late timer costs no rate.
	from := now - sendTurn - o.env.Lag() // a late turn loses no time
	o.pacer.Book(from, 0)
	for o.queuedBytes > 0 && o.pacer.Due() <= now && float64(o.unsentBytes) <= 2*rate*(sendTurn+o.env.Lag()).Seconds() {
		votes, again := o.next(int(turn) / o.credit.copies)
		if len(votes) == 0 {
			break
		}
		o.pacer.Book(from, uplink.Duration(o.dispatch(votes, again), rate))
	}
	if o.queuedBytes > 0 {
		o.goodput.fill()
		o.timer.Reset(max(o.pacer.Wait(now), sendTurn/4))
	}
}

// prefersOther notes a want for some parts of a vote, and reports whether a strained uplink is kept for a peer that lacks fewer.
func (o *outbox) prefersOther(vote *wire.Vote, asker *peer.Peer, lacks int) bool {
	c, now := o.votes[vote], o.env.Now()
	if c == nil {
		return false
	}
	if c.nearest != asker && c.nearest != nil && c.lacks < lacks && now-c.askedAt < joinTime {
		return o.flights.strained()
	}
	if c.nearest != asker || lacks < c.lacks { // only progress renews its place
		c.nearest, c.lacks, c.askedAt = asker, lacks, now
	}
	return false
}

// charge takes bytes that were sent out of turn from the uplink's share.
func (o *outbox) charge(bytes int) { o.pacer.Book(o.env.Now(), uplink.Duration(bytes, o.rate())) }

// next takes whole datagrams of votes from the queue, until they make some bytes. They all have one past, so
// that one of them can stand for the rest. again says that they were sent before.
func (o *outbox) next(bytes int) (votes []*wire.Vote, again bool) {
	wall, room := o.window.now(), 0
	o.queue = slices.DeleteFunc(o.queue, func(vote *wire.Vote) bool {
		c := o.votes[vote]
		gone := c == nil || c.where != inQueue
		if gone {
			o.queuedBytes -= packedSize(vote)
		}
		return gone
	})
	first := o.firstToSend(bytes)
	end := first
	for end < len(o.queue) && (bytes > 0 || len(votes) == 0 || o.queue[end].Size() <= room) {
		vote := o.queue[end]
		c := o.votes[vote]
		if c != nil && len(votes) > 0 && (c.ownBatch != o.votes[votes[0]].ownBatch || (c.tries > 0) != again) {
			break
		}
		end++
		o.queuedBytes -= packedSize(vote)
		if c == nil || c.where != inQueue {
			continue
		}
		if !timely(vote, wall, 0) || o.window.find(vote) == nil {
			o.giveUp(vote)
			continue
		}
		again = c.tries > 0
		c.where, c.tries = handedOff, c.tries+1
		if c.tries > withheldTries {
			o.withhold(vote, false)
		}
		if vote.Size() > room {
			room = wire.VoteRoom
		}
		room -= vote.Size()
		bytes -= packedSize(vote)
		votes = append(votes, vote)
	}
	o.queue = slices.Delete(o.queue, first, end)
	return votes, again
}

// firstToSend returns where in the queue a turn of some bytes begins: at the oldest vote that cannot be waiting in the modem.
// If all may be, it takes the newest. A full modem drops what comes last, and their acks will show what else was lost.
func (o *outbox) firstToSend(bytes int) int {
	first := slices.IndexFunc(o.queue, func(vote *wire.Vote) bool { return !o.flights.mayWait(o.votes[vote].left) })
	if first >= 0 || len(o.queue) == 0 {
		return max(first, 0)
	}
	if o.flights.awaitsFirstTries() { // the newest have yet to time out
		return len(o.queue)
	}
	first = len(o.queue) - 1
	last := o.votes[o.queue[first]].ownBatch
	for first > 0 && o.votes[o.queue[first-1]].ownBatch == last {
		if bytes -= packedSize(o.queue[first]); bytes <= 0 {
			break
		}
		first--
	}
	return first
}

// dispatch sends votes by the quickest way that the uplink affords. It returns the bytes to charge to their share of it.
func (o *outbox) dispatch(votes []*wire.Vote, again bool) int {
	if len(o.members()) == 0 {
		o.awaitMembers(votes)
		return 0
	}
	step := o.relay.router.Step(0)
	onlyRelay := o.credit.copies > 1 // then nobody else could make good a copy that goes without an ack
	o.credit.copies = 1
	o.silence.sent()
	if o.sendToGatherer(votes, again) || o.bypassGatherers(step, votes) {
		return wireSize(votes)
	}
	if again || onlyRelay || !o.affords(step, votes) {
		if o.firstHops.send(votes, again) {
			return wireSize(votes)
		}
		return o.handToMembers(votes, again)
	}
	for _, vote := range votes {
		o.withhold(vote, false)
	}
	o.relay.cover(votes, duty{relay: true, own: true})
	if len(step.Cells) == 0 {
		for _, vote := range votes {
			o.votes[vote].toNeighbours = true
		}
		o.awaitReturn(votes)
	}
	return wireSize(votes)
}

// affords reports whether the node should take the first step with its votes itself.
func (o *outbox) affords(step *route.Step, votes []*wire.Vote) bool {
	rate, copies := o.recent.value(o.env.Now())+float64(o.queuedBytes)/sendTurn.Seconds(), len(step.Cells)+len(step.Members)
	switch {
	case o.relay.table.BehindSentries() || o.goodput.congested() || o.relay.interest.bridge.apart():
		return false
	case len(step.Cells) == 0 && rate > unackedRate:
		return false
	}
	budget := o.relay.budget // a copy: the relay charges its own
	// A first step with few cells is followed by others.
	return rate*float64(max(copies, 1<<route.Digit)) <= relayShare*o.out.up() && !o.out.waits(relayBacklog) &&
		o.out.spend(&budget, relayShare, wireSize(votes)*copies)
}

// isSending reports whether a vote waits for the uplink or for an ack.
func (o *outbox) isSending(vote *wire.Vote) bool {
	c := o.votes[vote]
	return c != nil && c.where != withFirstHop
}

// returned notes that a peer has sent a vote which the node holds.
func (o *outbox) returned(vote *wire.Vote, from *peer.Peer) {
	o.receipts.returned(vote, from)
	o.doubts.returned(vote, from)
	c := o.votes[vote]
	if c != nil && c.toNeighbours && c.tries == 1 {
		o.silence.answered()
		o.release(vote)
		return
	}
	if c == nil || c.ownBatch == nil {
		return
	}
	if !c.ownBatch.provenBy(from) {
		c.ownBatch.echoed = true
		o.withhold(vote, false)
		return
	}
	c.cameBack = true
	o.release(vote)
	o.firstHops.seen(c.ownBatch, vote)
}

// left returns those of the votes that are still at some point of their way, in a batch or with nil in none.
func (o *outbox) left(votes []*wire.Vote, where whereabouts, p *ownBatch) []*wire.Vote {
	return slices.DeleteFunc(slices.Clone(votes), func(vote *wire.Vote) bool {
		c := o.votes[vote]
		return c == nil || c.where != where || c.ownBatch != p
	})
}

// writeOff gives up the batches that a first hop has acked, and returns their votes that have yet to get out, oldest first.
func (o *outbox) writeOff(firstHop *peer.Peer) (votes []*wire.Vote) {
	for vote, c := range o.votes {
		if c.where == withFirstHop && c.ownBatch.firstHop == firstHop {
			c.ownBatch.swallowed = true
			c.ownBatch.timer.Stop()
			votes = append(votes, vote)
		}
	}
	slices.SortFunc(votes, byTime)
	return votes
}

func byTime(a, b *wire.Vote) int { return cmp.Compare(a.Time, b.Time) }

// retry queues votes again. On a congested uplink they do not wait: its limit already keeps the node from sending much.
func (o *outbox) retry(votes []*wire.Vote) { o.requeue(votes, !o.goodput.congested()) }

// requeue is retry. With waits, each try waits longer than the last, so a node that is cut off sends little.
func (o *outbox) requeue(votes []*wire.Vote, waits bool) {
	if len(votes) == 0 {
		return
	}
	o.env.Add("votes_resent", len(votes))
	tries := math.MaxInt
	for _, vote := range votes {
		c := o.votes[vote]
		c.where, tries = inQueue, min(tries, c.tries)
	}
	pause := time.Duration(tries-1) * retryPause
	if !waits {
		pause = 0
	}
	o.env.After(pause, func() {
		for _, vote := range votes {
			o.enqueue(vote)
		}
		o.timer.Within(0)
	})
}

// ownJob tells the outbox what becomes of one handoff of the node's own votes.
type ownJob struct {
	outbox   *outbox
	votes    []*wire.Vote
	ownBatch *ownBatch // nil if the handoff is to a cell
	// unacked is what the job has added to the outbox's unackedBytes.
	unacked int
	left    env.Time   // when it last left the node
	to      *peer.Peer // whom it last went to
	// overtaken says that it was found lost before its timeout.
	overtaken bool
}

// queued notes that the handoff waits for the uplink. It returns what the uplink is to call in place of left.
func (j *ownJob) queued(to *peer.Peer, left func(sent bool)) func(sent bool) {
	o, bytes := j.outbox, 0
	if j.ownBatch != nil {
		bytes = wireSize(j.votes)
	}
	o.credit.sent(j.votes, to)
	j.to, j.unacked = to, bytes
	o.unackedBytes += bytes
	o.unsentBytes += bytes
	return func(sent bool) {
		o.unsentBytes -= bytes
		j.left = o.env.Now()
		if j.ownBatch != nil {
			o.flights.left(j)
		}
		left(sent)
	}
}

// repeats reports whether an earlier copy of the votes may still be in the modem, given how many peers this handoff has gone to.
func (j *ownJob) repeats(tries int) bool { return tries > 1 || j.ownBatch != nil && j.ownBatch.again }

// rank returns the handoff's place on the uplink.
func (j *ownJob) rank() int64 {
	if j.ownBatch != nil && j.ownBatch.again {
		return rankSecondTry
	}
	return rankHandoff
}

// missed notes that a peer's ack is overdue.
func (j *ownJob) missed(to *peer.Peer, left env.Time) {
	if !j.overtaken {
		j.outbox.goodput.missed(miss{to, left, j})
		j.outbox.paths.missed(to)
	}
}

// acked takes the first ack, even a late one. Votes that were handed to every cell have then got out.
func (j *ownJob) acked(from *peer.Peer) {
	o, p := j.outbox, j.ownBatch
	j.settle()
	queueing := o.env.Now() - j.left - from.RTT
	o.goodput.acked(j, queueing)
	o.paths.acked(from)
	o.refusals.acked(j.votes)
	for _, vote := range j.votes {
		o.credit.acked(vote)
		switch c := o.votes[vote]; {
		case c != nil && p != nil && p.lastHop:
			o.reachedMember(vote, from)
		case c == nil || c.ownBatch != p && p != nil: // it has got out, or has gone to another first hop
		case p == nil || p.spread:
			o.release(vote)
		case !p.swallowed:
			c.where = withFirstHop
			o.firstHops.await(p)
		}
	}
	if p != nil && p.swallowed {
		j.abandoned()
	}
	for _, lost := range o.flights.overtaken(j, queueing) {
		lost.lost()
	}
}

// lost gives the handoff up before its timeout.
func (j *ownJob) lost() {
	j.missed(j.to, j.left)
	j.overtaken = true
	j.abandoned()
}

// abandoned has the votes sent again, unless another handoff of them has been acked.
func (j *ownJob) abandoned() {
	j.settle()
	p, votes := j.ownBatch, j.votes
	if p != nil && p.lastHop { // such votes are in several batches at once
		p, votes = nil, j.outbox.missedMember(p, votes)
	}
	votes = j.outbox.left(votes, handedOff, p)
	for _, vote := range votes {
		j.outbox.votes[vote].left = j.left
	}
	j.outbox.retry(votes)
}

func (j *ownJob) settle() {
	j.outbox.unackedBytes -= j.unacked
	j.unacked = 0
}

// members returns the peers that can be handed a vote for themselves. A sentry's private peers are among
// them while no contact is usable, since they may then be all that is left of the network.
func (o *outbox) members() []*peer.Peer {
	contacts := o.relay.table.Within(ident.Subtree{})
	if slices.ContainsFunc(contacts, func(p *peer.Peer) bool { return p.Usable(o.env.Now()) }) {
		return contacts
	}
	return slices.Concat(contacts, o.relay.table.Private())
}

// hasOtherThan reports whether a live member is left without one peer.
func (o *outbox) hasOtherThan(one *peer.Peer) bool {
	return slices.ContainsFunc(o.members(), func(p *peer.Peer) bool { return p != one && p.Usable(o.env.Now()) })
}

// fit reports whether a peer should be handed own votes. On a congested uplink every path loses them.
func (o *outbox) fit(p *peer.Peer) bool {
	return o.paths.sound(p) && o.relay.downlinks.keepsUp(p) || p.Usable(o.env.Now()) && o.goodput.congested()
}

// awaitMembers takes votes for which there is no peer. They are tried again, unless the node has always been alone.
func (o *outbox) awaitMembers(votes []*wire.Vote) {
	if o.silence.everAnswered {
		o.silence.sent()
		o.requeue(votes, true) // with no pause it would find no peer again, at the same instant and without end
		return
	}
	for _, vote := range votes {
		o.release(vote)
	}
}

// awaitReturn takes votes that went to the neighbourhood. Where a relay set sends them on, their return is the receipt.
// A member that got them ahead of the relay set would have others fetch them from it.
func (o *outbox) awaitReturn(votes []*wire.Vote) {
	if o.relay.load.tick() == 0 {
		o.askForReceipt(votes)
		return
	}
	o.env.After(o.relay.load.pushTime()*3/2, func() {
		left := o.left(votes, handedOff, nil)
		if len(left) > 0 {
			o.askForReceipt(left)
		}
	})
}

// askForReceipt hands one member a second copy of votes that went to the neighbourhood, where nobody acks.
// Its ack shows that they have left this node, and recovery does the rest.
func (o *outbox) askForReceipt(votes []*wire.Vote) {
	member := pick(o.env, o.relay.interest.holders(), nil, pollWeight)
	if member == nil {
		o.retry(votes)
		return
	}
	for _, vote := range votes {
		o.votes[vote].awaited = []*peer.Peer{member}
	}
	o.handToMember(member, votes, false)
}

// handToMembers is how a voter sends where no live peer can relay. Each member that lacks a vote, and has no copy on its way,
// is handed it with an empty subtree, for the sake of the ack. It returns the bytes that it sent.
func (o *outbox) handToMembers(votes []*wire.Vote, again bool) (bytes int) {
	members := o.members()
	o.credit.copies = len(members)
	for _, vote := range votes {
		c := o.votes[vote]
		c.ownBatch = nil
		c.awaited = o.without(c, members)
	}
	for _, member := range members {
		lacking := slices.DeleteFunc(slices.Clone(votes), func(vote *wire.Vote) bool {
			c := o.votes[vote]
			return !slices.Contains(c.awaited, member) || c.copies[member].ownBatch != nil
		})
		if len(lacking) > 0 {
			o.handToMember(member, lacking, again)
			bytes += wireSize(lacking)
		}
	}
	for _, vote := range votes {
		switch c := o.votes[vote]; {
		case len(c.awaited) > 0:
		case len(c.holders) > 0:
			o.release(vote)
		default: // it is large, and no member takes it
			o.requeue([]*wire.Vote{vote}, true)
		}
	}
	return bytes
}

func (o *outbox) handToMember(member *peer.Peer, votes []*wire.Vote, again bool) {
	p := &ownBatch{firstHop: member, votes: votes, again: again, lastHop: true}
	for _, vote := range votes {
		c := o.votes[vote]
		if c.copies == nil {
			c.copies = map[*peer.Peer]memberCopy{}
		}
		c.copies[member] = memberCopy{c.copies[member].tries + 1, p}
	}
	o.hand(p)
}

// missedMember notes that some votes of a batch are no longer on their way to its member. It returns those for which that is news.
func (o *outbox) missedMember(p *ownBatch, votes []*wire.Vote) (missed []*wire.Vote) {
	for _, vote := range votes {
		if c := o.votes[vote]; c != nil && c.copies[p.firstHop].ownBatch == p {
			c.copies[p.firstHop] = memberCopy{tries: c.copies[p.firstHop].tries}
			missed = append(missed, vote)
		}
	}
	return missed
}

// without returns the members that a vote is still to be sent to. Once some have it, those
// that are silent or lossy, or never ack, are left to recovery, so that they cannot hold up the voter.
// While the misses may be the uplink's, that is no reason to leave out a member that is heard: recovery needs the same uplink.
func (o *outbox) without(c *custody, members []*peer.Peer) []*peer.Peer {
	now := o.env.Now()
	shared := o.flights.strained() || o.goodput.sharedAt > max(c.added-Window, 0)
	return slices.DeleteFunc(slices.Clone(members), func(p *peer.Peer) bool {
		own, excused := c.copies[p], shared && now-p.Heard < longestSilence
		hopeless := own.ownBatch == nil && (own.tries >= memberTries || !o.fit(p) && !excused)
		return slices.Contains(c.holders, p) || len(c.holders) > 0 && hopeless
	})
}

// reachedMember notes a member's ack. A vote has got out when no other's is awaited.
func (o *outbox) reachedMember(vote *wire.Vote, member *peer.Peer) {
	c := o.votes[vote]
	c.holders = append(c.holders, member)
	c.awaited = slices.DeleteFunc(c.awaited, func(p *peer.Peer) bool { return p == member })
	if len(c.awaited) == 0 {
		o.release(vote)
	}
}

// gathering reports whether votes are many enough to be gathered, and the network large enough.
func (r *relay) gathering() bool {
	return r.load.gatherTick() > 0 && (r.table.Depth() > 0 || r.table.BehindSentries())
}

// gathers reports whether this node is a gatherer.
func (r *relay) gathers() bool { return r.gathering() && r.relaySets.gatherers().includesSelf }

// sendToGatherer hands own votes to a gatherer, and reports whether that is their way. The gatherer is their first hop,
// and is checked like any other. A try that it does not ack is repeated once. A congested uplink can afford only first hops that it has seen at work.
func (o *outbox) sendToGatherer(votes []*wire.Vote, again bool) bool {
	past := o.votes[votes[0]]
	lost := past.tries == 2 && past.ownBatch != nil && past.ownBatch.gathered && !past.ownBatch.swallowed
	if again && !lost || !o.relay.gathering() || o.relay.gathers() || o.goodput.congested() || len(o.relay.interest.bridge.outlets) > 0 {
		return false
	}
	gatherer := pick(o.env, o.relay.relaySets.gatherers().others, nil, route.Uplink)
	now := o.env.Now()
	if gatherer == nil || o.nearness(gatherer, o.recent.value(now)) < 1 {
		return false
	}
	o.gathered.add(now, 1)
	// A gatherer could send the votes back, through an accomplice or the voter's relay set, and to nobody else.
	audited := o.env.Rand.Float64()*o.gathered.value(now) < auditsPerSecond && !o.relay.load.strained()
	return o.firstHops.sendOwnBatch(&ownBatch{firstHop: gatherer, votes: votes, sent: now, again: again, gathered: true, audited: audited})
}

// bypassGatherers hands votes that gatherers have failed with to every cell, and reports whether it did.
// Many relays then have to be mute to stop them.
func (o *outbox) bypassGatherers(step *route.Step, votes []*wire.Vote) bool {
	last := o.votes[votes[0]].ownBatch
	// Votes that came back may have been passed to this node, which has then handed them to the cells already.
	if last == nil || !last.gathered || last.echoed || len(step.Cells) == 0 || !o.affords(step, votes) {
		return false
	}
	for _, vote := range votes {
		o.votes[vote].ownBatch = nil
		o.withhold(vote, false)
	}
	o.relay.cover(votes, duty{relay: true, own: true})
	return true
}
