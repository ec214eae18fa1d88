package votes

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Tuning of the groups. journal/votes-groups.md has the measurements.
const (
	// holdersEach is how many of a neighbourhood's fastest nodes take every vote, to serve recovery and to be witnesses.
	holdersEach = 4
	// One reachable node in holdersByLot does too, so that nodes which claim to be fast cannot be the only ones.
	holdersByLot = 12
	// A node takes every vote for holdTerm after holders have failed it.
	holdTerm = time.Minute
	// It takes a group for readerLinger after its last reader, by when that has been told of its losses.
	readerLinger = retention + 2*Window
	// A narrow node is narrowHandicap times less likely to be drawn as a delegate or a first hop.
	narrowHandicap = 2048
	// passingTerm is longer than the wait for an echo.
	passingTerm = 3 * time.Second
	// The interest is reviewed every reviewPause. Each review tells up to toldAtOnce far contacts, and neighbours hear a change in retellings more.
	reviewPause, toldAtOnce, retellings = time.Second, 64, 2
	// A narrow voter of under quietBytes a second asks holders for each of its votes.
	quietBytes = 4 << 10
	// remindPause is the least time between two reminders to one peer.
	remindPause = 100 * time.Millisecond
	// clockSlack is how far behind a voter's clock is expected to be at most.
	clockSlack = time.Second
)

// interest keeps the last hop from bringing a node the votes that nothing on it reads.
//
// A holder takes every vote. Any other node is narrow: it takes, verifies and recovers
// only some groups. It still does every duty that it is handed.
//
// Invariant: a peer that has said nothing is a holder. So a lost message costs CPU, and no votes.
type interest struct {
	env    *env.Env
	relay  *relay
	window *window
	self   ident.ID
	// judges and trusted say that the application, or the whole network, counts on the node to see every vote.
	judges, trusted bool
	// changed is told that the node takes other groups than before.
	changed func(was wire.Groups)

	// read is the groups that the application reads, and readUntil when the node may stop taking each other one.
	read       wire.Groups
	readUntil  [wire.GroupCount]env.Time
	hasReaders bool     // read is the application's word, and not the default
	voters     []uint32 // the tags of the keys that have cast here
	serial     uint32

	// The node is a holder until holdUntil, and if it has room until helpUntil. It has none until crowdedUntil.
	holdUntil, helpUntil, crowdedUntil env.Time
	passingUntil, echoesUntil          env.Time
	// demand returns the bytes a second of the votes that a peer has lately had, in the groups that the node takes.
	demand func() float64
	bridge bridge
	retell int
	timer  *env.Timer
	peers  peer.Slot[peerInterest]
}

// peerInterest is what a peer has said, and been told.
type peerInterest struct {
	serial       uint32
	groups       wire.Groups
	voters       []uint32
	passingUntil env.Time
	echoes       map[uint64]bool // the times of votes that it has passed here
	anchor       uint64
	bridge       bool

	toldNarrow bool
	toldAt     env.Time
}

func newInterest(c Config, r *relay) *interest {
	i := &interest{env: c.Env, relay: r, window: r.window, self: c.Self, judges: c.Judge != nil, holdUntil: c.Env.Now() + Window}
	i.bridge = bridge{env: c.Env, interest: i, probe: c.Probe, ready: c.Ready, apartSince: env.Never, aloneSince: env.Never, missingSince: env.Never}
	i.timer = c.Env.NewTimer(i.review)
	return i
}

// Read says what the application reads: whether some reader takes every vote, and the groups that the others name.
// Until the first call it is taken to read all.
func (v *Votes) Read(all bool, named wire.Groups) {
	i := v.relay.interest
	if i.hasReaders {
		for group := range i.read.All() {
			i.readUntil[group] = v.env.Now() + readerLinger
		}
	}
	if i.read, i.hasReaders = named, true; all {
		i.read = wire.AllGroups
	}
	i.review()
	v.intake.losses.accounts.read(all, named)
}

// Renewed forgets what a peer has said and been told, since it may have started again.
func (v *Votes) Renewed(p *peer.Peer) {
	if known := v.relay.interest.peers.Find(p); known != nil {
		*known = peerInterest{}
	}
	v.intake.losses.elders.forget(p)
}

