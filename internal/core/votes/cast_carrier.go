package votes

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// parcel is own votes that went to one carrier together.
type parcel struct {
	carrier *peer.Peer
	votes   []*wire.Vote
	sent    env.Time
	again   bool // the votes were sent before, so their spreading need not be this carrier's work
	// lastHop says that the receiver is a member, which has nothing to spread.
	lastHop bool

	timer *env.Timer // nil until the first ack
	// samples are the votes that witnesses are asked for, and that have yet to come back.
	samples []*wire.Vote
	asked   []*peer.Peer
	rounds  int
	// postponed says that the search for its votes had to wait for the uplink.
	postponed bool
	// echoed says that some have come back in a way that proves nothing. A witness is then likely to have them.
	echoed bool
	// gathered says that the carrier may pass it on to a gatherer.
	gathered bool
	// audited says that only a witness can prove that it has spread.
	audited bool
	// spread and swallowed are the verdicts on the carrier's work.
	spread, swallowed bool
}

// provenBy reports whether a vote that a peer sends back has spread. The carrier itself proves nothing,
// though it may honestly send votes back: the node can be its delegate, or a member of its last hop.
func (p *parcel) provenBy(from *peer.Peer) bool {
	return from != p.carrier && (!p.audited || slices.Contains(p.asked, from))
}

// carrierRecord is when the latest parcels were sent that a carrier did and did not spread, or zero.
type carrierRecord struct{ spread, swallowed env.Time }

// carriers hands the node's own votes to peers that spread them in its place, and checks that they do.
// An ack does not show that, but the votes' return from any other node does. Where the push does not
// bring them all back, a few witnesses are asked for samples of the rest.
type carriers struct {
	env       *env.Env
	outbox    *outbox
	relay     *relay
	records   peer.Slot[carrierRecord]
	waryUntil env.Time
	// trials counts the parcels that each carrier was sent since the node last became wary.
	trials   map[*peer.Peer]int
	searches env.Bucket // bytes of the questions to witnesses, while the uplink is scarce
}

func newCarriers(o *outbox) *carriers {
	return &carriers{env: o.env, outbox: o, relay: o.relay, trials: map[*peer.Peer]int{}}
}

// send hands votes to a carrier, and reports whether there is one.
func (cs *carriers) send(votes []*wire.Vote, again bool) bool {
	carrier := cs.choose(votes, again)
	return cs.sendParcel(&parcel{carrier: carrier, votes: votes, sent: cs.env.Now(), again: again})
}

// sendParcel sends a parcel, and reports whether it has a carrier.
func (cs *carriers) sendParcel(p *parcel) bool {
	votes := p.votes
	if p.carrier == nil {
		return false
	}
	if cs.wary() {
		cs.trials[p.carrier]++
	} else {
		clear(cs.trials)
	}
	o := cs.outbox
	for _, vote := range votes {
		o.votes[vote].parcel = p
	}
	cs.env.Add("votes_carried", len(votes))
	o.hand(p)
	return true
}

// hand sends a parcel to its carrier. A second try takes its turn in the outbox.
func (o *outbox) hand(p *parcel) {
	slack := carrierSlack
	if p.gathered { // the uplink has room for a needless second try
		slack = ackSlack
	}
	if o.goodput.congested() { // the modem's queue is likely to be full
		slack += congestedSlack
	}
	var depth uint8
	if p.lastHop {
		depth = ident.MaxDepth
	}
	for _, votes := range pack(p.votes) {
		o.relay.handoffs.start(p.carrier, &job{
			message: wire.VoteHandoff{Depth: depth, Gather: p.gathered, Votes: votes}, delay: slack,
			own: &ownJob{outbox: o, votes: votes, parcel: p},
		})
	}
}

