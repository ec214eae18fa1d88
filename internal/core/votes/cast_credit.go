package votes

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// credit bounds what the node owes by what its uplink has just been seen to carry. An accepted vote has two steps
// to take: a peer acks it, and it is seen to have spread. For each step, a further vote is accepted only while
//
//	the bytes that have yet to take it < an allowance + the rate that is acked × the time that the step normally needs.
//
// So the node never owes much more than a sound network has in flight anyway. When the uplink falls or first hops
// swallow votes, casts stop before anything has found out why.
type credit struct {
	env  *env.Env
	load *load

	// drafts holds the votes that are being signed, for as long as that normally takes.
	drafts, unacked, unspread ledger
	// Of the unacked votes, untried have yet to be sent, and the first try of the recent ones is too young to be overdue.
	untried, recent ledger
	// acks holds the votes that had their first ack within ackTime.
	acks ledger

	// copies is how often each vote has to be sent: once, unless no peer can carry it.
	copies    int
	roundTrip time.Duration // the mean, of the peers that votes went to
}

// room returns how many more bytes may be accepted, which can be negative. uplink is the bytes a second
// that own votes may take.
func (c *credit) room(uplink float64) float64 {
	c.age()
	rate := float64(c.acks.bytes) / c.ackTime().Seconds()
	// The allowance is to start a burst. A voter that is at speed has its margin in place of it, and so owes less after a fall.
	inFlight := rate * (c.ackTime() - ackMargin).Seconds()
	forAcks := inFlight + max(ackAllowance, rate*ackMargin.Seconds()) - float64(c.unacked.bytes)
	spreadAllowance := min(max(uplink*spreadAllowanceTime.Seconds(), ackAllowance), maxSpreadAllowance)
	forProof := spreadAllowance + rate*c.proofTime().Seconds() - float64(c.unspread.bytes)
	return min(forAcks, forProof)
}

// ackTime returns how long an ack normally needs. A node that is short of CPU reads its acks in bunches.
func (c *credit) ackTime() time.Duration { return c.roundTrip + ackMargin + c.env.Lag() }

// proofTime returns how long it normally takes to see that a vote has spread.
func (c *credit) proofTime() time.Duration { return c.load.pushTime() + c.load.backlog + proofMargin }

// overdue returns the bytes whose first ack should have come by now.
func (c *credit) overdue() int {
	c.age()
	return (c.unacked.bytes - c.untried.bytes - c.recent.bytes) * c.copies
}

// lagging reports whether more votes are overdue than a few lost datagrams explain.
func (c *credit) lagging() bool { return c.overdue() > mostOverdue }

// awaitsAckSince reports whether a vote that was accepted before a time lacks an ack, and is still in its window.
func (c *credit) awaitsAckSince(t env.Time) bool {
	c.age()
	if c.copies > 1 { // it has spread when the last member has acked
		return c.unspread.holdsFromBefore(t)
	}
	return c.unacked.holdsFromBefore(t)
}

// owesSince reports whether a vote that was accepted before a time has yet to get out, and is still in its window.
func (c *credit) owesSince(t env.Time) bool {
	c.age()
	return c.unspread.holdsFromBefore(t)
}

// drafted sets credit aside for a vote that is about to be signed.
func (c *credit) drafted(vote *wire.Vote) { c.drafts.add(c.env.Now(), vote) }

// reserved reports whether a draft still holds its credit.
func (c *credit) reserved(draft *wire.Vote) bool {
	c.age()
	return c.drafts.holds[draft]
}

// take charges a vote that has been accepted.
func (c *credit) take(vote *wire.Vote) {
	now := c.env.Now()
	c.drafts.remove(vote)
	c.untried.add(now, vote)
	c.unacked.add(now, vote)
	c.unspread.add(now, vote)
}

