package publish

import (
	"errors"
	"fmt"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// The causes of a refused publish. A failed save or signature is reported with its own error instead.
var (
	ErrNoSigner    = errors.New("this node does not sign for that key")
	ErrNotProducer = errors.New("the key is not among the network's producers")
	ErrSize        = fmt.Errorf("a block is 1 to %d bytes, and its label up to %d", block.MaxSize, block.MaxLabel)
	ErrNotReady    = errors.New("the node is not ready")
	ErrSeq         = errors.New("not the next sequence number")
	ErrOtherBytes  = errors.New("that sequence number is taken by other bytes")
	ErrBusy        = errors.New("too many blocks are waiting to be published or confirmed")
	ErrWithdrawn   = errors.New("the request was still waiting for earlier blocks, and has published nothing")
	ErrRate        = errors.New("over the network's rate limit for one producer")
)

// TooLargeError refuses to sign a block of more than the network's max_block_bytes.
type TooLargeError struct{ Limit int }

func (e *TooLargeError) Error() string {
	return fmt.Sprintf("a block holds at most %d bytes, which is the network file's max_block_bytes", e.Limit)
}

// BusyError refuses a draft for now. Its cause is ErrBusy, ErrWithdrawn or ErrRate.
type BusyError struct {
	RetryAfter time.Duration
	cause      error
}

func (e *BusyError) Error() string { return e.cause.Error() }

func (e *BusyError) Unwrap() error { return e.cause }

// ErrExpired ends the wait for a block that this node has saved.
var ErrExpired = errors.New("the block cannot be confirmed: its number has left retention at the peers")

// LostError refuses a publish: no peer that answers has an earlier block, so no later one could be confirmed.
type LostError struct {
	Producer ident.Key
	Seq      uint64
	// Skipped says that it lies before this node's history, so that it cannot be replaced.
	Skipped bool
}

func (e *LostError) Error() string {
	return fmt.Sprintf("block %d of %s is lost: neither this node nor any peer that answers has it", e.Seq, e.Producer)
}

// SequenceError refuses a number that is not the next. Its cause is ErrSeq or ErrOtherBytes.
type SequenceError struct {
	Given, Next uint64
	cause       error
}

func (e *SequenceError) Error() string {
	return fmt.Sprintf("%v: %d was given, and the next is %d", e.cause, e.Given, e.Next)
}

func (e *SequenceError) Unwrap() error { return e.cause }
