package cometbft

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

var someVoter = larkcast.Key{1}

func someProposal(at turn, size int) (*types.Proposal, *types.PartSet) {
	parts := types.NewPartSetFromData(nodetest.Random(size), types.BlockPartSizeBytes)
	p := types.NewProposal(at.height, at.round, -1, types.BlockID{Hash: nodetest.Random(32), PartSetHeader: parts.Header()})
	p.Signature = nodetest.Random(64)
	return p, parts
}

func someVote(height int64, extension int) *types.Vote {
	p, _ := someProposal(turn{height, 0}, 1)
	return &types.Vote{
		Type: typespb.PrecommitType, Height: height, BlockID: p.BlockID, Timestamp: time.Unix(1, 0).UTC(), Signature: p.Signature,
		ValidatorAddress: ed25519.PubKey(someVoter[:]).Address(), Extension: nodetest.Random(extension), ExtensionSignature: p.Signature,
	}
}

func piecesOf(t testing.TB, v *types.Vote) [][]byte {
	pieces, err := encodeVote(v, larkcast.MaxVoteSize)
	nodetest.Must(t, err)
	return pieces
}

func TestAVoteThatTheLimitCoversIsOnePiece(t *testing.T) {
	sent := someVote(1, 5000)
	pieces, err := encodeVote(sent, larkcast.MaxLargeVoteSize)
	nodetest.Must(t, err)
	v := larkcast.Vote{Voter: someVoter, Data: pieces[0]}
	if got, _ := new(voter).add(v); len(pieces) != 1 || judgeVote(v) != larkcast.Accept || !reflect.DeepEqual(got, sent) {
		t.Errorf("%d pieces, of which the first gives %v", len(pieces), got)
	}
	if pieces, err = encodeVote(sent, len(v.Data)-1); err != nil || !reflect.DeepEqual(pieces, piecesOf(t, sent)) {
		t.Errorf("with one byte too few it makes %d pieces: %v", len(pieces), err)
	}
}

func TestThePiecesOfSeveralVotesMayComeInAnyOrder(t *testing.T) {
	sent, got := map[int64]*types.Vote{}, map[int64]*types.Vote{}
	var pieces [][]byte
	for _, size := range []int{1, 900, 5000, 32_000} {
		sent[int64(size)] = someVote(int64(size), size)
		pieces = append(pieces, piecesOf(t, sent[int64(size)])...)
	}
	rand.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	var from voter
	for _, data := range pieces {
		v := larkcast.Vote{Voter: someVoter, Data: data}
		if len(data) > larkcast.MaxVoteSize || judgeVote(v) != larkcast.Accept {
			t.Fatalf("a piece of %d bytes would not spread", len(data))
		}
		if whole, _ := from.add(v); whole != nil {
			got[whole.Height] = whole
		}
	}
	if !reflect.DeepEqual(got, sent) || len(from.partial) > 0 {
		t.Errorf("got %v, want %v", got, sent)
	}
	if _, err := encodeVote(someVote(1, 33_000), larkcast.MaxLargeVoteSize); !errors.Is(err, larkcast.ErrTooLarge) {
		t.Errorf("a vote of too many pieces: %v", err)
	}
}

func TestAVoteInAnothersNameIsRefused(t *testing.T) {
	if judgeVote(larkcast.Vote{Voter: larkcast.Key{2}, Data: piecesOf(t, someVote(1, 1))[0]}) != larkcast.Reject {
		t.Error("it is relayed")
	}
	var from voter
	for _, data := range piecesOf(t, someVote(1, 2000)) {
		from.add(larkcast.Vote{Voter: larkcast.Key{2}, Data: data})
	}
	if len(from.waiting) > 0 {
		t.Error("it is taken if it comes in pieces")
	}
}

func TestAVoterFillsBoundedQueuesAndTheRestIsCounted(t *testing.T) {
	var from voter
	total := 0
	for height := range int64(100) {
		for _, extension := range []int{1, 2000} {
			_, dropped := from.add(larkcast.Vote{Voter: someVoter, Data: piecesOf(t, someVote(height+1, extension))[0]})
			total += dropped
		}
	}
	if len(from.waiting) != maxWaitingVotes || len(from.partial) != maxPartialVotes || total != 200-maxWaitingVotes-maxPartialVotes {
		t.Errorf("%d votes wait, %d are partial and %d were dropped", len(from.waiting), len(from.partial), total)
	}
}

