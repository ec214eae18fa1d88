package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/route"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// handoffGap is the least time between two flushes for one duty, so that busy ones share datagrams.
	handoffGap = 10 * time.Millisecond
	// lastHopTick is how often full datagrams leave on the last hop. A vote waits two ticks at most.
	lastHopTick = 40 * time.Millisecond
	// maxPasses is how often votes may be handed on without their subtree getting smaller.
	maxPasses = 2
	// relayShare is the share of its uplink beyond which a relay passes its work on.
	relayShare = 0.5
	// replayShare is the most of its uplink that a relay spends on votes that it already had.
	replayShare = 0.1
	// A relay that cannot pass work on drops it while this much waits for the uplink.
	relayBacklog      = 250 * time.Millisecond
	relayBacklogBytes = 5 << 20
	// downlinkShare is the most of a node's downlink that votes may take.
	downlinkShare = 0.7
	// packetOverhead is what a datagram of votes puts on the wire beside them.
	packetOverhead = wire.MaxDatagram - wire.VoteRoom + wire.IPOverhead
)

// The order of the Votes class on the uplink: the more nodes wait for a message, the sooner it goes.
const (
	rankControl = iota
	rankHandoff
	rankLastHop
	rankRecovery
)

// duty is the task of bringing votes to the node's own subtree of some depth.
type duty struct {
	depth, passes uint8
	own           bool // the votes were cast here, so nobody else has them
	known         bool // the node had them before it was handed them, so this may be a replay
}

// lane gathers the votes of one duty.
type lane struct {
	votes   []*wire.Vote
	timer   *env.Timer
	flushed env.Time
	stale   bool // on the last hop: the first vote has waited through a tick
}

// relay pushes genuine votes on.
type relay struct {
	*Votes
	handoffs
	id      ident.ID
	router  *route.Router
	lanes   map[duty]*lane
	lastHop map[uint8]*lane // by depth
	crews   map[uint8]*crew
	waiting int // bytes in lanes
	budget  env.Bucket
	replays env.Bucket
}

func (r *relay) init(v *Votes) {
	r.Votes, r.id = v, v.self.ID()
	r.router = route.New(r.id, v.Table)
	r.lanes, r.lastHop, r.crews = map[duty]*lane{}, map[uint8]*lane{}, map[uint8]*crew{}
	r.initHandoffs()
}

// take makes the node responsible for a vote that is in its window.
func (r *relay) take(vote *wire.Vote, d duty) {
	if r.waiting > relayBacklogBytes && !d.own {
		r.Env.Count("drop_vote_uplink_busy")
		return
	}
	l := r.lanes[d]
	if l == nil {
		l = &lane{flushed: r.Env.Now() - handoffGap}
		l.timer = r.Env.NewTimer(func() {
			votes := l.votes
			l.votes, l.flushed = nil, r.Env.Now()
			r.waiting -= sizeOf(votes)
			r.cover(votes, d)
		})
		r.lanes[d] = l
	}
	l.votes = append(l.votes, vote)
	r.waiting += vote.Size()
	l.timer.Within(max(0, l.flushed+handoffGap-r.Env.Now()))
}

// cover does a duty, step by step, until it is done or has been passed on.
func (r *relay) cover(votes []*wire.Vote, d duty) {
	// Most delegates are then out of reach, and recovery needs more than one holder to start from.
	if d.own && r.recovery.cutOff() && !r.congested() {
		r.sendToMembers(r.recovery.responders, pack(votes))
	}
	for {
		step := r.router.Step(int(d.depth))
		copies := len(step.Cells) + len(step.Members)
		if d.known && !r.spend(&r.replays, replayShare, votes, copies) {
			r.Env.Add("drop_vote_replay_limit", len(votes))
			return
		}
		takesStep := r.suited(d, step) && r.spend(&r.budget, relayShare, votes, copies)
		if !takesStep && r.pass(votes, d) {
			return
		}
		if !d.own && r.congested() {
			r.Env.Add("drop_vote_uplink_busy", len(votes))
			return
		}
		if votes = r.firstTime(votes, d.depth, step); len(votes) == 0 {
			return
		}
		if step.Next == route.Done {
			r.gather(votes, d.depth)
			return
		}
		packs := pack(votes)
		for _, cell := range step.Cells {
			r.delegate(cell, packs)
		}
		r.sendToMembers(step.Members, packs)
		d = duty{depth: uint8(step.Next), known: d.known}
	}
}

