package cometbft

import (
	"math"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestProposalsAreJudgedByTurnWhereThatIsKnown(t *testing.T) {
	first, _ := types.RandValidatorSet(4, 10)
	sets := map[int64]*types.ValidatorSet{9: first}
	for height := int64(10); height < 14; height++ {
		sets[height] = sets[height-1].CopyIncrementProposerPriority(1)
	}
	var c chain
	want := func(verdict larkcast.Verdict, label string, proposerAt int64) {
		t.Helper()
		if got := c.judgeProposal(larkcast.Block{BlockID: larkcast.BlockID{Producer: proposerOf(sets[proposerAt])}, Label: label}); got != verdict {
			t.Errorf("%q from the proposer of height %d got %v, want %v", label, proposerAt, got, verdict)
		}
	}
	want(larkcast.NotYet, "1/0", 10)
	s := state.State{LastBlockHeight: 9, LastValidators: sets[9], Validators: sets[10], NextValidators: sets[11]}
	if len(c.enter(s)) != 4 || c.enter(s) != nil {
		t.Error("the members should change once")
	}
	want(larkcast.Accept, "9/0", 9)
	want(larkcast.Accept, "10/0", 10)
	want(larkcast.Accept, "10/2", 12)
	want(larkcast.Accept, "11/0", 11)
	want(larkcast.Accept, "3/0", 11)
	want(larkcast.Reject, "10/0", 11)
	want(larkcast.Reject, "11/1", 11)
	want(larkcast.Reject, "ten", 10)

	want(larkcast.Accept, "52/0", 12)
}

func TestAThirdOfThePowerShowsHowFarTheChainHasCome(t *testing.T) {
	set, _ := types.RandValidatorSet(4, 10)
	var c chain
	c.enter(state.State{LastBlockHeight: 9, LastValidators: set, Validators: set, NextValidators: set})
	want := func(frontier, proposed int64) {
		t.Helper()
		if c.frontier() != frontier || c.proposed() != proposed {
			t.Errorf("the heights are %d and %d, want %d and %d", c.frontier(), c.proposed(), frontier, proposed)
		}
	}
	first, _ := keyOf(set.Validators[0].PubKey)
	second, _ := keyOf(set.Validators[1].PubKey)
	step := typespb.PrecommitType
	vote := func(voter larkcast.Key, height int64, block []byte) {
		pieces, err := encodeVote(&types.Vote{Type: step, Height: height, BlockID: types.BlockID{Hash: block}, Extension: make([]byte, 2*larkcast.MaxVoteSize)}, larkcast.MaxVoteSize)
		nodetest.Must(t, err)
		for _, piece := range pieces {
			c.judgeVote(larkcast.Vote{Voter: voter, Data: piece})
		}
		c.sawVote(voter, height, false)
	}
	vote(first, math.MaxInt64, []byte("a block"))
	vote(larkcast.Key{1}, math.MaxInt64, []byte("a block"))
	want(10, 9) // a quarter of the power may lie
	vote(second, 50, []byte("a block"))
	want(50, 50)
	vote(second, 51, nil)
	want(51, 50) // after a vote for nil, the height's block is still to be made
	step = typespb.PrevoteType
	vote(second, 52, []byte("a block"))
	want(52, 50) // a later round may make another
}

func TestAValidatorWhoseVotesComeLateIsUnheard(t *testing.T) {
	set, _ := types.RandValidatorSet(1, 10)
	var c chain
	c.enter(state.State{LastBlockHeight: 9, LastValidators: set, Validators: set, NextValidators: set})
	for _, late := range []bool{true, false} {
		if c.sawVote(proposerOf(set), 10, late); (len(c.unheard(larkcast.Key{})) == 1) != late {
			t.Errorf("after a vote with late = %v, %v are unheard", late, c.unheard(larkcast.Key{}))
		}
	}
}

func TestValidatorKeysThatLarkcastRefusesAreLeftOut(t *testing.T) {
	good, _ := types.RandValidatorSet(4, 10)
	noPoint, smallOrder := [32]byte{2}, [32]byte{1}
	set := types.NewValidatorSet(append(good.Validators,
		types.NewValidator(ed25519.PubKey(noPoint[:]), 1), types.NewValidator(ed25519.PubKey(smallOrder[:]), 1)))
	keys := new(chain).enter(state.State{LastValidators: good, Validators: good, NextValidators: set})
	if len(keys) != 4 || slices.Contains(keys, noPoint) || slices.Contains(keys, smallOrder) {
		t.Errorf("the members are %v", keys)
	}
}
