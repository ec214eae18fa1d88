// Package latency measures the time from a block's publish call, on another node, until the block is
// on this node's disk. It compares no wall clocks. Messages about a block carry its age (wire.Stamp),
// the receiver adds their time in transit (path.go), and the median over the senders counts (trace.go).
package latency

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
)

const (
	// maxReports bounds the peers that are heard for one block.
	maxReports = 31
	// outvoting is the number of reports from which on the others outvote one lie.
	outvoting = 3
)

// Trace is what a node has learnt of one block's way to it.
type Trace struct {
	// Heard is when the node first heard of the block.
	Heard env.Time
	// Announced says that a peer announced the block before its header came.
	Announced bool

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

// Published returns the median of the reports, or false if there are none. Of two in the middle it takes
// the later, because an age that is too low is wrong by the true age at most.
func (t *Trace) Published() (env.Time, bool) {
	if len(t.reports) == 0 {
		return 0, false
	}
	return min(t.reports[len(t.reports)/2].published, t.Heard), true
}

// Corroborated reports whether enough peers have given an age that one of them cannot decide it.
func (t *Trace) Corroborated() bool { return len(t.reports) >= outvoting }