// choose draws a carrier, or returns nil if the votes are better handed to the members.
// A relay that is silent or lossy is chosen only if all peers are.
func (cs *carriers) choose(votes []*wire.Vote, again bool) *peer.Peer {
	last := cs.outbox.votes[votes[0]].parcel // in which they failed to get out, or nil
	relays := takers(cs.relay.router.Cell(ident.Subtree{}).Relays, votes)
	if slices.ContainsFunc(cs.outbox.members(), cs.outbox.fit) {
		relays = slices.DeleteFunc(relays, func(p *peer.Peer) bool { return !cs.outbox.fit(p) })
	}
	// On a congested uplink the miss was hardly the carrier's fault, and few others may have been seen to work.
	var tried []*peer.Peer
	if last != nil && !cs.outbox.goodput.congested() {
		tried = []*peer.Peer{last.carrier}
	}
	rate := cs.outbox.rate()
	weight := func(p *peer.Peer) float64 {
		return fastAndNear(p) * cs.relay.interest.weight(p) * cs.trust(p, again) * cs.outbox.nearness(p, rate)
	}
	carrier := pick(cs.env, relays, tried, weight)
	if carrier == nil { // one that has just swallowed a parcel is the last resort, however fast it is
		return pick(cs.env, relays, tried, fastAndNear)
	}
	return carrier
}

// trust favours the carriers that have just been seen to work, since each parcel that is swallowed costs the uplink a second copy.
// A verdict takes over a second, so a wary node tries the others side by side: one after another, a few would use up the window.
func (cs *carriers) trust(p *peer.Peer, again bool) float64 {
	now, record := cs.env.Now(), cs.records.Get(p)
	proven := record.spread > max(now-provenFor, 0)
	switch {
	case cs.swallows(p) && record.swallowed > now-Window:
		return 0
	case cs.swallows(p):
		return 1.0 / (provenWeight * provenWeight)
	case proven && (again || cs.wary()):
		return provenWeight * provenWeight
	case proven:
		return provenWeight
	case cs.wary():
		trial := float64(1 + cs.trials[p])
		return 1 / (trial * trial)
	}
	return 1
}

// wary reports whether a parcel has just been swallowed.
func (cs *carriers) wary() bool { return cs.env.Now() < cs.waryUntil }

// writtenOff reports whether a parcel counts as swallowed without a search of its own. That is so on a congested uplink,
// which has too few searches for all, if its carrier shows no sign of work since it swallowed another.
func (cs *carriers) writtenOff(p *parcel) bool {
	return cs.outbox.goodput.congested() && cs.swallows(p.carrier) && !p.echoed && p.sent > cs.records.Get(p.carrier).spread
}

// atWork reports whether a parcel's carrier has spread some of it, or another parcel of about its time.
func (cs *carriers) atWork(p *parcel, missing []*wire.Vote) bool {
	return len(missing) < len(p.votes) || cs.records.Get(p.carrier).spread > max(p.sent-Window, 0)
}

// mute reports whether a parcel went to a gatherer that has shown no sign of work since. One verdict then stands for all its parcels.
func (cs *carriers) mute(p *parcel) bool {
	return p.gathered && !p.echoed && cs.records.Get(p.carrier).spread < p.sent
}

func (cs *carriers) swallows(p *peer.Peer) bool {
	record := cs.records.Get(p)
	return record.swallowed > record.spread
}

// await gives the push its time to bring back a parcel that the carrier has acked.
func (cs *carriers) await(p *parcel) {
	if p.timer != nil {
		return
	}
	// A witness serves only what it has verified, and its backlog is taken to be like this node's.
	wait := cs.relay.load.pushTime() + cs.relay.load.backlog
	if p.gathered && !cs.relay.load.starved() { // many voters' votes go by way of one gatherer, and each waits for one tick on its way back
		wait -= cs.env.Now() - p.sent + cs.relay.load.tick()
	}
	p.timer = cs.env.After(wait, func() { cs.check(p) })
}

