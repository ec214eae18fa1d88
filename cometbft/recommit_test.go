package cometbft_test

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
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
	state := env.ConsensusState.(*consensus.State)
	nodetest.Until(t, "consensus runs, and the node has made any proposal of its own", func() bool {
		rs := state.GetRoundState()
		return !node.Comet().ConsensusReactor().WaitSync() && (rs.Step >= cstypes.RoundStepPropose || time.Until(rs.StartTime) > time.Minute)
	})
	return e, node, state
}

// signed returns a vote as one of the first validators casts it.
func signed(t *testing.T, state *consensus.State, by *testnet.Node, vote types.Vote) *types.Vote {
	var err error
	vote.Timestamp, vote.ValidatorAddress = cmp.Or(vote.Timestamp, time.Now()), by.Validator.Address
	vote.ValidatorIndex, _ = state.GetState().Validators.GetByAddress(by.Validator.Address)
	vote.Signature, err = by.Validator.PrivKey.Sign(types.VoteSignBytes(testnet.ChainID, vote.ToProto()))
	must(t, err)
	return &vote
}

// decideFirst gives the node the others' votes for a first block, with one step for each round, and then the block, until it has committed that.
func (e *embedded) decideFirst(node *cometbft.Node, state *consensus.State, steps ...typespb.SignedMsgType) {
	t := e.t
	block, err := state.GetState().MakeBlock(1, types.Txs{[]byte("decided")}, &types.Commit{}, nil, e.nodes[1].Validator.Address)
	must(t, err)
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	must(t, err)
	for round, step := range steps {
		for _, n := range e.nodes[1:] {
			vote := signed(t, state, n, types.Vote{Type: step, Height: 1, Round: int32(round), Timestamp: e.decided, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}})
			must(t, cometbft.Take(node, e.ctx, &consensus.VoteMessage{Vote: vote}, "peer"))
		}
	}
	nodetest.Until(t, "the block is committed", func() bool {
		must(t, state.AddProposalBlockPart(1, 0, parts.GetPart(0), "peer"))
		return node.Comet().BlockStore().Height() == 1
	})
}

// The others have gone on to round 1 before the last precommit of round 0 reached them.
func TestANodeThatIsPulledOutOfItsCommitStillCommits(t *testing.T) {
	e, node, state := oneOfFour(t)
	e.decideFirst(node, state, typespb.PrecommitType, typespb.PrevoteType)
}

func TestAPassedVoteThatOutrunsTheLastHeightsVotesCounts(t *testing.T) {
	e, node, state := oneOfFour(t)
	early := signed(t, state, e.nodes[3], types.Vote{Type: typespb.PrecommitType, Height: 2})
	must(t, node.TakePassed(early))
	e.decideFirst(node, state, typespb.PrecommitType)
	nodetest.Until(t, "consensus has the vote", func() bool {
		rs := state.GetRoundState()
		return rs.Height == 2 && rs.Votes.Precommits(0).GetByIndex(early.ValidatorIndex) != nil
	})
}

func TestPassedVotesWaitOnceEachWhileTheNodeSyncs(t *testing.T) {
	e := embed(t, 2, 2)
	node := e.run()
	for _, height := range []int64{2, 5} {
		vote := &types.Vote{Type: typespb.PrevoteType, Height: height, ValidatorAddress: e.nodes[1].Validator.Address, Signature: nodetest.Random(64)}
		must(t, errors.Join(node.TakePassed(vote), node.TakePassed(vote)))
	}
	if kept := node.EarlyVotes(); kept != 2 || !node.Comet().ConsensusReactor().WaitSync() {
		t.Errorf("%d votes wait", kept)
	}
}

// The wait before a height is no stall, and no vote shows that the chain has gone on.
func TestANodeThatHearsNoVotesCatchesUpOnItsPeersWord(t *testing.T) {
	e, node, _ := oneOfFour(t, func(e *embedded) { e.config.Comet.Consensus.TimeoutCommit = time.Hour })
	e.gossiper(e.startPlain(1)).tell(node, 2)
	nodetest.Until(t, "the node asks", func() bool { return node.Stats().CatchUps > 0 })
	time.Sleep(time.Second)
	if asked := node.Stats().CatchUps; asked != 1 {
		t.Errorf("a false height has caused %d requests", asked)
	}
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
