package larkcast

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// votesAtOnce is how many votes of a batch are signed together.
const votesAtOnce = 64

// Ballot is the votes of one call to [Node.Cast], and how they are to be cast.
type Ballot struct {
	// Votes holds the data of each vote. If any has a wrong size, none is taken.
	Votes [][]byte
	// Voter is one of [Config.Signers], or zero for the node's own key. A signer is called for up to 64 votes at once.
	// A vote that takes over 2.5 s to sign is not sent, and gives [ErrSigner].
	Voter Key
	// Wait has the call return only when a peer has shown that it holds each accepted vote, which then outlives this node.
	// If that takes over [VoteWindow], or the context ends first, the error is [ErrUnacknowledged].
	// The caller so learns of any loss, and the node takes such votes up to its uplink's full rate, with no reserve for a fall.
	Wait bool
	// Urgent says that consensus waits for the votes, so that they are to reach the other voters ahead of the rest.
	// That holds for 20 votes a second of one key, and further ones go the usual way. A key that casts only a few votes
	// after each block needs no flag.
	Urgent bool
}

// CastResult says how far the votes of a [Ballot] have come. It is valid with an error too.
type CastResult struct {
	// Accepted is how many leading votes were signed and queued. The rest were not sent.
	Accepted int `json:"accepted"`
	// Acknowledged is how many leading votes a peer has shown that it holds. It is zero without [Ballot.Wait].
	Acknowledged int `json:"acknowledged,omitempty"`
}

// VoteSizeLimit returns the network file's max_vote_bytes, which is the largest vote that the node signs. It delivers
// others' votes of up to [MaxLargeVoteSize], whatever its own file says.
func (n *Node) VoteSizeLimit() int { return int(n.maxVoteBytes.Load()) }

// CheckVoteSize returns [ErrTooLarge] if a vote of so many bytes is over [Node.VoteSizeLimit].
func (n *Node) CheckVoteSize(size int) error {
	if limit := n.VoteSizeLimit(); size > limit {
		return translate(votes.SizeError{Limit: limit})
	}
	return nil
}

// Vote is [Node.Cast] for one vote of the node's own key.
func (n *Node) Vote(data []byte) error {
	_, err := n.VoteBatch([][]byte{data})
	return err
}

// VoteBatch is [Node.Cast] for votes of the node's own key.
func (n *Node) VoteBatch(votes [][]byte) (accepted int, err error) {
	return n.VoteAs(context.Background(), n.key, votes...)
}

// VoteAs is [Node.Cast] for votes of the node's own key or one of [Config.Signers].
func (n *Node) VoteAs(ctx context.Context, voter Key, votes ...[]byte) (accepted int, err error) {
	result, err := n.Cast(ctx, Ballot{Voter: voter, Votes: votes})
	return result.Accepted, err
}

// Cast signs votes in order, and sends them to every node that reads their group. Without [Ballot.Wait], success means
// that they are queued, and they are lost if this node dies before they leave it.
//
// While the node's earlier votes are slow to get out, the call waits for up to [MaxVoteWait] in all, or until ctx ends.
// When the node cannot take a vote it refuses that one and the rest with [ErrBusy], and the caller may try those again.
func (n *Node) Cast(ctx context.Context, b Ballot) (CastResult, error) {
	for _, data := range b.Votes {
		if err := cmp.Or(n.CheckVoteSize(len(data)), checkSize("vote", len(data), MaxLargeVoteSize)); err != nil {
			return CastResult{}, err
		}
	}
	voter := cmp.Or(b.Voter, n.key)
	i := slices.IndexFunc(n.ballots.signers, func(s signer.Signer) bool { return s.Key == voter })
	if i < 0 {
		return CastResult{}, errorOf(ErrNotListed, "%s is neither the node's key nor one of its signers", voter)
	}
	var receipts []<-chan bool
	queued := func(vote *wire.Vote) {
		if b.Wait {
			receipt := make(chan bool, 1)
			n.core.Votes.AwaitReceipt(vote, func(held bool) { receipt <- held })
			receipts = append(receipts, receipt)
		}
	}
	accepted, refused := n.queueVotes(ctx, n.ballots.signers[i], b, queued)
	acknowledged, doubt := n.awaitReceipts(ctx, receipts)
	// The doubt comes first: a caller that is refused goes on after the accepted votes.
	return CastResult{Accepted: accepted, Acknowledged: acknowledged}, cmp.Or(doubt, refused)
}

// awaitReceipts returns how many leading votes a peer holds, and an error unless those are all.
func (n *Node) awaitReceipts(ctx context.Context, receipts []<-chan bool) (acknowledged int, err error) {
	for i, receipt := range receipts {
		var held bool
		select {
		case held = <-receipt:
		case <-ctx.Done():
			held = len(receipt) > 0 && <-receipt
		case <-n.life.Done():
			held = len(receipt) > 0 && <-receipt
		}
		if !held {
			return i, ErrUnacknowledged
		}
	}
	return len(receipts), nil
}

// queueVotes casts votes until one is refused. It calls queued with each, on the event loop.
func (n *Node) queueVotes(ctx context.Context, s signer.Signer, b Ballot, queued func(*wire.Vote)) (accepted int, err error) {
	terms, patience := votes.Terms{Urgent: b.Urgent, Awaited: b.Wait}, MaxVoteWait
	for accepted < len(b.Votes) {
		began := time.Now()
		drafts, refused := n.draftVotes(ctx, s.Key, b.Votes[accepted:min(accepted+votesAtOnce, len(b.Votes))], terms, patience)
		patience -= time.Since(began)
		cast, failed := n.castDrafts(ctx, s, drafts, terms, queued)
		accepted += cast
		if failed != nil || refused != nil {
			return accepted, translate(cmp.Or(failed, refused))
		}
	}
	return accepted, nil
}

// draftVotes waits for credit, and drafts as many leading votes as it covers. That is at least one, unless there is an error.
func (n *Node) draftVotes(ctx context.Context, voter Key, part [][]byte, terms votes.Terms, patience time.Duration) ([]*wire.Vote, error) {
	var drafts []*wire.Vote
	var refused error
	// abandoned belongs to the event loop. It keeps a late turn from reading what the caller has got back.
	abandoned := false
	done := make(chan struct{})
	turn := func() {
		defer close(done)
		for i, data := range part {
			if abandoned || i > 0 && !n.core.Votes.HasCredit(terms) {
				return
			}
			draft, err := n.core.DraftVote(voter, data, terms)
			if err != nil {
				refused = err
				return
			}
			drafts = append(drafts, draft)
		}
	}
	closed := n.driver.Do(func() { n.core.Votes.AwaitCredit(patience, terms, turn) })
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
func (n *Node) castDrafts(ctx context.Context, s signer.Signer, drafts []*wire.Vote, terms votes.Terms, queued func(*wire.Vote)) (cast int, err error) {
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
			refused := n.core.Votes.Cast(drafts[cast], terms)
			if refused != nil {
				err = refused
				break
			}
			queued(drafts[cast])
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
