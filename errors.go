package larkcast

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/host/driver"
	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/host/topics"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/storage/answers"
	"github.com/larkcast/larkcast/internal/storage/consumer"
	"github.com/larkcast/larkcast/internal/storage/durable"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Errors that pass: the same call may succeed later.
var (
	// ErrNotReady means that the node has not yet checked its heads with its peers and caught up.
	ErrNotReady = errors.New("the node is not ready")
	// ErrBusy is backpressure: a rate limit is reached or a queue is full. Nothing was taken, but for the votes
	// that a cast reports as accepted. A peer that answers so may have acted on a request. For a publish, see [BusyError].
	ErrBusy = errors.New("the node is busy")
	// ErrPending means that a block is on this node's disk and spreading, but is not confirmed yet.
	ErrPending = errors.New("the block is saved and spreading, but not confirmed yet")
	// ErrUnacknowledged means that a vote, a post or the last bytes of a stream were accepted, and no peer was seen to hold them before the wait or the node ended.
	// It may have spread all the same. Casting a vote's data again makes a second vote.
	ErrUnacknowledged = errors.New("no peer has shown that it holds the vote, which may or may not have spread")
	// ErrNoSubscriber means that a post had nowhere to go. Nothing was queued.
	ErrNoSubscriber = topics.ErrNoSubscriber
	// ErrUnavailable means that a block exists, and the node is still fetching it.
	ErrUnavailable = errors.New("the block is being fetched from peers")
	// ErrSigner means that one of [Config.Signers] gave an error or a false signature. Nothing was sent.
	ErrSigner = signer.ErrFailed
	// ErrDiskFull means that the disk, or [Config.DiskLimit], has no room for the block.
	ErrDiskFull = errors.New("no room on disk")
	// ErrUnknownOutcome means that the disk failed during a change, which was not taken back.
	// The change is not in force, unless it is a ban, and a restart may find either. Repeating the call settles it,
	// once the disk works. For a publish, see [UnknownOutcomeError].
	ErrUnknownOutcome = errors.New("the disk failed, and the change may or may not have been made")
)

// Errors that last until the caller or the operator changes something.
var (
	// ErrInvalid is the cause of every error about a malformed setting or argument.
	ErrInvalid = errors.New("invalid input")
	// ErrTooLarge means that a block is over the network file's max_block_bytes, or a vote over its max_vote_bytes.
	ErrTooLarge = errors.New("too large")
	// ErrNotListed means that the network file does not let this node's key publish, or vote, or that a block
	// lies beyond the end of a removed producer's history.
	ErrNotListed = errors.New("this node's key is not listed in the network file")
	// ErrSequence means that a sequence number is not the next, or is taken by other bytes. See [SequenceError].
	ErrSequence = errors.New("wrong sequence number")
	// ErrAmbiguous means that a publish without a number may be a retry or a new block. See [AmbiguousError].
	ErrAmbiguous = errors.New("a retry cannot be told from a new block")
	// ErrSigned means that a [Guard] has signed the number for a block that this node lacks. See [SignedError].
	ErrSigned = errors.New("the key's guard has signed that number already")
	// ErrLost means that an earlier block of the key is on no node that answers. It has to come back or be replaced. See [LostError].
	ErrLost = errors.New("an earlier block is lost")
	// ErrNotFound means that a block is not here yet, as far as a ready node knows, or that there is no such consumer.
	ErrNotFound = errors.New("not found")
	// ErrExpired means that a block is older than this node's history, or for a publish than that of its peers.
	ErrExpired = errors.New("the block is older than this node's history")
	// ErrConflict means that a producer signed several blocks with one number, so a hash must pick one.
	ErrConflict = errors.New("several blocks have this sequence number")
	// ErrLocked means that another node runs in the data folder.
	ErrLocked = datadir.ErrLocked
	// ErrClosed means that the node has been closed.
	ErrClosed = driver.ErrStopped
)