// check looks for a parcel's votes at other nodes, and in the end has them sent again.
func (cs *carriers) check(p *parcel) {
	missing := cs.outbox.left(p.votes, withCarrier, p)
	switch {
	case len(missing) == 0:
		cs.succeeded(p)
		return
	case cs.relay.load.shedding(): // votes that are shed do not come back, and that is not the carrier's fault
		for _, vote := range missing {
			cs.outbox.giveUp(vote)
		}
		cs.succeeded(p)
		return
	case cs.writtenOff(p):
		cs.failed(p, missing)
		return
	case cs.relay.load.strained() && cs.atWork(p, missing), // they wait in some queue, and witnesses lack what they had no time for
		!cs.maySearch(p):
		ask := !p.postponed && cs.relay.window.narrow() && cs.maySearch(p)
		if cs.postpone(p, missing); ask { // no tally would show it that they have spread, so it asks once, and blames nobody
			p.asked, p.samples = []*peer.Peer{p.carrier}, sample(cs.env, missing)
			cs.askWitnesses(p)
		}
		return
	case p.rounds >= cs.patience(p):
		cs.failed(p, missing)
		return
	case p.rounds == 0:
		p.asked = []*peer.Peer{p.carrier}
		p.samples = sample(cs.env, missing)
	}
	cs.askWitnesses(p)
	if len(p.asked) == 1 && p.carrier.Usable(cs.env.Now()) { // no live peer but the carrier can be a witness
		cs.succeeded(p)
		return
	}
	p.rounds++
	p.timer.Reset(witnessWait + cs.outbox.flights.delay() + 2*cs.relay.load.neighbourLag.SchedDelay())
}

// maySearch reports whether the uplink has room to look for a parcel's votes. While it is swamped, it is
// needed for votes that nobody has, and would lose the questions. The searches that were put off must not then all start at once.
func (cs *carriers) maySearch(p *parcel) bool {
	o := cs.outbox
	if o.goodput.swamped() {
		return false
	}
	if p.rounds > 0 || !p.postponed && !o.goodput.congested() {
		return true
	}
	// Casts stop while many votes are unproven. The searches that would prove them get the uplink that this leaves idle.
	rate := max(searchShare*max(o.goodput.mean, leastGoodput), o.goodput.unused())
	return cs.searches.Take(cs.env.Now(), searchBytes, rate, rate*witnessWait.Seconds())
}

// postpone puts off the search for a parcel's votes, which then begins anew. It ends with their window.
func (cs *carriers) postpone(p *parcel, missing []*wire.Vote) {
	if !timely(missing[len(missing)-1], cs.relay.window.now(), 0) {
		for _, vote := range missing {
			cs.outbox.giveUp(vote)
		}
		return
	}
	if p.rounds > 0 {
		p.samples = nil
	}
	p.rounds, p.postponed = 0, true
	p.timer.Reset(witnessWait)
}

// patience returns how many rounds of witnesses a parcel gets. If its carrier has spread a later one, it
// is more likely the relays below it that are slow.
func (cs *carriers) patience(p *parcel) int {
	if cs.records.Get(p.carrier).spread > p.sent {
		return 2 * witnessRounds
	}
	if cs.mute(p) {
		return 1
	}
	return witnessRounds
}

// askWitnesses asks further contacts for the parcel's samples.
func (cs *carriers) askWitnesses(p *parcel) {
	wants := cs.relay.window.wantsFor(p.samples, func(vote *wire.Vote) bool { return slices.Contains(p.samples, vote) })
	count := witnesses
	if p.echoed && p.rounds == 0 {
		count = 1
	}
	var among ident.Subtree
	if p.audited && p.echoed { // the question is whether the votes have gone beyond the node's own part of the network
		among = cs.relay.crews.self.Bucket(0)
	}
	for range count {
		witness := pick(cs.env, takers(cs.relay.table.Within(among), p.samples), p.asked, cs.witnessWeight)
		if witness == nil || !witness.Usable(cs.env.Now()) {
			return
		}
		p.asked = append(p.asked, witness)
		cs.relay.out.send(witness, rankControl, wants...)
	}
}

// witnessWeight leaves out a peer that goes without votes whatever their relay does, and so is no witness against it.
func (cs *carriers) witnessWeight(p *peer.Peer) float64 {
	o := cs.outbox
	lossy := o.paths.lossy(p) && !o.goodput.congested() // on a congested uplink every path is
	if lossy || !cs.relay.interest.holds(p) || !cs.relay.downlinks.keepsUp(p) || o.paths.declines(p) {
		return 0
	}
	return pollWeight(p)
}

// seen notes that a vote of a parcel has come back from another node than its carrier.
func (cs *carriers) seen(p *parcel, vote *wire.Vote) {
	i := slices.Index(p.samples, vote)
	if i < 0 {
		return
	}
	p.samples = slices.Delete(p.samples, i, i+1)
	if len(p.samples) == 0 {
		cs.succeeded(p)
	}
}