// sent notes one handoff.
func (c *credit) sent(votes []*wire.Vote, to *peer.Peer) {
	const smoothing = 16
	if c.roundTrip == 0 {
		c.roundTrip = to.RTT
	}
	c.roundTrip += (to.RTT - c.roundTrip) / smoothing
	for _, vote := range votes {
		if c.untried.remove(vote) {
			c.recent.add(c.env.Now(), vote)
		}
	}
}

// acked notes that a vote has left the uplink. Only the first time counts.
func (c *credit) acked(vote *wire.Vote) {
	c.untried.remove(vote)
	c.recent.remove(vote)
	if c.unacked.remove(vote) {
		c.acks.add(c.env.Now(), vote)
	}
}

// settle ends the charges for a vote that has got out.
func (c *credit) settle(vote *wire.Vote) {
	c.acked(vote)
	c.unspread.remove(vote)
}

// age forgets what is too old to count.
func (c *credit) age() {
	now := c.env.Now()
	c.drafts.forget(now - signingTime - c.env.Lag())
	c.acks.forget(now - c.ackTime())
	c.recent.forget(now - max(ackPatience, c.roundTrip+ackSlack))
	c.untried.forget(now - Window)
	c.unacked.forget(now - Window)
	c.unspread.forget(now - Window)
}

// ledger is a set of votes that knows their bytes on the wire, and can forget the oldest. The zero value is empty.
type ledger struct {
	bytes int
	holds map[*wire.Vote]bool
	// postings is oldest first, and also has some votes that were removed.
	postings []posting
}

type posting struct {
	at   env.Time
	vote *wire.Vote
}

// add takes a vote that the ledger has never held.
func (l *ledger) add(now env.Time, vote *wire.Vote) {
	if l.holds == nil {
		l.holds = map[*wire.Vote]bool{}
	}
	l.holds[vote] = true
	l.bytes += packedSize(vote)
	l.postings = append(l.postings, posting{now, vote})
}

// remove reports whether the ledger held a vote.
func (l *ledger) remove(vote *wire.Vote) bool {
	if !l.holds[vote] {
		return false
	}
	delete(l.holds, vote)
	l.bytes -= packedSize(vote)
	return true
}

// holdsFromBefore reports whether a vote was added before a time. It is exact after forget.
func (l *ledger) holdsFromBefore(t env.Time) bool { return len(l.postings) > 0 && l.postings[0].at < t }

// forget removes the votes that were added before a time.
func (l *ledger) forget(before env.Time) {
	for len(l.postings) > 0 && (l.postings[0].at < before || !l.holds[l.postings[0].vote]) {
		l.remove(l.postings[0].vote)
		l.postings[0] = posting{}
		l.postings = l.postings[1:]
	}
}

// mostUnacked returns how many bytes of accepted votes may be without an ack. A fall of the uplink shows only after
// a round trip, so that much may be left to cross the fallen link.
//
// Invariant: they exceed by one vote at most what an uplink that falls by fallDepth carries in fallenTime beside its members'
// upkeep, or ackAllowance if that is more.
// Once it has fallen, no vote is added beyond what it still carries in a round trip and congestedBacklog.
func (o *outbox) mostUnacked() float64 {
	fallen := o.out.up()/fallDepth - float64(o.credit.copies-1)*memberUpkeep
	available := fallenTime - o.credit.roundTrip // the last try needs its ack
	if o.out.uplink.Backlog(wire.Live) > 0 {
		available -= blockInModem
	}
	most := max(fallen*available.Seconds(), ackAllowance)
	if !o.goodput.congested() {
		return most
	}
	if o.goodput.large { // its ack comes in one piece, and so overstates the rate
		return 1
	}
	nearest := Window // the round trips of the first hops take in the modem's queue
	for _, p := range o.members() {
		nearest = min(nearest, p.RTT)
	}
	carried := o.goodput.mean * (nearest + congestedBacklog + o.env.Lag()).Seconds()
	return min(most, max(carried, 1)) // one vote always fits, whose ack shows whether the link is back
}