// GapError ends a stream whose cursor points at blocks that no peer has supplied. A node that was not asked,
// or that sent nothing, may still have them: resuming from the same cursor asks again.
type GapError struct {
	Producer Key    `json:"producer"`
	First    uint64 `json:"first"`
	Last     uint64 `json:"last"`
	// Lineage is for an application that keeps positions. It accepts the loss by setting the producer's to Last, with
	// a zero hash and this lineage. Blocks that turn up after all then come as siblings.
	Lineage Lineage `json:"lineage"`
	// Checkpoint is the cursor from which an application that accepts the loss goes on.
	Checkpoint Cursor `json:"checkpoint"`
	// Others are the gaps of other producers that the node knows of too.
	Others []Missing `json:"others,omitempty"`
}

// Missing is the blocks of one Producer from First to Last.
type Missing struct {
	Producer Key    `json:"producer"`
	First    uint64 `json:"first"`
	Last     uint64 `json:"last"`
	// Lineage is as in [GapError].
	Lineage Lineage `json:"lineage"`
}

func (e *GapError) Error() string {
	return fmt.Sprintf("gap: blocks %d to %d of producer %s are not here, and no peer that was asked has supplied them", e.First, e.Last, e.Producer)
}

// BusyError is the cause of [ErrBusy] for a publish that meets an overloaded network, a full queue or its key's rate limit.
// Nothing was published, and no number was used.
type BusyError struct {
	// RetryAfter is about how long the blocks before it need. A sooner try is likely to be refused again.
	RetryAfter time.Duration
}

func (e *BusyError) Error() string {
	return fmt.Sprintf("try again in %v", max(time.Millisecond, e.RetryAfter.Round(time.Millisecond)))
}

// SequenceError is the cause of [ErrSequence]. Nothing was published.
type SequenceError struct {
	// Given is the number that was refused, and Next the one that the key's next block must have.
	Given, Next uint64
}

func (e *SequenceError) Error() string {
	return fmt.Sprintf("%d was given, and the next is %d", e.Given, e.Next)
}

// AmbiguousError is the cause of [ErrAmbiguous]. Nothing was published.
type AmbiguousError struct {
	// Earlier is the block that has the same bytes or request ID. A publish of its bytes with that number waits for it.
	// It is zero if an earlier try may lie before this node's history, or on another node with the key.
	Earlier uint64
	// Next is the number with which a publish makes a new block.
	Next uint64
}

func (e *AmbiguousError) Error() string { return (*answers.AmbiguousError)(e).Error() }

// SignedError is a [Guard]'s refusal, and the cause of [ErrSigned]. Either another node has published block Seq,
// which this one will get, or its signature was never used. Then publishing Seq with [Draft.Replace] lets the key go on.
type SignedError struct {
	Producer Key
	// Seq is the number that was refused, and Highest the highest that the guard has signed.
	Seq, Highest uint64
}

func (e *SignedError) Error() string {
	return fmt.Sprintf("the guard of %s refuses block %d, since it has signed up to block %d", e.Producer, e.Seq, e.Highest)
}

// Is tells a node that the signer has refused, and has not failed.
func (e *SignedError) Is(target error) bool { return target == signer.ErrRefused }

// UnknownOutcomeError is the cause of [ErrUnknownOutcome] for a publish. The block has not left the node, but
// may do so after a restart. Once the disk works, a publish with its Seq tells: the same bytes succeed
// either way, and other bytes get [ErrSequence] if the block was published.
type UnknownOutcomeError struct {
	BlockID
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("block %d of %s may or may not be published. Once the disk works, publish with seq %[1]d again: "+
		"the same bytes succeed either way, and other bytes are refused if it was published", e.Seq, e.Producer)
}

// LostError is the cause of [ErrLost]. Publishing block Seq with [Draft.Replace] lets the key go on.
type LostError struct {
	Producer Key
	Seq      uint64
	// Skipped says that the block lies before this node's checkpoint, and cannot be replaced. [Node.ForceReady] lets the key go on without it.
	Skipped bool
}