func (cs *carriers) succeeded(p *parcel) {
	p.spread = true
	p.timer.Stop()
	for _, vote := range cs.outbox.left(p.votes, withCarrier, p) {
		cs.outbox.release(vote)
	}
	// A second try may have been spread by an earlier carrier, so it counts only if this one was seen at work.
	if !p.carrier.Gone && (!p.again || p.echoed) {
		record := cs.records.Of(p.carrier)
		record.spread = max(record.spread, p.sent)
	}
}

func (cs *carriers) failed(p *parcel, missing []*wire.Vote) {
	p.swallowed, cs.waryUntil = true, cs.env.Now()+waryFor
	if cs.mute(p) {
		missing = cs.outbox.writeOff(p.carrier)
	}
	cs.outbox.retry(missing)
	// While the uplink is congested, it may be the questions that were lost.
	now := cs.env.Now()
	if !cs.outbox.goodput.congested() && p.carrier.Score(now) >= crewScore {
		p.carrier.Blame(now)
	}
	if !p.carrier.Gone {
		record := cs.records.Of(p.carrier)
		record.swallowed = max(record.swallowed, p.sent)
	}
}

// repairs pushes a vote again that has left its voter and yet reached few nodes. The outbox checks only samples, and cannot
// see what relays further down have swallowed. But peers from all over the network compare tallies with the voter,
// and their wants name just the votes that they lack. Recovery alone is too slow to start from a few nodes of a large network.
type repairs struct {
	env    *env.Env
	relay  *relay
	budget env.Bucket
	// carrier took the latest repair.
	carrier *peer.Peer
	// alertUntil is how long more votes are likely to need one.
	alertUntil env.Time
	// answeredAt is when each peer last ended an answer to a want.
	answeredAt peer.Slot[env.Time]
}

// suspicion is what has been seen of a vote since it got out.
type suspicion struct {
	pushed   uint64     // when it was last repaired, or else signed, in vote time
	lackedBy *peer.Peer // since then, or nil
	repairs  int
	// cells are those that it has been handed to again.
	cells []ident.Subtree
	// unproven says that an ack was all that showed it to have got out. holders are the peers that have since sent it back.
	unproven bool
	holders  []*peer.Peer
}

// alert reports whether the node should poll often, so that more peers say what they lack.
func (r *repairs) alert() bool { return r.env.Now() < r.alertUntil }

// watch notes a vote that has entered the network from this node: its own, or a private peer's.
func (r *repairs) watch(vote *wire.Vote, unproven bool) {
	s := r.relay.window.slotOf(vote)
	// Where all nodes are one neighbourhood, recovery is as quick as a push. But it fetches nothing from a narrow node.
	if s == nil || r.relay.table.Depth() == 0 && !r.relay.window.narrow() {
		return
	}
	if s.watched == nil {
		s.watched = map[*wire.Vote]suspicion{}
	}
	s.watched[vote] = suspicion{pushed: vote.Time, unproven: unproven}
}

// audit asks a peer for the unproven votes that its tally leaves in doubt. Waiting for its wants would not do:
// a peer that is busy fetching, or has more votes in a slot, sends none.
func (r *repairs) audit(p *peer.Peer, tally *wire.VoteTally) {
	var sought []*wire.Vote
	w := r.relay.window
	end := min(tally.First+uint64(len(tally.Slots)), w.now()>>slotBits)
	for index := w.oldest(); index < end; index++ {
		s := w.slot(index)
		if s == nil || index >= tally.First && tally.Slots[index-tally.First] == s.sum {
			continue
		}
		var doubted []*wire.Vote
		for vote, seen := range s.watched {
			if seen.unproven && seen.repairs < maxRepairs && len(seen.holders) < witnesses && !slices.Contains(seen.holders, p) {
				doubted = append(doubted, vote)
			}
		}
		slices.SortFunc(doubted, func(a, b *wire.Vote) int { return cmp.Compare(a.ShortID(), b.ShortID()) })
		sought = append(sought, doubted[:min(len(doubted), samples)]...)
	}
	if sought = takenBy(p, sought); len(sought) == 0 || r.relay.load.strained() || !r.relay.downlinks.keepsUp(p) || r.relay.outbox.pressed() {
		return
	}
	asked := r.env.Now()
	r.relay.out.send(p, rankControl, w.wantsFor(sought, func(vote *wire.Vote) bool { return slices.Contains(sought, vote) })...)
	r.env.After(p.Timeout()+answerSlack, func() {
		if r.answeredAt.Get(p) > asked { // a mute peer says nothing of the votes
			r.lacked(p, slices.DeleteFunc(sought, func(vote *wire.Vote) bool {
				s := w.slotOf(vote)
				return s == nil || slices.Contains(s.watched[vote].holders, p)
			}))
		}
	})
}

