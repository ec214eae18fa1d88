package votes

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/handoff"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// relaySet is the fewest fast nodes that can take one step with all the network's votes: one, unless votes are many or
// links slow. The fewer they are, the fewer and fuller are their sends.
//
// Nodes draw a relay set alike, by a lottery that is seeded with the time, each among the candidates that it knows.
// Where two differ, that costs only some sends.
type relaySet struct {
	others       []*peer.Peer
	includesSelf bool
	// rest are the other candidates, for when the relay set fails or is over its budget.
	rest []*peer.Peer
	// standsIn says that a winner was left out for its conduct, which the others may not know of.
	standsIn bool

	// It is drawn again at until, or when votes exceed mostBytes a second.
	until     env.Time
	mostBytes float64
}

// task is a step that a relay set takes.
type task struct {
	// subtree is where the votes are to go. The relay set is drawn from it.
	subtree ident.Subtree
	// lastHop says that the subtree lies within a neighbourhood.
	lastHop bool
}

// relaySets keeps the present relay set for each task.
type relaySets struct {
	env      *env.Env
	self     ident.ID
	key      ident.Key
	table    peer.Table
	out      *sender
	window   *window
	load     *load
	byTask   map[task]*relaySet
	interest *interest
	// benched is until when a peer that has failed a spot check is left out.
	benched peer.Slot[env.Time]
}

func newRelaySets(c Config, out *sender, w *window, l *load) *relaySets {
	return &relaySets{env: c.Env, self: c.Self, key: c.Key, table: c.Table, out: out, window: w, load: l, byTask: map[task]*relaySet{}}
}

// of returns the last hop's relay set for the node's own subtree of a depth, or for its neighbourhood if that is smaller.
func (cs *relaySets) of(depth uint8) *relaySet {
	return cs.present(task{subtree: cs.self.Subtree(max(int(depth), cs.table.Depth())), lastHop: true})
}

// ofCell returns the relay set that takes votes on in another node's cell.
func (cs *relaySets) ofCell(cell route.Cell) *relaySet {
	return cs.present(task{subtree: cell.Subtree, lastHop: cell.Last()})
}

// gatherers returns the relay set for the first step.
func (cs *relaySets) gatherers() *relaySet { return cs.present(task{}) }

func (cs *relaySets) present(t task) *relaySet {
	c := cs.byTask[t]
	unfit := func(p *peer.Peer) bool { return !cs.fit(p) }
	if c == nil || cs.env.Now() >= c.until || cs.load.peakBytes > c.mostBytes || slices.ContainsFunc(c.others, unfit) {
		c = cs.draw(t)
		cs.byTask[t] = c
	}
	return c
}

func (cs *relaySets) fit(p *peer.Peer) bool {
	return cs.sound(p) && p.Promptness() >= relaySetPromptness
}

// sound is fit, but for the lag.
func (cs *relaySets) sound(p *peer.Peer) bool {
	return cs.benched.Get(p) <= cs.env.Now() && p.Usable(cs.env.Now()) && p.Score(cs.env.Now()) >= relaySetScore && cs.load.fitsDownlinkOf(p)
}

// pick returns a candidate to give some bytes of work to, from the relay set if it can. It leaves out those that are slower
// than this node, and for whom that would be too long a backlog.
func (cs *relaySets) pick(c *relaySet, tried []*peer.Peer, bytes int) *peer.Peer {
	least := min(cs.out.up(), float64(bytes)/relayBacklog.Seconds())
	weight := func(p *peer.Peer) float64 {
		if route.Uplink(p) < least {
			return 0
		}
		return route.Uplink(p)
	}
	member := pick(cs.env, c.others, tried, weight)
	if member != nil {
		return member
	}
	return pick(cs.env, c.rest, tried, weight)
}

// ticket is a candidate's place in the lottery. The lowest wins.
type ticket struct {
	*peer.Peer
	place  float64
	narrow bool
}

