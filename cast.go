package larkcast

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// votesAtOnce is how many votes of a batch are signed together.
const votesAtOnce = 64

// Vote signs data with the node's own key and sends it to every node. While the node's earlier votes are slow
// to get out, it waits for up to [MaxVoteWait]. When the node cannot take the vote it returns [ErrBusy], and the
// caller may try again.
func (n *Node) Vote(data []byte) error {
	_, err := n.VoteBatch([][]byte{data})
	return err
}

// VoteBatch casts votes in order, and returns how many it took before the error that refused the
// rest. If any vote has a wrong size, none is taken. The whole call waits for up to [MaxVoteWait].
func (n *Node) VoteBatch(votes [][]byte) (accepted int, err error) {
	return n.VoteAs(context.Background(), n.key, votes...)
}

// VoteAs is [Node.VoteBatch] for the node's own key or one of [Config.Signers]. The end of ctx ends the wait for
// earlier votes and for the signer, which it calls for up to 64 votes at once. A vote that takes over 2.5 s to
// sign is not sent, and gives [ErrSigner].
func (n *Node) VoteAs(ctx context.Context, voter Key, votes ...[]byte) (accepted int, err error) {
	for _, data := range votes {
		if err := checkSize("vote", len(data), MaxVoteSize); err != nil {
			return 0, err
		}
	}
	i := slices.IndexFunc(n.ballots.signers, func(s signer.Signer) bool { return s.Key == voter })
	if i < 0 {
		return 0, errorOf(ErrNotListed, "%s is neither the node's key nor one of its signers", voter)
	}
	patience := MaxVoteWait
	for accepted < len(votes) {
		began := time.Now()
		drafts, refused := n.draftVotes(ctx, voter, votes[accepted:min(accepted+votesAtOnce, len(votes))], patience)
		patience -= time.Since(began)
		cast, failed := n.castDrafts(ctx, n.ballots.signers[i], drafts)
		accepted += cast
		if failed != nil || refused != nil {
			return accepted, translate(cmp.Or(failed, refused))
		}
	}
	return accepted, nil
}

// draftVotes waits for credit, and drafts as many leading votes as it covers. That is at least one, unless there is an error.
func (n *Node) draftVotes(ctx context.Context, voter Key, part [][]byte, patience time.Duration) ([]*wire.Vote, error) {
	var drafts []*wire.Vote
	var refused error
	// abandoned belongs to the event loop. It keeps a late turn from reading what the caller has got back.
	abandoned := false
	done := make(chan struct{})
	turn := func() {
		defer close(done)
		for i, data := range part {
			if abandoned || i > 0 && !n.core.Votes.HasCredit() {
				return
			}
			draft, err := n.core.DraftVote(voter, data)
			if err != nil {
				refused = err
				return
			}
			drafts = append(drafts, draft)
		}
	}
	closed := n.driver.Do(func() { n.core.Votes.AwaitCredit(patience, turn) })
	if closed != nil {
		return nil, closed
	}
	select {
	case <-done:
		return drafts, refused
	case <-n.life.Done():
	case <-ctx.Done():
	}
	closed = n.driver.Do(func() { abandoned = true })
	if closed == nil && (len(drafts) > 0 || refused != nil) { // it has had its turn
		return drafts, refused
	}
	return nil, cmp.Or(closed, n.interrupted(ctx))
}

// castDrafts signs votes off the event loop, and casts those before the first failure.
func (n *Node) castDrafts(ctx context.Context, s signer.Signer, drafts []*wire.Vote) (cast int, err error) {
	signed, err := n.sign(ctx, s, drafts)
	if signed == 0 {
		return 0, err
	}
	var recorded <-chan struct{}
	closed := n.driver.Do(func() {
		if n.life.Err() != nil { // Close may have stopped waiting for votes to get out
			err = ErrClosed
			return
		}
		for ; cast < signed; cast++ {
			refused := n.core.Votes.Cast(drafts[cast])
			if refused != nil {
				err = refused
				break
			}
		}
		recorded = n.ballots.owed.raise(n.core.Votes.Owed())
	})
	if closed != nil {
		return 0, closed
	}
	if cast > 0 {
		n.ballots.owed.await(recorded)
	}
	return cast, err
}

// sendLastVotes waits until the accepted votes have got out, or no peer answers. It is for a node whose life has
// ended, which accepts no more. Their window bounds the wait.
func (n *Node) sendLastVotes() {
	const poll = 5 * time.Millisecond
	for deadline := time.Now().Add(VoteWindow); ; time.Sleep(poll) {
		var owed int
		var heard bool
		closed := n.driver.Do(func() { owed, heard = n.core.Votes.Stop() })
		if closed != nil || owed == 0 {
			return
		}
		if !heard || time.Now().After(deadline) {
			n.config.Logger.Warn("stopping with votes that may have reached nobody", "votes", owed)
			return
		}
	}
}

// sign returns how many leading drafts it signed.
func (n *Node) sign(ctx context.Context, s signer.Signer, drafts []*wire.Vote) (signed int, err error) {
	b, private := &n.ballots, s.InMemory()
	if private != nil || len(drafts) == 0 {
		var message []byte
		for _, draft := range drafts {
			message = draft.AppendSigned(message[:0], b.domain)
			draft.Sig = b.suite.Sign(private, message)
		}
		return len(drafts), nil
	}
	return n.signRemotely(ctx, s, drafts)
}