// unackedRoom returns how many more bytes of votes mostUnacked admits, beside the drafts. It can be negative.
func (o *outbox) unackedRoom(t Terms) float64 {
	if t.Awaited && !o.goodput.congested() {
		return math.Inf(1)
	}
	o.credit.age()
	return (o.mostUnacked()-float64(o.unackedCopies()))/float64(o.credit.copies) - float64(o.credit.drafts.bytes)
}

// unackedCopies returns the bytes that have yet to be acked. Where no peer can carry a vote, each member's copy counts.
func (o *outbox) unackedCopies() (bytes int) {
	if o.credit.copies == 1 {
		return o.credit.unacked.bytes
	}
	bytes = o.credit.untried.bytes * o.credit.copies
	for vote, c := range o.votes {
		bytes += packedSize(vote) * len(c.awaited)
	}
	return bytes
}

// inArrears reports whether the uplink is recovering, and votes that were accepted before that showed have yet to cross it.
// No credit has allowed for that, so they may need all of the link. So may a later one that has had no ack for stuckAfter.
func (o *outbox) inArrears() bool {
	return o.goodput.recovering() && o.credit.awaitsAckSince(max(o.goodput.congestedAt, o.env.Now()-stuckAfter))
}

// nearness is 1 for a first hop whose acks come soon enough for the voter to keep up some bytes a second within mostUnacked.
// Beyond that it falls steeply, because far peers outnumber near ones.
func (o *outbox) nearness(p *peer.Peer, rate float64) float64 {
	const steepness = 8
	unacked, planned := rate*p.RTT.Seconds(), plannedUnacked*o.mostUnacked()
	return math.Pow(planned/max(unacked, planned), steepness)
}

// goodput tells from the acks of the node's own votes when the uplink carries far less than is believed.
// The estimate of the link takes seconds to follow a fall, in which a loud voter would accept more than
// it can send within the window.
type goodput struct {
	env    *env.Env
	credit *credit
	since  env.Time // the start of this period
	bytes  int      // acked in it
	large  bool     // the latest ack was of a large vote
	before float64  // bytes a second that were acked in the one before
	// misses await a sign of life from their peers. One that is dead says nothing about the uplink.
	misses []miss
	// loser is the live peer that last missed a handoff, at lostAt. At sharedAt another one had just done so too.
	loser            *peer.Peer
	lostAt, sharedAt env.Time
	// hasOtherThan reports whether the node has a live peer beside one.
	hasOtherThan func(*peer.Peer) bool

	mean float64 // bytes a second that are acked
	// The latest congestion was noticed at congestedAt, and ends at congestedUntil.
	congestedAt, congestedUntil env.Time
	// shownAt is when acks last showed it.
	shownAt env.Time
	// filled is when votes last had to wait for the limit.
	filled env.Time
	// leastQueueing is the least by which an ack of this period took longer than its peer's round trip.
	leastQueueing time.Duration
	// standing says that every ack of the period before was held up, so the modem's queue never emptied.
	standing bool
}

// miss is a handoff that was not acked in time.
type miss struct {
	to   *peer.Peer
	left env.Time
	job  *ownJob
}

func newGoodput(e *env.Env, c *credit, hasOtherThan func(*peer.Peer) bool) *goodput {
	return &goodput{env: e, credit: c, hasOtherThan: hasOtherThan}
}

// acked notes a handoff's ack. One that is late shows that the handoff was not lost after all.
func (g *goodput) acked(j *ownJob, queueing time.Duration) {
	g.measure()
	if g.bytes == 0 || queueing < g.leastQueueing {
		g.leastQueueing = queueing
	}
	g.bytes, g.large = g.bytes+wireSize(j.votes), j.votes[0].Large()
	g.misses = slices.DeleteFunc(g.misses, func(m miss) bool { return m.job == j })
	if g.env.Now()-j.left > congestedBacklog+g.env.Lag() {
		g.heldUp(j)
	}
}

