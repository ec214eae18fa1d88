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

// ownBatch is own votes that went to one first hop together.
type ownBatch struct {
	firstHop *peer.Peer
	votes    []*wire.Vote
	sent     env.Time
	again    bool // the votes were sent before, so their spreading need not be this first hop's work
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
	// gathered says that the first hop may pass it on to a gatherer.
	gathered bool
	// audited says that only a witness can prove that it has spread.
	audited bool
	// spread and swallowed are the verdicts on the first hop's work.
	spread, swallowed bool
}

// provenBy reports whether a vote that a peer sends back has spread. The first hop itself proves nothing,
// though it may honestly send votes back: the node can be its delegate, or a member of its last hop.
func (p *ownBatch) provenBy(from *peer.Peer) bool {
	return from != p.firstHop && (!p.audited || slices.Contains(p.asked, from))
}

// firstHopRecord is when the latest batches were sent that a first hop did and did not spread, or zero.
type firstHopRecord struct{ spread, swallowed env.Time }

// firstHops hands the node's own votes to peers that spread them in its place, and checks that they do.
// An ack does not show that, but the votes' return from any other node does. Where the push does not
// bring them all back, a few witnesses are asked for samples of the rest.
type firstHops struct {
	env       *env.Env
	outbox    *outbox
	relay     *relay
	records   peer.Slot[firstHopRecord]
	waryUntil env.Time
	// trials counts the batches that each first hop was sent since the node last became wary.
	trials   map[*peer.Peer]int
	searches env.Bucket // bytes of the questions to witnesses, while the uplink is scarce
}

func newFirstHops(o *outbox) *firstHops {
	return &firstHops{env: o.env, outbox: o, relay: o.relay, trials: map[*peer.Peer]int{}}
}

// send hands votes to a first hop, and reports whether there is one.
func (cs *firstHops) send(votes []*wire.Vote, again bool) bool {
	firstHop := cs.choose(votes, again)
	return cs.sendOwnBatch(&ownBatch{firstHop: firstHop, votes: votes, sent: cs.env.Now(), again: again})
}

// sendOwnBatch sends a batch, and reports whether it has a first hop.
func (cs *firstHops) sendOwnBatch(p *ownBatch) bool {
	votes := p.votes
	if p.firstHop == nil {
		return false
	}
	if cs.wary() {
		cs.trials[p.firstHop]++
	} else {
		clear(cs.trials)
	}
	o := cs.outbox
	for _, vote := range votes {
		o.votes[vote].ownBatch = p
	}
	cs.env.Add("votes_carried", len(votes))
	o.hand(p)
	return true
}

// hand sends a batch to its first hop. A second try takes its turn in the outbox.
func (o *outbox) hand(p *ownBatch) {
	slack := firstHopSlack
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
		o.relay.handoffs.start(p.firstHop, &job{
			message: wire.VoteHandoff{Depth: depth, Gather: p.gathered, Votes: votes}, delay: slack + o.goodput.crossing(votes),
			own: &ownJob{outbox: o, votes: votes, ownBatch: p},
		})
	}
}

// choose draws a first hop, or returns nil if the votes are better handed to the members.
// A relay that is silent or lossy is chosen only if all peers are.
func (cs *firstHops) choose(votes []*wire.Vote, again bool) *peer.Peer {
	last := cs.outbox.votes[votes[0]].ownBatch // in which they failed to get out, or nil
	relays := cs.relay.router.Cell(ident.Subtree{}).Relays
	if outlets := cs.relay.interest.bridge.outlets; len(outlets) > 0 {
		relays = outlets
	} else if slices.ContainsFunc(cs.outbox.members(), cs.outbox.fit) {
		relays = slices.DeleteFunc(relays, func(p *peer.Peer) bool { return !cs.outbox.fit(p) })
	}
	// On a congested uplink the miss was hardly the first hop's fault, and few others may have been seen to work.
	var tried []*peer.Peer
	if last != nil && !cs.outbox.goodput.congested() {
		tried = []*peer.Peer{last.firstHop}
	}
	rate := cs.outbox.rate()
	weight := func(p *peer.Peer) float64 {
		return fastAndNear(p) * cs.relay.interest.weight(p) * cs.trust(p, again) * cs.outbox.nearness(p, rate)
	}
	firstHop := pick(cs.env, relays, tried, weight)
	if firstHop == nil { // one that has just swallowed a batch is the last resort, however fast it is
		return pick(cs.env, relays, tried, fastAndNear)
	}
	return firstHop
}