// holds reports whether a peer takes every vote, as far as the node knows.
func (i *interest) holds(p *peer.Peer) bool {
	known := i.peers.Find(p)
	return known == nil || known.groups == wire.AllGroups
}

// weight is a factor on a peer's chance to carry votes.
func (i *interest) weight(p *peer.Peer) float64 {
	if i.holds(p) {
		return 1
	}
	return 1.0 / narrowHandicap
}

// holders returns the members that take every vote, or all of them if no such member is alive.
func (i *interest) holders() []*peer.Peer {
	members, narrow := i.relay.outbox.members(), func(p *peer.Peer) bool { return !i.holds(p) }
	if !slices.ContainsFunc(members, narrow) || !slices.ContainsFunc(members, func(p *peer.Peer) bool { return i.holds(p) && p.Usable(i.env.Now()) }) {
		return members
	}
	return slices.DeleteFunc(slices.Clone(members), narrow)
}

// needed reports whether the node must be a holder, whatever its application reads.
func (i *interest) needed() bool {
	table, now := i.relay.table, i.env.Now()
	if now < i.holdUntil || i.judges || i.trusted || table.BehindSentries() || len(table.Private()) > 0 || len(i.voters) > wire.MaxInterestVoters {
		return true
	}
	up, down := i.relay.out.uplink.Rates()
	if i.networkBytes() > down*pushedShare { // once narrow, it needs some polls to learn the load again
		i.crowdedUntil = now + relaySetTerm
	}
	if i.amongBest(up) {
		if i.serial > 0 { // it may be standing in for holders that are cut off, and is to learn what they have had when they return
			i.helpUntil = max(i.helpUntil, now+relaySetTerm)
		}
		return true
	}
	return i.hasRoom() && (now < i.helpUntil || table.Reachable() && i.self.Top()%holdersByLot == 0 && down*fetchShare > i.networkBytes())
}

// amongBest reports whether the neighbourhood has too few holders that are better than a node with some uplink.
func (i *interest) amongBest(up float64) bool {
	table, room := i.relay.table, i.hasRoom()
	speed := func(up float64) float64 { return math.Round(math.Log2(up)) }
	own, better := speed(min(up, peer.BelievedKbit*wire.Kbit)), 0 // as its peers rank it
	for _, p := range i.neighbours() {
		theirs, theirRoom := speed(route.Uplink(p)), roomOf(p) == 0 || roomOf(p) >= i.networkBytes()
		switch {
		case !i.standingHolder(p) || room && !theirRoom:
		case theirRoom && !room: // a holder without room loses its own groups too, so it is the last resort
			return false
		case !table.Reachable() || theirs > own || theirs == own && p.ID.Top() < i.self.Top():
			better++
		}
	}
	return better < holdersEach
}

// networkBytes returns the bytes a second of all groups' votes. A holder is not sent those that its downlink has no room for.
func (i *interest) networkBytes() float64 { return max(i.relay.load.networkBytes(), i.demand()) }

// hasRoom reports whether all votes have lately fitted the node's downlink.
func (i *interest) hasRoom() bool { return i.env.Now() >= i.crowdedUntil }

func (i *interest) neighbours() []*peer.Peer {
	return i.relay.table.Within(i.self.Subtree(i.relay.table.Depth()))
}

// sound reports whether a peer is alive. Blame is no reason to doubt a holder: it comes of lag and lost datagrams too,
// and more holders would add to those.
func (i *interest) sound(p *peer.Peer) bool {
	return !p.Gone && !p.Unanswering(i.env.Now()) && !p.Banned(i.env.Now())
}

// standingHolder reports whether a peer is alive and reachable, and takes every vote, and not only as a bridge.
func (i *interest) standingHolder(p *peer.Peer) bool {
	known := i.peers.Find(p)
	return (known == nil || known.groups == wire.AllGroups && !known.bridge) && p.Reachable && i.sound(p)
}

// wantedGroups returns the groups that are read, or have lately been.
func (i *interest) wantedGroups() wire.Groups {
	var lingering []byte
	for group, until := range &i.readUntil {
		if i.env.Now() < until {
			lingering = append(lingering, byte(group))
		}
	}
	return i.read.With(wire.GroupsOf(lingering...))
}