func (e *LostError) Error() string { return (*chain.LostError)(e).Error() }

// explained is an error with its own words, which errors.Is finds to be of a kind.
type explained struct {
	error
	kind error
}

func (e explained) Unwrap() []error { return []error{e.kind, e.error} }

func errorOf(kind error, format string, args ...any) error {
	return explained{fmt.Errorf(format, args...), kind}
}

// translate gives an error of the core or the store its public kind.
func translate(err error) error {
	// These two keep only the words of their cause, whose kind would promise that nothing has changed.
	if unknown, ok := errors.AsType[*store.UnknownError](err); ok {
		return errorOf(ErrUnknownOutcome, "%s: %w", err.Error(), &UnknownOutcomeError{idOf(unknown.Header)})
	}
	if errors.Is(err, durable.ErrUnknown) && !errors.Is(err, ErrSigner) {
		return errorOf(ErrUnknownOutcome, "%s: repeat the request once the disk works", err.Error())
	}
	if busy, ok := errors.AsType[*chain.BusyError](err); ok {
		return errorOf(ErrBusy, "%w: %w", err, &BusyError{busy.RetryAfter})
	}
	if lost, ok := errors.AsType[*chain.LostError](err); ok {
		return errorOf(ErrLost, "%w. %s", new(LostError(*lost)), health.Replacing(lost))
	}
	if signed, ok := errors.AsType[*SignedError](err); ok {
		return errorOf(ErrSigned, "%w. If another node has published that block, try again once it has arrived here. "+
			"If none has, replace it: PublishDraft with Seq: %d and Replace: true, or seq and replace over HTTP", signed, signed.Seq)
	}
	if doubt, ok := errors.AsType[*answers.AmbiguousError](err); ok {
		return explained{(*AmbiguousError)(doubt), ErrAmbiguous}
	}
	if wrong, ok := errors.AsType[*chain.SequenceError](err); ok {
		return errorOf(ErrSequence, "%w: %w", wrong.Unwrap(), &SequenceError{wrong.Given, wrong.Next})
	}
	if _, ok := errors.AsType[votes.SizeError](err); ok {
		return explained{err, ErrTooLarge}
	}
	if _, ok := errors.AsType[*chain.TooLargeError](err); ok {
		return explained{err, ErrTooLarge}
	}
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && !errors.Is(err, ErrSigner) {
		return explained{err, ErrDiskFull}
	}
	for _, pair := range [][2]error{
		{chain.ErrNotReady, ErrNotReady},
		{chain.ErrExpired, ErrExpired},
		{chain.ErrBusy, ErrBusy},
		{chain.ErrWithdrawn, ErrBusy},
		{chain.ErrNotProducer, ErrNotListed},
		{chain.ErrNoSigner, ErrNotListed},
		{votes.ErrBusy, ErrBusy},
		{votes.ErrOverload, ErrBusy},
		{votes.ErrUnheard, ErrBusy},
		{votes.ErrNoHolder, ErrBusy},
		{votes.ErrNotVoter, ErrNotListed},
		{votes.ErrStale, ErrSigner},
		{store.ErrFull, ErrDiskFull},
		{store.ErrClosed, ErrClosed},
		{consumer.ErrUnknown, ErrNotFound},
		{consumer.ErrName, ErrInvalid},
		{consumer.ErrTooMany, ErrInvalid},
		{consumer.ErrTooManyMarks, ErrTooLarge},
	} {
		if errors.Is(err, pair[0]) {
			return explained{err, pair[1]}
		}
	}
	return err
}

// checkSize judges the length of a block or a vote.
func checkSize(what string, size, limit int) error {
	if size == 0 {
		return errorOf(ErrInvalid, "a %s cannot be empty", what)
	} else if size > limit {
		return errorOf(ErrTooLarge, "a %s holds at most %d bytes", what, limit)
	}
	return nil
}
