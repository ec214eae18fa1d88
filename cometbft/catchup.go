package cometbft

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"

	"github.com/larkcast/larkcast"
)

// Consensus is live only if whatever one honest node has seen reaches them all, and a broadcast is sent once.
// So a node that stalls or lags asks a peer for everything from its own height on.
const (
	catchUpService = "cometbft.catchup.1"
	// stallTime is how long consensus may stand still before the node asks, and the pause between such requests.
	stallTime = time.Second
	// answerPatience is how long a peer may take to move consensus on. Within a height it doubles with each answer
	// that was cut short, since on a slow link one vote can take longer.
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
	votes    int
}

func progressOf(rs *cstypes.RoundState) progress {
	p := progress{turn: turn{rs.Height, rs.Round}, step: rs.Step, proposal: rs.Proposal != nil, votes: len(votesOfRound(rs))}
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

var errCutShort = errors.New("the answer has stopped moving consensus on")

// favourStreams is a variable so that a test can see the calls.
var favourStreams = (*larkcast.Node).FavourStreams

func (n *Node) keepUp() error {
	var watch stopwatch
	var asked progress // where consensus stood at the last request
	patience := answerPatience
	favourStreams(n.lark, true) // block sync and state sync must outrun the chain
	n.awaitSync()
	favourStreams(n.lark, false)
	for pause(n.ctx, pollPause) {
		rs := n.consensus.GetRoundState()
		if hasLeftCommit(rs) {
			if err := n.recommit(); err != nil {
				return err
			}
		}
		stalled := watch.still(rs) >= stallTime && rs.Step != cstypes.RoundStepNewHeight
		// A node with a wrong clock hears no votes that show its lag. Peers may lie, so their word is worth one request at each height.
		if !stalled && n.chain.frontier() <= rs.Height+1 && (rs.Height == asked.height || !n.mostPeersHave(rs.Height+1)) {
			continue
		}
		if rs.Height != asked.height {
			patience = answerPatience
		}
		// The first answer may show which block is missing, and the second then brings it.
		for peer, again := n.pickSource(progressOf(rs) == asked); again; {
			asked = progressOf(rs)
			err := n.catchUp(peer, rs, patience)
			if err != nil {
				n.log.Debug("A catch-up ended early", "peer", peer, "err", err)
			}
			if errors.Is(err, errCutShort) {
				patience = min(2*patience, maxAnswerTime)
			}
			rs = n.consensus.GetRoundState()
			again = n.ctx.Err() == nil && lacksBlock(rs) && progressOf(rs) != asked
		}
		watch = stopwatch{}
	}
	return nil
}

// mostPeersHave reports whether over half of the peers have told that they have stored a block.
func (n *Node) mostPeersHave(height int64) bool {
	all, have := n.comet.Switch().Peers().List(), 0
	for _, peer := range all {
		if peer.(*streamPeer).GetHeight() >= height {
			have++
		}
	}
	return have > len(all)/2
}

// awaitSync waits until state sync and block sync are over, or the node ends.
func (n *Node) awaitSync() {
	for live := true; live && n.comet.ConsensusReactor().WaitSync(); {
		live = pause(n.ctx, pollPause)
	}
}

// pickSource ignores the heights that peers claim, so that a liar is asked no more than others. After a request
// in vain it draws from the whole network half of the time, since all peers may be from one side of a partition.
func (n *Node) pickSource(inVain bool) (larkcast.Key, bool) {
	all := n.comet.Switch().Peers().List()
	if len(all) == 0 || inVain && rand.N(2) == 0 {
		ctx, cancel := context.WithTimeout(n.ctx, answerPatience)
		defer cancel()
		if keys := n.providers(ctx, catchUpService); len(keys) > 0 {
			return keys[0], true
		}
	}
	if len(all) == 0 {
		return larkcast.Key{}, false
	}
	return all[rand.N(len(all))].(*streamPeer).key, true
}

// catchUp passes one peer's answer to consensus, which checks it as it would any peer's messages.
func (n *Node) catchUp(peer larkcast.Key, rs *cstypes.RoundState, patience time.Duration) error {
	n.count(&n.stats.CatchUps, 1)
	ctx, cancel := context.WithTimeout(n.ctx, maxAnswerTime)
	defer cancel()
	n.running.Go(func() {
		defer cancel()
		var watch stopwatch
		for live := true; live; live = pause(ctx, pollPause) {
			if watch.still(n.consensus.GetRoundState()) > patience {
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
	// Consensus takes only two unknown rounds of a height from one source, so each answer is a source of its own.
	source, begun := sourceID(peer)+p2p.ID(fmt.Sprint("/", n.Stats().CatchUps)), false
	for answer := bufio.NewReader(conn); err == nil; {
		var m consensus.Message
		if m, err = readMessage(answer); err == nil {
			begun, err = true, n.take(ctx, m, source)
		}
	}
	pause(n.ctx, retryPause) // consensus takes its messages from a queue
	if errors.Is(err, io.EOF) {
		return nil
	}
	if begun && ctx.Err() != nil {
		return errCutShort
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