// review settles which groups the node takes, and tells the peers that do not know.
func (i *interest) review() {
	if i.read == wire.AllGroups && i.serial == 0 {
		return
	}
	i.timer.Reset(reviewPause)
	groups := i.wantedGroups()
	needed := groups != wire.AllGroups && i.needed()
	if needed && i.window.narrow() { // a holder that comes and goes would fetch the window each time
		i.helpUntil = max(i.helpUntil, i.env.Now()+relaySetTerm)
	}
	news := i.bridge.review(needed || groups == wire.AllGroups)
	if needed || i.bridge.active {
		if groups = wire.AllGroups; i.window.narrow() {
			i.env.Count("vote_holds")
		}
	}
	if was := i.window.groups; groups != was {
		i.window.take(groups)
		i.changed(was)
		news = true
	}
	if news {
		i.serial, i.retell = i.serial+1, 1+retellings
	}
	if i.retell > 0 {
		i.retell--
		i.tellNeighbours()
	}
	left := toldAtOnce
	for _, p := range i.relay.table.Within(ident.Subtree{}) {
		if left > 0 && i.peers.Get(p).toldNarrow != i.window.narrow() {
			i.tell(p)
			left--
		}
	}
}

func (i *interest) tellNeighbours() {
	// Members may take their neighbourhood to be larger than this node does.
	for _, p := range i.relay.table.Within(i.self.Subtree(max(i.relay.table.Depth()-1, 0))) {
		if p.Reachable {
			i.tell(p)
		}
	}
}

func (i *interest) tell(p *peer.Peer) {
	if !p.Gone {
		i.relay.out.send(p, rankControl, i.message(p))
	}
}

// message returns the node's interest, and notes that a peer is told it.
func (i *interest) message(to *peer.Peer) *wire.VoteInterest {
	known, m := i.peers.Of(to), &wire.VoteInterest{Serial: i.serial, Groups: i.window.groups, Anchor: i.bridge.anchorID(), Bridge: i.bridge.active}
	if known.toldNarrow, known.toldAt = i.window.narrow(), i.env.Now(); known.toldNarrow {
		m.Voters, m.Passing = i.voters, i.env.Now() < i.passingUntil
	}
	return m
}

// remind tells a peer that has taken the node for a holder.
func (i *interest) remind(p *peer.Peer) {
	if i.env.Now() >= i.peers.Get(p).toldAt+remindPause {
		i.tell(p)
	}
}

// doubt has the neighbourhood told again, after the push has missed many votes.
func (i *interest) doubt() {
	if i.serial > 0 {
		i.retell = max(i.retell, 1)
	}
}

// abandoned makes the node a holder if it has room, after holders have left its wants unanswered. Hostile ones so bring back a network
// in which all hold. Under an overload that would only add to it.
func (i *interest) abandoned() {
	if load := i.relay.load; i.window.narrow() && i.env.Lag() == 0 && !load.neighbourLag.Widespread() && !load.strained() {
		i.helpUntil = i.env.Now() + holdTerm
		i.timer.Within(0)
	}
}

// casts notes a key that votes through this node.
func (i *interest) casts(voter *ident.Key) {
	if tag := tagOf(voter); len(i.voters) <= wire.MaxInterestVoters && !slices.Contains(i.voters, tag) {
		if i.voters = append(i.voters, tag); i.window.narrow() {
			i.serial, i.retell = i.serial+1, 1+retellings
			i.review()
		}
	}
}

// handed notes a handoff. If it is a narrow member's pass, one vote is to go back, by which that will know that the last hop was done.
func (i *interest) handed(from *peer.Peer, m *wire.VoteHandoff) {
	if i.window.narrow() && !i.peers.Get(from).toldNarrow {
		i.tell(from)
	}
	if m.Passes == 0 || len(m.Votes) == 0 || i.holds(from) {
		return
	}
	known := i.peers.Of(from)
	if known.echoes == nil || len(known.echoes) >= ownHandoffs {
		known.echoes = map[uint64]bool{}
	}
	known.echoes[echoOf(m.Votes).Time] = true
}