// heldUp prolongs a congestion in which a large vote's ack is late, since the next sign of it may take a Window.
func (g *goodput) heldUp(j *ownJob) {
	if now := g.env.Now(); j.votes[0].Large() && now < g.congestedUntil {
		g.large, g.congestedUntil = true, max(g.congestedUntil, now+Window)
	}
}

func (g *goodput) missed(m miss) {
	g.measure()
	g.heldUp(m.job)
	g.misses = append(g.misses, m)
}

// congested reports whether the uplink has been seen to lose or hold up much of what it is given, and still does so to some.
func (g *goodput) congested() bool {
	g.measure()
	return g.env.Now() < g.congestedUntil
}

// recovering reports whether the uplink is congested, or votes that were accepted while it was have yet to get out.
func (g *goodput) recovering() bool {
	return g.env.Now() < g.congestedUntil || g.congestedUntil > 0 && g.credit.owesSince(g.congestedUntil)
}

// shown reports whether acks have shown the congestion within the last Window, or show a queue now. The few losses
// that prolong it may be chance.
func (g *goodput) shown() bool { return g.standing || g.env.Now()-g.shownAt < Window }

// swamped reports whether more votes are overdue than have lately been acked. A busy uplink can lag, but only
// one that loses most of what it is given is swamped.
func (g *goodput) swamped() bool {
	g.measure()
	return g.credit.lagging() && float64(g.credit.overdue()) > g.before*loadPeriod.Seconds()
}

// unused returns the bytes a second that the uplink has been seen to carry, and that votes now leave free.
func (g *goodput) unused() float64 {
	if g.credit.unacked.bytes > mostOverdue {
		return 0
	}
	return max(0, g.mean-g.before)
}

// limit returns the bytes a second to send at most, which is infinite unless the uplink is congested.
func (g *goodput) limit() float64 {
	if !g.congested() {
		return math.Inf(1)
	}
	return g.pace()
}

// pace returns the bytes a second that the acks call for on a congested uplink.
func (g *goodput) pace() float64 {
	gain := goodputGain
	if g.standing {
		gain = drainGain
	}
	// A gap in the acks, as for a block, lowers the mean but says nothing of the link.
	return max(gain*max(g.mean, g.before), leastGoodput)
}

// crossing returns how long a congested uplink takes for a large vote, whose ack needs its last part. It is zero for any other.
func (g *goodput) crossing(votes []*wire.Vote) time.Duration {
	if !votes[0].Large() || !g.recovering() {
		return 0
	}
	return uplink.Duration(wireSize(votes), g.pace())
}

// fill notes that votes wait for the limit, so that the acks now show what the uplink carries.
func (g *goodput) fill() { g.filled = g.env.Now() }

// lostTo notes that a live peer has missed a handoff.
func (g *goodput) lostTo(p *peer.Peer) {
	now := g.env.Now()
	if g.loser != nil && g.loser != p && now-g.lostAt < missMemory {
		g.sharedAt = now
	}
	g.loser, g.lostAt = p, now
}

// uplinkToBlame reports whether the latest misses are the uplink's. Those of a single peer are that peer's fault,
// unless there is no other to compare it with.
func (g *goodput) uplinkToBlame() bool {
	return g.sharedAt > 0 && g.env.Now()-g.sharedAt < missMemory || !g.hasOtherThan(g.loser)
}

