package votes

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// meetingTime is how long an unready node may miss an anchor only because it has yet to meet its neighbours.
const meetingTime = Window

// bridge keeps the holders connected. Recovery and the counts of losses pass only between holders, so a member that shares
// no address family or transport with them, or is cut off from them alone, would have only narrow peers in common with them.
//
// Each narrow node therefore names one holder that it reaches, its anchor. A peer that cannot reach the anchor says so,
// and the narrow node then takes every vote: it is a bridge. One that has no room for that passes on only the counts.
//
// Invariant: every reachable holder reaches the anchor of each narrow neighbour, or a bridge, unless no such neighbour has room.
// At most holdersEach nodes of a neighbourhood stay bridges, whoever asks.
type bridge struct {
	env      *env.Env
	interest *interest
	probe    func(*peer.Peer)
	ready    func() bool
	// mediate passes a census between two holders. mediationDue is when a peer may next have that done.
	mediate      func(a, b *peer.Peer)
	mediationDue peer.Slot[env.Time]

	// anchor is nil while the node holds for another reason, or reaches no holder.
	anchor *peer.Peer
	// active says that the node is a bridge, and askedUntil for how long a peer needs one.
	active     bool
	askedUntil env.Time
	// apartSince is since when this node has failed to reach some peer's anchor, and aloneSince since when it has
	// also been cut off from the network's holders, with no bridge. Both are Never otherwise.
	apartSince, aloneSince env.Time
	// missingSince is like apartSince, but takes in the meetingTime.
	missingSince env.Time
	// outlets are the relays that reach those holders, while the node is alone. Its own votes go through them.
	outlets []*peer.Peer
}

// anchorID returns the start of the anchor's ID, or zero.
func (b *bridge) anchorID() uint64 {
	if b.anchor == nil {
		return 0
	}
	return b.anchor.ID.Top()
}

// review settles the anchor, and whether the node is a bridge. holds says that it takes every vote anyway.
// It reports whether peers are to be told.
func (b *bridge) review(holds bool) (changed bool) {
	i, anchor, active := b.interest, b.anchor, b.active
	switch neighbours := i.neighbours(); {
	case holds:
		b.anchor = nil
	case !slices.Contains(neighbours, b.anchor) || !i.standingHolder(b.anchor): // any will do, and each change costs messages
		b.anchor = pick(b.env, slices.DeleteFunc(slices.Clone(neighbours), func(p *peer.Peer) bool { return !i.standingHolder(p) }), nil, pollWeight)
	}
	b.active = !holds && b.env.Now() < b.askedUntil && i.hasRoom() && b.hasPlace()
	return b.anchor != anchor || b.active != active
}

// hasPlace reports whether the neighbourhood has room for this node among its bridges. Of too many, those with the lowest IDs stay.
func (b *bridge) hasPlace() bool {
	i, others := b.interest, 0
	for _, p := range i.neighbours() {
		if i.peers.Get(p).bridge && i.sound(p) && (!b.active || p.ID.Top() < i.self.Top()) {
			others++
		}
	}
	return others < holdersEach
}

// asked takes a peer's word that it cannot reach an anchor. The peer may only have been the first to notice that the anchor is dead.
func (b *bridge) asked(by *peer.Peer, unreached uint64) {
	i, now := b.interest, b.env.Now()
	switch {
	case unreached != b.anchorID():
	case b.active || now-b.anchor.Heard < longestSilence:
		if b.askedUntil = now + relaySetTerm; !b.active {
			i.timer.Within(0)
		}
		if due := b.mediationDue.Of(by); i.window.narrow() && (!i.hasRoom() || !b.hasPlace()) && now >= *due {
			*due = now + idlePoll
			b.mediate(by, b.anchor)
		}
		return
	default:
		b.probe(b.anchor)
	}
	i.remind(by)
}