func (cs *relaySets) draw(t task) *relaySet {
	wall := cs.window.now()
	termLeft := relaySetTerm - time.Duration(wall%micros(relaySetTerm))*time.Microsecond
	c := &relaySet{until: cs.env.Now() + min(termLeft, relaySetMemory), mostBytes: cs.load.peakBytes * relaySetGrowth}
	// With no tick nothing would meet at a relay set, so whoever has votes sends them.
	c.includesSelf = cs.load.tick() == 0

	var tickets []ticket
	leastRTT := time.Duration(math.MaxInt64)
	for _, p := range cs.table.Within(t.subtree) {
		if p.Reachable {
			tickets = append(tickets, ticket{Peer: p})
		}
		if p.Reachable && cs.fit(p) {
			leastRTT = min(leastRTT, p.RTT)
		}
	}
	self := &peer.Peer{ID: cs.self, UpKbit: uint32(cs.out.up() / wire.Kbit)}
	if t.subtree.Contains(cs.self) && cs.table.Reachable() && cs.load.neighbourLag.Promptness() >= relaySetPromptness {
		tickets = append(tickets, ticket{Peer: self})
	}
	// Each depth has its own lottery, so that one node seldom wins several tasks.
	seed := wall / micros(relaySetTerm)
	if !t.lastHop {
		seed += (1 + uint64(t.subtree.Depth)) << 56
	}
	holders := len(tickets)
	for i, entrant := range tickets {
		// The last hop's relay set must be the same from everywhere. The others are to be on the votes' way.
		far := !t.lastHop && entrant.RTT-leastRTT > relaySetRadius
		tickets[i].place = place(entrant.Peer, seed, far)
		if entrant.Peer == self && cs.window.narrow() || entrant.Peer != self && !cs.interest.holds(entrant.Peer) {
			tickets[i].narrow = true
			holders--
		}
	}
	slices.SortFunc(tickets, func(a, b ticket) int {
		switch { // a narrow node would verify votes for that alone
		case a.narrow == b.narrow:
			return cmp.Compare(a.place, b.place)
		case a.narrow:
			return 1
		}
		return -1
	})

	// A full machine gives each process the same share, and a step takes several times that. So a starved last hop has as many
	// members as fill their runs. Lag alone adds none: packets are what such a machine has no time for.
	least := 1
	if t.lastHop && cs.load.starved() {
		least = max(1, int(cs.load.peakBytes*starvedStretch.Seconds()/fullRun)*holders/max(1, len(tickets)))
	}
	lacking := cs.load.peakBytes * cs.copies(t)
	if t.lastHop { // most members may take few of the votes
		lacking *= float64(max(holders, 1)) / float64(max(len(tickets), 1))
	}
	for _, entrant := range tickets {
		needed := least > 0 && (!entrant.narrow || holders == 0) || lacking > 0
		switch {
		case entrant.Peer != self && !cs.fit(entrant.Peer):
			// Its neighbours know its lag better. A stand-in for each sender's view of it would send every member a run of its own.
			c.rest, c.standsIn = append(c.rest, entrant.Peer), c.standsIn || needed && !cs.sound(entrant.Peer)
			continue
		case entrant.Peer == self:
			c.includesSelf = c.includesSelf || needed
		case needed:
			c.others = append(c.others, entrant.Peer)
		default:
			c.rest = append(c.rest, entrant.Peer)
		}
		lacking -= min(route.Uplink(entrant.Peer)*relaySetShare, maxBacklogBytes/4/maxTick.Seconds())
		least--
	}
	return c
}

// copies returns about how often a task sends each vote.
func (cs *relaySets) copies(t task) float64 {
	switch {
	case !t.lastHop:
		return 1 << route.Digit
	case t.subtree.Contains(cs.self):
		return float64(len(cs.table.Within(t.subtree)))
	}
	// Nodes are spread evenly over the IDs, so the node's own subtree of that depth is about as large.
	depth := cs.table.Depth()
	return math.Ldexp(float64(len(cs.table.Within(cs.self.Subtree(depth)))), depth-int(t.subtree.Depth))
}

// place draws a candidate's place. Its chance to come first goes with the square of its uplink, which is rounded
// so that a learnt rate's wobble does not change the order.
func place(p *peer.Peer, seed uint64, far bool) float64 {
	speed := math.Exp2(math.Round(math.Log2(route.Uplink(p))))
	if far {
		speed /= farHandicap
	}
	luck := float64(rand.NewPCG(p.ID.Top(), seed).Uint64()>>11) / (1 << 53)
	return -math.Log1p(-luck) / (speed * speed)
}

func pick(e *env.Env, among, tried []*peer.Peer, weight func(*peer.Peer) float64) *peer.Peer {
	return handoff.Pick(e.Now(), handoff.Draw{Among: among, Tried: tried, Point: e.Rand.Float64(), Weight: weight})
}

// nearest is fastAndNear where a few relays can take all the work. One near the sender is no detour, wherever the receivers are.
func nearest(p *peer.Peer) float64 {
	const steepness = 6
	return route.Uplink(p) / math.Pow((p.RTT+nearEnough).Seconds(), steepness)
}

func fastAndNear(p *peer.Peer) float64 {
	distance := (p.RTT + nearEnough).Seconds()
	return route.Uplink(p) / (distance * distance)
}

const (
	// A delegate that has passed a spot check is spared the next for checkPause. Less finds one that turns mute sooner, for more sends.
	checkPause = 1500 * time.Millisecond
	// One that has failed is left out of relay sets for benchTerm. Its score stays, since a lost handoff fails a check too.
	benchTerm = time.Minute
)

// spotCheck asks other members of a cell for some votes that its delegate has taken. An ack shows no work,
// and a mute member of a relay set would leave the whole cell to recovery for its term.
type spotCheck struct {
	cell     route.Cell
	delegate *peer.Peer
	samples  []*wire.Vote
	// handed is all that the delegate was given since the check began.
	handed []*wire.Vote
	// asked begins with the delegate. awaited are the witnesses that have yet to answer.
	asked, awaited []*peer.Peer
	misses         int
	timer          *env.Timer
}

