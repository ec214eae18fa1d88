package cometbft

import (
	"bufio"
	"cmp"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

func (n *Node) serveCatchUp() error {
	l, err := n.lark.Listen(catchUpService)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	answering := map[larkcast.Key]int{}
	add := func(peer larkcast.Key, change int) int {
		mu.Lock()
		defer mu.Unlock()
		if answering[peer] += change; answering[peer] == 0 {
			delete(answering, peer)
		}
		return answering[peer]
	}
	n.serve(l, func(c net.Conn) {
		conn := c.(larkcast.PeerConn)
		defer add(conn.Peer(), -1)
		if add(conn.Peer(), 1) > maxAnswers {
			conn.Abort(larkcast.ErrPeerBusy)
		} else if err := n.answer(conn); err != nil {
			conn.Abort(err)
		}
	})
	return nil
}

func (n *Node) answer(conn net.Conn) error {
	if err := conn.SetDeadline(time.Now().Add(maxAnswerTime)); err != nil {
		return err
	}
	asked, err := readRequest(bufio.NewReader(conn))
	if err != nil {
		return err
	}
	a := answer{request: asked, w: bufio.NewWriter(conn)}
	for i := int64(0); i < maxAnswerHeights && a.err == nil; i++ {
		rs := n.consensus.GetRoundState()
		if !a.decided(n.comet.BlockStore(), asked.height+i) {
			if rs.Height == asked.height+i {
				a.open(rs)
			}
			break
		}
	}
	return errors.Join(a.err, a.w.Flush())
}

// answer writes messages in an order in which consensus can take them. It keeps its first error.
type answer struct {
	request
	w   *bufio.Writer
	err error
}

func (a *answer) send(m consensus.Message) {
	if a.err == nil {
		a.err = writeMessage(a.w, m)
	}
}

func (a *answer) begin(height int64) {
	a.send(&consensus.NewRoundStepMessage{Height: height, Step: cstypes.RoundStepNewHeight})
}

// decided sends a height's commit, and its block if blocks are wanted. It reports whether the store has them.
func (a *answer) decided(blocks *store.BlockStore, height int64) bool {
	if height < max(1, blocks.Base()) || height > blocks.Height() {
		return false
	}
	commit := blocks.LoadBlockExtendedCommit(height)
	if commit == nil { // the height has no vote extensions
		plain := cmp.Or(blocks.LoadBlockCommit(height), blocks.LoadSeenCommit(height))
		if plain == nil {
			return false
		}
		commit = plain.WrappedExtendedCommit()
	}
	a.begin(height)
	a.send(&consensus.VoteSetMaj23Message{Height: height, Round: commit.Round, Type: typespb.PrecommitType, BlockID: commit.BlockID})
	for i, signature := range commit.ExtendedSignatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit {
			a.vote(commit.GetExtendedVote(int32(i)))
		}
	}
	if !a.header.IsZero() {
		a.block(turn{height, commit.Round}, commit.BlockID.PartSetHeader, func(i int) *types.Part { return blocks.LoadBlockPart(height, i) })
	}
	return true
}

func (a *answer) block(at turn, header types.PartSetHeader, load func(int) *types.Part) {
	for i := 0; i < int(header.Total) && a.err == nil; i++ {
		if header.Equals(a.header) && a.held.GetIndex(i) {
			continue
		}
		if part := load(i); part != nil {
			a.send(&consensus.BlockPartMessage{Height: at.height, Round: at.round, Part: part})
		}
	}
}

// open sends what the node has of the height that it is deciding. The votes are those of the caller's round, of the
// last two, which let it skip ahead, and of the rounds whose prevotes can unlock it or justify the proposal.
func (a *answer) open(rs *cstypes.RoundState) {
	a.begin(rs.Height)
	polka, _ := rs.Votes.POLInfo()
	rounds := []int32{a.round, rs.Round - 1, rs.Round, rs.CommitRound, polka, rs.ValidRound, rs.LockedRound}
	if rs.Proposal != nil {
		rounds = append(rounds, rs.Proposal.POLRound)
	}
	for i, round := range rounds {
		if round >= 0 && !slices.Contains(rounds[:i], round) {
			a.votes(rs.Votes.Prevotes(round))
			a.votes(rs.Votes.Precommits(round))
		}
	}
	if rs.Proposal != nil {
		a.send(&consensus.ProposalMessage{Proposal: rs.Proposal})
	}
	for _, parts := range []*types.PartSet{rs.ValidBlockParts, rs.LockedBlockParts, rs.ProposalBlockParts} {
		if parts.HasHeader(a.header) {
			a.block(turn{rs.Height, rs.Round}, a.header, parts.GetPart)
			return
		}
	}
}

func (a *answer) votes(set *types.VoteSet) {
	if id, ok := set.TwoThirdsMajority(); ok {
		a.send(&consensus.VoteSetMaj23Message{Height: set.GetHeight(), Round: set.GetRound(), Type: typespb.SignedMsgType(set.Type()), BlockID: id})
	}
	for _, v := range votesOf(set) {
		a.vote(v)
	}
}

func (a *answer) vote(v *types.Vote) {
	if set := a.request.votes[kindOf(v)]; !set.GetIndex(int(v.ValidatorIndex)) {
		a.send(&consensus.VoteMessage{Vote: v})
	}
}
