package cometbft

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p"
	consensuspb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

var errMalformed = errors.New("malformed message")

// turn is a round of a height. Its text is the label of that round's proposal.
type turn struct {
	height int64
	round  int32
}

func (t turn) String() string { return fmt.Sprintf("%d/%d", t.height, t.round) }

func parseLabel(label string) (t turn, ok bool) {
	_, err := fmt.Sscanf(label, "%d/%d", &t.height, &t.round)
	if err != nil || t.height < 1 || t.round < 0 || t.round > maxRound || t.String() != label {
		return turn{}, false
	}
	return t, true
}

// maxMessage has room for a vote with the largest extension.
const maxMessage = types.MaxVoteExtensionSize + 1<<10

// writeMessage writes one of CometBFT's consensus messages, after its length.
func writeMessage(w io.Writer, m consensus.Message) error {
	inner, err := consensus.MsgToProto(m)
	if err == nil {
		_, err = protoio.NewDelimitedWriter(w).WriteMsg(inner.(p2p.Wrapper).Wrap())
	}
	return err
}

// readMessage reads no further than the message's end. The result has passed ValidateBasic.
func readMessage(r io.Reader) (consensus.Message, error) {
	var outer consensuspb.Message
	if _, err := protoio.NewDelimitedReader(r, maxMessage).ReadMsg(&outer); err != nil {
		return nil, err
	}
	inner, err := outer.Unwrap()
	if err != nil {
		return nil, err
	}
	return consensus.MsgFromProto(inner)
}

// encodeProposal returns the body of a Larkcast block: the signed proposal, and then the bytes of CometBFT's block.
func encodeProposal(p *types.Proposal, parts *types.PartSet) ([]byte, error) {
	var body bytes.Buffer
	if err := writeMessage(&body, &consensus.ProposalMessage{Proposal: p}); err != nil {
		return nil, err
	}
	body.Grow(int(parts.ByteSize()))
	for i := range int(parts.Total()) {
		body.Write(parts.GetPart(i).Bytes)
	}
	return body.Bytes(), nil
}

// decodeProposal leaves the signature and the block's contents to consensus.
func decodeProposal(at turn, body []byte) (*types.Proposal, *types.PartSet, error) {
	rest := bytes.NewBuffer(body)
	m, err := readMessage(rest)
	if err != nil {
		return nil, nil, err
	}
	head, ok := m.(*consensus.ProposalMessage)
	if !ok || at != (turn{head.Proposal.Height, head.Proposal.Round}) || rest.Len() == 0 {
		return nil, nil, errMalformed
	}
	parts := types.NewPartSetFromData(rest.Bytes(), types.BlockPartSizeBytes)
	if !parts.HasHeader(head.Proposal.BlockID.PartSetHeader) {
		return nil, nil, errMalformed
	}
	return head.Proposal, parts, nil
}

// shareParts is how many of CometBFT's parts go into a share. It leaves room for their proofs.
const shareParts = int(larkcast.DefaultMaxBlockSize / (types.BlockPartSizeBytes + 1<<10))

// bodiesOf returns a proposal as one body, or else as shares that each fit a block: some parts with their proofs, and then the signed proposal.
var bodiesOf = func(p *types.Proposal, parts *types.PartSet) (bodies [][]byte, err error) {
	if whole, err := encodeProposal(p, parts); len(whole) <= larkcast.DefaultMaxBlockSize {
		return [][]byte{whole}, err
	}
	for first, total := 0, int(parts.Total()); first < total; first += shareParts {
		var share bytes.Buffer
		for i := first; i < min(first+shareParts, total); i++ {
			err = errors.Join(err, writeMessage(&share, &consensus.BlockPartMessage{Height: p.Height, Round: p.Round, Part: parts.GetPart(i)}))
		}
		err = errors.Join(err, writeMessage(&share, &consensus.ProposalMessage{Proposal: p}))
		bodies = append(bodies, share.Bytes())
	}
	return bodies, err
}

