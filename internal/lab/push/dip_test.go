package push

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Timing decides which seeds show it: see journal/bugs/stale-downlink-claim-loses-votes.md.
func TestAVoterRefusesNothingOnceAnotherNodesDownlinkHasRecovered(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "casts were refused")
	const at, lasts = 3 * time.Second, 3 * time.Second
	for seed := range 24 {
		l, refused := newLAN(t, 5, seed, "votes.rate=4000", "votes.size=1000", "blocks.size=500000", fmt.Sprint("duration=", at+lasts+promised)), 0
		l.ownLink(l.other).DownMbit = 100
		l.Plan.Faults = []plan.Fault{{Kind: scenario.Degrade, At: at, For: lasts, Nodes: []int{l.other}, Link: link.Conditions{DownMbit: 10}}}
		voter := run(t, l.Trial).Record.Nodes[l.producer]
		for vote := range l.Plan.Schedule().Of(l.producer) {
			if vote.At > at+2*lasts && voter.Votes.Refused.Has(vote.Nth) {
				refused++
			}
		}
		if refused > 0 {
			t.Fatalf("seed %d: %d casts were refused on sound links", seed, refused)
		}
	}
}

// The blocks need a ninth of the policer's rate, and the votes over twice that rate.
func TestVotesThatOverflowAPolicedDownlinkMakeNoBlockLate(t *testing.T) {
	longtest.Only(t)
	for seed := range 12 {
		l := newLAN(t, 5, seed, "votes.rate=1000", "votes.size=1000", "blocks.size=150000", "duration=60s")
		slow := l.ownLink(l.other)
		slow.DownMbit, slow.Down = 100, scenario.Limits{PolicerPPS: 400, PolicerBurst: 60}
		nodes := run(t, l.Trial).Record.Nodes
		for _, p := range nodes[l.producer].Publishes {
			if !slices.ContainsFunc(nodes[l.other].Saves, func(s record.Save) bool { return s.Block == p.Answer && s.At-p.At <= promised }) {
				t.Fatalf("seed %d: the block of %v was late", seed, p.At)
			}
		}
	}
}
