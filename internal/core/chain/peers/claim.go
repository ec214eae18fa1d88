package peers

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A claim expires at MaxStrikes. An answer to a List that names no block to fetch counts
	// EmptyStrikes, and no answer from a peer that is otherwise heard counts one.
	MaxStrikes, EmptyStrikes = 12, 4
	// A claim is exhausted at MaxEmpties answers in a row that name nothing which the node takes.
	MaxEmpties = 3
)

// Claim is a peer's head that goes beyond this node's. Nothing is believed of it without a signed header
// and a body. It is met once the node has all of it, and expires if the peer does not serve it.
// The table only keeps claims. catchup.Pursuer makes, changes and drops them.
type Claim struct {
	wire.Head
	Row   *Row
	Heard env.Time
	// Agreed is the last time at which the peer is known to have had no more than this node, or -Never.
	Agreed env.Time
	// Target is what a node that is not ready must reach. It stands still once the peer is ready, so
	// that it can be reached however fast new blocks come.
	Target uint64
	// Open says that the peer may have something up to the target that the node has yet to save. Only the
	// peer's answers end that. Its silence does not, and neither does a failure to fetch.
	Open    bool
	Empties int
	// Emptied is when Empties reached MaxEmpties. Judging says that verdicts are to come which may yet show the answers until then to be of use.
	Emptied env.Time
	Judging bool
	// OverLimit says that the peer has named a block which the producer's limits kept out.
	OverLimit bool
	Strikes   int
	// Served is when the peer last named a block to fetch. Blocks that were awaited by then keep the claim open.
	Served env.Time
	// HeldUntil is how long an initial sync waits for the headers of blocks that the peer's latest answers have added.
	HeldUntil env.Time
	// EmptyAnswer says that the latest List left nothing out, and has so far brought nothing that the node takes.
	EmptyAnswer bool
	List        *ask.Pending // the latest List
	Ahead       []wire.Span  // what the Lists that went ahead of it have asked for
	Asked       env.Time
	Fruitful    bool     // its answer has named a block to fetch
	Paused      env.Time // until when no further one is sent
}

// Last returns the highest number of which the peer may have a body.
func (cl *Claim) Last() uint64 {
	if cl.Gapped {
		return cl.Top
	}
	return cl.Through
}

// Expired reports whether the peer has failed to serve the claim too often.
func (cl *Claim) Expired() bool { return cl.Strikes >= MaxStrikes && !cl.Judging }

// Exhausted reports whether the peer's answers keep naming nothing that the node takes.
func (cl *Claim) Exhausted() bool { return cl.Empties >= MaxEmpties && !cl.Judging }

// OffersMore reports whether the peer may hold a block that the node lacks. Open covers only what it held at its first answer.
func (cl *Claim) OffersMore(l *log.Log) bool {
	return cl.Open || cl.Through > l.Through && !cl.Exhausted()
}

// First returns the lowest number that the peer offers this node. A new node has no use for blocks past the window,
// but once it holds the first of a history, no later one can be that old, whatever age the peer was told.
func (tb *Table) First(cl *Claim) uint64 {
	if l := tb.logs.Find(cl.Producer); tb.node.Store.Begun() || tb.checkpointed || l != nil && l.Through >= l.Base {
		return cl.Base
	}
	return cl.Start
}

// ClaimOf returns a row's claim on a producer, or nil.
func (tb *Table) ClaimOf(l *log.Log, r *Row) *Claim {
	if i := slices.IndexFunc(tb.Claims(l), func(cl *Claim) bool { return cl.Row == r }); i >= 0 {
		return tb.Claims(l)[i]
	}
	return nil
}

// FromSigner reports whether a claim's peer can sign with the producer's key.
func (cl *Claim) FromSigner(l *log.Log) bool { return cl.Signs || cl.Row.Peer.Key == l.Key }

// Backs reports whether a claim's word is enough for an open key's blocks. That of the key's own node counts only
// once it has applied the removal too. Until then it goes on signing, and the removal would have no effect.
func (cl *Claim) Backs(l *log.Log) bool {
	return cl.Row.Chosen && (cl.Closed || !cl.FromSigner(l))
}

// Claimed returns the producers that have claims.
func (tb *Table) Claimed() []*log.Log { return tb.claimed }

// Claims returns the claims on a producer.
func (tb *Table) Claims(l *log.Log) []*Claim { return tb.claimsBy.Of(l).claims }

// claimSet is the claims on one producer.
type claimSet struct {
	claims  []*Claim
	claimed bool // it is in Table.claimed
}

// AddClaim enters a claim, unless its peer is one that the node did not choose and has its share of them.
func (tb *Table) AddClaim(l *log.Log, cl *Claim) bool {
	r := cl.Row
	if stranger := !r.Chosen && (!tb.node.Sync.Starting() || tb.Crowded()); stranger && r.ClaimCount >= maxHintedClaims {
		return false
	}
	set := tb.claimsBy.Of(l)
	set.claims, r.ClaimCount, tb.claims = append(set.claims, cl), r.ClaimCount+1, tb.claims+1
	if !set.claimed {
		set.claimed, tb.claimed = true, append(tb.claimed, l)
	}
	return true
}

// KeepClaims drops the claims on a producer that do not stand.
func (tb *Table) KeepClaims(l *log.Log, stands func(*Claim) bool) {
	set := tb.claimsBy.Of(l)
	set.claims = slices.DeleteFunc(set.claims, func(cl *Claim) bool {
		if stands(cl) {
			return false
		}
		cl.List.Cancel()
		cl.Row.ClaimCount, tb.claims = cl.Row.ClaimCount-1, tb.claims-1
		return true
	})
}

// ForgetUnclaimed takes the producers that have no claim left out of Claimed.
func (tb *Table) ForgetUnclaimed() {
	tb.claimed = slices.DeleteFunc(tb.claimed, func(l *log.Log) bool {
		tb.claimsBy.Of(l).claimed = len(tb.Claims(l)) > 0
		return !tb.claimsBy.Of(l).claimed
	})
}

// Idle reports whether the next List may be sent.
func (cl *Claim) Idle(now env.Time) bool { return !cl.List.Open() && now >= cl.Paused }
