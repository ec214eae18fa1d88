package cometbft

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/bits"
	"github.com/cometbft/cometbft/p2p"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

// Consensus is live only if whatever one honest node has seen reaches them all, and a broadcast is sent once.
// So a node that stalls or lags asks a peer for everything from its own height on. That is the only repair.
const (
	catchUpService = "cometbft.catchup.1"
	// stallTime is how long consensus may stand still before the node asks, and the pause between such requests.
	stallTime = time.Second
	// answerPatience is how long a peer may take to move consensus on.
	answerPatience = 3 * time.Second
	pollPause      = 100 * time.Millisecond

	maxAnswerHeights = 64
	maxAnswerTime    = time.Minute
	// maxAnswers is for each peer at once. Larkcast bounds the peers.
	maxAnswers = 2
)

// progress changes whenever consensus gets further.
type progress struct {
	turn
	step     cstypes.RoundStepType
	proposal bool
	parts    string
}

func progressOf(rs *cstypes.RoundState) progress {
	p := progress{turn: turn{rs.Height, rs.Round}, step: rs.Step, proposal: rs.Proposal != nil}
	if rs.ProposalBlockParts != nil {
		p.parts = rs.ProposalBlockParts.BitArray().String()
	}
	return p
}

// stopwatch tells how long consensus has stood still.
type stopwatch struct {
	last  progress
	since time.Time
}

func (s *stopwatch) still(rs *cstypes.RoundState) time.Duration {
	if now := progressOf(rs); now != s.last {
		s.last, s.since = now, time.Now()
	}
	return time.Since(s.since)
}

func (n *Node) keepUp() error {
	var watch stopwatch
	for pause(n.ctx, pollPause) {
		if n.comet.ConsensusReactor().WaitSync() {
			continue
		}
		rs := n.consensus.GetRoundState()
		stalled := watch.still(rs) >= stallTime && rs.Step != cstypes.RoundStepNewHeight
		if !stalled && n.chain.frontier() <= rs.Height+1 {
			continue
		}
		// The first answer may show which block is missing, and the second then brings it.
		for peer, again := n.pickPeer(); again; {
			before := progressOf(rs)
			if err := n.catchUp(peer, rs); err != nil {
				n.log.Debug("A catch-up ended early", "peer", peer, "err", err)
			}
			rs = n.consensus.GetRoundState()
			again = n.ctx.Err() == nil && lacksBlock(rs) && progressOf(rs) != before
		}
		watch = stopwatch{}
	}
	return nil
}

// request is where a node stands. It asks for blocks only if it has a header.
type request struct {
	turn
	header types.PartSetHeader
	held   *bits.BitArray
}

func writeRequest(w io.Writer, rs *cstypes.RoundState) error {
	if lacksBlock(rs) {
		return writeMessage(w, &consensus.NewValidBlockMessage{
			Height: rs.Height, Round: rs.Round, BlockPartSetHeader: rs.ProposalBlockParts.Header(), BlockParts: rs.ProposalBlockParts.BitArray(),
		})
	}
	return writeMessage(w, &consensus.NewRoundStepMessage{Height: rs.Height, Round: rs.Round, Step: rs.Step})
}

func readRequest(r io.Reader) (request, error) {
	m, err := readMessage(r)
	if err != nil {
		return request{}, err
	}
	switch m := m.(type) {
	case *consensus.NewRoundStepMessage:
		return request{turn: turn{m.Height, m.Round}}, nil
	case *consensus.NewValidBlockMessage:
		return request{turn{m.Height, m.Round}, m.BlockPartSetHeader, m.BlockParts}, nil
	}
	return request{}, errMalformed
}

// catchUp passes one peer's answer to consensus, which checks it as it would any peer's messages.
func (n *Node) catchUp(peer larkcast.Key, rs *cstypes.RoundState) error {
	n.count(&n.stats.CatchUps, 1)
	ctx, cancel := context.WithTimeout(n.ctx, maxAnswerTime)
	defer cancel()
	n.running.Go(func() {
		defer cancel()
		var watch stopwatch
		for live := true; live; live = pause(ctx, pollPause) {
			if watch.still(n.consensus.GetRoundState()) > answerPatience {
				return
			}
		}
	})
	conn, err := n.lark.Dial(ctx, peer, catchUpService)
	if err != nil {
		return err
	}
	defer closeWith(ctx, conn)()
	err = writeRequest(conn, rs)
	for answer := bufio.NewReader(conn); err == nil; {
		var m consensus.Message
		if m, err = readMessage(answer); err == nil {
			err = n.take(ctx, m, sourceID(peer))
		}
	}
	pause(n.ctx, retryPause) // consensus takes its messages from a queue
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (n *Node) take(ctx context.Context, m consensus.Message, from p2p.ID) error {
	switch m := m.(type) {
	case *consensus.NewRoundStepMessage: // what follows is of this height
		return n.reach(ctx, m.Height)
	case *consensus.VoteSetMaj23Message: // lets a vote count although its signer has sent this node another
		if rs := n.consensus.GetRoundState(); rs.Height == m.Height {
			return rs.Votes.SetPeerMaj23(m.Round, m.Type, from, m.BlockID)
		}
		return nil
	case *consensus.VoteMessage:
		if !takesVote(n.consensus.GetRoundState(), m.Vote) {
			return nil
		}
		_, err := n.consensus.AddVote(m.Vote, from)
		return err
	case *consensus.ProposalMessage:
		return n.consensus.SetProposal(m.Proposal, from)
	case *consensus.BlockPartMessage:
		if m.Height < n.chain.current() {
			return errors.New("the blocks have come by broadcast")
		}
		n.count(&n.stats.CatchUpParts, 1)
		return n.consensus.AddProposalBlockPart(m.Height, m.Round, m.Part, from)
	}
	return errMalformed
}

// reach waits for consensus to get to a height. It gives up on a block that the inbox turns out not to have.
func (n *Node) reach(ctx context.Context, height int64) error {
	var watch stopwatch
	for live := true; live; live = pause(ctx, time.Millisecond) {
		rs := n.consensus.GetRoundState()
		if rs.Height >= height {
			return nil
		}
		if watch.still(rs) > pollPause && lacksBlock(rs) {
			return errors.New("a block is missing")
		}
	}
	return ctx.Err()
}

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
	asked, err := readRequest(conn)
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
			a.send(&consensus.VoteMessage{Vote: commit.GetExtendedVote(int32(i))})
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
	for i := range int32(set.Size()) {
		if v := set.GetByIndex(i); v != nil {
			a.send(&consensus.VoteMessage{Vote: v})
		}
	}
}