// measure ends the present period, if it is long enough.
func (g *goodput) measure() {
	now := g.env.Now()
	period := (now - g.since).Seconds()
	if period < loadPeriod.Seconds() {
		return
	}
	lost := 0
	g.misses = slices.DeleteFunc(g.misses, func(m miss) bool {
		if now-m.left > missMemory+lateMisses*g.env.Lag() {
			return true
		}
		// What comes within a round trip was sent before the handoff arrived, and perhaps just before the peer died.
		alive := m.to.Heard > m.left+m.to.SmoothedRTT()
		if alive {
			lost += wireSize(m.job.votes)
			g.lostTo(m.to)
		}
		return alive
	})
	rate, kept := float64(g.bytes)/period, math.Exp(-period/goodputMemory.Seconds())
	g.standing = g.bytes > 0 && g.leastQueueing > standingQueue+g.env.Lag()
	// A congested uplink that idles for want of credit has not become slower. One whose modem has a queue does not idle.
	idle := now < g.congestedUntil && now-g.filled > loadPeriod && !g.standing
	if !idle || rate > g.mean {
		g.mean = kept*g.mean + (1-kept)*rate
	}
	// Misses show late. After a burst, one lost batch would outweigh the few acks that still come.
	losing := lost > max(g.bytes/2, leastLoss) && g.uplinkToBlame()
	// An only relay's copies can all fit in the modem, and be late rather than lost. Every member's ack then shows the queue.
	// So can large votes, whose few misses are too far apart to add up.
	backedUp := (g.credit.copies > 1 || g.large) && g.standing && g.leastQueueing > congestedBacklog+g.env.Lag()
	if (losing || backedUp) && g.credit.lagging() {
		g.mean = min(g.mean, max(rate, g.before))
		if now >= g.congestedUntil {
			g.congestedAt = now
		}
		g.congestedUntil, g.shownAt = max(g.congestedUntil, now+missMemory), now
	}
	// Only loss or delay keeps the limit. That votes wait for it says nothing of the link.
	// Votes from before it that have yet to get out are delayed too, and stop the casts whose acks would show that.
	if now < g.congestedUntil && (lost > 0 || g.standing || g.credit.overdue() > 0 || g.credit.owesSince(g.congestedAt)) {
		g.congestedUntil = max(g.congestedUntil, now+missMemory)
	}
	g.since, g.bytes, g.before = now, 0, rate
}

// flights finds the handoffs to first hops that the uplink has lost, sooner than their timeouts would. Those
// grow with every miss and every held-up ack, until the uplink idles while the votes' window runs out.
//
// The modem sends in order. So the ack of one handoff shows that all earlier ones have left it or were
// dropped, and how long they can have waited there.
type flights struct {
	env     *env.Env
	credit  *credit
	goodput *goodput
	jobs    []*ownJob // in the order in which they left, with some that have ended
	// passed is when the latest handoff left that has been acked.
	passed env.Time
	// queueing is how long that one waited in the modem.
	queueing time.Duration
	// tail ends the wait for the last handoffs, which no later one can overtake.
	tail *env.Timer
}

func newFlights(e *env.Env, c *credit, g *goodput) *flights {
	f := &flights{env: e, credit: c, goodput: g}
	f.tail = e.NewTimer(f.probeTail)
	return f
}

// probeTail gives up all handoffs. Nothing has left for longer than the modem's queue, so a second try takes no other's place.
func (f *flights) probeTail() {
	jobs := f.jobs
	f.jobs = nil
	for _, j := range jobs {
		if j.unacked > 0 {
			j.lost()
		}
	}
}

// mayWait reports whether a handoff that left at some time may still be in the modem's queue.
func (f *flights) mayWait(left env.Time) bool { return left > 0 && left >= f.passed && f.strained() }

// awaitsFirstTries reports whether some votes' first handoff has neither been acked nor timed out.
func (f *flights) awaitsFirstTries() bool {
	return slices.ContainsFunc(f.jobs, func(j *ownJob) bool { return j.unacked > 0 && !j.ownBatch.again })
}

// delay returns how long a message that leaves now is likely to wait in the modem.
func (f *flights) delay() time.Duration {
	if !f.strained() {
		return 0
	}
	return f.queueing
}

func (f *flights) strained() bool { return f.credit.lagging() || f.goodput.congested() }

// left notes a handoff that has left the node.
func (f *flights) left(j *ownJob) {
	for len(f.jobs) > 0 && f.jobs[0].unacked == 0 {
		f.jobs = f.jobs[1:]
	}
	f.jobs = append(f.jobs, j)
	f.tail.Stop()
	if f.goodput.recovering() {
		f.tail.Reset(max(j.to.RTT, f.credit.roundTrip) + f.queueing + firstHopSlack + f.env.Lag() + f.goodput.crossing(j.votes))
	}
}

