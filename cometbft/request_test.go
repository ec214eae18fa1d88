package cometbft

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestEachCatchUpThatIsCutAfterOneVoteGetsFurther(t *testing.T) {
	validators, signers := types.RandValidatorSet(7, 1)
	state := func() *cstypes.RoundState {
		return &cstypes.RoundState{Height: 7, Step: cstypes.RoundStepPrecommit, Validators: validators, Votes: cstypes.NewHeightVoteSet("", 7, validators)}
	}
	add := func(rs *cstypes.RoundState, v *types.Vote) {
		_, err := rs.Votes.AddVote(v, "peer", false)
		nodetest.Must(t, err)
	}
	caller, peer := state(), state()
	for i, signer := range signers {
		add(peer, types.MakeVoteNoError(t, signer, "", int32(i), 7, 0, typespb.PrecommitType, types.BlockID{}, time.Now()))
	}
	var got []int32
	for range signers {
		var asked, answered bytes.Buffer
		nodetest.Must(t, writeRequest(&asked, caller))
		request, err := readRequest(bufio.NewReader(&asked))
		nodetest.Must(t, err)
		a := answer{request: request, w: bufio.NewWriter(&answered)}
		a.open(peer)
		nodetest.Must(t, a.w.Flush())
		var first *consensus.VoteMessage
		for first == nil {
			m, err := readMessage(&answered)
			nodetest.Must(t, err)
			first, _ = m.(*consensus.VoteMessage)
		}
		before := progressOf(caller)
		if add(caller, first.Vote); progressOf(caller) == before {
			t.Errorf("the vote of validator %d is no progress", first.Vote.ValidatorIndex)
		}
		got = append(got, first.Vote.ValidatorIndex)
	}
	if !slices.Equal(got, []int32{0, 1, 2, 3, 4, 5, 6}) {
		t.Errorf("the answers began with the votes of %v", got)
	}
}
