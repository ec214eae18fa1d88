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

const (
	// Of the nodes of a busy world, the first fastNodes are fast.
	busyNodes, fastNodes, busyDepth = 32, 12, 2
	gatheredRate                    = 500
)

// busyWorld returns four neighbourhoods in which votes are being gathered, and their slow nodes, which vote.
func busyWorld(t *testing.T, setup ...func(*world)) (w *world, voters []*node) {
	slow := func(w *world) {
		for _, n := range w.nodes[fastNodes:] {
			n.up = 50 * mbit
		}
	}
	w = newWorld(t, busyNodes, busyDepth, append(setup, slow)...)
	voters = w.nodes[fastNodes:]
	w.vote(voters, gatheredRate, 2*time.Second)
	return w, voters
}

func (n *node) gatherers() (nodes []*node) {
	for _, p := range n.relay.relaySets.gatherers().others {
		nodes = append(nodes, p.Session.(*node))
	}
	return nodes
}

func without(nodes, left []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(left, n) })
}

// Without gathering a vote takes three handoffs, three acks and about as many passes.
func TestAGatheredVoteTakesFewDatagramsAboveTheLastHop(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	datagrams := 0
	for _, n := range w.nodes {
		n.filter = func(m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.VoteHandoff, *wire.VoteAck:
				datagrams++
			case *wire.VoteTally: // so that the push alone delivers
				return nil
			}
			return m
		}
	}
	cast := w.vote(voters, gatheredRate, 2*time.Second)
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
	each := float64(datagrams) / float64(len(cast))
	if each > 3.5 {
		t.Errorf("a vote took %.1f handoffs and acks", each)
	}
}

func TestAFailingGathererLosesNoVoteAndIsReplaced(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, fail := range map[string]func(*node){
		"dead":    func(n *node) { n.Paused = true },
		"mute":    func(n *node) { n.filter = mute },
		"corrupt": (*node).corrupt,
		"cut off": func(n *node) { n.filter = func(wire.Message) wire.Message { return nil } },
		"slow":    func(n *node) { n.late = 2 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, voters := busyWorld(t)
			w.vote(voters, gatheredRate, 1100*time.Millisecond) // into a new term
			failed := voters[0].gatherers()
			cast := w.vote(voters, gatheredRate, 100*time.Millisecond) // these wait at the gatherer
			for _, n := range failed {
				fail(n)
			}
			cast = append(cast, w.vote(voters, gatheredRate, 2*time.Second)...)
			if slices.Equal(voters[0].gatherers(), failed) {
				t.Error("the voter keeps its gatherers")
			}
			w.run(4 * time.Second)
			w.expect(without(w.nodes, failed), cast, 1)
		})
	}
}

func TestVotesGetOutWhenEveryNodeThatCouldGatherTurnsMute(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	for _, n := range w.nodes[:fastNodes] {
		n.filter = mute
	}
	cast := w.vote(voters, gatheredRate, 2*time.Second)
	w.run(Window)
	w.expect(voters, cast, 1)
}

// The voter still hears the gatherers, as across a partition that works one way, so it does not suspect them.
func TestInflatedTimeoutsOfGatherersDoNotUseUpTheWindow(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	voter, others := voters[0], voters[1:]
	for _, n := range w.nodes[:fastNodes] {
		voter.view[n].ObserveRTT(2 * Window)
		voter.view[n].RTT = 2 * oneWay
	}
	misbehave.Intercept(voter.link, func(to *peer.Peer, m wire.Message) wire.Message {
		if slices.Contains(w.nodes[:fastNodes], to.Session.(*node)) {
			return nil
		}
		return m
	})
	var cast []string
	for range 10 {
		cast = append(cast, w.vote(voters[:1], gatheredRate, time.Second/gatheredRate)...)
		w.vote(others, gatheredRate, 100*time.Millisecond)
	}
	w.vote(others, gatheredRate, Window)
	w.expect(w.nodes, cast, 1)
}