// suited reports whether the node should take a step itself, if it has the budget.
func (r *relay) suited(d duty, step *route.Step) bool {
	// A node behind NAT does not know the members that are behind NAT too.
	if step.Next == route.Done && (!r.Table.Reachable() || d.passes == 0 && !r.crew(d.depth).includesSelf) {
		return false
	}
	return !r.congested()
}

// spend charges copies of some votes to a share of the uplink, if it has room.
func (r *relay) spend(b *env.Bucket, share float64, votes []*wire.Vote, copies int) bool {
	up, _ := r.Uplink.Rates()
	cost := (sizeOf(votes) + packetOverhead) * copies
	return b.Take(r.Env.Now(), float64(cost), up*share, float64(r.backlogLimit(relayBacklog, relayBacklogBytes))/2)
}

func (r *relay) congested() bool {
	return r.Uplink.Backlog(wire.Votes) > r.backlogLimit(relayBacklog, relayBacklogBytes)
}

// firstTime returns the votes with which the node has not taken this step, and marks them. So a
// repeated handoff, honest or not, is not multiplied.
func (r *relay) firstTime(votes []*wire.Vote, depth uint8, step *route.Step) []*wire.Vote {
	end := uint8(ident.MaxDepth + 1)
	if step.Next != route.Done {
		end = uint8(step.Next)
	}
	fresh := make([]*wire.Vote, 0, len(votes))
	for _, vote := range votes {
		s := r.window.slotOf(vote)
		if s == nil {
			r.Env.Count("drop_vote_outside_window")
			continue
		}
		m, marked := s.marks[vote.ID()]
		if !marked {
			m.from = depth
		} else if m.from <= depth && end <= m.to {
			continue
		}
		s.setMark(vote.ID(), mark{from: min(m.from, depth), to: max(m.to, end)})
		fresh = append(fresh, vote)
	}
	return fresh
}

// gather queues votes for the last hop.
func (r *relay) gather(votes []*wire.Vote, depth uint8) {
	l := r.lastHop[depth]
	if l == nil {
		l = new(lane)
		l.timer = r.Env.NewTimer(func() { r.tickLastHop(l, depth) })
		r.lastHop[depth] = l
	}
	l.votes = append(l.votes, votes...)
	l.timer.Within(lastHopTick + r.lag.value()/3) // longer runs cost busy nodes less
}

func (r *relay) tickLastHop(l *lane, depth uint8) {
	packs := pack(l.votes)
	l.votes = nil
	last := packs[len(packs)-1]
	if l.stale = (len(packs) > 1 || !l.stale) && sizeOf(last)+last[0].Size() <= wire.VoteRoom; l.stale {
		l.votes, packs = slices.Clone(last), packs[:len(packs)-1]
		l.timer.Reset(lastHopTick)
	}
	r.sendToMembers(r.Table.Within(r.id.Subtree(int(depth))), packs)
}

// sendToMembers sends votes to nodes that pass nothing on. One whose downlink is too slow for all the
// network's votes gets a share of them, so that they do not crowd out its blocks.
func (r *relay) sendToMembers(members []*peer.Peer, packs [][]*wire.Vote) {
	if len(packs) == 0 || len(members) == 0 {
		return
	}
	messages, count := batches(packs)
	for _, p := range members {
		room := float64(p.DownKbit) * wire.Kbit * downlinkShare
		if room > 0 && room < r.load.bytesPerSecond && room < r.load.bytesPerSecond*r.Env.Rand.Float64() {
			r.Env.Add("drop_vote_member_downlink", count)
			continue
		}
		r.Uplink.Queue(uplink.Run{To: p, Class: wire.Votes, Rank: rankLastHop, Messages: messages})
	}
}

// pack cuts votes into datagrams' worth, keeping their order.
func pack(votes []*wire.Vote) (packs [][]*wire.Vote) {
	start, size := 0, 0
	for i, vote := range votes {
		if size += vote.Size(); size > wire.VoteRoom {
			packs = append(packs, votes[start:i:i])
			start, size = i, vote.Size()
		}
	}
	if start < len(votes) {
		packs = append(packs, votes[start:])
	}
	return packs
}

func batches(packs [][]*wire.Vote) (messages []wire.Message, votes int) {
	messages = make([]wire.Message, len(packs))
	for i, p := range packs {
		messages[i] = &wire.VoteBatch{Votes: p}
		votes += len(p)
	}
	return messages, votes
}

func sizeOf(votes []*wire.Vote) (size int) {
	for _, vote := range votes {
		size += vote.Size()
	}
	return size
}
