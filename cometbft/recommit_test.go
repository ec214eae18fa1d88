package cometbft_test

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// oneOfFour runs consensus on the first of four validators. The test speaks for the others.
func oneOfFour(t *testing.T, edits ...func(*embedded)) (*embedded, *cometbft.Node, *consensus.State) {
	e := embed(t, 4, 4)
	e.editGenesis(func(g *types.GenesisDoc) {
		for i := range g.Validators {
			g.Validators[i].Power = 1 // which CometBFT rounds to a third, so that it needs no peer to leave block sync
		}
	})
	for _, edit := range edits {
		edit(e)
	}
	node := e.run()
	env, err := node.Comet().ConfigureRPC()
	must(t, err)
	nodetest.Until(t, "consensus runs", func() bool { return !node.Comet().ConsensusReactor().WaitSync() })
	return e, node, env.ConsensusState.(*consensus.State)
}

// The others have gone on to round 1 before the last precommit of round 0 reached them.
func TestANodeThatIsPulledOutOfItsCommitStillCommits(t *testing.T) {
	e, node, state := oneOfFour(t)
	s := state.GetState()
	block, err := s.MakeBlock(1, types.Txs{[]byte("decided")}, &types.Commit{}, nil, e.nodes[1].Validator.Address)
	must(t, err)
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	must(t, err)
	for round, step := range []typespb.SignedMsgType{typespb.PrecommitType, typespb.PrevoteType} {
		for _, n := range e.nodes[1:] {
			index, _ := s.Validators.GetByAddress(n.Validator.Address)
			vote := &types.Vote{
				Type: step, Height: 1, Round: int32(round), BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()},
				Timestamp: time.Now(), ValidatorAddress: n.Validator.Address, ValidatorIndex: index,
			}
			vote.Signature, err = n.Validator.PrivKey.Sign(types.VoteSignBytes(testnet.ChainID, vote.ToProto()))
			must(t, err)
			must(t, cometbft.Take(node, e.ctx, &consensus.VoteMessage{Vote: vote}, "peer"))
		}
	}
	nodetest.Until(t, "the block is committed", func() bool {
		must(t, state.AddProposalBlockPart(1, 0, parts.GetPart(0), "peer"))
		return node.Comet().BlockStore().Height() == 1
	})
}

func TestANodeThatLagsDefersTheTopicsTransactions(t *testing.T) {
	e, node, _ := oneOfFour(t)
	for i, want := range []larkcast.Verdict{larkcast.Accept, larkcast.NotYet} {
		node.SawVote(larkcast.Key(e.nodes[i+1].Validator.PubKey.Bytes()), 5)
		if got, err := cometbft.JudgeTransactions(node, e.ctx, []larkcast.Message{{Data: []byte{byte(i)}}}); err != nil || got[0] != want {
			t.Errorf("with %d of four validators ahead, the verdict is %v, %v", i+1, got, err)
		}
	}
}
