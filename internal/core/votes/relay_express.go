package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Tuning of the express. journal/votes-urgent.md has the measurements.
const (
	// expressPaths is how many relays in each cell get an urgent vote from its voter. With one, a mute relay leaves it to the push.
	expressPaths = 2
	// expressRate is the urgent votes a second, times their paths, that the whole network sends by express. The quietest keys have them first.
	expressRate = 800
	// A relay pauses for expressPause after each send. Less makes votes quicker, for more sends.
	expressPause = 2 * time.Millisecond
	// expressShare is the most of a node's uplink that the express takes.
	expressShare = 0.1
	// A subscription lasts for subscriptionTerm, and is renewed after a third of that.
	subscriptionTerm = 30 * time.Second
)

// express brings urgent votes to the nodes that vote, ahead of the push and by other ways. Its relays are near the voter,
// so a vote crosses the world once. Nothing is acked or sent again: the push brings every vote all the same.
type express struct {
	env      *env.Env
	relay    *relay
	voterSet *voterSet

	budget env.Bucket
	// pacer is due when the relay has paused for its last sends.
	pacer env.Pacer
	// subscribers is until when a peer whose own key is no voter's wants urgent votes.
	subscribers peer.Slot[env.Time]
	renewAt     env.Time // of the node's own subscription

	urgentTasks []pile[urgentTask]
}

// urgentTask is the task of bringing urgent votes to the node's own subtree of some depth, by so many paths.
type urgentTask struct{ depth, paths int }

// take has the next flush send on a vote that the node has just accepted. One that it had before is not sent again, so a replay costs nothing.
func (x *express) take(e *entry) {
	vote, d := e.vote, e.duty
	if !d.own {
		x.relay.window.slotOf(vote).setMark(vote, mark{ahead: true})
	}
	if d.depth == ident.MaxDepth {
		return
	}
	voter, listed := x.voterSet.place(&vote.Voter, int(e.voter))
	if !listed || !x.voterSet.hurried[voter].Take(x.env.Now(), 1, 2*urgentRate, 2*urgentRate) {
		x.env.Count("drop_vote_express")
		return
	}
	paths := 1
	if d.own || slices.Contains(x.relay.table.Private(), e.from) { // a sentry stands in for its voter
		paths = x.paths(&vote.Voter)
		x.subscribe()
	}
	x.urgentTasks = addTo(x.urgentTasks, urgentTask{int(d.depth), paths}, vote)
}

// paths returns how many ways a key's urgent votes take. That is none where too many keys are as loud, and the tick serves them best.
func (x *express) paths(voter *ident.Key) int {
	rate := x.relay.load.meanUrgent * x.relay.window.fairPart(voter, func(r row) uint16 { return r.urgent })
	return int(min(expressRate/rate, expressPaths))
}

func (x *express) flush() {
	var runs []pile[hop]
	for _, p := range x.urgentTasks {
		for _, h := range x.hops(p.key.depth, p.key.paths) {
			runs = addTo(runs, h, p.votes...)
		}
	}
	x.urgentTasks = nil
	for _, run := range runs {
		x.send(run.key, run.votes)
	}
}

// hop is a peer, and the depth of the subtree that it is to serve.
type hop struct {
	to    *peer.Peer
	depth uint8
}

// hops divides the node's own subtree of a depth among some relays in each cell, and the members that vote.
func (x *express) hops(depth, paths int) (hops []hop) {
	r := x.relay
	if paths == 0 {
		return nil
	}
	if r.table.BehindSentries() {
		return x.relays(nil, r.router.Cell(ident.Subtree{}), 1)
	}
	for depth != route.Done {
		step := r.router.Step(depth)
		for _, cell := range step.Cells {
			hops = x.relays(hops, cell, paths)
		}
		if step.Next == route.Done && !r.table.Reachable() { // it does not know all the members that are behind NAT too
			return x.relays(hops, r.router.Cell(r.relaySets.self.Subtree(depth)), paths)
		}
		for _, p := range step.Members {
			if x.serves(p) {
				hops = append(hops, hop{p, ident.MaxDepth})
			}
		}
		depth = step.Next
	}
	return hops
}

// relays adds some of a cell's relays to hops.
func (x *express) relays(hops []hop, cell route.Cell, count int) []hop {
	var chosen []*peer.Peer
	for range count {
		p := pick(x.env, cell.Relays, chosen, nearest)
		if p == nil {
			break
		}
		chosen, hops = append(chosen, p), append(hops, hop{p, cell.Subtree.Depth})
	}
	return hops
}

// serves reports whether a member is sent urgent votes.
func (x *express) serves(p *peer.Peer) bool {
	_, listed := x.voterSet.place(&p.Key, 0)
	return (listed || x.env.Now() < x.subscribers.Get(p)) && p.Usable(x.env.Now())
}

func (x *express) send(h hop, votes []*wire.Vote) {
	out := x.relay.out
	votes = slices.DeleteFunc(votes, func(vote *wire.Vote) bool { return h.depth == ident.MaxDepth && vote.Voter == h.to.Key })
	if h.depth == ident.MaxDepth {
		votes = x.relay.interest.due(h.to, votes)
	}
	if len(votes) == 0 {
		return
	}
	if out.waits(relayBacklog) || !out.spend(&x.budget, expressShare, wireSize(votes)) {
		x.env.Add("drop_vote_express", len(votes))
		return
	}
	var messages []wire.Message
	for _, votes := range pack(votes) {
		messages = wire.AppendCut(messages, &wire.VoteExpress{Depth: h.depth, Votes: votes})
	}
	out.send(h.to, rankHandoff, messages...)
	x.env.Add("votes_expressed", len(votes))
	if x.relay.outbox.votes[votes[0]] == nil { // a voter's next vote must not wait for its last
		x.pacer.Book(x.env.Now(), expressPause)
	}
}

// subscribe asks the neighbourhood for urgent votes, if the node votes with another key than its own, or for a private peer.
func (x *express) subscribe() {
	r, now := x.relay, x.env.Now()
	if _, listed := x.voterSet.place(&r.relaySets.key, 0); listed || now < x.renewAt || r.table.BehindSentries() {
		return
	}
	x.renewAt = now + subscriptionTerm/3
	// Members may take their neighbourhood to be larger than this node does.
	for _, p := range r.table.Within(r.relaySets.self.Subtree(max(r.table.Depth()-1, 0))) {
		if p.Reachable {
			r.out.send(p, rankControl, &wire.VoteExpress{})
		}
	}
}

// subscribed notes that a peer wants urgent votes.
func (x *express) subscribed(p *peer.Peer) { *x.subscribers.Of(p) = x.env.Now() + subscriptionTerm }
