package cometbft

import (
	"bufio"
	"bytes"
	"io"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/bits"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// maxVoteKinds bounds the sets of votes that a request names. Honest validators make four in a round.
const maxVoteKinds = 8

// request is where a node stands when it asks to catch up. It asks for blocks only if it has a header.
type request struct {
	turn
	header types.PartSetHeader
	held   *bits.BitArray              // of that block's parts
	votes  map[voteKind]*bits.BitArray // the validators whose votes it has
}

// voteKind is all that a vote says, but for who says it.
type voteKind struct {
	turn
	step  typespb.SignedMsgType
	block string
}

func kindOf(v *types.Vote) voteKind {
	return voteKind{turn{v.Height, v.Round}, v.Type, v.BlockID.Key()}
}

// writeRequest makes one write, so that the sets of votes arrive with the message that they follow.
func writeRequest(w io.Writer, rs *cstypes.RoundState) error {
	all := []consensus.Message{&consensus.NewRoundStepMessage{Height: rs.Height, Round: rs.Round, Step: rs.Step}}
	if lacksBlock(rs) {
		all[0] = &consensus.NewValidBlockMessage{
			Height: rs.Height, Round: rs.Round, BlockPartSetHeader: rs.ProposalBlockParts.Header(), BlockParts: rs.ProposalBlockParts.BitArray(),
		}
	}
	sets := map[voteKind]*bits.BitArray{}
	for _, v := range votesOfRound(rs) {
		if sets[kindOf(v)] == nil {
			sets[kindOf(v)] = bits.NewBitArray(rs.Validators.Size())
			all = append(all, &consensus.VoteSetBitsMessage{Height: v.Height, Round: v.Round, Type: v.Type, BlockID: v.BlockID, Votes: sets[kindOf(v)]})
		}
		sets[kindOf(v)].SetIndex(int(v.ValidatorIndex), true)
	}
	var whole bytes.Buffer
	for _, m := range all[:min(len(all), 1+maxVoteKinds)] {
		if err := writeMessage(&whole, m); err != nil {
			return err
		}
	}
	_, err := whole.WriteTo(w)
	return err
}

func votesOfRound(rs *cstypes.RoundState) []*types.Vote {
	return slices.Concat(votesOf(rs.Votes.Precommits(rs.Round)), votesOf(rs.Votes.Prevotes(rs.Round)))
}

func votesOf(set *types.VoteSet) (votes []*types.Vote) {
	for i := range int32(set.Size()) {
		if v := set.GetByIndex(i); v != nil {
			votes = append(votes, v)
		}
	}
	return votes
}

// readRequest does not wait for sets of votes, which only make the answer shorter.
func readRequest(r *bufio.Reader) (request, error) {
	asked := request{votes: map[voteKind]*bits.BitArray{}}
	for read := 0; read == 0 || read <= maxVoteKinds && r.Buffered() > 0; read++ {
		m, err := readMessage(r)
		if err != nil {
			return request{}, err
		}
		switch m := m.(type) {
		case *consensus.NewRoundStepMessage:
			asked.turn = turn{m.Height, m.Round}
		case *consensus.NewValidBlockMessage:
			asked.turn, asked.header, asked.held = turn{m.Height, m.Round}, m.BlockPartSetHeader, m.BlockParts
		case *consensus.VoteSetBitsMessage:
			asked.votes[voteKind{turn{m.Height, m.Round}, m.Type, m.BlockID.Key()}] = m.Votes
		default:
			return request{}, errMalformed
		}
	}
	return asked, nil
}
