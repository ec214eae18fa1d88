package votes

import (
	"testing"
	"time"
)

func TestVoteThatOnlyASlowVoterHoldsReachesEveryone(t *testing.T) {
	w := newWorld(t, 30, 2, func(w *world) { w.nodes[0].up = 10 * mbit })
	voter := w.nodes[0]
	for range 10 {
		voter.filter = mute // for as long as the push tries
		cast := w.vote(w.nodes[:1], 1, time.Second)
		voter.filter = nil
		w.run(Window)
		w.expect(w.nodes, cast, 1)
	}
}

func TestNothingIsOfferedToPeersThatHaveIt(t *testing.T) {
	w := newWorld(t, 30, 2)
	w.vote(w.nodes, 100, 2*time.Second)
	if w.run(Window); w.counted("votes_offered") > 0 {
		t.Errorf("%d votes were offered", w.counted("votes_offered"))
	}
}

func TestPeersThatClaimToHaveNothingDrawFewOffers(t *testing.T) {
	w := newWorld(t, 30, 2)
	for _, n := range w.nodes[1:] {
		n.filter = claimTime(n.wall)
	}
	cast := w.vote(w.nodes[:1], 100, 2*time.Second)
	if w.run(Window); w.counted("votes_offered") != maxOffers*len(cast) {
		t.Errorf("%d votes were offered %d times", len(cast), w.counted("votes_offered"))
	}
}

func TestAlteredEchoDoesNotPassForTheWork(t *testing.T) {
	w := newWorld(t, 8, 0, pushOnly, func(w *world) {
		for _, n := range w.nodes[2:] {
			n.up = 100 * mbit
		}
		w.nodes[0].up = 10 * mbit
	})
	w.vote(w.nodes[2:], 200, time.Second) // so that there is a crew
	w.run(400 * time.Millisecond)
	w.nodes[1].corrupt()
	cast := w.vote(w.nodes[:1], 100, 200*time.Millisecond)
	w.run(2 * time.Second)
	w.expect(w.nodes, cast, 1)
	if w.counted("drop_vote_forged") == 0 {
		t.Error("no vote went through the corrupt relay")
	}
}
