package main

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// Of four validators one is dead, and one has missed the last commit. It needs the proof in a proposal of the other two.
func TestTwoValidatorsOfFourGoOnToTheNextRound(t *testing.T) {
	keys := []larkcast.Key{{1}, {2}, {3}, {4}}
	nothing := Ballot{Height: 1, Step: Prevote}
	v := &Validator{
		node: nodetest.Running(t, 1)[0].Node, key: keys[0], timer: time.NewTicker(time.Hour),
		state: state{Ledger: &Ledger{Genesis: keys}, Cast: []Ballot{nothing}},
		votes: map[Ballot]map[larkcast.Key]larkcast.Vote{nothing: {keys[0]: {}}},
	}
	defer v.timer.Stop()
	for voters, round := range []int{0, 1} {
		if err := v.timeout(t.Context()); err != nil || v.Round != round {
			t.Fatalf("with %d voters it is in round %d: %v", voters+1, v.Round, err)
		}
		v.votes[nothing][keys[1]] = larkcast.Vote{}
	}
}

func TestAValidatorProposesAboveACheckpoint(t *testing.T) {
	t.Parallel()
	m := nodetest.Rebuilt(t)
	v := &Validator{node: m.Node, key: m.Key(), state: state{Ledger: &Ledger{Genesis: []larkcast.Key{m.Key()}}}}
	v.Fill = func(*Block) {}
	proposed := v.propose(nodetest.Context(t))
	if _, err := m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: 3}); !proposed || err != nil {
		t.Errorf("proposed: %v, and its block: %v", proposed, err)
	}
}