// seek asks for a bridge if the node needs one, or has those that it uses go on. A bridge gives each asker only a share
// of its uplink, so a node that is behind with the votes asks for a further one.
func (b *bridge) seek(behind bool) {
	i, now := b.interest, b.env.Now()
	beyond, alone := b.beyondReach()
	if b.missingSince = since(b.missingSince, now, len(beyond) > 0); !alone && !b.ready() && b.missingSince >= now-meetingTime {
		beyond = nil
	}
	bridges := slices.DeleteFunc(slices.Clone(beyond), func(p *peer.Peer) bool { return !i.peers.Get(p).bridge })
	b.apartSince = since(b.apartSince, now, len(beyond) > 0)
	b.aloneSince = since(b.aloneSince, now, len(beyond) > 0 && alone && len(bridges) == 0)
	if b.outlets = nil; b.aloneSince != env.Never {
		b.outlets = slices.DeleteFunc(slices.Clone(beyond), func(p *peer.Peer) bool { return !p.Reachable })
	}
	if b.aloneSince == now && len(b.outlets) > 0 {
		b.resend()
	}
	if b.unserved() { // the holders that it still reaches lack the same votes
		i.window.doubtSince(max(b.aloneSince, now-Window) - Window)
	}
	tooFew := len(bridges) == 0 || behind && len(bridges) < holdersEach
	if tooFew && b.apartSince < now-longestSilence && !i.relay.load.strained() { // more holders would add to an overload
		bridges = append(bridges, pick(b.env, beyond, bridges, pollWeight))
	}
	for _, p := range bridges {
		if p != nil {
			m := i.message(p)
			m.Unreached = i.peers.Get(p).anchor
			i.relay.out.send(p, rankControl, m)
		}
	}
}

// resend hands the node's own votes of the window to an outlet. Only the holders on its own side may have acked those.
func (b *bridge) resend() {
	i, w := b.interest, b.interest.window
	var own []*wire.Vote
	for index := w.oldest(); index <= w.now()>>slotBits; index++ {
		for vote := range cmp.Or(w.slot(index), &slot{}).all() {
			if slices.Contains(i.voters, tagOf(&vote.Voter)) {
				own = append(own, vote)
			}
		}
	}
	if len(own) > 0 {
		i.relay.repairs.pushThrough(b.outlets, own)
	}
}

// since returns when a condition began to hold, or Never if it does not hold now.
func since(began, now env.Time, holds bool) env.Time {
	if !holds {
		return env.Never
	}
	return min(began, now)
}

// beyondReach returns the live peers whose anchors the node should reach and does not: the reachable ones, if there are any.
// alone says that it reaches no standing holder at all, or that most of its live neighbours are such peers.
func (b *bridge) beyondReach() (beyond []*peer.Peer, alone bool) {
	i, table := b.interest, b.interest.relay.table
	among := table.Within(ident.Subtree{})
	if alone = !slices.ContainsFunc(among, i.standingHolder); !alone {
		// A narrow node recovers from any holder, and one behind NAT links no others.
		if i.window.narrow() || !table.Reachable() {
			return nil, false
		}
		among = i.neighbours()
	}
	live := 0
	for _, p := range among {
		if i.sound(p) {
			live++
		}
		known := i.peers.Find(p)
		if known != nil && known.anchor != 0 && known.anchor != i.self.Top() && p.Usable(b.env.Now()) && (alone || b.misses(known.anchor)) {
			beyond = append(beyond, p)
		}
	}
	alone = alone || 2*len(beyond) > live
	if slices.ContainsFunc(beyond, func(p *peer.Peer) bool { return p.Reachable }) {
		beyond = slices.DeleteFunc(beyond, func(p *peer.Peer) bool { return !p.Reachable })
	}
	return beyond, alone
}

// misses reports whether an anchor belongs to the node's neighbourhood, and is no live contact.
func (b *bridge) misses(anchor uint64) bool {
	i := b.interest
	return (anchor^i.self.Top())>>(ident.MaxDepth-i.relay.table.Depth()) == 0 &&
		!slices.ContainsFunc(i.neighbours(), func(p *peer.Peer) bool { return p.ID.Top() == anchor && i.sound(p) })
}

// apart reports whether the node's own last hop would miss holders that a peer reaches.
func (b *bridge) apart() bool { return b.apartSince != env.Never }

// unserved reports whether the node is cut off from the holders, and its narrow peers have had their time to become one.
func (b *bridge) unserved() bool { return b.aloneSince < b.env.Now()-2*longestSilence }
