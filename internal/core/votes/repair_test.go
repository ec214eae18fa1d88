package votes

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/misbehave"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// recoverOnlyWith empties all answers to wants, but those to and from one node. That is as in a large network,
// where recovery is too slow to start from a few nodes. edit may change or drop what a node sends.
func (w *world) recoverOnlyWith(one *node, edit func(from, to *node, m wire.Message) wire.Message) {
	for _, n := range w.nodes {
		misbehave.Intercept(n.link, func(p *peer.Peer, m wire.Message) wire.Message {
			to := p.Session.(*node)
			b, isBatch := m.(*wire.VoteBatch)
			if isBatch && b.Answer && n != one && to != one {
				return &wire.VoteBatch{Answer: true, More: b.More}
			}
			return edit(n, to, m)
		})
	}
}

// The censor is the victim's gatherer. It hands a vote on to the victim's neighbourhood,
// so the victim sees it come back, and to nobody else.
func TestVotesThatTheirFirstHopConfinesAreSpreadAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		confined func(*wire.Vote) bool
		hidden   bool // the victim is behind sentries, and the censor is the node to which they hand its votes
	}{
		"all":                        {confined: func(*wire.Vote) bool { return true }},
		"a tenth":                    {confined: func(v *wire.Vote) bool { return v.ShortID()%10 == 0 }},
		"a tenth, behind its sentry": {confined: func(v *wire.Vote) bool { return v.ShortID()%10 == 0 }, hidden: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, voters := busyWorld(t)
			victim, source, others := voters[0], voters[0], voters[2:]
			if c.hidden {
				source = voters[1]
				victim.hideBehind([]*node{source})
			}
			w.vote(others, gatheredRate, 2500*time.Millisecond) // into a new term
			censor := source.gatherers()[0]
			w.recoverOnlyWith(source, func(from, to *node, m wire.Message) wire.Message {
				h, isHandoff := m.(*wire.VoteHandoff)
				if !isHandoff || from != censor || to.id.Shared(source.id) >= busyDepth {
					return m
				}
				edited := *h
				edited.Votes = slices.DeleteFunc(slices.Clone(h.Votes), func(v *wire.Vote) bool {
					return v.Voter == victim.self && c.confined(v)
				})
				return &edited
			})
			var cast []string
			for range 100 {
				cast = append(cast, w.vote([]*node{victim}, gatheredRate, time.Second/gatheredRate)...)
				w.vote(others, gatheredRate, 18*time.Millisecond)
			}
			w.vote(others, gatheredRate, Window)
			w.expect(w.nodes, cast, 1)
		})
	}
}

// The voter hands its vote to every cell, and takes the first ack for proof that it has got out.
func TestAVoteThatMostDelegatesSwallowIsSpreadAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2*busyNodes, busyDepth)
	voter := w.nodes[0]
	var delegates []*node
	w.recoverOnlyWith(voter, func(from, to *node, m wire.Message) wire.Message {
		h, isHandoff := m.(*wire.VoteHandoff)
		if isHandoff && from == voter && h.Depth > 0 && to.id.Shared(voter.id) < busyDepth {
			delegates = append(delegates, to)
		}
		if slices.Contains(delegates, from) {
			return mute(m)
		}
		return m
	})
	cast := w.vote(w.nodes[:1], 1, time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}

// wantOfAll returns a want for every vote in a voter's past slots.
func wantOfAll(voter *node) *wire.VoteWant {
	want := new(wire.VoteWant)
	for index := voter.window.oldest(); index < voter.window.now()>>slotBits; index++ {
		want.MaxRank, want.Filters = noCeiling, append(want.Filters, filtersOf(index, nil, 0, wantRoom)...)
	}
	return want
}

// The first delegates swallow the vote, and so does every first hop of a repair.
func TestAPeerThatLacksARepairedVoteBringsItToItsCell(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2*busyNodes, busyDepth)
	voter, firstPush := w.nodes[0], true
	w.recoverOnlyWith(voter, func(from, to *node, m wire.Message) wire.Message {
		h, isHandoff := m.(*wire.VoteHandoff)
		if !isHandoff || from != voter || h.Depth > 0 && (!firstPush || to.id.Shared(voter.id) >= busyDepth) {
			return m
		}
		voter.env.After(2*oneWay, func() { voter.Handle(voter.view[to], &wire.VoteAck{Seqs: []uint16{h.Seq}}) })
		return nil
	})
	cast := w.vote(w.nodes[:1], 1, time.Second)
	firstPush = false
	for range 3 {
		for _, cell := range voter.relay.router.Step(0).Cells {
			voter.hear(cell.Relays[0].Session.(*node), wantOfAll(voter))
		}
		w.run(500 * time.Millisecond)
	}
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}

func TestPeersThatAskForEveryVoteCannotMakeAVoterSpreadThemWithoutEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t, busyNodes, busyDepth)
	voter := w.nodes[0]
	cast := w.vote(w.nodes[:1], 10, time.Second)
	w.run(time.Second)
	want := wantOfAll(voter)
	for _, askers := range [][]*node{w.nodes[1:2], w.nodes[1:5]} {
		for range 100 {
			for _, asker := range askers {
				voter.hear(asker, want)
			}
			w.run(10 * time.Millisecond)
		}
		if again := voter.counted("votes_repaired"); again > maxRepairs*len(cast) {
			t.Errorf("%d askers had %d votes spread again %d times", len(askers), len(cast), again)
		}
	}
}

// Peers send a voter no wants while they are busy fetching other votes.
func TestAVoterFindsOutThatItsVotesWereSwallowedThoughNoPeerAsksForThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2*busyNodes, busyDepth)
	voter := w.nodes[0]
	w.recoverOnlyWith(voter, func(from, to *node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.VoteWant:
			if to == voter {
				return nil
			}
		case *wire.VoteHandoff:
			if from == voter && m.Depth > 0 && to.id.Shared(voter.id) < busyDepth {
				voter.env.After(2*oneWay, func() { voter.Handle(voter.view[to], &wire.VoteAck{Seqs: []uint16{m.Seq}}) })
				return nil
			}
		}
		return m
	})
	cast := w.vote(w.nodes[:1], 5, time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}
