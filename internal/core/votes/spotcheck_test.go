package votes

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAMuteRelayOfTheLastHopIsFoundAndItsVotesAreHandedOnAgain(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	gatherers := voters[0].gatherers()
	relay := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool {
		apart := !slices.ContainsFunc(gatherers, func(g *node) bool { return g.id.Shared(n.id) >= busyDepth })
		return apart && n.relay.relaySets.of(busyDepth).includesSelf
	})]
	relay.filter = mute
	w.vote(voters, gatheredRate, checkPause+time.Second)
	for _, n := range without(w.nodes, []*node{relay}) {
		n.filter = func(m wire.Message) wire.Message {
			if m.Type() == wire.TypeVoteTally { // so that the push alone delivers
				return nil
			}
			return m
		}
	}
	cast := w.vote(without(voters, []*node{relay}), gatheredRate, time.Second)
	w.run(500 * time.Millisecond)
	w.expect(without(w.nodes, []*node{relay}), cast, 1)
	if w.counted("votes_rerouted") == 0 {
		t.Error("no vote was handed on again")
	}
}

func TestSoundRelaysPassTheirSpotChecks(t *testing.T) {
	t.Parallel()
	w, voters := busyWorld(t)
	w.vote(voters, gatheredRate, 2*checkPause)
	if passed, benched := w.counted("vote_checks_passed"), w.counted("vote_relays_benched"); passed == 0 || benched > 0 {
		t.Errorf("%d checks were passed, and %d failed", passed, benched)
	}
}

func TestVotesThatWaitForAFullBatchAreServedToAWitnessAndDoNotHoldUpUrgentOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0, pushOnly)
	n, voter, asker := w.nodes[0], w.nodes[1], w.nodes[2]
	w.vote(w.nodes[1:2], 2*stormRate, Window)
	w.run(batchWait)
	arrive := func(data string, rank uint16) *wire.Vote {
		vote := &wire.Vote{Time: n.window.now(), Rank: rank, Data: []byte(data)}
		vote.Sig = w.suite.Sign(voter.key, vote.AppendSigned(nil, n.voterSet.domain))
		vote.Name(voter.self, n.voterSet.domain)
		n.intake.queues[leaf].flushed = n.env.Now()
		n.hear(voter, batch(vote))
		return vote
	}
	asked := arrive("asked for", 1)
	w.run(maxTick + oneWay)
	w.expect(w.nodes[:1], []string{"asked for"}, 0)
	n.hear(asker, &wire.VoteWant{MaxRank: noCeiling, Filters: []wire.SlotFilter{{Slot: asked.Time >> slotBits, Parts: 1}}})
	w.run(2 * oneWay)
	w.expect([]*node{n, asker}, []string{"asked for"}, 1)
	arrive("urgent", 0)
	w.run(maxTick + oneWay)
	w.expect(w.nodes[:1], []string{"urgent"}, 1)
}