// overtaken returns the handoffs that left before an acked one, and whose own acks should have come by now.
// On a sound uplink it leaves the few losses to the timeouts, which know more about each peer.
func (f *flights) overtaken(acked *ownJob, queueing time.Duration) (lost []*ownJob) {
	if acked.left >= f.passed {
		f.passed, f.queueing = acked.left, max(queueing, 0)
	}
	if !f.strained() {
		return nil
	}
	wait := max(queueing, 0) + overtakenSlack + f.env.Lag()
	for len(f.jobs) > 0 {
		j := f.jobs[0]
		if j.unacked > 0 {
			if j.left > acked.left || f.env.Now() < j.left+j.to.RTT+wait {
				break
			}
			lost = append(lost, j)
		}
		f.jobs = f.jobs[1:]
	}
	return lost
}

// paths finds the peers that lose much of what they are handed, as one with a slow downlink does. Such a peer
// is heard and still does some of its work, so neither its silence nor its score gives it away.
type paths struct {
	env    *env.Env
	byPeer peer.Slot[path]
}

// path is what has lately become of the own votes that went to one peer.
type path struct {
	acked, missed fading // handoffs
	lossyUntil    env.Time
	// decliningUntil is a window after it last declined some, unless it has taken others since.
	decliningUntil env.Time
}

func (ps *paths) acked(p *peer.Peer) {
	path := ps.byPeer.Of(p)
	path.acked.add(ps.env.Now(), 1)
	path.decliningUntil = 0
}

func (ps *paths) declined(p *peer.Peer) { ps.byPeer.Of(p).decliningUntil = ps.env.Now() + Window }

// declines reports whether a peer takes none of the node's votes, as when it does not list their voter.
func (ps *paths) declines(p *peer.Peer) bool {
	return ps.env.Now() < ps.byPeer.Get(p).decliningUntil
}

func (ps *paths) missed(p *peer.Peer) {
	now, path := ps.env.Now(), ps.byPeer.Of(p)
	path.missed.add(now, 1)
	if path.missed.value(now) > max(path.acked.value(now)*lossyShare, fewMisses) {
		path.lossyUntil = now + Window
	}
}

// lossy reports whether a peer has lately missed much of what it was handed.
func (ps *paths) lossy(p *peer.Peer) bool {
	return ps.env.Now() < ps.byPeer.Get(p).lossyUntil
}

// sound reports whether a peer is live, and has lately acked most of what it was handed.
func (ps *paths) sound(p *peer.Peer) bool { return p.Usable(ps.env.Now()) && !ps.lossy(p) }

// silence tells when no peer hears the node. A quiet voter never uses up its credit, so nothing else would stop
// it from accepting votes that go nowhere. Only answers count: a node can hear peers that do not hear it.
type silence struct {
	env *env.Env
	// waiting says that something that needs an answer has been sent since the last answer, first at since.
	waiting bool
	since   env.Time
	// ended is when the last silence that had lasted came to an end.
	ended env.Time
	// everAnswered is false for a node that has always been alone.
	everAnswered bool
}

// sent notes that something is on its way to a peer, or would be if there were one.
func (s *silence) sent() {
	if !s.waiting {
		s.waiting, s.since = true, s.env.Now()
	}
}

// answered notes a peer's answer to a handoff or a poll. Polls go on while casts are refused, so they end a silence.
func (s *silence) answered() {
	if s.lasts() {
		s.ended = s.env.Now()
	}
	s.waiting, s.everAnswered = false, true
}

// lastedSince reports whether a silence has lasted at any moment after a time.
func (s *silence) lastedSince(t env.Time) bool { return s.lasts() || s.ended > t }

// lasts reports whether the node has waited for any answer for too long to take more votes.
func (s *silence) lasts() bool {
	return s.waiting && s.env.Now()-s.since > longestSilence+lateMisses*s.env.Lag()
}