// returned notes that a peer has sent a vote which the node holds.
func (r *repairs) returned(vote *wire.Vote, from *peer.Peer) {
	s := r.relay.window.slotOf(vote)
	if seen := s.watched[vote]; seen.unproven && !slices.Contains(seen.holders, from) {
		seen.holders = append(seen.holders, from)
		s.watched[vote] = seen
	}
}

// lacked notes that a peer has asked for votes. A whole neighbourhood misses a vote now and then,
// and soon recovers it. So it takes peers of two, unless half of the window is gone.
func (r *repairs) lacked(by *peer.Peer, votes []*wire.Vote) {
	// These lack votes however well the push went.
	if r.relay.load.strained() || !r.relay.downlinks.keepsUp(by) || slices.Contains(r.relay.table.Private(), by) {
		return
	}
	var due []*wire.Vote
	now := r.relay.window.now()
	for _, vote := range votes {
		s := r.relay.window.slotOf(vote)
		seen, watched := s.watched[vote]
		switch {
		case !watched || seen.repairs == maxRepairs:
		case seen.pushed > before(now, r.relay.load.pushTime()): // it may be on its way
		case vote.Time < before(now, Window-minPushTime): // it would leave the window on its way
		case vote.Time < before(now, Window/2) || seen.lackedBy != nil && seen.lackedBy.ID.Shared(by.ID) < r.relay.table.Depth():
			s.watched[vote] = suspicion{pushed: now, repairs: seen.repairs + 1, cells: seen.cells}
			due = append(due, vote)
		default:
			seen.lackedBy = by
			s.watched[vote] = seen
		}
	}
	if len(due) > 0 {
		r.push(due)
	}
	r.handTo(by, slices.DeleteFunc(slices.Clone(votes), func(vote *wire.Vote) bool { return !timely(vote, now, grace) }))
}

// handTo has a peer that lacks repaired votes bring them to its cell, once for each cell. A carrier may pick a mute relay there again.
// It waits for the last repair, since a cell that has been served no longer shows that another is needed.
func (r *repairs) handTo(p *peer.Peer, votes []*wire.Vote) {
	cells := r.relay.router.Step(0).Cells
	i := slices.IndexFunc(cells, func(c route.Cell) bool { return slices.Contains(c.Relays, p) })
	if i < 0 {
		return
	}
	cell := cells[i].Subtree
	for _, vote := range votes {
		s, one := r.relay.window.slotOf(vote), []*wire.Vote{vote}
		if seen := s.watched[vote]; seen.repairs == maxRepairs && !slices.Contains(seen.cells, cell) && r.relay.out.spendWhole(&r.budget, replayShare, wireSize(one)) {
			seen.cells = append(seen.cells, cell)
			s.watched[vote] = seen
			r.relay.handoffs.start(p, &job{message: wire.VoteHandoff{Depth: cell.Depth, Votes: one}, delay: ackSlack})
		}
	}
}

// push hands votes to a carrier, as far as the uplink has room. The gatherers and the last such carrier may be what failed.
func (r *repairs) push(votes []*wire.Vote) {
	avoided := append(slices.Clone(r.relay.crews.gatherers().others), r.carrier)
	choose := func(tried []*peer.Peer) *peer.Peer {
		return pick(r.env, r.relay.router.Cell(ident.Subtree{}).Relays, slices.Concat(tried, avoided), pollWeight)
	}
	r.carrier = choose(nil)
	r.alertUntil = r.env.Now() + Window/2
	for _, votes := range pack(votes) {
		if !r.relay.out.spendWhole(&r.budget, replayShare, wireSize(votes)) {
			return
		}
		r.env.Add("votes_repaired", len(votes))
		r.relay.handoffs.start(r.carrier, &job{message: wire.VoteHandoff{Votes: votes}, delay: ackSlack, choose: choose})
	}
}
