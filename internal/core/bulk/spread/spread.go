// Package spread is the seam between the rule that pushes new blocks and the rest of the core.
package spread

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/known"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Strategy pushes new blocks. It may fail to: the chain fetches whatever it leaves missing.
type Strategy interface {
	// Originate starts the push of this node's own block, which is already on disk. list is nil, or has its outline signed.
	// If the header signs its parity apart, coded has only the data.
	Originate(h *block.Header, coded *shred.Coded, list *listing.Coded)
	// MayList reports whether Originate would push a list, without which hints are of little use.
	MayList() bool
	// TakesParityLater reports whether Originate can do with a header that signs its parity apart.
	TakesParityLater() bool
	// Unqueued returns the bytes of this node's own blocks that have to leave, and are not in the uplink yet.
	Unqueued() int
	// Resume goes on with a push that a restart cut short age after it began. The given stripes have spread.
	// It reports false if the upload bound has no room for that. Call it once at most for a block, in all runs together.
	Resume(h *block.Header, coded *shred.Coded, spread wire.Stripes, age time.Duration) bool
	// Handle takes every message of the spread family.
	Handle(from *peer.Peer, m wire.Message)
	// Settle finishes the work that Handle has put off to do for several messages at once.
	Settle()
	// Announced tells that a peer says it has saved a block.
	Announced(by *peer.Peer, ref block.Ref)
	// Queued tells how long a peer's message about a block stood in queues on its way here, by its stamp.
	Queued(from *peer.Peer, ref block.Ref, wait time.Duration)
	// Expects returns how many more shreds of a block of the given age are worth waiting for. The rest are pulled.
	Expects(ref block.Ref, age time.Duration) int
	// Busy reports whether any block is arriving, to which catch-up should yield the downlink.
	Busy() bool
	// SayDone tells that no more of a block should be pushed to this node.
	SayDone(ref block.Ref)
	// Saved tells that a block is on disk, however it came.
	Saved(ref block.Ref)
}

// Verdict is the ledger's answer to a header that arrives by push.
type Verdict uint8

// The verdicts.
const (
	Wanted  Verdict = iota // genuine, within its producer's limits and not saved yet
	Held                   // saved already
	Refused                // unlisted producer, over a limit, or too old; counted by the ledger
	Forged                 // its signature is false
	Pending                // the application has yet to answer, and the message will be handled again
)

// Ledger is what a strategy needs of the chain.
type Ledger interface {
	// Admit judges a header. A strategy asks once for each block that it starts to collect.
	Admit(h *block.Header) Verdict
	// Collect returns the assembly of a Wanted block, or nil if there is no room for one. The ledger
	// saves the block once that is complete.
	Collect(ref block.Ref) *assembly.Assembly
	// MayPredateRun reports whether an admitted block may have been published before this node last started.
	MayPredateRun(h *block.Header) bool
}

// Parts is what a strategy is built from.
type Parts struct {
	Env          *env.Env
	Self         ident.Key
	Suite        suite.Suite
	Table        peer.Table
	NeighbourLag *peer.NeighbourLag
	Uplink       uplink.Sender
	Ledger       Ledger
	Pool         listing.Pool // or nil
	Hints        known.Hints  // or nil
	// Behind, if set, reports whether missed blocks are waiting for the downlink, so that any surplus delays them.
	Behind func() bool
	// CatchingUp reports whether missed blocks wait for the downlink, however little of it the chain takes. It may be nil.
	CatchingUp func() bool
	// Unfinished returns how long blocks queue for this node's processors and disk. It may be nil.
	Unfinished func() time.Duration
	// Queues is told how long blocks queue on their way here, while any is arriving. It may be nil.
	Queues func(time.Duration)
	// Parity codes and signs some stripes of one of this node's blocks whose parity is signed apart. done gets nil if the signer
	// refuses, and is never called if that hangs.
	Parity func(h *block.Header, coded *shred.Coded, first, end int, done func(*shred.Parity))
	// Handed is called when this node takes on a larger subtree of a block than it had before.
	Handed func(ref block.Ref, depth int)
}

// Maker builds a strategy.
type Maker func(Parts) Strategy