// passes sees to it that the node gets the echo of a pass. The relay of a last hop sends that by itself.
// Any other comes by the push, so the node is sent every vote for a while.
func (i *interest) passes(lastHop bool) {
	now := i.env.Now()
	i.echoesUntil = now + 2*passingTerm
	if i.window.narrow() && !lastHop && i.passingUntil < now+passingTerm*2/3 {
		i.passingUntil = now + passingTerm
		i.tellNeighbours()
	}
}

// heard takes a peer's word.
func (i *interest) heard(from *peer.Peer, m *wire.VoteInterest) {
	if known := i.peers.Of(from); m.Serial >= known.serial {
		known.serial, known.groups, known.voters = m.Serial, m.Groups, m.Voters
		known.anchor, known.bridge = m.Anchor, m.Bridge
		if m.Passing {
			known.passingUntil = i.env.Now() + passingTerm
		}
	}
	if m.Unreached != 0 {
		i.bridge.asked(from, m.Unreached)
	}
}

// wanted returns the votes of a last hop that the node has a use for, before any is hashed or verified.
func (i *interest) wanted(from *peer.Peer, votes []*wire.Vote) []*wire.Vote {
	if !i.window.narrow() || i.env.Now() < i.echoesUntil {
		return votes
	}
	own := peerInterest{groups: i.window.groups, voters: i.voters}
	kept := own.pick(votes)
	if len(kept) < len(votes) {
		i.env.Add("votes_unwanted", len(votes)-len(kept))
		i.remind(from)
	}
	return kept
}

// due returns those of some votes that a member is to be pushed.
func (i *interest) due(p *peer.Peer, votes []*wire.Vote) []*wire.Vote {
	known := i.peers.Find(p)
	if known == nil || known.groups == wire.AllGroups || i.env.Now() < known.passingUntil {
		return votes
	}
	return known.pick(votes)
}

// part returns about how many of some bytes of votes a member takes. Nothing says how loud its groups are.
func (i *interest) part(p *peer.Peer, bytes int) int {
	if known := i.peers.Find(p); known != nil {
		return bytes * known.groups.Len() / wire.GroupCount
	}
	return bytes
}

// pick returns the votes that a narrow node has asked for. An echo is picked once.
func (p *peerInterest) pick(votes []*wire.Vote) (kept []*wire.Vote) {
	if p.groups == wire.NoGroups && len(p.voters)+len(p.echoes) == 0 {
		return nil
	}
	for _, vote := range votes {
		echo := len(p.echoes) > 0 && p.echoes[vote.Time]
		if echo {
			delete(p.echoes, vote.Time)
		}
		if echo || slices.Contains(p.voters, tagOf(&vote.Voter)) || p.groups != wire.NoGroups && p.groups.Takes(vote) {
			kept = append(kept, vote)
		}
	}
	return kept
}

// narrow reports whether the node takes only some groups.
func (w *window) narrow() bool { return w.groups != wire.AllGroups }

// take changes the groups that the node takes. It is owed the window of the further ones, from the start of a period.
func (w *window) take(groups wire.Groups) {
	was, now := w.groups, w.env.Now()
	if w.groups = groups; was.Covers(groups) {
		return
	}
	for group := range groups.All() {
		if !was.Has(group) {
			w.takenSince[group] = now
		}
	}
	w.widened = now
	first := before(w.now(), Window) >> slotBits
	if w.narrow() {
		first = periodOf(first) << periodBits
	} else { // it counts its losses from here on, as after a start
		w.heldSince, w.answered, w.heardBefore = now, false, 0
	}
	w.owe(first, (w.now()+micros(maxPushTime))>>slotBits)
}

// early reports whether a vote was signed before the node started, or well before it began to take the vote's group.
func (w *window) early(vote *wire.Vote, start uint64) bool {
	return vote.Time < start || w.widened > w.started && vote.Time+micros(clockSlack) < start+micros(max(w.takenSince[vote.Data[0]]-w.started, 0))
}

// unowed reports whether a vote's window had ended when the node began to take its group. A want for the older slots of other groups brings such votes along.
func (w *window) unowed(vote *wire.Vote) bool {
	if w.widened == w.started || len(vote.Data) == 0 {
		return false
	}
	since := w.takenSince[vote.Data[0]]
	return since > w.started && w.env.Now()-since < retention && vote.Time+micros(Window+clockSlack) < w.timeOf(since)
}