// spotChecks has at most one check under way for each delegate.
type spotChecks struct {
	env   *env.Env
	relay *relay
	open  []*spotCheck
	next  peer.Slot[env.Time] // when a delegate may be checked again
}

// handed notes that a member of a cell's relay set was given votes.
func (cs *spotChecks) handed(cell route.Cell, delegate *peer.Peer, votes []*wire.Vote) {
	load := cs.relay.load
	if i := slices.IndexFunc(cs.open, func(c *spotCheck) bool { return c.delegate == delegate }); i >= 0 {
		if c := cs.open[i]; c.cell.Subtree == cell.Subtree {
			c.handed = append(c.handed, votes...)
		}
		return
	}
	// Where votes are late or shed everywhere, a miss says nothing of the delegate.
	if cs.env.Now() < cs.next.Get(delegate) || load.stretch() > 0 || load.shedding() {
		return
	}
	c := &spotCheck{cell: cell, delegate: delegate, samples: sample(cs.env, votes), handed: slices.Clone(votes), asked: []*peer.Peer{delegate}}
	// The delegate's way to a witness is no longer than that through this node.
	wait := delegate.RTT + load.tick() + ackSlack
	if !cell.Last() {
		wait += minPushTime / 2
	}
	c.timer = cs.env.After(wait, func() { cs.ask(c) })
	cs.open = append(cs.open, c)
}

// sample draws the votes that witnesses are asked for, from all parts of some.
func sample(e *env.Env, votes []*wire.Vote) (drawn []*wire.Vote) {
	for part := range slices.Chunk(votes, (len(votes)+samples-1)/samples) {
		drawn = append(drawn, part[e.Rand.IntN(len(part))])
	}
	return drawn
}

// ask turns to one witness, and if that has not sent the samples, to some more.
func (cs *spotChecks) ask(c *spotCheck) {
	r, count := cs.relay, 1
	switch len(c.asked) - 1 { // the delegate is no witness
	case 0:
	case 1:
		count = witnesses - 1
	default:
		cs.end(c, 0)
		return
	}
	wants := r.window.wantsFor(c.samples, func(vote *wire.Vote) bool { return slices.Contains(c.samples, vote) })
	var wait time.Duration
	for range count {
		witness := pick(cs.env, c.cell.Relays, c.asked, r.outbox.firstHops.witnessWeight)
		if witness == nil {
			break
		}
		c.asked, c.awaited, wait = append(c.asked, witness), append(c.awaited, witness), max(wait, witness.RTT+ackSlack)
		r.out.send(witness, rankControl, wants...)
	}
	if wait == 0 {
		cs.end(c, checkPause)
		return
	}
	c.timer.Reset(wait)
}

// answered takes a peer's answer to a want. An empty one is a miss, and two fail the delegate. A witness's silence says nothing.
func (cs *spotChecks) answered(from *peer.Peer, m *wire.VoteBatch) {
	i := slices.IndexFunc(cs.open, func(c *spotCheck) bool { return slices.Contains(c.awaited, from) })
	if i < 0 || len(m.Votes) > 0 {
		return
	}
	c := cs.open[i]
	c.awaited = slices.DeleteFunc(c.awaited, func(p *peer.Peer) bool { return p == from })
	c.misses++
	switch {
	case c.misses > 1:
		cs.failed(c)
	case len(c.asked) == 2:
		cs.ask(c)
	}
}

// returned notes that a peer has sent a vote which the node holds.
func (cs *spotChecks) returned(vote *wire.Vote, from *peer.Peer) {
	i := slices.IndexFunc(cs.open, func(c *spotCheck) bool { return slices.Contains(c.awaited, from) && slices.Contains(c.samples, vote) })
	if i >= 0 {
		cs.env.Count("vote_checks_passed")
		cs.end(cs.open[i], checkPause)
	}
}

// failed hands the votes to another delegate.
func (cs *spotChecks) failed(c *spotCheck) {
	cs.end(c, 0)
	if !c.delegate.Gone {
		*cs.relay.relaySets.benched.Of(c.delegate) = cs.env.Now() + benchTerm
	}
	cs.env.Count("vote_relays_benched")
	// Older votes are recovery's by now. So no vote goes round a cell that rejects it for long.
	oldest := before(cs.relay.window.now(), 2*cs.relay.load.pushTime())
	votes := slices.DeleteFunc(c.handed, func(vote *wire.Vote) bool { return vote.Time < oldest })
	if len(votes) > 0 && !cs.relay.out.waits(relayBacklog) {
		cs.env.Add("votes_rerouted", len(votes))
		cs.relay.delegate(c.cell, votes, false)
	}
}

func (cs *spotChecks) end(c *spotCheck, pause time.Duration) {
	c.timer.Stop()
	cs.open = slices.DeleteFunc(cs.open, func(o *spotCheck) bool { return o == c })
	if !c.delegate.Gone {
		*cs.next.Of(c.delegate) = cs.env.Now() + pause
	}
}