// trust favours the first hops that have just been seen to work, since each batch that is swallowed costs the uplink a second copy.
// A verdict takes over a second, so a wary node tries the others side by side: one after another, a few would use up the window.
func (cs *firstHops) trust(p *peer.Peer, again bool) float64 {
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

// wary reports whether a batch has just been swallowed.
func (cs *firstHops) wary() bool { return cs.env.Now() < cs.waryUntil }

// writtenOff reports whether a batch counts as swallowed without a search of its own. That is so on a congested uplink,
// which has too few searches for all, if its first hop shows no sign of work since it swallowed another.
func (cs *firstHops) writtenOff(p *ownBatch) bool {
	return cs.outbox.goodput.congested() && cs.swallows(p.firstHop) && !p.echoed && p.sent > cs.records.Get(p.firstHop).spread
}

// atWork reports whether a batch's first hop has spread some of it, or another batch of about its time.
func (cs *firstHops) atWork(p *ownBatch, missing []*wire.Vote) bool {
	return len(missing) < len(p.votes) || cs.records.Get(p.firstHop).spread > max(p.sent-Window, 0)
}

// mute reports whether a batch went to a gatherer that has shown no sign of work since. One verdict then stands for all its batches.
func (cs *firstHops) mute(p *ownBatch) bool {
	return p.gathered && !p.echoed && cs.records.Get(p.firstHop).spread < p.sent
}

func (cs *firstHops) swallows(p *peer.Peer) bool {
	record := cs.records.Get(p)
	return record.swallowed > record.spread
}

// await gives the push its time to bring back a batch that the first hop has acked.
func (cs *firstHops) await(p *ownBatch) {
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

// check looks for a batch's votes at other nodes, and in the end has them sent again.
func (cs *firstHops) check(p *ownBatch) {
	missing := cs.outbox.left(p.votes, withFirstHop, p)
	switch {
	case len(missing) == 0:
		cs.succeeded(p)
		return
	case cs.relay.load.shedding(): // votes that are shed do not come back, and that is not the first hop's fault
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
			p.asked, p.samples = []*peer.Peer{p.firstHop}, sample(cs.env, missing)
			cs.askWitnesses(p)
		}
		return
	case p.rounds >= cs.patience(p):
		cs.failed(p, missing)
		return
	case p.rounds == 0:
		p.asked = []*peer.Peer{p.firstHop}
		p.samples = sample(cs.env, missing)
	}
	cs.askWitnesses(p)
	if len(p.asked) == 1 && p.firstHop.Usable(cs.env.Now()) { // no live peer but the first hop can be a witness
		cs.succeeded(p)
		return
	}
	p.rounds++
	p.timer.Reset(witnessWait + cs.outbox.flights.delay() + 2*cs.relay.load.neighbourLag.SchedDelay())
}

// maySearch reports whether the uplink has room to look for a batch's votes. While it is swamped, it is
// needed for votes that nobody has, and would lose the questions. The searches that were put off must not then all start at once.
func (cs *firstHops) maySearch(p *ownBatch) bool {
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

// postpone puts off the search for a batch's votes, which then begins anew. It ends with their window.
func (cs *firstHops) postpone(p *ownBatch, missing []*wire.Vote) {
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

// patience returns how many rounds of witnesses a batch gets. If its first hop has spread a later one, it
// is more likely the relays below it that are slow.
func (cs *firstHops) patience(p *ownBatch) int {
	if cs.records.Get(p.firstHop).spread > p.sent {
		return 2 * witnessRounds
	}
	if cs.mute(p) {
		return 1
	}
	return witnessRounds
}

// askWitnesses asks further contacts for the batch's samples.
func (cs *firstHops) askWitnesses(p *ownBatch) {
	wants := cs.relay.window.wantsFor(p.samples, func(vote *wire.Vote) bool { return slices.Contains(p.samples, vote) })
	count := witnesses
	if p.echoed && p.rounds == 0 {
		count = 1
	}
	var among ident.Subtree
	if p.audited && p.echoed { // the question is whether the votes have gone beyond the node's own part of the network
		among = cs.relay.relaySets.self.Bucket(0)
	}
	for range count {
		witness := pick(cs.env, cs.relay.table.Within(among), p.asked, cs.witnessWeight)
		if witness == nil || !witness.Usable(cs.env.Now()) {
			return
		}
		p.asked = append(p.asked, witness)
		cs.relay.out.send(witness, rankControl, wants...)
	}
}

// witnessWeight leaves out a peer that goes without votes whatever their relay does, and so is no witness against it.
func (cs *firstHops) witnessWeight(p *peer.Peer) float64 {
	o := cs.outbox
	lossy := o.paths.lossy(p) && !o.goodput.congested() // on a congested uplink every path is
	if lossy || !cs.relay.interest.holds(p) || !cs.relay.downlinks.keepsUp(p) || o.paths.declines(p) {
		return 0
	}
	return pollWeight(p)
}

// seen notes that a vote of a batch has come back from another node than its first hop.
func (cs *firstHops) seen(p *ownBatch, vote *wire.Vote) {
	i := slices.Index(p.samples, vote)
	if i < 0 {
		return
	}
	p.samples = slices.Delete(p.samples, i, i+1)
	if len(p.samples) == 0 {
		cs.succeeded(p)
	}
}

func (cs *firstHops) succeeded(p *ownBatch) {
	p.spread = true
	p.timer.Stop()
	for _, vote := range cs.outbox.left(p.votes, withFirstHop, p) {
		cs.outbox.release(vote)
	}
	// A second try may have been spread by an earlier first hop, so it counts only if this one was seen at work.
	if !p.firstHop.Gone && (!p.again || p.echoed) {
		record := cs.records.Of(p.firstHop)
		record.spread = max(record.spread, p.sent)
	}
}

func (cs *firstHops) failed(p *ownBatch, missing []*wire.Vote) {
	p.swallowed, cs.waryUntil = true, cs.env.Now()+waryFor
	if cs.mute(p) {
		missing = cs.outbox.writeOff(p.firstHop)
	}
	cs.outbox.retry(missing)
	// While the uplink is congested, it may be the questions that were lost.
	now := cs.env.Now()
	if !cs.outbox.goodput.congested() && p.firstHop.Score(now) >= relaySetScore {
		p.firstHop.Blame(now)
	}
	if !p.firstHop.Gone {
		record := cs.records.Of(p.firstHop)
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
	// firstHop took the latest repair.
	firstHop *peer.Peer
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
	if len(sought) == 0 || r.relay.load.strained() || !r.relay.downlinks.keepsUp(p) || r.relay.outbox.pressed() {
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
		r.pushThrough(r.relay.router.Cell(ident.Subtree{}).Relays, due)
	}
	r.handTo(by, slices.DeleteFunc(slices.Clone(votes), func(vote *wire.Vote) bool { return !timely(vote, now, grace) }))
}

// handTo has a peer that lacks repaired votes bring them to its cell, once for each cell. A first hop may pick a mute relay there again.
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

// pushThrough hands votes to one of some relays as a first hop, as far as the uplink has room. The gatherers and the last such first hop may be what failed.
func (r *repairs) pushThrough(relays []*peer.Peer, votes []*wire.Vote) {
	avoided := append(slices.Clone(r.relay.relaySets.gatherers().others), r.firstHop)
	choose := func(tried []*peer.Peer) *peer.Peer {
		return pick(r.env, relays, slices.Concat(tried, avoided), pollWeight)
	}
	r.firstHop = choose(nil)
	r.alertUntil = r.env.Now() + Window/2
	for _, votes := range pack(votes) {
		if !r.relay.out.spendWhole(&r.budget, replayShare, wireSize(votes)) {
			return
		}
		r.env.Add("votes_repaired", len(votes))
		r.relay.handoffs.start(r.firstHop, &job{message: wire.VoteHandoff{Votes: votes}, delay: ackSlack, choose: choose})
	}
}