// The voter sees its votes come back. Recovery is off, since in a large network it is too slow to start from a few nodes.
func TestAGathererCannotConfineVotesToTheirVotersNeighbourhood(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t, pushOnly)
	victim, others := voters[0], voters[1:]
	w.vote(others, gatheredRate, 3*time.Second) // into a new term, and the victim has been quiet
	censor, hidden := victim.gatherers()[0], 0
	misbehave.Intercept(censor.link, func(to *peer.Peer, m wire.Message) wire.Message {
		h, isHandoff := m.(*wire.VoteHandoff)
		if !isHandoff || to.ID.Shared(victim.id) >= busyDepth {
			return m
		}
		edited := *h
		edited.Votes = slices.DeleteFunc(slices.Clone(h.Votes), func(v *wire.Vote) bool { return v.Voter == victim.self })
		hidden += len(h.Votes) - len(edited.Votes)
		return &edited
	})
	cast := w.vote(voters[:1], gatheredRate, time.Second/gatheredRate)
	w.vote(others, gatheredRate, 2*time.Second)
	w.expect(w.nodes, cast, 1)
	if hidden == 0 {
		t.Error("the gatherer hid no vote")
	}
}

func TestVotesFromBehindSentriesAreGathered(t *testing.T) {
	t.Parallel()
	w := newWorld(t, busyNodes, busyDepth, pushOnly)
	validator, sentries := w.nodes[0], w.nodes[1:3]
	validator.hideBehind(sentries)
	w.vote(w.nodes, gatheredRate, 2*time.Second)
	gathered := 0
	validator.filter = func(m wire.Message) wire.Message {
		h, isHandoff := m.(*wire.VoteHandoff)
		if isHandoff && h.Gather {
			gathered += len(h.Votes)
		}
		return m
	}
	cast := w.vote(w.nodes[:1], gatheredRate, time.Second)
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
	if gathered != len(cast) {
		t.Errorf("%d of %d votes were handed over for gathering", gathered, len(cast))
	}
}

func TestANodeThatLagsDoesNotGather(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	voter := voters[0]
	laggard := voter.gatherers()[0]
	voter.view[laggard].SetLag(100 * time.Millisecond)
	if slices.Contains(voter.gatherers(), laggard) {
		t.Error("a voter gives its votes to a node that lags")
	}
	laggard.late = 200 * time.Millisecond
	w.vote(voters, gatheredRate, 900*time.Millisecond)
	if laggard.relay.relaySets.draw(task{}).includesSelf {
		t.Error("a node that lags takes itself for a gatherer")
	}
}

func TestGatherersChangeEachTermAndGrowWithTheLoad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 64, busyDepth)
	n, winners := w.nodes[0], map[*node]bool{}
	const terms = 20
	for range terms {
		for _, winner := range n.gatherers() {
			winners[winner] = true
		}
		w.run(relaySetTerm)
	}
	if len(winners) < terms/2 {
		t.Errorf("%d nodes gathered in %d terms", len(winners), terms)
	}
	n.load.peakBytes = 5000 * MaxSize
	share := n.load.peakBytes * 16 / float64(len(n.relay.relaySets.gatherers().others)+1) / n.up
	if share > relaySetShare {
		t.Errorf("the largest load takes %.2f of a gatherer's uplink", share)
	}
}

func TestHeldAcksCauseNoRerouteAndLengthenNoTimeout(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	w.vote(voters, gatheredRate, 2*time.Second)
	if n := w.counted("votes_rerouted"); n > 0 {
		t.Errorf("%d votes were rerouted on a faultless network", n)
	}
	for _, n := range w.nodes {
		for _, p := range n.Contacts {
			if p.SmoothedRTT() > 2*oneWay+5*time.Millisecond {
				t.Fatalf("a round trip is taken to be %v", p.SmoothedRTT())
			}
		}
	}
}

func TestOneVerdictOnAMuteGathererFreesAllTheVotesThatItTook(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	voter := voters[0]
	for _, n := range voter.gatherers() {
		n.filter = mute
	}
	var cast []string
	for range 7 {
		cast = append(cast, w.vote(voters[:1], gatheredRate, time.Second/gatheredRate)...)
		w.vote(voters[1:], gatheredRate, 100*time.Millisecond)
	}
	w.vote(voters[1:], gatheredRate, 200*time.Millisecond)
	if resent := voter.counted("votes_resent"); resent < len(cast) {
		t.Errorf("%d of %d votes have been sent again", resent, len(cast))
	}
}
