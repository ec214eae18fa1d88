package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A delegate that has passed a spot check is spared the next for checkPause. Less finds one that turns mute sooner, for more sends.
	checkPause = 1500 * time.Millisecond
	// One that has failed is left out of crews for benchTerm. Its score stays, since a lost handoff fails a check too.
	benchTerm = time.Minute
)

// spotCheck asks other members of a cell for some votes that its delegate has taken. An ack shows no work,
// and a mute member of a crew would leave the whole cell to recovery for its term.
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

// handed notes that a member of a cell's crew was given votes.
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
		witness := pick(cs.env, c.cell.Relays, c.asked, r.outbox.carriers.witnessWeight)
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
		*cs.relay.crews.benched.Of(c.delegate) = cs.env.Now() + benchTerm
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
