package cometbft

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
)

const (
	maxUnsentVotes = 64
	retryPause     = 50 * time.Millisecond
)

// eventTypes is a query for any of several events, which CometBFT's query language cannot express.
type eventTypes []string

func (q eventTypes) String() string { return "larkcast" }

func (q eventTypes) Matches(events map[string][]string) (bool, error) {
	return slices.ContainsFunc(events[types.EventTypeKey], func(name string) bool { return slices.Contains(q, name) }), nil
}

// watchConsensus broadcasts the node's own votes and proposals, and signals each step.
// Consensus tells of a message of its own only once that is synced to its log.
func (n *Node) watchConsensus(stepped chan<- struct{}) error {
	events, err := n.comet.EventBus().SubscribeUnbuffered(n.ctx, "larkcast",
		eventTypes{types.EventVote, types.EventCompleteProposal, types.EventNewRound, types.EventNewRoundStep, types.EventValidBlock})
	if err != nil {
		return err
	}
	votes, complete := make(chan *types.Vote, maxUnsentVotes), make(chan struct{}, 1)
	address := ed25519.PubKey(n.key[:]).Address()
	go func() { // Consensus waits for this loop, so it never blocks, and ends only with the event bus.
		for {
			select {
			case m := <-events.Out():
				switch e := m.Data().(type) {
				case types.EventDataVote:
					if bytes.Equal(e.Vote.ValidatorAddress, address) && !offer(votes, e.Vote) {
						n.count(&n.stats.Dropped, 1)
					}
					n.passOn(e.Vote)
				case types.EventDataCompleteProposal:
					offer(complete, struct{}{})
				default:
					offer(stepped, struct{}{})
				}
			case <-events.Canceled():
				return
			}
		}
	}()
	n.running.Go(func() { n.castVotes(votes) })
	n.running.Go(func() { n.publishProposals(complete) })
	return nil
}

func (n *Node) castVotes(votes <-chan *types.Vote) {
	for {
		select {
		case v := <-votes:
			pieces, err := encodeVote(v, n.lark.VoteSizeLimit())
			n.broadcast("vote", v.Height, func() error {
				if err != nil {
					return err
				}
				result, err := n.lark.Cast(n.ctx, larkcast.Ballot{Voter: n.key, Votes: pieces, Urgent: true})
				pieces = pieces[result.Accepted:]
				return err
			})
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) publishProposals(complete <-chan struct{}) {
	var last *types.Proposal
	for {
		select {
		case <-complete:
			rs := n.consensus.GetRoundState()
			if rs.Proposal != nil && rs.Proposal != last && rs.ProposalBlock != nil && proposerOf(rs.Validators) == n.key &&
				rs.ProposalBlockParts.HasHeader(rs.Proposal.BlockID.PartSetHeader) {
				last = rs.Proposal
				n.publish(rs)
			}
		case <-n.ctx.Done():
			return
		}
	}
}

// publish waits for no confirmation, since the votes say what became of the block.
func (n *Node) publish(rs *cstypes.RoundState) {
	bodies, err := bodiesOf(rs.Proposal, rs.ProposalBlockParts)
	for _, body := range bodies {
		n.broadcast("proposal", rs.Height, func() error {
			if err != nil {
				return err
			}
			draft := larkcast.Draft{Producer: n.key, Label: turn{rs.Height, rs.Round}.String(), Body: body, NoCopy: true, Patience: stallTime}
			if len(bodies) == 1 {
				draft.Known = n.pool.spans(body, len(body)-int(rs.ProposalBlockParts.ByteSize()), rs.ProposalBlock.Txs)
			}
			return submitProposal(n.ctx, n.lark, draft)
		})
	}
}

// submitProposal takes any number for a draft. Larkcast's numbers mean nothing to consensus, readers take siblings, and a
// proposal that comes twice does no harm. So a number in the way is signed again, or done without.
func submitProposal(ctx context.Context, node *larkcast.Node, draft larkcast.Draft) error {
	_, err := node.SubmitDraft(ctx, draft)
	if doubt, ok := errors.AsType[*larkcast.AmbiguousError](err); ok && doubt.Earlier == 0 {
		draft.Seq = doubt.Next
		_, err = node.SubmitDraft(ctx, draft)
	}
	if lost, ok := errors.AsType[*larkcast.LostError](err); ok && lost.Skipped && node.ForceReady(ctx) == nil {
		_, err = node.SubmitDraft(ctx, draft)
	}
	if lost, ok := errors.AsType[*larkcast.LostError](err); ok {
		draft.Seq, draft.Replace = lost.Seq, true
	} else if signed, ok := errors.AsType[*larkcast.SignedError](err); ok {
		draft.Seq, draft.Replace = signed.Seq, true
	}
	if draft.Replace {
		_, err = node.SubmitDraft(ctx, draft)
	}
	if errors.Is(err, larkcast.ErrAmbiguous) { // it was published before a restart
		return nil
	}
	return err
}

// broadcast tries to send for as long as Larkcast is not ready or busy, and other nodes have a use for the height.
func (n *Node) broadcast(what string, height int64, send func() error) {
	var err error
	for height >= n.chain.frontier()-1 {
		err = send()
		if err == nil || n.ctx.Err() != nil {
			return
		}
		if errors.Is(err, larkcast.ErrTooLarge) {
			break
		}
		pause(n.ctx, retryPause)
	}
	if err != nil {
		n.log.Error("Cannot broadcast, so peers must ask for it", "what", what, "height", height, "err", err)
	}
	n.count(&n.stats.Dropped, 1)
}