func FuzzLabel(f *testing.F) {
	for _, label := range []string{"7/0", "7/1001", "07/0", "-1/0", "7/0 "} {
		f.Add(label)
	}
	f.Fuzz(func(t *testing.T, label string) {
		if at, ok := parseLabel(label); ok && (at.String() != label || at.height < 1 || uint32(at.round) > maxRound) {
			t.Errorf("%q stands for %v", label, at)
		}
	})
}

func FuzzVote(f *testing.F) {
	two := piecesOf(f, someVote(1, 900))
	f.Add(two[1], piecesOf(f, someVote(1, 1))[0], two[0])
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		var from voter
		for _, data := range [][]byte{a, b, c} {
			v := larkcast.Vote{Voter: someVoter, Data: data}
			if whole, _ := from.add(v); whole != nil && (whole.ValidateBasic() != nil || judgeVote(v) != larkcast.Accept) {
				t.Errorf("took %v", whole)
			}
		}
	})
}

func FuzzProposal(f *testing.F) {
	body, err := encodeProposal(someProposal(turn{7, 1}, 100))
	nodetest.Must(f, err)
	f.Add(body)
	f.Add(body[:len(body)-1])
	f.Fuzz(func(t *testing.T, body []byte) {
		p, parts, err := decodeProposal(turn{7, 1}, body)
		if err == nil && (p.ValidateBasic() != nil || p.Height != 7 || !parts.IsComplete() || !parts.HasHeader(p.BlockID.PartSetHeader)) {
			t.Errorf("took %v", p)
		}
	})
}

func FuzzShare(f *testing.F) {
	var share bytes.Buffer
	p, parts := someProposal(turn{7, 1}, 100)
	nodetest.Must(f, writeMessage(&share, &consensus.BlockPartMessage{Height: 7, Round: 1, Part: parts.GetPart(0)}))
	nodetest.Must(f, writeMessage(&share, &consensus.ProposalMessage{Proposal: p}))
	f.Add(share.Bytes())
	f.Add(share.Bytes()[:share.Len()-1])
	f.Fuzz(func(t *testing.T, body []byte) {
		p, parts, err := decodeBody(turn{7, 1}, body)
		if err == nil && (p.ValidateBasic() != nil || p.Height != 7 || parts.Count() == 0 || !parts.HasHeader(p.BlockID.PartSetHeader)) {
			t.Errorf("took %v", p)
		}
	})
}

// FuzzCatchUp reads its input as a request, which it answers, and as an answer.
func FuzzCatchUp(f *testing.F) {
	validators, _ := types.RandValidatorSet(2, 1)
	p, parts := someProposal(turn{7, 0}, 100)
	open := &cstypes.RoundState{Height: 7, Proposal: p, ProposalBlockParts: parts, Votes: cstypes.NewHeightVoteSet("", 7, validators)}
	answerTo := func(r io.Reader) *bytes.Buffer {
		var out bytes.Buffer
		if asked, err := readRequest(bufio.NewReader(r)); err == nil {
			a := answer{request: asked, w: bufio.NewWriter(&out)}
			a.open(open)
			a.w.Flush()
		}
		return &out
	}
	for _, rs := range []*cstypes.RoundState{{Height: 7, Step: cstypes.RoundStepPropose}, {Height: 7, ProposalBlockParts: types.NewPartSetFromHeader(parts.Header())}} {
		var request bytes.Buffer
		rs.Votes = open.Votes
		nodetest.Must(f, writeRequest(&request, rs))
		f.Add(request.Bytes())
		f.Add(answerTo(&request).Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for out := answerTo(bytes.NewReader(data)); out.Len() > 0; {
			_, err := readMessage(out)
			nodetest.Must(t, err)
		}
		for in := bytes.NewReader(data); ; {
			m, err := readMessage(in)
			if err != nil {
				return
			}
			nodetest.Must(t, m.ValidateBasic())
		}
	})
}