// decodeBody returns a proposal, and those of its parts that a body has.
func decodeBody(at turn, body []byte) (*types.Proposal, *types.PartSet, error) {
	var some []*types.Part
	for rest := bytes.NewBuffer(body); len(some) <= shareParts; {
		switch m, _ := readMessage(rest); m := m.(type) { // which is nil after an error
		case *consensus.BlockPartMessage:
			some = append(some, m.Part)
		case *consensus.ProposalMessage:
			if len(some) == 0 {
				return decodeProposal(at, body)
			}
			return joinShare(at, m.Proposal, some)
		default:
			return nil, nil, errMalformed
		}
	}
	return nil, nil, errMalformed
}

func joinShare(at turn, p *types.Proposal, some []*types.Part) (*types.Proposal, *types.PartSet, error) {
	if at != (turn{p.Height, p.Round}) || p.BlockID.PartSetHeader.Total > types.MaxBlockPartsCount {
		return nil, nil, errMalformed
	}
	parts := types.NewPartSetFromHeader(p.BlockID.PartSetHeader)
	for _, part := range some {
		if added, _ := parts.AddPart(part); !added { // which checks its proof
			return nil, nil, errMalformed
		}
	}
	return p, parts, nil
}

const (
	// pieceHeader is the index of a piece, the number of pieces, and the CRC-32 of the whole vote.
	pieceHeader = 1 + 1 + 4
	maxPieces   = 32
)

// piece is the data of one Larkcast vote. A CometBFT vote needs several only if its extension or signature takes it over max_vote_bytes.
type piece struct {
	index, count int
	sum          uint32 // tells a voter's votes apart
	data         []byte
}

// encodeVote makes one piece of a vote that the network's limit covers. Any other is cut as every release does.
func encodeVote(v *types.Vote, limit int) ([][]byte, error) {
	whole, err := v.ToProto().Marshal()
	if err != nil {
		return nil, err
	}
	pieces := [][]byte{whole}
	if pieceHeader+len(whole) > limit {
		pieces = slices.Collect(slices.Chunk(whole, larkcast.MaxVoteSize-pieceHeader))
	}
	if len(pieces) > maxPieces {
		return nil, fmt.Errorf("a vote of %d bytes is %w", len(whole), larkcast.ErrTooLarge)
	}
	sum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(whole))
	for i, data := range pieces {
		pieces[i] = slices.Concat([]byte{byte(i), byte(len(pieces))}, sum, data)
	}
	return pieces, nil
}

func parsePiece(data []byte) (piece, error) {
	if len(data) <= pieceHeader || data[0] >= data[1] || data[1] > maxPieces || data[1] > 1 && len(data) > larkcast.MaxVoteSize {
		return piece{}, errMalformed
	}
	return piece{int(data[0]), int(data[1]), binary.BigEndian.Uint32(data[2:]), data[pieceHeader:]}, nil
}

// decodeVote admits only a vote in the voter's own name, and leaves the signature to consensus.
func decodeVote(voter larkcast.Key, whole []byte) (*types.Vote, error) {
	var raw typespb.Vote
	if err := raw.Unmarshal(whole); err != nil {
		return nil, err
	}
	v, err := types.VoteFromProto(&raw)
	if err != nil || v.ValidateBasic() != nil || !bytes.Equal(v.ValidatorAddress, ed25519.PubKey(voter[:]).Address()) {
		return nil, errMalformed
	}
	return v, nil
}

// heightOfBlockVote returns the height of a precommit that is not for nil, from its first piece.
func heightOfBlockVote(data []byte) (int64, bool) {
	var raw typespb.Vote
	if p, err := parsePiece(data); err == nil && p.index == 0 {
		_ = raw.Unmarshal(p.data) // which keeps the fields before the piece's end
	}
	return raw.Height, raw.Type == typespb.PrecommitType && len(raw.BlockID.Hash) > 0
}

// judgeVote needs no state, since Larkcast admits only the validators' keys.
func judgeVote(v larkcast.Vote) larkcast.Verdict {
	p, err := parsePiece(v.Data)
	if err == nil && p.count == 1 {
		_, err = decodeVote(v.Voter, p.data)
	}
	if err != nil {
		return larkcast.Reject
	}
	return larkcast.Accept
}
