// Package latency measures the time from a block's publish call, on another node, until the block is
// on this node's disk. It compares no wall clocks. Messages about a block carry its age (wire.Stamp),
// the receiver adds their time in transit (path.go), and the median over the senders counts (trace.go).
package latency

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// maxReports bounds the peers that are heard for one block.
const maxReports = 31

// Trace is what a node has learnt of one block's way to it.
type Trace struct {
	// Heard is when the node first heard of the block.
	Heard env.Time
	// Announced says that a peer announced the block before its header came.
	Announced bool
	// Enough is when the last shred came that the rebuild needed, or zero.
	Enough env.Time

	accepted env.Time // when the application stopped deferring it, or zero
	whole    env.Time // when its body was rebuilt, or zero
	reports  []report // one for each peer, earliest first
}

// report is when a block was published, on this node's clock, by one peer's word.
type report struct {
	from      *peer.Peer
	published env.Time
}

// Accept notes that the application no longer defers the block.
func (t *Trace) Accept(now env.Time) { t.accepted = now }

// Complete notes that the body is here, and waits only for the disk. The first call counts.
func (t *Trace) Complete(now env.Time) {
	if t.whole == 0 {
		t.whole = now
	}
}

// add takes a peer's report, in place of any earlier one: the peer may have learnt more since.
func (t *Trace) add(r report) {
	t.reports = slices.DeleteFunc(t.reports, func(old report) bool { return old.from == r.from })
	if len(t.reports) == maxReports {
		return
	}
	i := 0
	for i < len(t.reports) && t.reports[i].published <= r.published {
		i++
	}
	t.reports = slices.Insert(t.reports, i, r)
}

// behindEarliest returns how much later a report puts the publish than the earliest one does.
func (t *Trace) behindEarliest(published env.Time) time.Duration {
	if len(t.reports) == 0 {
		return 0
	}
	return max(0, published-t.reports[0].published)
}

// Estimate is when a block was published, on this node's clock.
type Estimate struct {
	At env.Time
	// Witnesses is how many peers' reports it rests on.
	Witnesses int
}

// Estimate returns the median of the reports, without those that put the block before earliest. Of two in
// the middle it takes the later, because an age that is too low is wrong by the true age at most.
// With no report left it returns the node's first word of the block.
func (t *Trace) Estimate(earliest env.Time) Estimate {
	credible := t.reports
	for len(credible) > 0 && credible[0].published < earliest {
		credible = credible[1:]
	}
	if len(credible) == 0 {
		return Estimate{At: t.Heard}
	}
	return Estimate{At: min(credible[len(credible)/2].published, t.Heard), Witnesses: len(credible)}
}
