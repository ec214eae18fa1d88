package larkcast

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/answers"
)

// lossPoll is how often a wait looks whether an earlier block is lost.
const lossPoll = 500 * time.Millisecond

// Publication is a block of this node that is on its disk and spreading.
type Publication struct {
	BlockID

	node    *Node
	attempt answers.Attempt
	// mayGoUnheard says that a success has further to go, to a client that may retry without an ID.
	mayGoUnheard bool

	saved    chan struct{} // closed once either header, BlockID and atSaving are set, or refusal is
	header   *block.Header
	atSaving []Hash // the siblings that were known then
	refusal  error
	*outcome
}

// outcome is shared by all publications of one pending block.
type outcome struct {
	decided  chan struct{} // closed once the block is confirmed, or err is set
	err      error
	siblings []Hash
}

// Siblings returns the hashes of the other versions of the block's number that the node knew of when the block was
// confirmed, or until then when it was saved. A number has several after a replacement, or if its key
// signs on two nodes without a [Guard]. Streams deliver them all.
func (p *Publication) Siblings() []Hash {
	select {
	case <-p.decided:
		return slices.Clone(p.siblings)
	default:
		return slices.Clone(p.atSaving)
	}
}

// advance takes the core's reports.
func (p *Publication) advance(step chain.Progress) {
	switch {
	case p.header != nil:
		p.err, p.siblings = translate(step.Err), step.Siblings
		if step.Confirmed {
			p.node.answers.Confirm(p.header)
			go p.node.answers.Flush()
		}
		close(p.decided)
		delete(p.node.outcomes, p.header.Ref())
	case step.Err != nil:
		p.refusal = translate(step.Err)
		if !errors.Is(p.refusal, ErrUnknownOutcome) {
			p.attempt.Refused()
		}
		close(p.saved)
	default:
		p.header, p.BlockID, p.atSaving = step.Header, idOf(step.Header), step.Siblings
		p.attempt.Saved()
		ref := p.header.Ref()
		if p.node.outcomes[ref] == nil {
			p.node.outcomes[ref] = &outcome{decided: make(chan struct{})}
		}
		p.outcome = p.node.outcomes[ref]
		close(p.saved)
	}
}

// Wait returns nil once the block is confirmed, or [ErrExpired] if the peers no longer keep blocks of its number.
// If ctx ends or the node is closed first, it returns [ErrPending]: the block keeps spreading, after a
// restart too. It returns [ErrLost] if the block cannot be confirmed until an earlier one is replaced.
// The block then keeps its number, and can be waited for again.
func (p *Publication) Wait(ctx context.Context) error {
	err := p.awaitOutcome(ctx)
	p.noteReturn(err == nil)
	return err
}

func (p *Publication) awaitOutcome(ctx context.Context) error {
	n := p.node
	for {
		brief, cancel := context.WithTimeout(ctx, lossPoll)
		err := n.await(brief, p.decided)
		cancel()
		if err == nil {
			return p.err
		}
		if err := p.obstacle(n.interrupted(ctx)); err != nil {
			return err
		}
	}
}

// noteReturn notes how a call ends, which decides whether the same bytes may be a retry from now on.
func (p *Publication) noteReturn(success bool) {
	p.node.answers.SetReturned(p.header, success && !p.mayGoUnheard)
}

// obstacle returns why a wait must end, or nil. interrupted is the context's error or ErrClosed, if any.
func (p *Publication) obstacle(interrupted error) error {
	var (
		n      = p.node
		lost   *chain.LostError
		advice string
	)
	_ = n.driver.Do(func() { // a closed node has nothing to add
		lost = n.core.Chain.Lost(p.Producer)
		if interrupted != nil {
			for _, note := range (health.Node{Core: n.core, Network: n.network}).PublishNotes(new(n.core.Chain.PublishObstacles())) {
				advice += ". " + strings.TrimSuffix(note.Text, ".")
			}
		}
	})
	switch {
	case lost != nil && lost.Seq <= p.Seq:
		return fmt.Errorf("block %d is saved, but cannot be confirmed: %w", p.Seq, translate(lost))
	case errors.Is(interrupted, context.DeadlineExceeded): // the caller chose how long to wait, so that is no fault to report
		return errorOf(interrupted, "%w%s", ErrPending, advice)
	case interrupted != nil:
		return fmt.Errorf("%w (%w)%s", ErrPending, interrupted, advice)
	}
	return nil
}
